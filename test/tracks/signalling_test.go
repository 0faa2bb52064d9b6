package tracks

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/segrelay/segrelay/internal/mp4box"
	"github.com/segrelay/segrelay/internal/testutil"
)

// describeTrack returns in hexadecimal what the first track of an MP4 file states about its media, by box type.
func describeTrack(t *testing.T, file []byte) map[string]string {
	const visualEntrySize, audioEntrySize, hevcHeaderSize = 78, 28, 22
	var err error
	track := mp4box.NewCursor(file, &err).FindBox("moov", "trak")
	descriptions := track.FindBox("mdia", "minf", "stbl", "stsd")
	descriptions.ReadBytes(8)
	header := track.FindBox("tkhd").Data
	// Muxers round the fraction of the display width differently.
	fields := map[string][]byte{"display width": header[76:78], "display height": header[80:], "language": track.FindBox("mdia", "mdhd").Data[20:22]}
	for entryType, entry := range descriptions.ListChildren() {
		if entryType == "avc1" || entryType == "hvc1" {
			fields[entryType] = entry.ReadBytes(visualEntrySize)[24:28]
		} else {
			fields[entryType] = entry.ReadBytes(audioEntrySize)[24:26]
		}
		for boxType, box := range entry.ListChildren() {
			fields[boxType] = box.Data
		}
	}
	testutil.Must(t, err)
	if record := fields["hvcC"]; record != nil {
		fields["hvcC"] = record[:hevcHeaderSize] // ffmpeg adds an array of SEI units.
	}
	if bytes.Equal(fields["pasp"], []byte{0, 0, 0, 1, 0, 0, 0, 1}) {
		delete(fields, "pasp")
	}
	described := map[string]string{}
	for name, value := range fields {
		described[name] = hex.EncodeToString(value)
	}
	if fields["esds"] != nil {
		var section fmp4.Init
		testutil.Must(t, section.Unmarshal(bytes.NewReader(file)))
		described["esds"] = fmt.Sprintf("%+v", section.Tracks[0].Codec)
	}
	delete(described, "btrt")
	delete(described, "fiel")
	return described
}

func TestBoxesAndAttributesStateWhatTheBitstreamSignals(t *testing.T) {
	const (
		h264       = "-c:v libx264 -g 12 "
		h265       = "-c:v libx265 -x265-params log-level=none:pools=1:keyint=12"
		bt709      = " -color_primaries bt709 -color_trc bt709 -colorspace bt709"
		bt2020     = " -pix_fmt yuv420p10 -color_primaries bt2020 -colorspace bt2020nc -color_trc "
		display    = "G(13250,34500)B(7500,3000)R(34000,16000)WP(15635,16450)L(10000000,1)"
		displayBox = "33c286c41d4c0bb884d03e803d1340420098968000000001"
	)
	for _, test := range []struct {
		options, attributes string
		// additions holds the values that ffmpeg 5.1 omits or gets wrong.
		additions map[string]string
	}{
		{h264 + "-profile:v baseline -level 3", `CODECS="avc1.42c01e",RESOLUTION=200x100,FRAME-RATE=25.000,CLOSED`, nil},
		{h264 + "-profile:v main -vf fps=30000/1001 -level 3.1" + bt709, `CODECS="avc1.4d401f",RESOLUTION=200x100,FRAME-RATE=29.970,CLOSED`, nil},
		{h264 + "-vf fps=24000/1001,setsar=64/45 -level 4", `CODECS="avc1.640028",RESOLUTION=200x100,FRAME-RATE=23.976`, nil},
		{h264 + "-vf fps=12.5 -color_range pc" + bt709, "FRAME-RATE=12.500", nil},
		{h264 + "-flags +ildct -vf setsar=16/11", "RESOLUTION=200x100,FRAME-RATE=25.000", nil},
		{h264 + "-pix_fmt yuv422p10 -vf fps=60000/1001", "RESOLUTION=200x100,FRAME-RATE=59.940", nil},
		{h264 + "-pix_fmt yuv444p", `CODECS="avc1.f4`, nil},
		{h264 + "-pix_fmt gray -color_range tv", "RESOLUTION=200x100", nil},
		{h264 + "-color_range pc", "25.000,CLOSED", map[string]string{"colr": "6e636c7800020002000280"}},
		{h264 + bt2020 + "smpte2084 -x264-params cll=1000,400:mastering-display=" + display, "VIDEO-RANGE=PQ", map[string]string{"mdcv": displayBox, "clli": "03e80190"}},
		{h264 + bt2020 + "bt2020-10 -x264-params alternative-transfer=arib-std-b67", "VIDEO-RANGE=HLG", nil},
		{h265 + ":level-idc=3.1", `CODECS="hvc1.1.6.L93.90",RESOLUTION=200x100,FRAME-RATE=25.000,CLOSED`, nil},
		{h265 + ":level-idc=5.1:high-tier=1:vbv-maxrate=100000:vbv-bufsize=100000", `CODECS="hvc1.1.6.H153.90"`, nil},
		{h265 + ":temporal-layers=1 -vf setsar=4/3,fps=50" + bt709, "FRAME-RATE=50.000", nil},
		{h265 + ":level-idc=3.1 -pix_fmt yuv422p10", `CODECS="hvc1.4.10.L93.9D.8",RESOLUTION=200x100`, nil},
		{h265 + " -pix_fmt gray -color_range tv" + bt709, "RESOLUTION=200x100", nil},
		{h265 + ":max-cll=1000,400:master-display=" + display + bt2020 + "smpte2084", "VIDEO-RANGE=PQ", map[string]string{"mdcv": displayBox, "clli": "03e80190"}},
		{h265 + bt2020 + "arib-std-b67", "VIDEO-RANGE=HLG", nil},
		{h265 + ":atc-sei=18" + bt2020 + "bt2020-10", "VIDEO-RANGE=HLG", nil},
		{"-vn -c:a aac -ar 44100 -ac 1 -metadata:s:a language=deu", `CODECS="mp4a.40.2"`, nil},
		{"-vn -c:a aac -ar 48000 -channel_layout 5.1", `CODECS="mp4a.40.2"`, nil},
		{"-vn -c:a aac -ar 96000 -ac 2", `CODECS="mp4a.40.2"`, map[string]string{"mp4a": "bb80"}},
		{"-vn -c:a ac3 -ar 44100 -ac 6", `CODECS="ac-3"`, nil},
		{"-vn -c:a ac3 -ar 32000 -ac 1 -audio_service_type vi", `CODECS="ac-3"`, nil},
		{"-vn -c:a eac3 -ar 48000 -ac 6", `CODECS="ec-3"`, nil},
		{"-vn -c:a eac3 -ar 48000 -ac 2", `CODECS="ec-3"`, nil},
	} {
		t.Run(test.options, func(t *testing.T) {
			t.Parallel()
			source, rendition, remuxOptions := "testsrc2=s=200x100:d=3", "video", ""
			if strings.HasPrefix(test.options, "-vn") {
				source, rendition = "sine=d=3", "audio"
			}
			if strings.Contains(test.options, "libx265") {
				remuxOptions = "-tag:v hvc1"
			} else if strings.Contains(test.options, "aac") {
				remuxOptions = "-bsf:a aac_adtstoasc"
			}
			stream := runFFmpeg(t, nil, "-f lavfi -i "+source+" "+test.options+" -f mpegts")
			expected := describeTrack(t, runFFmpeg(t, stream, "-i - -c copy "+remuxOptions+" -movflags delay_moov -frag_duration 1000000 -f mp4"))
			maps.Copy(expected, test.additions)
			result := receiveClip(t, protocolSRT, stream)
			files := assembleFiles(result.Media[rendition])
			if len(files) != 1 {
				t.Fatalf("expected one initialization section, got %d and %q", len(files), result.Problems)
			}
			if actual := describeTrack(t, files[0]); !maps.Equal(actual, expected) {
				t.Errorf("expected\n%v\ngot\n%v", expected, actual)
			}
			if actual := fmt.Sprint(result.Multivariant.Entries); !strings.Contains(actual, test.attributes) {
				t.Errorf("expected %s in %s", test.attributes, actual)
			}
			// A standby reads the audio layout from the section.
			testutil.Must(t, new(fmp4.Init).Unmarshal(bytes.NewReader(files[0])))
			runFFmpeg(t, files[0], "-i - -f null")
		})
	}
}
