package players

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// playersWithoutSettings are the players of whole segments that must not freeze when their edge goes silent.
var playersWithoutSettings = slices.Concat(defaultPlayers, []player{chromiumNative, ffmpeg, ffplay, mpv})

// requireNoFreeze injects a fault at a random phase of the segment cycle, and requires that every viewer plays on.
// It returns viewers without the one that N333 has ended, if any.
func requireNoFreeze(t *testing.T, live *broadcast, viewers []viewer, event string, inject func() error) (remaining []viewer) {
	t.Helper()
	time.Sleep(rand.N(time.Second))
	faultTime := markEvent(viewers, event)
	t.Log(event)
	testutil.Must(t, inject())
	injectionEndTime := time.Now()
	time.Sleep(observationDuration)
	for _, observed := range viewers {
		if violation := checkEndAtSegmentReset(observed, faultTime, injectionEndTime); violation != nil {
			testutil.ExpectIntermittentFailure(t, "N333", violation, boundByNewPlayer(t, live.backup.GetJoinURL(streamName), observed.player))
			continue
		}
		remaining = append(remaining, observed)
		if observed.player.library != "" {
			requireDelivery(t, live, observed, faultTime, maxHangDelay)
		}
		requirePlayback(t, observed, faultTime, maxSteadyFreeze)
	}
	return remaining
}

// The edge starts again one second after its watchdog has killed it, as under the packaged unit.
func TestDefaultPlayersDoNotFreezeWhenTheirEdgeHangs(t *testing.T) {
	testutil.RequireLongMode(t)
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{configure: configureSharedURL, hasWatchdog: true})
	viewers := startViewers(t, live.getJoinURL(), addSharedHostName(t, playersWithoutSettings)...)
	waitUntilPlaying(t, viewers)
	if count := cluster.ReadMetric(t, live.backup, "segrelay_viewers"); count != 0 {
		t.Fatalf("expected every player on its home edge before the fault, but %v are on the other", count)
	}
	requireNoFreeze(t, live, viewers, "the edge hangs", func() error { return syscall.Kill(live.home.GetPID(), syscall.SIGSTOP) })
}

func TestDefaultPlayersDoNotFreezeWhenTheirEdgesAddressMoves(t *testing.T) {
	t.Parallel()
	for name, setFault := range map[string]func(networktest.Rack, bool) error{
		"lost machine": func(rack networktest.Rack, isActive bool) error { return rack.Machines[0].SetCut(isActive) },
		"split":        networktest.Rack.SetSplit,
	} {
		t.Run(name, func(t *testing.T) {
			if name == "split" {
				testutil.RequireLongMode(t)
			}
			runInParallel(t)
			networktest.RunWithRack(t, 2, func(rack networktest.Rack) {
				live := startBroadcast(t, broadcastOptions{rack: &rack, hasWatchdog: true, usesTLS: true})
				viewers := startViewers(t, live.getJoinURL(), playersWithoutSettings...)
				waitUntilPlaying(t, viewers)
				viewers = requireNoFreeze(t, live, viewers, "the fault begins", func() error { return setFault(rack, true) })
				if testutil.IsLongMode() {
					requireNoFreeze(t, live, viewers, "the fault ends", func() error { return setFault(rack, false) })
				}
			})
		})
	}
}

// Without a watchdog, the paused edge stays silent like a lost machine that has no neighbor.
func TestDefaultShakaReturnsToTheLiveEdgeAfterASilentEdge(t *testing.T) {
	testutil.RequireLongMode(t)
	t.Parallel()
	for name, format := range map[string]streamFormat{"MPEG-TS": {}, "audio group": {isFragmentedMP4: true, hasSeparateAudio: true}} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			live := startBroadcast(t, broadcastOptions{format: format})
			kind := defaultShaka
			kind.script = "window.getDelay = () => player.seekRange().end - video.currentTime;" + kind.script
			viewers := startViewers(t, live.getJoinURL(), kind)
			waitUntilPlaying(t, viewers)
			injectFault(t, pauseFault, live.home, viewers)
			waitUntilPlaying(t, viewers)
			// The seek range ends three segments before the live edge.
			if delay := 3 + browsertest.Evaluate[float64](t, viewers[0].tab, "getDelay()"); delay > promisedDelay.Seconds() {
				t.Errorf("expected a delay of at most %v, got %.1f s; the log ends:\n%s", promisedDelay, delay, viewers[0].formatLog(failureLogLineCount))
			}
		})
	}
}
