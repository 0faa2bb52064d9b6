package ingest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// startProcess starts command, logs its errors and kills it at the end of the test.
func startProcess(t *testing.T, command *exec.Cmd) *localcluster.Child {
	command.Stderr = t.Output()
	return cluster.StartCommand(t, command)
}

// Shaka Packager exits or hangs when a connection is refused. The test holds the listener, as systemd does for a socket unit.
func TestShakaPackagerSurvivesARestartOfASocketActivatedPublisher(t *testing.T) {
	packagerPath := testutil.RequireProgram(t, "node_modules/shaka-packager/bin/packager-linux-"+strings.Replace(runtime.GOARCH, "amd", "x", 1))
	f := startCluster(t, nil)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.Must(t, err)
	defer listener.Close()
	socket, err := listener.File()
	testutil.Must(t, err)
	defer socket.Close()
	dataDirectory := t.TempDir()
	startPublisher := func() *localcluster.Child {
		command := exec.Command("sh", "-c", `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"`, "sh",
			cluster.BuildBinary(t), "publish", "--config", f.cluster.ConfigPath, "--data-dir", dataDirectory)
		command.ExtraFiles = []*os.File{socket}
		return startProcess(t, command)
	}
	firstPublisher := startPublisher()

	ingestURL := fmt.Sprintf("http://%s/ingest/%s/", listener.Addr(), streamName)
	source := exec.Command(findFFmpeg(t), strings.Fields("-nostdin -loglevel error "+liveInput+"-c:v libx264 -preset ultrafast -tune zerolatency -g 10 -c:a aac -f mpegts -")...)
	packager := exec.Command(packagerPath, strings.Fields("--quiet --ignore_http_output_failures --io_block_size 1024 --segment_duration 1 "+
		"--hls_playlist_type LIVE --hls_master_playlist_output "+ingestURL+"master.m3u8")...)
	for _, name := range []string{"video", "audio"} {
		packager.Args = append(packager.Args,
			fmt.Sprintf("in=/dev/stdin,stream=%s,playlist_name=%[1]s.m3u8,init_segment=%s%[1]s.mp4,segment_template=%[2]s%[1]s$Number$.m4s", name, ingestURL))
	}
	packager.Stdin, err = source.StdoutPipe()
	testutil.Must(t, err)
	startProcess(t, source)
	startProcess(t, packager)
	watcher := startViewer(t, f.joinURL, 2)
	// The packager blocks during the outage, so its next playlist is late. If the outage exceeds the packager's age,
	// that playlist could be from a new process, and the publisher discards the stored initialization sections.
	watcher.waitForSegments(0, 10)

	testutil.Must(t, firstPublisher.Process.Signal(syscall.SIGTERM))
	testutil.Must(t, firstPublisher.Wait())
	time.Sleep(2 * time.Second) // Two segments of each rendition are due meanwhile.
	startPublisher()
	for _, part := range watcher.waitForSegments(1, 3)["video"].split() {
		expectFrames(t, part, "160x96")
	}
}
