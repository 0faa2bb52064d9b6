package players

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// TestPlayersResumeAfterAPublisherOutage stops the publisher 0.3 s after a keyframe. An outage of 1.3 s then
// interrupts only the audio, and a longer one costs the video a keyframe too.
func TestPlayersResumeAfterAPublisherOutage(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, outage := range []time.Duration{1300 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) { startUnequalEncoder(t, ingestURL, 2) }})
			processes := live.cluster.ListProcesses()
			publisher := processes[len(processes)-1]
			viewers := startViewers(t, live.getJoinURL(), defaultPlayers...)
			waitUntilPlaying(t, viewers)
			live.waitForSegments(t, len(live.getPublishTimes(time.Time{}, time.Now()))+1)
			time.Sleep(300 * time.Millisecond)

			faultTime := markEvent(viewers, "kill the publisher")
			publisher.Kill()
			time.Sleep(outage)
			cluster.Restart(t, publisher)
			time.Sleep(recoveryDuration + 2*time.Second)
			for _, observed := range viewers {
				requirePlayback(t, observed, faultTime, max(maxSteadyFreeze, outage/2))
			}
		})
	}
}
