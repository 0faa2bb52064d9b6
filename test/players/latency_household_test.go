package players

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// adaptationTimeout lets Shaka Player, which switches at most every 8 s, climb the whole ladder.
const adaptationTimeout = 40 * time.Second

// householdScenario plays referenceLadder through four tiers, with one household line for each player.
type householdScenario struct {
	partDuration, tierRoundTrip time.Duration
	// keyframeInterval is in frames. 0 selects one second.
	keyframeInterval int
	// isAdaptive lets the players reach the highest rendition by themselves. Shaka Player cannot with parts under 16 kB.
	isAdaptive bool
	// For duration, the players alternate between a lower rendition for lowerDuration and the highest for highestDuration.
	duration, lowerDuration, highestDuration time.Duration
}

// startViewers starts the broadcast and lowLatencyPlayers, and returns after warmUpDuration.
func (s householdScenario) startViewers(t *testing.T, path *network.Path) []viewer {
	testCluster := networktest.CreateCluster(t, path, localcluster.Options{Sizes: twoPerTier, Configure: func(settings *config.Cluster) {
		configureLowLatency(settings, s.partDuration)
		delayPeerLinks(t, settings, s.tierRoundTrip/2)
	}})
	testutil.Must(t, testCluster.StartNodes(t.Context()))
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	ladder := slices.Clone(referenceLadder)
	for index := range ladder {
		ladder[index].keyframeInterval = s.keyframeInterval
	}
	startCamera(t, ladder, rtmpURL)
	joinURL, lineIndex := waitUntilListed(t, testCluster), 0
	var viewers []viewer
	for _, kind := range lowLatencyPlayers {
		lineIndex = findMedianLine(path.Lines, lineIndex+1)
		testutil.Must(t, path.SetDefaultLine(lineIndex))
		viewers = append(viewers, startPlayingViewer(t, joinURL, kind))
	}
	time.Sleep(warmUpDuration)
	return viewers
}

// run calls check at the end of s.duration, which began at startTime.
func (s householdScenario) run(t *testing.T, check func(viewers []viewer, startTime time.Time)) {
	networktest.Run(t, network.Options{Edges: make([]network.EdgeOptions, 2)}, func(path *network.Path) {
		viewers := s.startViewers(t, path)
		if !s.isAdaptive {
			selectRendition(t, viewers, referenceLadder[0])
		}
		for _, observed := range viewers {
			waitForFrame(t, observed, func(height int) bool { return height == referenceLadder[0].height })
		}

		startTime, cycleCount := time.Now(), 0
		// The last player has just switched, and none switches twice within a second by itself. This time is measured too.
		time.Sleep(s.lowerDuration)
		for ; time.Since(startTime) < s.duration; cycleCount++ {
			selectRendition(t, viewers, referenceLadder[1+cycleCount%3])
			time.Sleep(s.lowerDuration + rand.N(time.Second))
			selectRendition(t, viewers, referenceLadder[0])
			time.Sleep(s.highestDuration + rand.N(time.Second))
		}
		check(viewers, startTime)
		for _, observed := range viewers {
			if actual := summarizeFrames(listFrames(t, observed, startTime), startTime, time.Now(), func(string, ...any) {}); actual.switchCount < 2*cycleCount-1 {
				t.Errorf("%s: expected %d rendition switches, got %d", observed.player.name, 2*cycleCount, actual.switchCount)
			}
		}
	})
}

// findMedianLine returns the first line from firstIndex whose parameters are the medians, or at most a tenth worse.
func findMedianLine(lines emulator.Profile, firstIndex int) int {
	median := lines.DrawLine(emulator.MedianLineIndex)
	for index := firstIndex; ; index++ {
		line := lines.DrawLine(index)
		ratios := []float64{
			line.RoundTrip.Seconds() / median.RoundTrip.Seconds(), median.BitsPerSecond / line.BitsPerSecond, median.QueueLimit.Seconds() / line.QueueLimit.Seconds(),
		}
		if slices.Min(ratios) >= 1 && slices.Max(ratios) <= 1.1 {
			return index
		}
	}
}

// selectRendition makes each viewer switch to rendition after its next part, and returns the time.
func selectRendition(t *testing.T, viewers []viewer, rendition cameraRendition) time.Time {
	selectTime := markEvent(viewers, fmt.Sprintf("select %dp", rendition.height))
	for _, observed := range viewers {
		browsertest.Evaluate[chromedp.Void](t, observed.tab, fmt.Sprintf("selectHeight(%d)", rendition.height))
	}
	return selectTime
}

// startPlayingViewer returns after the first frame. A player keeps the delay of its start, so two must not start at once.
func startPlayingViewer(t *testing.T, joinURL string, kind player) viewer {
	t.Helper()
	started := startClockViewers(t, joinURL, kind)[0]
	waitForFrame(t, started, func(height int) bool { return height > 0 })
	return started
}

// waitForFrame returns once the height of the frame that observed displays, or 0 before the first, satisfies isExpected.
func waitForFrame(t *testing.T, observed viewer, isExpected func(height int) bool) {
	t.Helper()
	testutil.WaitUntil(t, adaptationTimeout, func() error {
		if height := browsertest.Evaluate[int](t, observed.tab, "displayedFrames.at(-1)?.height ?? 0"); !isExpected(height) {
			return fmt.Errorf("%s: unexpected frame height %d", observed.player.name, height)
		}
		return nil
	})
}

func TestLatencyOnAHouseholdLineWithRenditionSwitches(t *testing.T) {
	testutil.RequireLongMode(t)
	duration, err := time.ParseDuration(cmp.Or(os.Getenv("SEGRELAY_LATENCY_DURATION"), "10m"))
	testutil.Must(t, err)
	scenario := householdScenario{
		tierRoundTrip: 40 * time.Millisecond, isAdaptive: true, duration: duration, lowerDuration: 5 * time.Second, highestDuration: 20 * time.Second,
	}
	scenario.run(t, func(viewers []viewer, startTime time.Time) {
		const maxLatency = 1500 * time.Millisecond
		for index, actual := range requireLatency(t, viewers, startTime, maxLatency) {
			if name := viewers[index].player.name; name == lowLatencyShaka.name && actual.p99Latency > maxLatency {
				t.Errorf("%s: expected a p99 of at most %v", name, maxLatency)
			}
		}
	})
}

func TestLatencyOnALineSlowerThanTheHighestRendition(t *testing.T) {
	testutil.RequireLongMode(t)
	lines := network.HouseholdLines
	lines.MedianBitsPerSecond, lines.MinimumBitsPerSecond = 5e6, 0
	networktest.Run(t, network.Options{Lines: lines, Edges: make([]network.EdgeOptions, 2)}, func(path *network.Path) {
		viewers := householdScenario{tierRoundTrip: 40 * time.Millisecond}.startViewers(t, path)
		startTime := time.Now()
		time.Sleep(2 * measurementDuration)
		requireLatency(t, viewers, startTime, 2*time.Second)
		for _, observed := range viewers {
			waitForFrame(t, observed, func(height int) bool {
				return height == referenceLadder[1].height || height == referenceLadder[2].height
			})
		}
	})
}
