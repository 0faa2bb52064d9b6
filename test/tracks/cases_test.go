package tracks

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
)

var muxerOptions = map[protocol]string{
	protocolSRT: "-f mpegts", protocolRTMP: "-f flv", protocolFMP4: "-f mp4 -movflags delay_moov+default_base_moof -frag_duration 100000",
}

// encodeClip returns 10 s at 30 frames a second, with AAC and a keyframe every second, unless options say otherwise.
func encodeClip(t testing.TB, kind protocol, options string) []byte {
	return runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x96:r=30:d=10[out0];anoisesrc=r=48000:d=10:seed=1:n=1024[out1] -threads 1 "+
		"-c:v libx264 -preset ultrafast -g 30 -c:a aac -aac_coder fast -fps_mode passthrough "+options+" "+muxerOptions[kind])
}

type flvTag struct {
	messageType byte
	timestamp   time.Duration
	body        []byte
}

func splitTags(file []byte) (tags []flvTag) {
	for file = file[13:]; len(file) > 0; {
		size := int(binary.BigEndian.Uint32(file) & 0xffffff)
		tags = append(tags, flvTag{file[0], time.Duration(binary.BigEndian.Uint32(file[3:])&0xffffff) * time.Millisecond, file[11 : 11+size]})
		file = file[15+size:]
	}
	return tags
}

func receiveTags(t testing.TB, tags []flvTag) outcome {
	writer := newRTMPWriter(t)
	for _, tag := range tags {
		writer.writeMessage(tag.timestamp, tag.messageType, tag.timestamp, tag.body)
	}
	return receiveChunks(t, protocolRTMP, writer.chunks)
}

// receiveClip sends file over 10 s, at a constant byte rate unless it has the timestamps of RTMP.
func receiveClip(t testing.TB, kind protocol, file []byte) outcome {
	t.Helper()
	if kind == protocolRTMP {
		return receiveTags(t, splitTags(file))
	}
	var chunks []chunk
	for data := range slices.Chunk(file, 188) {
		chunks = append(chunks, chunk{10 * time.Second * time.Duration(188*len(chunks)) / time.Duration(len(file)), data})
	}
	return receiveChunks(t, kind, chunks)
}

// expectPictures checks that the rendition "video" has exactly the pictures of files.
func expectPictures(t *testing.T, result outcome, files ...[]byte) {
	t.Helper()
	var expected []string
	for _, file := range files {
		expected = append(expected, decodeFrames(t, file, "v:0")...)
	}
	if actual := listIdentities(readRendition(t, result.Media["video"], true)); !slices.Equal(actual, expected) {
		t.Errorf("expected the encoder's %d pictures, got %d others: %q", len(expected), len(actual), result.Problems)
	}
}

// expectAudio checks that rendition has the audio frames of the stream of file that selector names, and no hole. The
// frames that outlast the last picture may be missing if they are reported, which Sink.Close has checked.
func expectAudio(t *testing.T, result outcome, rendition string, file []byte, selector string) {
	t.Helper()
	expectedCount, actual := len(decodeFrames(t, file, selector)), readRendition(t, result.Media[rendition], false)
	if actualCount := len(listIdentities(actual)); actualCount > expectedCount || actualCount < expectedCount-1 {
		t.Errorf("rendition %s: expected %d audio frames, got %d: %q", rendition, expectedCount, actualCount, result.Problems)
	}
	testutil.Must(t, checkContinuity(actual))
}

func runProtocols(t *testing.T, kinds []protocol, test func(*testing.T, protocol)) {
	for _, kind := range kinds {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			test(t, kind)
		})
	}
}

func TestNewProgramMapAndTimelineGiveOneDiscontinuity(t *testing.T) {
	t.Parallel()
	first := encodeClip(t, protocolSRT, "-output_ts_offset 3600")
	for _, options := range []string{"-mpegts_start_pid 0x200 -tables_version 1", "-mpegts_start_pid 0x200 -mpegts_pmt_start_pid 0x300 -mpegts_service_id 7", "-streamid 0:257 -streamid 1:256", ""} {
		second := encodeClip(t, protocolSRT, "-vf negate "+options)
		result := receiveClip(t, protocolSRT, slices.Concat(first, second))
		if expectPictures(t, result, first, second); result.RunCount != 2 || len(result.Media) != 1 || result.standingProblems != "" {
			t.Errorf("%q: expected 2 runs of one rendition, got %d of %d and %q", options, result.RunCount, len(result.Media), result.standingProblems)
		}
		if actual := len(listIdentities(readRendition(t, result.Media["video"], false))); actual != 2*470 {
			t.Errorf("%q: expected 940 audio frames, got %d: %q", options, actual, result.Problems)
		}
	}
}

func TestParameterSetsInSeparateMessagesChangeTheResolution(t *testing.T) {
	t.Parallel()
	first, second := encodeClip(t, protocolRTMP, "-t 5"), encodeClip(t, protocolRTMP, "-t 5 -s 128x72 -coder cabac -profile:v main")
	for _, isSequenceHeader := range []bool{false, true} {
		tags := splitTags(first)
		for _, tag := range splitTags(second) {
			if tag.timestamp += 5040 * time.Millisecond; tag.messageType != 9 || tag.body[1] != 0 {
				tags = append(tags, tag)
				continue
			}
			record := tag.body[5:]
			spsEnd := 8 + int(binary.BigEndian.Uint16(record[6:]))
			sps, pps := record[8:spsEnd], record[spsEnd+3:][:record[spsEnd+2]]
			bodies := [][]byte{slices.Concat(tag.body[:5+spsEnd], []byte{0}), slices.Concat(tag.body[:10], []byte{0xe0}, record[spsEnd:])}
			for index, unit := range [][]byte{sps, pps} {
				if !isSequenceHeader {
					payload, _ := h264.AVCC{unit}.Marshal()
					bodies[index] = append([]byte{0x17, 1, 0, 0, 0}, payload...)
				}
				tags = append(tags, flvTag{9, tag.timestamp, bodies[index]})
			}
		}
		result := receiveTags(t, tags)
		if expectPictures(t, result, first, second); !strings.Contains(fmt.Sprint(result.Multivariant), "128x72") {
			t.Errorf("expected the new resolution, got %v", result.Multivariant)
		}
	}
}

func TestPausedTrackCostsTheOtherNoFrame(t *testing.T) {
	for name, options := range map[string]string{
		"video": "-vf select='not(between(t,3,6.99))'", "video within a segment": "-vf select='not(between(t,3.5,7.7))'", "video for good": "-vf select='lt(t,3.5)'",
		"video with B-frames": "-bf 2 -vf select='not(between(t,3,6.99))'", "open GOPs for good": "-bf 2 -x264-params open-gop=1 -vf select='lt(t,2.5)'",
		"audio": "-af aselect='not(between(t,3,7))'", "audio for good": "-af aselect='lt(t,3)'",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runProtocols(t, protocols, func(t *testing.T, kind protocol) {
				// By default, ffmpeg holds the last audio before a pause in its PES buffer until the pause ends.
				file := encodeClip(t, kind, options+map[protocol]string{protocolSRT: " -pes_payload_size 0"}[kind])
				result := receiveClip(t, kind, file)
				expectPictures(t, result, file)
				if expectAudio(t, result, "video", file, "a:0"); result.RunCount != 1 {
					t.Errorf("expected one run, got %d", result.RunCount)
				}
				if audio := readRendition(t, result.Media["video"], false); audio[len(audio)-1].dts-audio[0].dts < 9900*time.Millisecond {
					t.Errorf("expected 10 s of audio, got %s", audio[len(audio)-1].dts-audio[0].dts)
				}
				if strings.HasSuffix(name, "for good") != strings.Contains(result.standingProblems, "has stopped") {
					t.Errorf("got the standing problems %q", result.standingProblems)
				}
			})
		})
	}
}

func TestUnusableAudioIsAStandingProblemBesideTheVideo(t *testing.T) {
	for options, expected := range map[string]string{"-profile:a aac_main": "AAC-LC", "-af aformat=channel_layouts=5.1(side)": "channel", "-c:a libmp3lame -ar 44100": "MP3"} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			runProtocols(t, protocols, func(t *testing.T, kind protocol) {
				file := encodeClip(t, kind, options)
				result := receiveClip(t, kind, file)
				if expectPictures(t, result, file); !strings.Contains(result.standingProblems, expected) || strings.Contains(fmt.Sprint(result.Multivariant), "mp4a") {
					t.Errorf("expected a standing problem with %q and no audio, got %q and %v", expected, result.standingProblems, result.Multivariant)
				}
			})
		})
	}
}

func TestDolbyAudioIsCarried(t *testing.T) {
	for _, test := range []struct {
		kind               protocol
		options, codecName string
	}{
		{protocolSRT, "-c:a ac3 -ac 6", "ac-3"},
		{protocolSRT, "-c:a eac3 -ac 6", "ec-3"},
		{protocolSRT, "-c:a ac3 -ar 44100 -mpegts_flags system_b", "ac-3"},
		{protocolSRT, "-c:a eac3 -ac 2 -mpegts_flags system_b", "ec-3"},
		{protocolFMP4, "-c:a ac3", "ac-3"},
		{protocolFMP4, "-c:a eac3 -ac 6", "ec-3"},
	} {
		t.Run(string(test.kind)+test.options, func(t *testing.T) {
			t.Parallel()
			file := encodeClip(t, test.kind, test.options)
			result := receiveClip(t, test.kind, file)
			expected, actual := decodeFrames(t, file, "a:0"), decodeFrames(t, assembleFiles(result.Media["video"])[0], "a:0")
			if len(actual) < len(expected)-1 || !slices.Equal(actual[1:len(expected)-1], expected[1:len(expected)-1]) { // An edit list trims the first frame.
				t.Errorf("expected the encoder's %d decoded audio frames, got %d others", len(expected), len(actual))
			}
			if !strings.Contains(fmt.Sprint(result.Multivariant), ","+test.codecName+`"`) || result.standingProblems != "" {
				t.Errorf("expected the codec %s, got %v and %q", test.codecName, result.Multivariant, result.standingProblems)
			}
		})
	}
}

// A browser refuses a variant that names a codec which it lacks.
func TestEachAudioCodecHasItsOwnVariants(t *testing.T) {
	t.Parallel()
	file := encodeClip(t, protocolSRT, "-map 0:v -map 0:a -map 0:a -c:a:0 eac3 -ac:a:0 6")
	result := receiveClip(t, protocolSRT, file)
	var actual []string
	for _, entry := range result.Multivariant.Entries[1:] {
		attributes, _ := playlist.ParseAttributes(entry.Attributes)
		actual = append(actual, strings.Join(strings.Fields(fmt.Sprintln(entry.Rendition, attributes.Get("GROUP-ID"), attributes.Get("CHANNELS"), attributes.Get("CODECS"), attributes.Get("AUDIO"))), " "))
	}
	if expected := []string{"audio-2 audio 1", "audio audio-ec3 6", "video avc1.42c00b,mp4a.40.2 audio", "video avc1.42c00b,ec-3 audio-ec3"}; !slices.Equal(actual, expected) {
		t.Errorf("expected %q, got %q", expected, actual)
	}
	expectAudio(t, result, "audio", file, "a:0")
	expectAudio(t, result, "audio-2", file, "a:1")
}

func TestSilenceDecodesInEveryChannelLayout(t *testing.T) {
	for codec, layouts := range map[string][]string{
		"aac": {"mono", "stereo", "3.0", "4.0", "5.0", "5.1", "7.1"}, "ac3": {"mono", "stereo", "2.1", "3.0", "quad(side)", "5.1(side)"}, "eac3": {"mono", "stereo", "2.1", "4.0", "5.1(side)"},
	} {
		for _, layout := range layouts {
			t.Run(codec+" "+layout, func(t *testing.T) {
				t.Parallel()
				result := receiveClip(t, protocolSRT, encodeClip(t, protocolSRT, "-t 4 -c:a "+codec+" -af aselect='not(between(t,1,3))',aformat=channel_layouts="+layout))
				sound := runFFmpeg(t, assembleFiles(result.Media["video"])[0], "-err_detect crccheck+bitstream+buffer+explode -i - -map 0:a -ac 1 -f s16le")
				const bytesPerSecond = 2 * 48000
				if len(sound) < 4*bytesPerSecond || len(bytes.Trim(sound[bytesPerSecond*12/10:bytesPerSecond*29/10], "\x00")) > 0 {
					t.Errorf("expected 4 s with silence from 1.2 to 2.9 s, got %d bytes without it", len(sound))
				}
			})
		}
	}
}

func TestCuesBecomeDateRanges(t *testing.T) {
	const firstPTS = 3600 * time.Second
	out, in := packagertest.BuildSpliceInsert(7, firstPTS+3*time.Second, 30*time.Second), packagertest.BuildSpliceInsert(8, firstPTS+5500*time.Millisecond, 0)
	start, end := packagertest.BuildTimeSignal(9, 0x34, firstPTS+6*time.Second, time.Minute), packagertest.BuildTimeSignal(9, 0x35, firstPTS+8*time.Second, 0)
	chapter := packagertest.BuildTimeSignal(10, 0x20, firstPTS+7*time.Second, 0)
	expected := []string{
		fmt.Sprintf("0 3s PLANNED-DURATION=30.000,SCTE35-OUT=0x%X", out), fmt.Sprintf("0 3s DURATION=2.500,SCTE35-IN=0x%X", in),
		fmt.Sprintf("1 6s PLANNED-DURATION=60.000,SCTE35-OUT=0x%X", start), fmt.Sprintf("2 7s SCTE35-CMD=0x%X", chapter), fmt.Sprintf("1 6s DURATION=2.000,SCTE35-IN=0x%X", end),
	}
	runProtocols(t, []protocol{protocolSRT, protocolFMP4}, func(t *testing.T, kind protocol) {
		var file []byte
		if kind == protocolSRT {
			file = encodeClip(t, kind, "-output_ts_offset 3598.6 -an")
			file = packagertest.InsertCues(file, map[int][]byte{0: out, 15: out, 30: in, 40: start, 50: chapter, 60: end})
		} else {
			file = encodeClip(t, kind, "-an")
			file = insertEvents(file, map[int]timedSection{0: {3 * time.Second, out}, 15: {3 * time.Second, out}, 30: {5500 * time.Millisecond, in},
				40: {6 * time.Second, start}, 50: {7 * time.Second, chapter}, 60: {8 * time.Second, end}})
		}
		result := receiveClip(t, kind, file)
		var identifiers, actual []string
		for _, part := range result.Media["video"] {
			for _, dateRange := range part.TimedDateRanges {
				if id := dateRange.Attributes.Get("ID"); !slices.Contains(identifiers, id) {
					identifiers = append(identifiers, id)
				}
				offset := (dateRange.Start - result.Media["video"][0].Start).Round(time.Millisecond)
				if line := fmt.Sprint(slices.Index(identifiers, dateRange.Attributes.Get("ID")), " ", offset, " ", dateRange.Attributes.Without("ID")); !slices.Contains(actual, line) {
					actual = append(actual, line)
				}
			}
		}
		if !slices.Equal(actual, expected) || len(result.Problems) > 0 {
			t.Errorf("expected\n%s\ngot\n%s\nand %q", strings.Join(expected, "\n"), strings.Join(actual, "\n"), result.Problems)
		}
	})
}

type timedSection struct {
	pts     time.Duration
	section []byte
}

// insertEvents puts an emsg box of version 1 before the fragment with each index.
func insertEvents(file []byte, events map[int]timedSection) (edited []byte) {
	for index := 0; len(file) > 0; {
		size := binary.BigEndian.Uint32(file)
		if string(file[4:8]) == "moof" {
			if event, isFound := events[index]; isFound {
				box := binary.BigEndian.AppendUint64([]byte("emsg\x01\x00\x00\x00\x00\x00\x03\xe8"), uint64(event.pts.Milliseconds()))
				box = slices.Concat(box, make([]byte, 8), []byte("urn:scte:scte35:2013:bin\x00\x00"), event.section)
				edited = append(binary.BigEndian.AppendUint32(edited, uint32(4+len(box))), box...)
			}
			index++
		}
		edited, file = append(edited, file[:size]...), file[size:]
	}
	return edited
}

// receiveChunks applies the rules for parts.
func TestVariableFrameRateObeysTheRulesForParts(t *testing.T) {
	runProtocols(t, protocols, func(t *testing.T, kind protocol) {
		file := encodeClip(t, kind, "-g 999 -force_key_frames expr:gte(t,n_forced) -vf select='lt(t,1)+not(mod(n,30))+gt(random(1),0.7)'")
		result := receiveClip(t, kind, file)
		expectPictures(t, result, file)
		expectAudio(t, result, "video", file, "a:0")
	})
}
