package players

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestWatchPageJoinsANextBroadcastWithOtherRenditions(t *testing.T) {
	runInParallel(t)
	const command = "-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10 -c:v libx264 -preset ultrafast -tune zerolatency -g 10 -b:v 100k " +
		"-f hls -method PUT -hls_time 1 -master_pl_name master.m3u8 "
	var stopEncoder func(os.Signal)
	live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) {
		stopEncoder = startEncoder(t, strings.Fields(command+ingestURL+"/first.m3u8"))
	}})
	page := startViewers(t, live.getJoinURL(), watchPage)[0]
	waitForPageText(t, page, "state", "live")
	stopEncoder(syscall.SIGKILL)
	testutil.Must(t, exec.Command(live.home.Binary, "stream", "end", streamName, "--publisher", getOrigin(t, live.ingestURL)).Run())
	waitForPageText(t, page, "state", "ended")
	startEncoder(t, strings.Fields(command+live.ingestURL+"/second.m3u8"))
	waitForPageText(t, page, "state", "live")
}
