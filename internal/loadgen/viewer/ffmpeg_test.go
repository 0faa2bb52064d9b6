package viewer

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestViewersPlayFFmpegFromAFileServerToTheEnd(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	ffmpeg := exec.CommandContext(t.Context(), testutil.RequireProgram(t, "ffmpeg"), "-v", "error", "-re", "-t", "7", "-f", "lavfi", "-i", "testsrc2=s=160x90:r=10",
		"-t", "7", "-f", "lavfi", "-i", "sine", "-map", "0:v", "-map", "0:v", "-map", "1:a", "-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency",
		"-g", "10", "-b:v:0", "50k", "-b:v:1", "100k", "-f", "hls", "-hls_time", "1", "-hls_segment_type", "fmp4", "-hls_flags", "temp_file",
		"-var_stream_map", "v:0,agroup:a v:1,agroup:a a:0,agroup:a,name:audio", "-master_pl_name", "master.m3u8", filepath.Join(directory, "%v.m3u8"))
	ffmpeg.Stderr = os.Stderr
	if err := ffmpeg.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ffmpeg.Wait() })
	var requested sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requested.Store(strings.TrimRight(strings.TrimSuffix(path.Base(request.URL.Path), ".m4s"), "0123456789"), true)
		http.ServeFile(writer, request, filepath.Join(directory, request.URL.Path))
	}))
	defer server.Close()
	load, err := Start(Options{URLs: []string{server.URL + "/master.m3u8"}, Viewers: 6})
	if err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the end of the stream", func() bool { progress := load.Progress(); return progress.Joins == 6 && progress.Playing == 0 })
	result := load.Stop()
	_, playedAudio := requested.Load("audio")
	_, playedMap := requested.Load("init_0.mp")
	if result.Err() != nil || !result.DelayFromListing || result.Delay.Count() == 0 || !playedAudio || !playedMap {
		t.Errorf("audio requested: %v, initialization section requested: %v\n%v", playedAudio, playedMap, result)
	}
}
