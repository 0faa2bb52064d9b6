package players

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// maxHangFreeze is what a hung encoder or publisher may cost a viewer of parts.
const maxHangFreeze = 500 * time.Millisecond

var (
	twoRenditions   = []cameraRendition{{180, 1000, 0}, {72, 200, 0}}
	takeoverPlayers = []player{defaultHLSJS, defaultShaka, defaultVideoJS, lowLatencyEmbedded}
)

// lockedPrefix before a protocol selects cameras with equal timestamps, whose takeovers have no discontinuity.
const lockedPrefix = "locked "

// ingestPair is a camera and its publisher.
type ingestPair struct {
	publisher    *localcluster.Publisher
	signalCamera func(os.Signal)
}

func startIngestPair(t *testing.T, testCluster *localcluster.Cluster, protocol string, ladder []cameraRendition) ingestPair {
	rtmpAddress, srtAddress := testCluster.AllocateAddress(), testCluster.AllocateAddress()
	publisher := testCluster.AddPublisher("--rtmp-listen", rtmpAddress, "--srt-listen", srtAddress)
	cluster.Restart(t, publisher.Process)
	time.Sleep(rand.N(time.Second)) // The keyframes of two pairs are not aligned.
	var lockedStart time.Time
	protocol, isLocked := strings.CutPrefix(protocol, lockedPrefix)
	if isLocked {
		lockedStart = time.Now().Add(time.Second).Truncate(time.Second)
	}
	if protocol == "HLS" {
		return ingestPair{publisher, startCameraAt(t, lockedStart, ladder, len(ladder), []string{formatHLSOutput(ladder, publisher.GetIngestURL(streamName))})}
	}
	if protocol == "HLS parts" {
		return ingestPair{publisher, startCameraWithPushedParts(t, ladder, publisher.GetIngestURL(streamName))}
	}
	muxerAndURL := map[string][2]string{
		"RTMP": {"flv", "rtmp://" + rtmpAddress + "/live/"},
		"SRT":  {"mpegts:pes_payload_size=0", "srt://" + srtAddress + "?streamid="},
		"fMP4": {"mp4:movflags=delay_moov:frag_duration=100000", publisher.URL + "/fmp4/"},
	}[protocol]
	var outputs []string
	for index, rendition := range ladder {
		outputs = append(outputs, fmt.Sprintf(`[f=%s:flush_packets=1:select=\'v:%d,a\']%s%s/%dp`, muxerAndURL[0], index, muxerAndURL[1], streamName, rendition.height))
	}
	return ingestPair{publisher, startCameraAt(t, lockedStart, ladder, 1, outputs)}
}

// takeoverFaults are applied in this order, each to the pair that the previous one made active.
var takeoverFaults = []struct {
	name      string
	maxFreeze time.Duration
	inject    func(*testing.T, ingestPair)
}{
	{"encoder crashes", minFreeze, func(_ *testing.T, pair ingestPair) { pair.signalCamera(syscall.SIGKILL) }},
	{"publisher crashes", minFreeze, func(_ *testing.T, pair ingestPair) { pair.publisher.Kill() }},
	{"publisher drains", minFreeze, func(t *testing.T, pair ingestPair) { testutil.Must(t, pair.publisher.Terminate(t.Context())) }},
	{"publisher hangs", maxHangFreeze, func(t *testing.T, pair ingestPair) { testutil.Must(t, pair.publisher.Pause()) }},
}

func TestPlayersPlayThroughTakeovers(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, protocol := range []string{"RTMP", "SRT", "fMP4", "HLS", "HLS parts", lockedPrefix + "RTMP", lockedPrefix + "SRT", lockedPrefix + "HLS"} {
		t.Run(protocol+" with one rendition", func(t *testing.T) { checkTakeovers(t, protocol, smallLadder, config.LatencyLow) })
		t.Run(protocol+" with a ladder", func(t *testing.T) { checkTakeovers(t, protocol, twoRenditions, config.LatencyLow) })
	}
	for _, protocol := range []string{"RTMP", "SRT"} {
		t.Run(protocol+" in whole segments", func(t *testing.T) { checkTakeovers(t, protocol, twoRenditions, config.LatencyNormal) })
	}
}

func checkTakeovers(t *testing.T, protocol string, ladder []cameraRendition, latency config.Latency) {
	settlingTime := 4 * time.Second
	if strings.HasSuffix(protocol, "HLS") || latency == config.LatencyNormal {
		settlingTime = 12 * time.Second // A viewer of whole segments reaches the discontinuity after 4 to 8 s.
	}
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 2, Shields: 1, Edges: 2}, 0)
	active := startIngestPair(t, testCluster, protocol, ladder)
	joinURL := waitUntilListed(t, testCluster) + "?latency=" + string(latency)
	startStandby := func() ingestPair { return startIngestPair(t, testCluster, protocol, ladder) }
	for _, fault := range takeoverFaults {
		t.Run(fault.name, func(t *testing.T) {
			// Each fault gets new viewers, because the latency that a takeover adds would hide the next one.
			standby, viewers := startStandby(), startClockViewers(t, joinURL, takeoverPlayers...)
			time.Sleep(6*time.Second + rand.N(time.Second))
			checkScreensAcross(t, viewers, fault.name, fault.maxFreeze, settlingTime, func() { fault.inject(t, active) })
			for _, observed := range viewers {
				if count := countMediaRequests(observed, testCluster.GetNode("edge-2")); count > 0 {
					t.Errorf("%s: expected no request for media to the backup edge, got %d", observed.player.name, count)
				}
			}
			if log, _ := os.ReadFile(standby.publisher.LogPath); strings.HasPrefix(protocol, lockedPrefix) && strings.Contains(string(log), "discontinuity") {
				t.Errorf("expected no discontinuity, got this log:\n%s", log)
			}
			active.signalCamera(syscall.SIGKILL)
			active.publisher.Kill()
			active = standby
		})
	}
}

// countMediaRequests leaves out content steering, which always goes to the edge that a player does not use.
func countMediaRequests(observed viewer, edge *localcluster.Node) int {
	return len(regexp.MustCompile(` GET `+regexp.QuoteMeta(edge.URL)+`/\S+\.(m3u8|m4s|ts)`).FindAllString(observed.formatLog(math.MaxInt), -1))
}

func TestPlayersOfPartsPlayThroughAnEdgeDrain(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, ladder := range [][]cameraRendition{smallLadder, twoRenditions} {
		t.Run(fmt.Sprint(len(ladder), " renditions"), func(t *testing.T) {
			testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
			startIngestPair(t, testCluster, "RTMP", ladder)
			viewers := startClockViewers(t, waitUntilListed(t, testCluster), takeoverPlayers...)
			time.Sleep(warmUpDuration + rand.N(time.Second))
			checkScreensAcross(t, viewers, "edge drains", minFreeze, 5*time.Second, func() {
				testutil.Must(t, testCluster.GetNode("edge-1").Terminate(t.Context()))
			})
		})
	}
}

// checkScreensAcross calls injectFault, waits for settlingTime, and requires that no viewer froze for maxFreeze. It logs
// each viewer's latency, and the furthest that its picture jumped back and ahead.
func checkScreensAcross(t *testing.T, viewers []viewer, fault string, maxFreeze, settlingTime time.Duration, injectFault func()) {
	t.Helper()
	var baselines []screenSummary
	for _, observed := range viewers {
		baselines = append(baselines, measureScreen(t, observed, time.Now().Add(-2*time.Second)))
	}
	faultTime := markEvent(viewers, fault)
	injectFault()
	time.Sleep(settlingTime)
	for index, observed := range viewers {
		whole, final := measureScreen(t, observed, faultTime), measureScreen(t, observed, time.Now().Add(-time.Second))
		frames, steps := listFrames(t, observed, faultTime), []int64{0}
		for index := 1; index < len(frames); index++ {
			steps = append(steps, frames[index].getCaptureTime()-frames[index-1].getCaptureTime())
		}
		t.Logf("result: %-17s %-16s latency %.2f to %.2f s, %d freezes, longest gap %.2f s, picture steps from %d to %d ms", fault, observed.player.name,
			baselines[index].medianLatency.Seconds(), final.medianLatency.Seconds(), whole.freezeCount, whole.longestGap.Seconds(), slices.Min(steps), slices.Max(steps))
		if whole.longestGap >= maxFreeze {
			t.Errorf("%s, %s: expected no freeze of %v, got %v; its log continues:\n%s", fault, observed.player.name, maxFreeze, whole.longestGap, formatLogAfter(observed, "EVENT: "+fault))
		}
	}
}

// getCaptureTime returns the clock in the picture, in Unix milliseconds.
func (f displayedFrame) getCaptureTime() int64 { return f.UnixMilliseconds - f.LatencyMilliseconds }

// formatLogAfter returns the first lines of the log of observed that follow event.
func formatLogAfter(observed viewer, event string) string {
	_, rest, _ := strings.Cut(observed.formatLog(math.MaxInt), event)
	lines := strings.Split(rest, "\n")
	return strings.Join(lines[:min(len(lines), 3*failureLogLineCount)], "\n")
}
