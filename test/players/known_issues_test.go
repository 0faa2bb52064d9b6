package players

import (
	"math"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

const (
	// maxShakaTimeoutDelay covers Shaka Player's default timeout of 10 s for a reload that it sends up to a segment after the fault.
	maxShakaTimeoutDelay = 11500 * time.Millisecond
	// maxShakaRetryFreeze covers its random delay of up to 1.5 s before the retry, and the load from the backup.
	maxShakaRetryFreeze = 2 * time.Second
)

// Without a watchdog, the paused edge stays silent like a lost machine that has no neighbor.
func TestDefaultShakaLeavesASilentEdgeInTime(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{})
	viewers := startViewers(t, live.getJoinURL(), defaultShaka)
	waitUntilPlaying(t, viewers)
	faultTime := injectFault(t, pauseFault, live.home, viewers)
	waitUntilPlaying(t, viewers)
	// A player that stalled before the fault has enough buffer to stay within the limit.
	violation := viewers[0].checkPlayback(faultTime, time.Now(), computeMaxFreeze(promisedDelay))
	timeoutDelay := min(max(viewers[0].getLastFailedRequest(live.home.URL+"/").failedAt.Sub(faultTime), 0), maxShakaTimeoutDelay)
	testutil.ExpectIntermittentFailure(t, "K24", violation, boundByFreeze(t, viewers[0], faultTime, timeoutDelay+maxShakaRetryFreeze))
}

// Shaka Player bans the backup for 60 s after an error there, and then has only its default pathway, the failed home edge.
func TestDefaultShakaReturnsToABackupThatFailedBefore(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{})
	viewers := startViewers(t, live.getJoinURL(), defaultShaka)
	waitUntilPlaying(t, viewers)
	// A short hang moves the player by steering, without an error that would ban the home edge too.
	testutil.Must(t, live.home.Pause())
	time.Sleep(4 * time.Second)
	testutil.Must(t, live.home.Resume())
	waitUntilPlaying(t, viewers)
	markEvent(viewers, "restart the backup")
	live.backup.Kill()
	time.Sleep(2 * time.Second)
	cluster.Restart(t, live.backup.Process)
	waitUntilPlaying(t, viewers)
	faultTime := injectFault(t, killFault, live.home, viewers)
	// Steering may have returned the player before the backup's restart.
	violation := viewers[0].checkPlayback(faultTime, time.Now(), computeMaxFreeze(promisedDelay))
	_, logSinceFault, _ := strings.Cut(viewers[0].formatLog(math.MaxInt), "EVENT: kill "+live.home.Name)
	hasRetriedHome := strings.Contains(logSinceFault, "ERR_CONNECTION_REFUSED "+live.home.URL) && strings.Contains(logSinceFault, "error 1002")
	hasTriedBackup := regexp.MustCompile("GET " + regexp.QuoteMeta(live.backup.URL) + `\S*\.m3u8`).MatchString(logSinceFault)
	if violation != nil && (!hasRetriedHome || hasTriedBackup) {
		t.Fatalf("expected a freeze only with error 1002 at the home edge and no playlist request at the backup, got: %v", violation)
	}
	testutil.ExpectIntermittentFailure(t, "K24", violation, boundByNewPlayer(t, live.backup.GetJoinURL(streamName), defaultShaka))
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
	waitUntilPlaying(t, viewers)
	violation := viewers[0].checkPlayback(stopTime, time.Now(), promisedDelay)
	// The timestamps went back by 15 s.
	testutil.ExpectIntermittentFailure(t, "K23", violation, boundByFreeze(t, viewers[0], stopTime, 2*promisedDelay))
}
