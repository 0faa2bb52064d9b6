package players

import (
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// Without a watchdog, the paused edge stays silent like a lost machine that has no neighbor.
func TestDefaultShakaLeavesASilentEdgeInTime(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{})
	viewers := startViewers(t, live.getJoinURL(), defaultShaka)
	waitUntilPlaying(t, viewers)
	faultTime := injectFault(t, pauseFault, live.home, viewers)
	testutil.ExpectFailure(t, "K24", viewers[0].checkPlayback(faultTime, time.Now(), computeMaxFreeze(promisedDelay)))
}

func TestGStreamerContinuesWhenPushedTimestampsRestart(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{format: streamFormat{isFragmentedMP4: true}})
	viewers := startViewers(t, live.getJoinURL(), gstreamer)
	live.waitForSegments(t, 15)
	waitUntilPlaying(t, viewers)
	stopTime := markEvent(viewers, "restart the encoder")
	live.stopEncoder(syscall.SIGKILL)
	live.startEncoder(t)
	time.Sleep(recoveryDuration + steadyDuration)
	testutil.ExpectFailure(t, "K23", viewers[0].checkPlayback(stopTime, time.Now(), promisedDelay))
}
