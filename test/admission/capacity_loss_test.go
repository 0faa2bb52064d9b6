package admission

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// TestLostCapacityAffectsOnlyTheNewestViewers takes half of a full edge's CPU or link. A lone edge
// steps viewers down. One that has learned of a second edge since it filled moves them.
func TestLostCapacityAffectsOnlyTheNewestViewers(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, bottleneck := range listBottlenecks() {
		if bottleneck.uplink.BitsPerSecond > 0 {
			continue // runCapacityLoss limits only the edge's own machine, so this edge would never become full.
		}
		for name, edges := range map[string][]network.EdgeOptions{"StepDown": {bottleneck.edge}, "Move": {bottleneck.edge, {CPUCount: 1}}} {
			t.Run(bottleneck.name+name, func(t *testing.T) {
				networktest.Run(t, network.Options{Edges: edges}, func(path *network.Path) { runCapacityLoss(t, path, bottleneck) })
			})
		}
	}
}

func runCapacityLoss(t *testing.T, path *network.Path, bottleneck bottleneck) {
	setOtherEdgeDisabled := func(settings *config.Cluster, isDisabled bool) {
		if len(path.Edges) > 1 {
			settings.Nodes[len(settings.Nodes)-1].Disabled = isDisabled
		}
	}
	m := startMatch(t, path, environmentOptions{configure: func(settings *config.Cluster) { setOtherEdgeDisabled(settings, true) }})
	// The viewers join at a steady rate until the edge has no room, so that their order is known and nobody waits.
	for isFull := false; !isFull; time.Sleep(100 * time.Millisecond) {
		m.waitUntilPlaying(m.addViewers(viewer.Options{Viewers: 10, JoinRate: 50}), 10)
		isFull = m.viewerCount > 100 && cluster.ReadMetric(t, m.edges[0], "segrelay_join_headroom") < 14
	}
	m.reloadConfig(func(settings *config.Cluster) { setOtherEdgeDisabled(settings, false) })
	time.Sleep(10 * time.Second)
	before, utilization := m.summarize(), cluster.ReadMetric(t, m.edges[0], "segrelay_viewer_utilization_ratio")
	if bottleneck.edge.CPUShare > 0 {
		testutil.Must(t, path.Edges[0].SetCPUShare(bottleneck.edge.CPUShare/2))
	} else {
		testutil.Must(t, path.Edges[0].SetLinkRate(bottleneck.edge.LinkBitsPerSecond/2))
	}
	t.Logf("lost at %s: utilization %.2f, %v", time.Now().Format("15:04:05.000"), utilization, before)
	time.Sleep(25 * time.Second)

	result, sessions := m.summarize(), m.listSessions()
	slices.SortFunc(sessions, func(a, b report.Session) int { return a.JoinTime.Compare(b.JoinTime) })
	var keptBitsPerSecond float64
	var affectedCount int
	var imprecision error
	var oldestAffected time.Time
	for _, session := range sessions {
		if !session.IsDisplaced() {
			keptBitsPerSecond += float64(session.Bandwidth)
		}
		if session.IsDisplaced() || len(session.StepDowns) > 0 {
			if affectedCount++; affectedCount == 1 {
				oldestAffected = session.JoinTime
			}
		} else if affectedCount > 0 && session.Bandwidth > 800_000 && session.JoinTime.Sub(oldestAffected) > time.Second {
			imprecision = fmt.Errorf("viewer %d was spared, but joined %v after one that was not", session.Index, session.JoinTime.Sub(oldestAffected))
		}
	}
	// Half of an audience that fitted still fits.
	keptShare := keptBitsPerSecond / before.bitsPerSecond
	t.Logf("result: %d moved or stepped down, %.0f%% of the demand kept, utilization %.2f, %v", affectedCount, 100*keptShare,
		cluster.ReadMetric(t, m.edges[0], "segrelay_viewer_utilization_ratio"), result)
	hasKeptEnough := keptShare >= 0.5
	if bottleneck.edge.CPUShare > 0 {
		// Ingest and the throttle cost a fixed share, so the capacity for viewers falls by more than half.
		keptCount := int(keptBitsPerSecond / referenceBitsPerSecond)
		usedPercent := 100 * keptCount / m.remeasureCapacity(keptCount, bottleneck)
		t.Logf("result: %d%% of the remaining capacity used", usedPercent)
		if hasKeptEnough = usedPercent >= 62; usedPercent < 65 {
			imprecision = errors.Join(imprecision, fmt.Errorf("expected 65%% of the remaining capacity in use, got %d%%", usedPercent))
		}
	}
	if imprecision != nil {
		t.Error(imprecision)
	}
	if result.stalled+result.failed > 0 || affectedCount == 0 || !hasKeptEnough || len(path.Edges) > 1 && result.steppedDown > 0 {
		t.Error("expected some viewers to move or else step down, half of the demand (62% of the remaining CPU) to stay, and no stall or failure")
	}
}
