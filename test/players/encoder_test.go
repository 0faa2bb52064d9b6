package players

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

const (
	streamName     = "match"
	frameRate      = 25
	audioRendition = "audio"
)

// streamFormat selects what the test encoder produces.
type streamFormat struct {
	isFragmentedMP4  bool
	hasSeparateAudio bool
	// extraArguments are appended to the options of ffmpeg's HLS muxer.
	extraArguments []string
}

// buildEncoderArguments returns ffmpeg's arguments for four renditions in 1 s
// segments. The pictures are small so that many players fit on two cores.
func buildEncoderArguments(format streamFormat, playlistURL string) []string {
	arguments := strings.Fields("-hide_banner -nostdin -loglevel warning -re -f lavfi -i testsrc2=s=320x180:r=25[out0];sine=r=48000[out1]")
	var variants []string
	for index, height := range []int{180, 144, 108, 72} {
		arguments = append(arguments, strings.Fields(fmt.Sprintf("-map 0:v -s:v:%d %dx%d -b:v:%[1]d %[4]dk", index, height*16/9, height, height*2))...)
		audio := "agroup:audio"
		if !format.hasSeparateAudio {
			arguments = append(arguments, "-map", "0:a")
			audio = fmt.Sprintf("a:%d", index)
		}
		variants = append(variants, fmt.Sprintf("v:%d,%s,name:%dp", index, audio, height))
	}
	if format.hasSeparateAudio {
		arguments = append(arguments, "-map", "0:a")
		variants = append(variants, "a:0,agroup:audio,default:yes,name:"+audioRendition)
	}
	if format.isFragmentedMP4 {
		arguments = append(arguments, "-hls_segment_type", "fmp4")
	}
	return slices.Concat(arguments,
		strings.Fields("-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 25 -c:a aac -aac_coder fast -b:a 32k"),
		strings.Fields("-f hls -method PUT -hls_time 1 -hls_flags program_date_time -master_pl_name master.m3u8"),
		format.extraArguments,
		[]string{"-var_stream_map", strings.Join(variants, " "), playlistURL})
}

// startEncoder runs ffmpeg with arguments. The returned function stops it with a signal.
func startEncoder(t *testing.T, arguments []string) (stop func(os.Signal)) {
	t.Helper()
	return startProcess(t, func(line string) { t.Log("encoder:", line) }, "ffmpeg", arguments...)
}
