package packager

import (
	"bytes"
	"encoding/hex"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/segrelay/segrelay/internal/ingest/scte35"
	"github.com/segrelay/segrelay/internal/testutil"
)

func pipeThroughFFmpeg(t *testing.T, input []byte, arguments string) []byte {
	command := exec.Command(testutil.RequireProgram(t, "ffmpeg"), strings.Fields("-xerror -loglevel error "+arguments+" -")...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.Output()
	testutil.Must(t, err)
	return output
}

// parseKeyframe returns a parser that has read one keyframe with the pixel aspect ratio sar.
func parseKeyframe(t *testing.T, codec Codec, sar string) (*frameParser, sample) {
	options := map[Codec]string{CodecH264: "-f h264", CodecH265: "-x265-params log-level=none:pools=1:temporal-layers=1 -f hevc"}[codec]
	var parser frameParser
	keyframe, err := parser.parseFrame(Frame{Track: Track{Codec: codec}, Data: pipeThroughFFmpeg(t, nil, "-f lavfi -i color=s=64x64,setsar="+sar+" -frames 1 "+options)}, time.Time{})
	testutil.Must(t, err)
	return &parser, keyframe
}

func TestInitializationSectionHasThePixelAspectRatio(t *testing.T) {
	for _, codec := range []Codec{CodecH264, CodecH265} {
		for sar, expected := range map[string]string{"64/45": "pasp\x00\x00\x00\x40\x00\x00\x00\x2d", "16/11": "pasp\x00\x00\x00\x10\x00\x00\x00\x0b"} {
			parser, _ := parseKeyframe(t, codec, sar)
			section, err := marshalInit([]fragmentTrack{{format: parser.format}})
			testutil.Must(t, err)
			if testutil.Must(t, new(fmp4.Init).Unmarshal(bytes.NewReader(section.Data))); !bytes.Contains(section.Data, []byte(expected)) {
				t.Errorf("%s: expected a pasp box of %s", codec, sar)
			}
		}
	}
}

func TestBackwardCompatibleHEAACIsSignalled(t *testing.T) {
	for text, expected := range map[string]string{"1188": "mp4a.40.2", "118856e500": "mp4a.40.2", "118856e580": "mp4a.40.5", "130856e59d4880": "mp4a.40.29"} {
		config, _ := hex.DecodeString(text)
		if parsed, err := parseAACFormat(config); err != nil || parsed.codecName != expected {
			t.Errorf("%s: expected %s, got %+v and %v", text, expected, parsed, err)
		}
	}
}

func TestH265WithASubLayerLevelIsCarried(t *testing.T) {
	parser, _ := parseKeyframe(t, CodecH265, "1")
	sets := parser.sets.newest
	payload := h264.EmulationPreventionRemove(sets[unitSPS])
	const flagsOffset = 15
	payload[flagsOffset] |= 0x40
	sets[unitSPS] = addEmulationPrevention(slices.Insert(payload, flagsOffset+2, 30))
	parsed, err := parseVideoFormat(CodecH265, sets, hdrMetadata{})
	testutil.Must(t, err)
	if _, err := marshalInit([]fragmentTrack{{format: parsed}}); err != nil || parsed.width != 64 || parsed.codecName != parser.format.codecName {
		t.Errorf("expected %+v, got %+v and %v", parser.format, parsed, err)
	}
}

func TestMalformedConfigurationLeavesThePreviousOneInUse(t *testing.T) {
	source, keyframe := parseKeyframe(t, CodecH264, "1")
	sps, pps := source.sets.newest[unitSPS], source.sets.newest[unitPPS]
	buildConfig := func(sps []byte) []byte {
		return slices.Concat([]byte{1, 0, 0, 0, 0xff, 0xe1, 0, byte(len(sps))}, sps, []byte{1, 0, byte(len(pps))}, pps)
	}
	video := Frame{Track: Track{Codec: CodecH264, Config: buildConfig(sps)}, Data: keyframe.payload[8+len(sps)+len(pps):]}
	audio := Frame{Track: Track{Codec: CodecAAC, Config: []byte{0x11, 0x88}}, Data: []byte{1}}
	for malformed, frame := range map[string]Frame{string(buildConfig(sps)[:10]): video, string(buildConfig(sps[:5])): video, "\x11": audio} {
		var parser frameParser
		_, err := parser.parseFrame(frame, time.Time{})
		testutil.Must(t, err)
		frame.Config = []byte(malformed)
		_, reportedError := parser.parseFrame(frame, time.Time{})
		if parsed, err := parser.parseFrame(frame, time.Time{}); reportedError == nil || err != nil || parsed.format == nil {
			t.Errorf("%x: expected one error and then a frame, got %v and %v", malformed, reportedError, err)
		}
	}
}

func TestAudioIsDroppedOnlyIfItsOverlapPersists(t *testing.T) {
	parsed, err := parseAACFormat([]byte{0x11, 0x88})
	testutil.Must(t, err)
	duration := parsed.getFrameDuration()
	for expectedDropCount, getPosition := range map[int]func(int) int{
		0: func(index int) int { return index / 4 * 4 },
		3: func(index int) int { return index - index/100*4 },
	} {
		owner, dropCount := track{Track: Track{Codec: CodecAAC}}, 0
		for index := range 200 {
			_, isKept := owner.convertToMediaTime(sample{format: parsed, dts: time.Duration(getPosition(index)) * duration, duration: duration}, 0)
			dropCount += convertToBit(!isKept)
		}
		if dropCount != expectedDropCount {
			t.Errorf("expected %d dropped frames, got %d", expectedDropCount, dropCount)
		}
	}
}

func TestCuesThatRepeatThroughoutABreakAreAnnouncedOnce(t *testing.T) {
	var cues cueList
	ranges := map[string]bool{}
	for present := time.Duration(0); present < 80*time.Second; present += 2 * time.Second {
		action := []scte35.Action{scte35.ActionOut, scte35.ActionIn}[present/(20*time.Second)%2]
		cues.addEvent(cueEvent{Event: scte35.Event{ID: 1, Action: action}, section: []byte(action), time: present, expiresAt: present + 8*time.Second}, present)
		for _, announced := range cues.listDateRanges(present) {
			ranges[announced.Attributes.String()] = true
		}
	}
	if len(ranges) != 4 {
		t.Errorf("expected the start and the end of two breaks, got %v", ranges)
	}
}

func TestFirstMultiplexedAudioFrameNeverResemblesAnSEIUnit(t *testing.T) {
	var packets mpeg4audio.ADTSPackets
	encoded := pipeThroughFFmpeg(t, nil, "-f lavfi -i anoisesrc=c=pink:d=10:r=48000:seed=1 -ac 2 -f adts")
	testutil.Must(t, packets.Unmarshal(encoded))
	video, _ := parseKeyframe(t, CodecH264, "1")
	audio, err := parseAACFormat([]byte{0x11, 0x88})
	testutil.Must(t, err)
	tracks := []fragmentTrack{{format: video.format}, {format: audio}}
	affectedCount := 0
	for _, packet := range packets {
		affectedCount += convertToBit(isSEI(CodecH264, packet.AU[4:]))
		tracks[1].samples = []sample{{payload: packet.AU}}
		fragment, err := marshalFragment(1, 0, 0, tracks)
		testutil.Must(t, err)
		_, packet.AU, _ = bytes.Cut(fragment, []byte("mdat"))
		if isSEI(CodecH264, packet.AU[4:]) {
			t.Fatalf("a fragment's audio starts with %x", packet.AU[:5])
		}
	}
	served, err := packets.Marshal()
	testutil.Must(t, err)
	const decode = "-f aac -i - -f md5"
	if expected, actual := pipeThroughFFmpeg(t, encoded, decode), pipeThroughFFmpeg(t, served, decode); affectedCount == 0 || !bytes.Equal(actual, expected) {
		t.Errorf("expected affected frames and the decoded audio %s, got %d and %s", expected, affectedCount, actual)
	}
}
