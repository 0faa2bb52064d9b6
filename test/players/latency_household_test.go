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
	// For duration, the players alternate between a lower rendition for lowerDuration and the highest for highestDuration.
	duration, lowerDuration, highestDuration time.Duration
}

// run calls check at the end of s.duration, which began at startTime.
func (s householdScenario) run(t *testing.T, check func(viewers []viewer, startTime time.Time)) {
	networktest.Run(t, network.Options{Edges: make([]network.EdgeOptions, 2)}, func(path *network.Path) {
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
			viewers = append(viewers, startClockViewers(t, joinURL, kind)...)
			waitForHeight(t, viewers[len(viewers)-1], 1)
		}
		time.Sleep(warmUpDuration)
		for _, observed := range viewers {
			waitForHeight(t, observed, ladder[0].height)
		}

		playRendition := func(rendition cameraRendition, duration time.Duration) {
			markEvent(viewers, fmt.Sprintf("select %dp", rendition.height))
			for _, observed := range viewers {
				browsertest.Evaluate[chromedp.Void](t, observed.tab, fmt.Sprintf("selectHeight(%d)", rendition.height))
			}
			time.Sleep(duration + rand.N(time.Second))
		}
		startTime, cycleCount := time.Now(), 0
		for ; time.Since(startTime) < s.duration; cycleCount++ {
			playRendition(ladder[1+cycleCount%3], s.lowerDuration)
			playRendition(ladder[0], s.highestDuration)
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

// waitForHeight returns once observed displays a frame of at least minHeight.
func waitForHeight(t *testing.T, observed viewer, minHeight int) {
	t.Helper()
	testutil.WaitUntil(t, adaptationTimeout, func() error {
		if height := browsertest.Evaluate[int](t, observed.tab, "displayedFrames.at(-1)?.height ?? 0"); height < minHeight {
			return fmt.Errorf("%s: expected a height of %d, got %d", observed.player.name, minHeight, height)
		}
		return nil
	})
}

func TestLatencyOnAHouseholdLineWithRenditionSwitches(t *testing.T) {
	testutil.RequireLongMode(t)
	duration, err := time.ParseDuration(cmp.Or(os.Getenv("SEGRELAY_LATENCY_DURATION"), "10m"))
	testutil.Must(t, err)
	scenario := householdScenario{tierRoundTrip: 40 * time.Millisecond, duration: duration, lowerDuration: 5 * time.Second, highestDuration: 20 * time.Second}
	scenario.run(t, func(viewers []viewer, startTime time.Time) {
		requireLatency(t, viewers, startTime, 1500*time.Millisecond)
	})
}
