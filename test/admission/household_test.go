package admission

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

const (
	// fillDuration is the time from the last arrival to the events, and recoveryDuration the time for which the edge is watched after the last event.
	fillDuration, recoveryDuration = 15 * time.Second, 15 * time.Second
	combinationCount               = 16
)

// overloadCase is what happens to an edge that is offered three times its capacity.
type overloadCase struct {
	name                                 string
	stillPicture, audioStream            bool
	retryWithoutPause, adaptive, polling bool
	switchUp, displaced, parts           bool
	outage, pause                        time.Duration
	// isGradual offers the capacity in 1.3 s, as 1,000 joins a second do on the edge of the reference load.
	isGradual bool
	// isSlow offers it in 20 s, so that only the bursts fill the link.
	isSlow bool
	// seed spreads the starts of the events over 10 s. With 0 they start together.
	seed uint64
}

func listOverloadCases(firstSeed uint64) []overloadCase {
	cases := []overloadCase{
		{name: "Plain"},
		{name: "Gradual", isGradual: true},
		{name: "Slow", isSlow: true},
		{name: "GradualParts", isGradual: true, parts: true},
		{name: "Adaptive", adaptive: true},
		{name: "Polling", polling: true},
		{name: "RetryWithoutPause", retryWithoutPause: true},
		{name: "Outage1s", outage: time.Second},
		{name: "Outage10s", outage: 10 * time.Second, retryWithoutPause: true},
		{name: "Outage30s", outage: 30 * time.Second},
		{name: "Outage60s", outage: time.Minute},
		{name: "StillPicture", stillPicture: true},
		{name: "StillPicturePolling", stillPicture: true, polling: true},
		{name: "AudioStream", audioStream: true},
		{name: "SwitchUp", switchUp: true},
		{name: "Pause", pause: 5 * time.Second, retryWithoutPause: true},
		{name: "Displaced", displaced: true},
		{name: "Parts", parts: true},
		{name: "PartsPause", parts: true, pause: 5 * time.Second},
		{name: "PartsOutage", parts: true, outage: 5 * time.Second},
		{name: "ShortPause", pause: 2 * time.Second, switchUp: true, displaced: true},
	}
	for seed := firstSeed; seed < firstSeed+combinationCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		isChosen := func() bool { return random.IntN(2) == 0 }
		drawDuration := func(maxSeconds int) time.Duration {
			return time.Duration(random.IntN(2)*(1+random.IntN(maxSeconds))) * time.Second
		}
		cases = append(cases, overloadCase{
			name: fmt.Sprint("Seed", seed), seed: seed, stillPicture: isChosen(), audioStream: isChosen(), retryWithoutPause: isChosen(),
			adaptive: random.IntN(4) == 0, switchUp: isChosen(), displaced: isChosen(), outage: drawDuration(60), pause: drawDuration(8),
		})
	}
	return cases
}

// runOverloadCase fails the test unless the edge keeps its promise and fills 65% of capacity, in viewers of the reference load.
func runOverloadCase(t *testing.T, path *network.Path, c overloadCase, capacity int, bottleneck bottleneck) {
	t.Logf("%+v", c)
	var options environmentOptions
	if c.stillPicture {
		options.bitrateFraction = 0.4
	}
	if c.parts {
		options.partDuration = 200 * time.Millisecond
	}
	options.isUnsupervised = c.pause > 0
	m, displace := startMatch(t, path, options), func() {}
	if c.audioStream {
		m.addAudioViewers(100)
	}
	if c.displaced {
		displace = m.addViewersElsewhere(capacity / 25)
	}
	audience := viewer.Options{Viewers: 3 * capacity, JoinRate: bottleneck.joinRate, IgnoreRetryAfter: c.retryWithoutPause, Adaptive: c.adaptive}
	if c.isGradual {
		audience.JoinRate = min(audience.JoinRate, float64(capacity)/1.3)
	}
	if c.isSlow {
		audience.JoinRate = float64(capacity) / 20
	}
	if c.polling {
		audience.PollingFraction = 1
	}
	if c.parts {
		audience.URLs = []string{m.edges[0].GetJoinURL(streamName) + "?latency=low"}
	}
	load := m.addViewers(audience)
	time.Sleep(time.Duration(float64(audience.Viewers)/audience.JoinRate*float64(time.Second)) + fillDuration)
	t.Logf("filled at %s: %v", time.Now().Format("15:04:05.000"), m.summarize())

	var group sync.WaitGroup
	random := rand.New(rand.NewPCG(c.seed, 1))
	scheduleEvent := func(isEnabled bool, event func()) {
		delay := time.Duration(min(c.seed, 1) * random.Uint64N(uint64(10*time.Second)))
		if isEnabled {
			group.Go(func() { time.Sleep(delay); event() })
		}
	}
	scheduleEvent(c.stillPicture, func() { m.encoder.SetBitrateFraction(1) })
	scheduleEvent(c.switchUp, load.SwitchToHighest)
	scheduleEvent(c.displaced, displace)
	scheduleEvent(c.outage > 0, func() { m.encoder.Pause(); time.Sleep(c.outage); m.encoder.Resume() })
	scheduleEvent(c.pause > 0, func() { m.pauseEdge(c.pause) })
	group.Wait()
	time.Sleep(recoveryDuration)

	result := m.summarize()
	// A paused edge has failed. Its viewers must recover, but cannot all do so at once.
	stalledCount := summarizeSessions(m.listSessions(), m.encoder.ListOutages(), m.listRecoveries(), time.Now()).stalled
	if c.parts {
		if t.Logf("result: %d of %d viewers play parts", m.countPartViewers(), result.admitted); m.countPartViewers() == 0 {
			t.Error("expected some viewers to play parts")
		}
	}
	if bottleneck.edge.CPUShare > 0 { // The speed of a virtual CPU changes by a third within minutes.
		t.Logf("%.0f%% of the cold capacity used, %v", 100*result.bitsPerSecond/referenceBitsPerSecond/float64(capacity), result)
		capacity = m.remeasureCapacity(int(result.bitsPerSecond/referenceBitsPerSecond), bottleneck)
	}
	usedShare := result.bitsPerSecond / referenceBitsPerSecond / float64(capacity)
	t.Logf("result: %.0f%% used, %v", 100*usedShare, result)
	if usedShare < 0.65 || result.failed > 0 {
		t.Error("expected at least 65% of the capacity in use, and no failed request of an admitted viewer")
	}
	if stalledCount > 0 {
		t.Errorf("expected no stall, got %d stalled viewers", stalledCount)
	}
	if c.pause == 0 && (result.unanswered > 0 || result.steppedDown > 0) {
		t.Error("expected an answer to every join, and no step-down")
	}
	// The handshakes of a surge alone can exceed a small CPU.
	if c.pause == 0 && bottleneck.edge.CPUShare == 0 && result.joinTimedOut > 0 {
		t.Error("expected no join to time out on a full link")
	} else if c.pause == 0 && result.joinTimedOut > 0 {
		testutil.ExpectIntermittentFailure(t, "K20", fmt.Errorf("expected no join to time out on a full CPU, got %d", result.joinTimedOut),
			testutil.BoundAtMost("the viewers with a timeout", result.joinTimedOut, audience.Viewers*3/4))
	}
}

// listRecoveries returns the pauses of the edge, each with the 6 s after it that P5 allows.
func (m *match) listRecoveries() []report.Interval {
	recoveries := slices.Clone(m.pauses)
	for index := range recoveries {
		recoveries[index].End = recoveries[index].End.Add(6*time.Second - report.RecoveryDuration)
	}
	return recoveries
}

func (m *match) countPartViewers() int {
	return len(slices.DeleteFunc(m.listSessions(), func(session report.Session) bool { return !session.UsesParts }))
}

func disableAdmission(settings *config.Cluster) { settings.Viewer.MeasureSaturation = false }

// measureCapacity returns the largest audience that the edge can carry with admission off. It adds viewers
// slowly until one stalls, and takes the rate of the last 6 s, when the edge was saturated.
func (m *match) measureCapacity(audience viewer.Options, joinRate float64) (capacity int) {
	const spanSeconds, maxSeconds = 6, 180
	m.addViewers(viewer.Options{Viewers: int(joinRate * maxSeconds), JoinRate: joinRate, PollingFraction: audience.PollingFraction, LowLatencyFraction: audience.LowLatencyFraction})
	var byteCounts, stallCounts []int64
	for second, tick := 0, time.Tick(time.Second); second < maxSeconds; second++ {
		var byteCount, stallCount int64
		for _, load := range m.loads {
			byteCount, stallCount = byteCount+load.Progress().Bytes, stallCount+load.Progress().Stalls
		}
		if byteCounts, stallCounts = append(byteCounts, byteCount), append(stallCounts, stallCount); second >= spanSeconds && stallCount > stallCounts[0] {
			capacity = int(8 * float64(byteCount-byteCounts[second-spanSeconds]) / spanSeconds / referenceBitsPerSecond)
			m.t.Logf("result: capacity of %d viewers after %d s", capacity, second)
			return capacity
		}
		<-tick
	}
	m.t.Fatalf("expected a stall within %d s", maxSeconds)
	return 0
}

// remeasureCapacity is measureCapacity after an overload with admittedCount viewers of the reference load. It first
// replaces all clients by a smaller audience, so that no refused one enters when admission is turned off.
func (m *match) remeasureCapacity(admittedCount int, bottleneck bottleneck) int {
	for _, load := range m.loads {
		load.Stop()
	}
	m.reloadConfig(disableAdmission)
	partViewerCount := m.countPartViewers()
	if partViewerCount > 0 { // They cost more CPU, so the capacity is that with as many of them.
		partURLs := []string{m.edges[0].GetJoinURL(streamName) + "?latency=low"}
		m.waitUntilPlaying(m.addViewers(viewer.Options{URLs: partURLs, Viewers: partViewerCount, JoinRate: 3 * bottleneck.rampRate}), partViewerCount)
	}
	initialCount := max((admittedCount-partViewerCount)*3/4, 1)
	m.waitUntilPlaying(m.addViewers(viewer.Options{Viewers: initialCount, JoinRate: 3 * bottleneck.rampRate}), initialCount)
	return m.measureCapacity(viewer.Options{}, bottleneck.rampRate)
}

// measureColdCapacity measures the capacity of a new edge. SEGRELAY_CAPACITY replaces the measurement.
func measureColdCapacity(t *testing.T, path *network.Path, route route, mix audienceMix, joinRate float64) (capacity int) {
	if capacity, err := strconv.Atoi(os.Getenv("SEGRELAY_CAPACITY")); err == nil {
		return capacity
	}
	t.Run("Capacity", func(t *testing.T) {
		capacity = startMatchOnRoute(t, path, route, environmentOptions{configure: disableAdmission, partDuration: mix.environment.partDuration}).measureCapacity(mix.audience, joinRate)
	})
	return capacity
}

// runSelected runs a subtest unless its name fails the regular expression in SEGRELAY_CASES. The
// flag -run does not reach the subtests of networktest.Run.
func runSelected(t *testing.T, name string, body func(*testing.T)) {
	if regexp.MustCompile(os.Getenv("SEGRELAY_CASES")).MatchString(name) {
		t.Run(name, body)
	}
}

// TestHouseholdOverload needs 4 idle cores and takes up to an hour for each bottleneck.
func TestHouseholdOverload(t *testing.T) {
	testutil.RequireLongMode(t)
	for index, bottleneck := range listBottlenecks() {
		t.Run(bottleneck.name, func(t *testing.T) {
			lines := network.HouseholdLines
			lines.Uplink = bottleneck.uplink
			networktest.Run(t, network.Options{Lines: lines, Edges: []network.EdgeOptions{bottleneck.edge}}, func(path *network.Path) {
				capacity := measureColdCapacity(t, path, route{}, audienceMix{}, bottleneck.rampRate)
				for _, c := range listOverloadCases(1 + uint64(index)*combinationCount) {
					runSelected(t, c.name, func(t *testing.T) { runOverloadCase(t, path, c, capacity, bottleneck) })
				}
			})
		})
	}
}

// bottleneck is an edge that one machine can offer three times its capacity.
type bottleneck struct {
	name string
	edge network.EdgeOptions
	// rampRate is the joins a second of the measurement of its capacity, and joinRate of an overload: about 1,000 for 2.5 cores.
	rampRate, joinRate float64
	uplink             emulator.Line
}

// listBottlenecks takes the edge's share of a core from SEGRELAY_CPU_SHARE. Lower it on a CPU that is fast enough for
// over 600 viewers, because the emulator and the viewers would become the limit.
func listBottlenecks() []bottleneck {
	cpuShare, err := strconv.ParseFloat(os.Getenv("SEGRELAY_CPU_SHARE"), 64)
	if err != nil {
		cpuShare = 0.35
	}
	return []bottleneck{
		{"Link", network.EdgeOptions{CPUCount: min(runtime.NumCPU()/2, 3), LinkBitsPerSecond: 200 * referenceBitsPerSecond}, 4, 1000, emulator.Line{}},
		{"CPU", network.EdgeOptions{CPUCount: 1, CPUShare: cpuShare, HasConstantSpeed: true}, 12, 150, emulator.Line{}},
		{"Uplink", network.EdgeOptions{CPUCount: min(runtime.NumCPU()/2, 3)}, 4, 1000, emulator.Line{BitsPerSecond: 200 * referenceBitsPerSecond, QueueLimit: 50 * time.Millisecond}},
		{"ShallowUplink", network.EdgeOptions{CPUCount: min(runtime.NumCPU()/2, 3)}, 4, 1000, emulator.Line{BitsPerSecond: 200 * referenceBitsPerSecond, QueueLimit: 3 * time.Millisecond}},
	}
}
