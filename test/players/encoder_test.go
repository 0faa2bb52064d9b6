package players

import (
	"bytes"
	"crypto/aes"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

const (
	streamName       = "match"
	audioRendition   = "audio"
	longSegmentIndex = 20
)

// streamFormat selects what the test encoder produces.
type streamFormat struct {
	isFragmentedMP4  bool
	hasSeparateAudio bool
	isEncrypted      bool
	// hasClockTimestamps makes timestamps continue across restarts, as docs/players.md describes.
	hasClockTimestamps bool
	// longSegmentFrameCount, if not 0, is the length of the segment at longSegmentIndex. The others have 10 frames.
	longSegmentFrameCount int
}

// buildEncoderArguments returns ffmpeg's arguments for four renditions in 1 s
// segments. The pictures are small and few so that many players fit on two cores.
func buildEncoderArguments(format streamFormat, playlistURL string, muxerArguments []string) []string {
	arguments := strings.Fields("-hide_banner -nostdin -loglevel warning -re -f lavfi -i testsrc2=s=320x180:r=10[out0];sine=r=48000[out1]")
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
	if format.hasClockTimestamps {
		arguments = append(arguments, "-output_ts_offset", fmt.Sprint(time.Now().Unix()))
		if format.isFragmentedMP4 {
			arguments = append(arguments, "-hls_segment_options", "movflags=+frag_discont")
		}
	}
	keyframeArguments := []string{"-g", "10"}
	if start := 10 * longSegmentIndex; format.longSegmentFrameCount != 0 {
		keyframeArguments = []string{"-g", "1000", "-force_key_frames",
			fmt.Sprintf("expr:if(lte(n,%d),not(mod(n,10)),gte(n,%d)*not(mod(n-%[2]d,10)))", start, start+format.longSegmentFrameCount)}
	}
	return slices.Concat(arguments, keyframeArguments,
		strings.Fields("-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -c:a aac -aac_coder fast -b:a 32k"),
		strings.Fields("-f hls -method PUT -hls_time 1 -hls_flags program_date_time -master_pl_name master.m3u8"),
		muxerArguments,
		[]string{"-var_stream_map", strings.Join(variants, " "), playlistURL})
}

// startEncoder runs ffmpeg with arguments. The returned function stops it with a signal.
func startEncoder(t *testing.T, arguments []string) (stop func(os.Signal)) {
	t.Helper()
	return startProcess(t, func(line string) { t.Log("encoder:", line) }, "ffmpeg", arguments...)
}

// pushEncryptionKey uploads an AES-128 key beside the playlists and returns the
// muxer arguments that encrypt with it.
func pushEncryptionKey(t *testing.T, ingestURL string) []string {
	t.Helper()
	key := []byte(rand.Text()[:aes.BlockSize])
	response, err := http.Post(ingestURL+"/stream.key", "application/octet-stream", bytes.NewReader(key))
	testutil.Must(t, err)
	response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		t.Fatalf("upload the key: status %d", response.StatusCode)
	}
	keyPath := filepath.Join(t.TempDir(), "stream.key")
	testutil.Must(t, os.WriteFile(keyPath, key, 0o600))
	testutil.Must(t, os.WriteFile(keyPath+"info", []byte("stream.key\n"+keyPath+"\n"), 0o600))
	return []string{"-hls_key_info_file", keyPath + "info"}
}
