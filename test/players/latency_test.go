package players

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

const (
	warmUpDuration      = 10 * time.Second
	measurementDuration = 30 * time.Second
	recoveryTimeout     = 15 * time.Second
	// A player's latency varies by one part with the time of its join.
	latencyTolerance = config.DefaultPartDuration
)

// requireLatency checks that each viewer has had no freeze since from, and a median latency of at most maxLatency.
func requireLatency(t *testing.T, viewers []viewer, from time.Time, maxLatency time.Duration) (summaries []screenSummary) {
	t.Helper()
	for _, observed := range viewers {
		actual := measureScreen(t, observed, from)
		t.Logf("result: %-26s %v", observed.player.name, actual)
		if observed.player.name != untunedHLSJS.name && (actual.medianLatency > maxLatency || actual.freezeCount > 0) {
			t.Errorf("%s: expected a median of at most %v and no freeze", observed.player.name, maxLatency)
		}
		summaries = append(summaries, actual)
	}
	return summaries
}

func TestLatencyThroughFourTiersMatchesMediaMTX(t *testing.T) {
	testutil.RequireLongMode(t)
	cluster := startLowLatencyCluster(t, twoPerTier, 0)
	_, rtmpURL := startRTMPPublisher(t, cluster)
	peerRTMPURL, peerJoinURL := startMediaMTX(t, cluster, cluster.AllocateAddress(), true)
	startCamera(t, smallLadder, rtmpURL, peerRTMPURL)
	viewers := startClockViewers(t, waitUntilListed(t, cluster), lowLatencyPlayers...)
	peerPlayers := slices.Clone(lowLatencyPlayers[:3])
	for index := range peerPlayers {
		peerPlayers[index].name += " on MediaMTX"
	}
	peerViewers := startClockViewers(t, peerJoinURL, peerPlayers...)
	time.Sleep(warmUpDuration)
	startTime := time.Now()
	time.Sleep(measurementDuration)

	summaries := requireLatency(t, viewers, startTime, time.Second)
	for index, observed := range peerViewers {
		peer := measureScreen(t, observed, startTime)
		t.Logf("result: %-26s %v", observed.player.name, peer)
		if name := viewers[index].player.name; name != untunedHLSJS.name && summaries[index].medianLatency-peer.medianLatency > latencyTolerance {
			t.Errorf("%s: expected at most %v more than with MediaMTX", name, latencyTolerance)
		}
	}
}

func TestLatencyOfALadderWithRenditionSwitches(t *testing.T) {
	testutil.RequireLongMode(t)
	for keyframeInterval, maxLatency := range map[int]time.Duration{cameraFrameRate * 2 / 5: time.Second, cameraFrameRate: 1500 * time.Millisecond} {
		t.Run(fmt.Sprint("a keyframe every ", keyframeInterval, " frames"), func(t *testing.T) {
			ladder := []cameraRendition{{180, 1000, keyframeInterval}, {72, 200, keyframeInterval}}
			testCluster := startLowLatencyCluster(t, twoPerTier, 0)
			_, rtmpURL := startRTMPPublisher(t, testCluster)
			startCamera(t, ladder, rtmpURL)
			var viewers []viewer
			for _, kind := range lowLatencyPlayers {
				viewers = append(viewers, startPlayingViewer(t, waitUntilListed(t, testCluster), kind))
			}
			time.Sleep(warmUpDuration)
			startTime := time.Now()
			for index := 0; time.Since(startTime) < 2*measurementDuration; index++ {
				selectRendition(t, viewers, ladder[index%2])
				time.Sleep(4*time.Second + rand.N(time.Second))
				for _, observed := range viewers {
					waitForFrame(t, observed, func(height int) bool { return height == ladder[index%2].height })
				}
			}
			if maxLatency <= time.Second {
				// Shaka Player can pause its reloads for 1 s at a switch, so it is only reported. See journal/design/players/part-hold-back.md.
				t.Logf("result: %-26s %v", viewers[0].player.name, measureScreen(t, viewers[0], startTime))
				viewers = viewers[1:]
			}
			requireLatency(t, viewers, startTime, maxLatency)
		})
	}
}

func TestLatencyHoldsWhenTheBackBufferIsTrimmedDuringAnAppend(t *testing.T) {
	testutil.RequireLongMode(t)
	trimming := lowLatencyEmbedded
	trimming.script = `Hls = class extends Hls {
		constructor(config) {
			super(config);
			this.on(Hls.Events.BUFFER_APPENDING, (_, {part}) => part?.index === 2 && video.currentTime > 8 &&
				this.trigger(Hls.Events.BUFFER_FLUSHING, {startOffset: 0, endOffset: video.currentTime - 4, type: null}));
		}
	};` + trimming.script
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	stopCamera := startCamera(t, smallLadder, rtmpURL)
	viewers := []viewer{startPlayingViewer(t, waitUntilListed(t, testCluster), trimming)}
	stopCamera(os.Kill)
	startCamera(t, smallLadder, rtmpURL) // Its audio starts before its video, so hls.js times the segments by the audio.
	time.Sleep(recoveryTimeout)
	startTime := time.Now()
	time.Sleep(warmUpDuration)
	requireLatency(t, viewers, startTime, time.Second)
}

// The worker returns each segment's fourth part only after the playlist with the fifth has arrived, as it can after a switch.
func TestDefaultHLSJSLoadsALastPartThatIsListedDuringAnAppend(t *testing.T) {
	runInParallel(t)
	delayed := untunedHLSJS
	delayed.script += `
		window.lastPartCount = 0;
		let listed = Promise.resolve();
		const {postMessage} = Worker.prototype;
		Worker.prototype.postMessage = function (message) {
			if (message.chunkMeta?.part === 3 && hls.latestLevelDetails.lastPartIndex === 3) {
				listed = new Promise((resolve) => hls.once(Hls.Events.LEVEL_UPDATED, resolve));
			}
			listed.then(() => postMessage.call(this, message));
		};
		hls.on(Hls.Events.FRAG_LOADED, (_, {part}) => { lastPartCount += part?.index === 4; });`
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	startCamera(t, smallLadder, rtmpURL)
	observed := startPlayingViewer(t, waitUntilListed(t, testCluster), delayed)
	startTime := time.Now()
	time.Sleep(warmUpDuration)
	actual := measureScreen(t, observed, startTime)
	if count := browsertest.Evaluate[int](t, observed.tab, "lastPartCount"); count < 8 || actual.frozenDuration > 1500*time.Millisecond {
		t.Errorf("expected at least 8 last parts and no freeze of 2 s, got %d and %v", count, actual)
	}
}

// TestLatencyByPartDuration supplies the figures of journal/design/players/part-duration.md.
func TestLatencyByPartDuration(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, milliseconds := range []time.Duration{100, 200, 333, 500} {
		partDuration := milliseconds * time.Millisecond
		t.Run(partDuration.String()+" on loopback", func(t *testing.T) {
			cluster := startLowLatencyCluster(t, twoPerTier, partDuration)
			_, rtmpURL := startRTMPPublisher(t, cluster)
			startCamera(t, smallLadder, rtmpURL)
			viewers := startClockViewers(t, waitUntilListed(t, cluster), lowLatencyPlayers...)
			time.Sleep(warmUpDuration)
			startTime := time.Now()
			time.Sleep(measurementDuration)
			for _, observed := range viewers[:3] {
				t.Logf("result: %-26s %v", observed.player.name, measureScreen(t, observed, startTime))
			}
			requireLatency(t, viewers[3:], startTime, 3*partDuration+400*time.Millisecond)
		})
		t.Run(partDuration.String()+" on a household line", func(t *testing.T) {
			scenario := householdScenario{
				partDuration: partDuration, tierRoundTrip: 40 * time.Millisecond, duration: 2 * time.Minute, lowerDuration: 4 * time.Second, highestDuration: 4 * time.Second,
			}
			scenario.run(t, func(viewers []viewer, startTime time.Time) {
				for _, observed := range viewers[:4] {
					t.Logf("result: %-26s %v", observed.player.name, measureScreen(t, observed, startTime))
				}
				requireLatency(t, viewers[4:], startTime, 4*partDuration+400*time.Millisecond)
			})
		})
	}
}

func TestLatencyReturnsWhenTheLineSlowsAndRecovers(t *testing.T) {
	testutil.RequireLongMode(t)
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	startCamera(t, referenceLadder, rtmpURL)
	viewers := startClockViewers(t, waitUntilListed(t, testCluster), lowLatencyEmbedded)
	for _, bytesPerSecond := range []float64{-1, 4e6 / 8, -1, 1.5e6 / 8} {
		changeTime := time.Now()
		setConnection(t, viewers[0].tab, bytesPerSecond)
		waitForFrame(t, viewers[0], func(height int) bool { return (height == referenceLadder[0].height) == (bytesPerSecond < 0) })
		time.Sleep(time.Until(changeTime.Add(recoveryTimeout + time.Second)))
		t.Logf("result: at %.0f bytes/s %v", bytesPerSecond, measureScreen(t, viewers[0], changeTime))
		requireLatency(t, viewers, time.Now().Add(-2*time.Second), time.Second)
	}
}

func TestWatchPagePlaysPartsAndKeepsItsEdgeWhenTheyPause(t *testing.T) {
	runInParallel(t)
	cluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
	publisher, rtmpURL := startRTMPPublisher(t, cluster)
	startCamera(t, smallLadder, rtmpURL)
	page := startViewers(t, waitUntilListed(t, cluster), watchPage)[0]
	const maxDelaySeconds = 2 // Whole segments take at least 3.
	waitForLiveEdge(t, page, startTimeout, maxDelaySeconds)
	for _, pause := range []time.Duration{time.Second, 3 * time.Second} {
		testutil.Must(t, publisher.Pause())
		time.Sleep(pause)
		testutil.Must(t, publisher.Resume())
		time.Sleep(time.Second)
		waitForLiveEdge(t, page, recoveryTimeout, maxDelaySeconds)
	}
	if events := browsertest.Evaluate[int](t, page.tab, "events.children.length"); events != 1 {
		t.Errorf("expected the page to stay on edge-1, got the events %q", readPageText(t, page, "events"))
	}
}
