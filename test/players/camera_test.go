package players

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// The top half of a camera frame shows the low clockBitCount bits of its capture time in Unix milliseconds,
// least significant first. The bottom half is noise, so that a small picture reaches any bitrate.
const (
	cameraWidth, cameraHeight = 320, 180
	cameraFrameRate           = 30
	clockBitCount             = 20
)

// cameraRendition has a keyframe every keyframeInterval frames, or every second if that is 0.
type cameraRendition struct{ height, kbps, keyframeInterval int }

var (
	smallLadder     = []cameraRendition{{180, 1000, 0}}
	referenceLadder = []cameraRendition{{180, 6000, 0}, {144, 3000, 0}, {108, 1600, 0}, {72, 800, 0}}
)

// startCamera encodes frames with a clock in real time, and pushes the same bytes to each of rtmpURLs.
func startCamera(t *testing.T, ladder []cameraRendition, rtmpURLs ...string) (stop func(os.Signal)) {
	t.Helper()
	var outputs []string
	for _, rtmpURL := range rtmpURLs {
		outputs = append(outputs, listRTMPOutputs(ladder, rtmpURL)...)
	}
	return startCameraWithOutputs(t, ladder, 1, outputs)
}

// listRTMPOutputs returns an output of ffmpeg's tee muxer for each rendition of ladder.
func listRTMPOutputs(ladder []cameraRendition, rtmpURL string) (outputs []string) {
	if len(ladder) == 1 {
		return []string{formatRTMPOutput(0, rtmpURL)}
	}
	for index, rendition := range ladder {
		outputs = append(outputs, formatRTMPOutput(index, fmt.Sprintf("%s/%dp", rtmpURL, rendition.height)))
	}
	return outputs
}

func formatRTMPOutput(renditionIndex int, rtmpURL string) string {
	return fmt.Sprintf(`[f=flv:onfail=ignore:flush_packets=1:select=\'v:%d,a\']%s`, renditionIndex, rtmpURL)
}

// formatHLSOutput returns an output of ffmpeg's tee muxer that writes ladder in MPEG-TS to directory, a path or an ingest URL.
// It needs an audio stream for each rendition.
func formatHLSOutput(ladder []cameraRendition, directory string) string {
	var variants []string
	for index, rendition := range ladder {
		variants = append(variants, fmt.Sprintf(`v\\:%d,a\\:%[1]d,name\\:%dp`, index, rendition.height))
	}
	options := "hls_flags=program_date_time+delete_segments"
	if strings.HasPrefix(directory, "http") {
		options = "hls_flags=program_date_time:method=PUT"
	}
	return fmt.Sprintf("[f=hls:onfail=ignore:hls_time=1:master_pl_name=master.m3u8:%s:var_stream_map=%s]%s/%%v.m3u8", options, strings.Join(variants, " "), directory)
}

// formatAudioGroupOutput returns an output of ffmpeg's tee muxer that pushes ladder in fMP4 to ingestURL, with one audio playlist.
func formatAudioGroupOutput(ladder []cameraRendition, ingestURL string) string {
	variants := `a\\:0,agroup\\:audio,default\\:yes,name\\:` + audioRendition
	for index, rendition := range ladder {
		variants += fmt.Sprintf(` v\\:%d,agroup\\:audio,name\\:%dp`, index, rendition.height)
	}
	return fmt.Sprintf("[f=hls:onfail=ignore:hls_time=1:master_pl_name=master.m3u8:hls_segment_type=fmp4:hls_flags=program_date_time:method=PUT:var_stream_map=%s]%s/%%v.m3u8",
		variants, ingestURL)
}

// startCameraWithOutputs is startCamera for any outputs of ffmpeg's tee muxer, with audioCount audio streams.
func startCameraWithOutputs(t *testing.T, ladder []cameraRendition, audioCount int, outputs []string) (stop func(os.Signal)) {
	t.Helper()
	return startCameraAt(t, time.Time{}, ladder, audioCount, outputs)
}

// startCameraAt is startCameraWithOutputs. If lockedStart, a whole second, is not zero, the timestamps are Unix times from then on.
func startCameraAt(t *testing.T, lockedStart time.Time, ladder []cameraRendition, audioCount int, outputs []string) (stop func(os.Signal)) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			writeCameraFrames(connection, cmp.Or(lockedStart, time.Now()))
		}
	}()

	arguments := fmt.Sprintf("-hide_banner -nostdin -loglevel error -filter_threads 1 -probesize 32 -f rawvideo -pix_fmt yuv420p -s %dx%d -r %d -i tcp://%s"+
		" -f lavfi -i sine=r=48000 -sws_flags neighbor -c:v libx264 -preset ultrafast -tune zerolatency -threads 1"+
		" -c:a aac -aac_coder fast -b:a 64k -flags +global_header", cameraWidth, cameraHeight, cameraFrameRate, listener.Addr())
	if !lockedStart.IsZero() {
		arguments += fmt.Sprint(" -output_ts_offset ", lockedStart.Unix())
	}
	for index, rendition := range ladder {
		arguments += fmt.Sprintf(" -map 0:v -s:v:%d %dx%d -b:v:%[1]d %[4]dk -maxrate:v:%[1]d %[4]dk -bufsize:v:%[1]d %[5]dk -g:v:%[1]d %[6]d",
			index, rendition.height*16/9, rendition.height, rendition.kbps, rendition.kbps/2, cmp.Or(rendition.keyframeInterval, cameraFrameRate))
	}
	return startEncoder(t, append(strings.Fields(arguments+strings.Repeat(" -map 1:a", audioCount)+" -f tee"), strings.Join(outputs, "|")))
}

// writeCameraFrames writes until connection fails. A late frame keeps its scheduled time, so a slow encoder adds latency.
func writeCameraFrames(connection net.Conn, startTime time.Time) {
	const lumaSize, gray, noiseAmplitude = cameraWidth * cameraHeight, 128, 96
	frame := bytes.Repeat([]byte{gray}, lumaSize*3/2)
	for index := 0; ; index++ {
		captureTime := startTime.Add(time.Duration(index) * time.Second / cameraFrameRate)
		for offset := range lumaSize / 2 {
			bitIndex := offset % cameraWidth * clockBitCount / cameraWidth
			frame[offset] = 255 * byte(captureTime.UnixMilli()>>bitIndex&1)
			frame[lumaSize/2+offset] = gray + byte(rand.Uint32()%noiseAmplitude)
		}
		time.Sleep(time.Until(captureTime))
		if _, err := connection.Write(frame); err != nil {
			return
		}
	}
}
