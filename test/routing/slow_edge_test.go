package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	emulated "github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

const (
	// Joins fill about 70% of an edge's capacity, so a network is 60% full at initialShare of its capacity.
	initialShare = 0.6 * 0.7
	// A surge adds surgePercent of the audience within surgeDuration.
	surgePercent, surgeDuration = 15, 10 * time.Second
	faultDuration               = 20 * time.Second

	// A link carries linkCapacity viewers at linkBitrateScale of the reference load.
	linkCapacity, linkBitrateScale = 120, 0.4
	linkBitsPerSecond              = linkCapacity * linkBitrateScale * 3.7e6 * 1.06 // Headers add 6%.
	// slowEdgeCPUShare is the first edge's share of its core before the fault.
	slowEdgeCPUShare = 0.3
)

// bottleneck is the resource that limits ten edges.
type bottleneck struct {
	name         string
	bitrateScale float64
	// overloadedShare of the resource is too little for a network that is 60% full, but enough for its lowest rendition.
	overloadedShare float64
	listEdges       func(cpus emulated.CPUSet) []emulated.EdgeOptions
	// fill adds viewers until the first edge is 60% full.
	fill func(*household)
	// setSpeed leaves the edge with the given index a share of its resource.
	setSpeed func(h *household, index int, share float64) error
}

var linkBottleneck = bottleneck{
	name: "Link", bitrateScale: linkBitrateScale, overloadedShare: 0.3,
	listEdges: func(emulated.CPUSet) []emulated.EdgeOptions {
		return slices.Repeat([]emulated.EdgeOptions{{LinkBitsPerSecond: linkBitsPerSecond}}, 10)
	},
	fill: func(h *household) {
		h.addViewers(int(initialShare*linkCapacity*float64(len(h.edges))), 10*time.Second, h.listEntryURLs())
		time.Sleep(12 * time.Second)
	},
	setSpeed: func(h *household, index int, share float64) error {
		return h.path.Edges[index].SetLinkRate(share * linkBitsPerSecond)
	},
}

// The first edge has a part of one core. The other nine share a second one.
var cpuBottleneck = bottleneck{
	name: "CPU", bitrateScale: 1, overloadedShare: 0.4,
	listEdges: func(cpus emulated.CPUSet) []emulated.EdgeOptions {
		return append([]emulated.EdgeOptions{{CPUs: cpus[1:2], CPUShare: slowEdgeCPUShare}}, slices.Repeat([]emulated.EdgeOptions{{CPUs: cpus[2:3]}}, 9)...)
	},
	fill: func(h *household) { h.fillCPUs(initialShare) },
	setSpeed: func(h *household, index int, share float64) error {
		if index == 0 {
			return h.path.Edges[0].SetCPUShare(share * slowEdgeCPUShare)
		} else if index == 1 {
			return h.path.Edges[1].SetCPUShare(share)
		}
		return nil // The second edge's share applies to its core.
	},
}

// fillCPUs adds viewers until the first edge is 60% full. Each of the others gets a third as many, until they use maxOtherCores together.
func (h *household) fillCPUs(maxOtherCores float64) {
	for busyShare, otherCores := 0.0, 0.0; busyShare < initialShare; {
		urls := slices.Repeat([]string{h.edges[0].GetJoinURL(streamName)}, 3)
		for _, edge := range h.edges[1:] {
			if otherCores < maxOtherCores {
				urls = append(urls, edge.GetJoinURL(streamName))
			}
		}
		h.addViewers(10*len(urls), time.Second, urls)
		time.Sleep(2 * time.Second)
		busyCores := measureBusyCores(h.t, h.edges[:1], h.edges[1:])
		busyShare, otherCores = busyCores[0]/slowEdgeCPUShare, busyCores[1]
		h.t.Logf("with %d viewers, the first edge is %.2f busy, and the others %.2f", h.viewerCount, busyShare, otherCores)
	}
}

// measureBusyCores returns the CPU time that the processes in each of groups use per second. It omits network interrupts.
func measureBusyCores(t *testing.T, groups ...[]*localcluster.Node) []float64 {
	const duration = 3 * time.Second
	busyCores := make([]float64, len(groups))
	addCounters := func(sign float64) {
		for index, edges := range groups {
			for _, edge := range edges {
				busyCores[index] += sign * cluster.ReadMetric(t, edge, "process_cpu_seconds_total") / duration.Seconds()
			}
		}
	}
	addCounters(-1)
	time.Sleep(duration)
	addCounters(1)
	return busyCores
}

// runFilledNetwork calls body with ten edges that are 60% full. It needs 6 idle cores.
func runFilledNetwork(t *testing.T, b bottleneck, body func(*household)) {
	testutil.RequireLongMode(t)
	cpus, err := emulated.ListAllowedCPUs()
	if testutil.Must(t, err); len(cpus) < 4 {
		t.Skipf("expected at least 4 cores, got %d", len(cpus))
	}
	networktest.Run(t, emulated.Options{Edges: b.listEdges(cpus)}, func(path *emulated.Path) {
		h := startHousehold(t, path, b.bitrateScale)
		b.fill(h)
		body(h)
	})
}

func (h *household) startSurge() time.Time {
	h.addViewers(h.viewerCount*surgePercent/100, surgeDuration, h.listEntryURLs())
	return time.Now()
}

// The healthy delays are those of an equal surge just before the fault, with fewer viewers.
func TestViewersLeaveASlowEdgeDuringASurge(t *testing.T) {
	busy := cpuBottleneck
	busy.name, busy.fill = "BusyCPU", func(h *household) { h.fillCPUs(1) }
	for _, b := range []bottleneck{linkBottleneck, cpuBottleneck, busy} {
		for _, lostPercent := range []int{50, 75} {
			for _, pattern := range []string{"Steady", "Bursts"} {
				t.Run(fmt.Sprint(b.name, lostPercent, pattern), func(t *testing.T) {
					runFilledNetwork(t, b, func(h *household) { h.checkSlowEdge(b, 1-float64(lostPercent)/100, pattern == "Bursts") })
				})
			}
		}
	}
}

// checkSlowEdge leaves the first edge remainingShare of its resource. With isBursty it gets all of it back for 2 s of every 5 s.
func (h *household) checkSlowEdge(b bottleneck, remainingShare float64, isBursty bool) {
	healthyAt := h.startSurge()
	time.Sleep(surgeDuration + 2*time.Second)
	h.t.Logf("before the fault at %s:%s", time.Now().Format("15:04:05.000"), h.describeEdges())
	failedAt := h.startSurge()
	for range faultDuration / (5 * time.Second) {
		if isBursty || time.Since(failedAt) < time.Second {
			testutil.Must(h.t, b.setSpeed(h, 0, remainingShare))
		}
		if time.Sleep(3 * time.Second); isBursty {
			testutil.Must(h.t, b.setSpeed(h, 0, 1))
		}
		time.Sleep(2 * time.Second)
	}
	result := h.stopViewers()
	healthy, settled := result.MergeSeconds(healthyAt, failedAt.Add(-2*time.Second)).Delay, result.MergeSeconds(failedAt.Add(3*time.Second), time.Now()).Delay
	h.t.Logf("result: delay before the fault %v; from 3 s after its start %v", healthy, settled)
	if err := loadtest.CheckPromisesExceptStalls(result.Report); err != nil || result.startedCount != result.Viewers || result.Refusals > 0 {
		h.t.Errorf("expected every viewer to start without a refusal; broken promises: %v", err)
	}
	if settled.Quantile(0.999) > 2*healthy.Quantile(0.999) {
		h.t.Error("expected at most twice the p99.9 delay")
	}
	if result.stallCount > 0 {
		violation := fmt.Errorf("expected no stall, got %d of %v in all", result.stallCount, result.stallTime)
		if remainingShare < 0.5 {
			// The slow edge has at most a quarter of the viewers, each of whom may stall once.
			testutil.ExpectIntermittentFailure(h.t, "K18", violation, testutil.BoundAtMost("the stall count", int(result.stallCount), result.Viewers/4))
		} else {
			h.t.Error(violation)
		}
	}
}

func TestViewersAreNotPassedAroundWhenAllEdgesSlowDown(t *testing.T) {
	// The nine edges need more viewers than cpuBottleneck gives them to be overloaded on every machine.
	fullerCPU := cpuBottleneck
	fullerCPU.fill = func(h *household) { h.fillCPUs(1) }
	for _, b := range []bottleneck{linkBottleneck, fullerCPU} {
		t.Run(b.name, func(t *testing.T) {
			runFilledNetwork(t, b, func(h *household) {
				results := make(chan error) // The start of a CPU throttle takes up to a second.
				for index := range h.edges {
					go func() { results <- b.setSpeed(h, index, b.overloadedShare) }()
				}
				for range h.edges {
					testutil.Must(t, <-results)
				}
				time.Sleep(faultDuration)
				if result := h.stopViewers(); result.maxMoveCount > 1 || result.movedCount > result.startedCount/10 || result.refusedSessionCount > 0 {
					t.Error("expected at most a tenth of the viewers to move, none twice, and none to be refused")
				} else if result.steppedDownCount == 0 {
					t.Error("expected an overload in which viewers step down")
				}
			})
		})
	}
}

// The viewers ask both edges equally. The test needs 6 idle cores.
func TestUnequalMachinesEndWithEqualDelays(t *testing.T) {
	testutil.RequireLongMode(t)
	const slowShare = 0.25
	networktest.Run(t, emulated.Options{Edges: []emulated.EdgeOptions{{CPUCount: 1, CPUShare: slowShare}, {CPUCount: 1, CPUShare: 2 * slowShare}}}, func(path *emulated.Path) {
		h := startHousehold(t, path, 1)
		// With two edges, the reserve for one of them leaves joins less than half of the capacity.
		for busyCores := 0.0; busyCores < 0.3*3*slowShare; {
			h.addViewers(80, 2*time.Second, h.listEntryURLs())
			time.Sleep(2 * time.Second)
			busyCores = measureBusyCores(t, h.edges)[0]
		}
		time.Sleep(40 * time.Second)
		result := h.stopViewers()
		slow, fast := result.Edges[h.edges[0].Listen].Delay, result.Edges[h.edges[1].Listen].Delay
		t.Logf("result: delay of the slow machine %v; of the fast one %v", slow, fast)
		if delays := []time.Duration{slow.Quantile(0.99), fast.Quantile(0.99)}; !result.isUndisturbed() || slices.Max(delays) > slices.Min(delays)*5/4 {
			t.Error("expected no stall or refusal, and p99 delays within 25% of each other")
		}
	})
}
