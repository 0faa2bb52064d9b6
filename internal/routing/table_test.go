package routing

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func newTestTable(edgeCount int) *Table {
	var edges []Edge
	for index := range edgeCount {
		edges = append(edges, Edge{Name: fmt.Sprint(index)})
	}
	table := &Table{}
	table.SetNetwork(NewNetwork(edges))
	return table
}

func (t *Table) getFirstLoad() Load { return t.getEntry(t.network.edgesByName["0"]).load }

func (t *Table) reportTo(parent *Table, now time.Time) (hasChangedHealth bool) {
	report, _ := t.BuildReport(now)
	return parent.MergeReport(report, now)
}

func TestRecordSurvivesEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		viewers, joinLimit := rapid.IntRange(0, maxRoom).Draw(t, "viewers"), rapid.IntRange(1, 65535).Draw(t, "joinLimit")
		expectedID, expected := EdgeID(rapid.Uint32().Draw(t, "id")), record{rapid.Uint64Max(1<<47-1).Draw(t, "version"),
			Load{viewers, joinLimit - viewers, rapid.IntRange(-maxRoom, maxRoom).Draw(t, "sessionRoom"), rapid.Bool().Draw(t, "isHealthy"), false, joinLimit / 16 * rapid.IntRange(0, 8).Draw(t, "busySixteenths")}}
		expected.load.IsSlow = expected.load.IsHealthy && rapid.Bool().Draw(t, "isSlow")
		encoded := expected.appendTo(nil, expectedID)
		if id, actual := decodeRecord(encoded); len(encoded) != recordSize || id != expectedID || actual != expected {
			t.Fatalf("expected %+v, got %+v", expected, actual)
		}
	})
}

// Nodes of two versions exchange records during a rolling upgrade.
func TestRecordKeepsItsReleasedFormat(t *testing.T) {
	const expected = "01020304" + "000000000a0b" + "7ffffd" + "800006" + "0000" + "0064"
	if actual := hex.EncodeToString(record{0x0505, newHealthyLoad(-2, 7)}.appendTo(nil, 0x01020304)); actual != expected {
		t.Errorf("expected %s, got %s", expected, actual)
	}
}

func TestSummaryIsBoundedAndNeverOverstatesAnEdge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var loads []Load
		for _, load := range []Load{{}, newHealthyLoad(0, 0), newHealthyLoad(-1, 5), newHealthyLoad(5, 9)} {
			for range rapid.IntRange(0, 3*maxExceptionCount).Draw(t, "edgeCount") {
				loads = append(loads, load)
			}
		}
		loads = append(loads, newHealthyLoad(1, 1))
		z := newTestTable(len(loads)).network.zones[0]
		expected := summarizeZone(z, loads, 7)
		actual, openCount := decodeSummary(expected.encode()), 0
		if !reflect.DeepEqual(actual, expected) || len(actual.exceptions) > maxExceptionCount {
			t.Fatalf("expected %+v with at most %d exceptions, got %+v", expected, maxExceptionCount, actual)
		}
		for index, edge := range z.edges {
			status := actual.getLoad(edge.ID).getStatus()
			if status&^loads[index].getStatus() != 0 || status != loads[index].getStatus() && len(actual.exceptions) < maxExceptionCount {
				t.Fatalf("edge %d has the load %+v, but the status %d", index, loads[index], status)
			}
			openCount += status.countIf(statusJoinRoom)
		}
		if openCount == 0 {
			t.Fatal("expected the summary to name an edge with join room")
		}
	})
}

func TestEdgeThatRestartsWithAnEarlierClockBecomesHealthy(t *testing.T) {
	parent, edge, restarted := newTestTable(1), newTestTable(1), newTestTable(1)
	edge.SetOwnLoad("0", newHealthyLoad(1, 1), testStart)
	edge.reportTo(parent, testStart)
	now := testStart
	for ; now.Sub(testStart) <= silenceTimeout; now = now.Add(ExchangeInterval) {
		parent.ExpireSilentEdges(now)
	}
	if parent.getFirstLoad().IsHealthy {
		t.Fatal("expected the silent edge to be down")
	}
	earlier := testStart.Add(-time.Hour)
	restarted.SetOwnLoad("0", newHealthyLoad(2, 2), earlier)
	restarted.MergeDigest(parent.BuildDigests(now)[0].Records, earlier)
	restarted.SetOwnLoad("0", newHealthyLoad(2, 2), earlier)
	if !restarted.reportTo(parent, earlier) || parent.getFirstLoad() != newHealthyLoad(2, 2) {
		t.Errorf("expected the new load, got %+v", parent.getFirstLoad())
	}
}

func TestParentsOwnPauseMarksNoEdgeDown(t *testing.T) {
	table := newTestTable(1)
	table.SetOwnLoad("0", newHealthyLoad(1, 1), testStart)
	table.ExpireSilentEdges(testStart)
	if table.ExpireSilentEdges(testStart.Add(silenceTimeout * 3 / 2)); !table.getFirstLoad().IsHealthy {
		t.Error("expected the edge to stay healthy")
	}
}

// A restarted parent never learns the version of an edge that is gone, so its summaries have a lower version.
func TestLowerSummaryReplacesOnlyAStaleOneAndOnlyIfItAdvances(t *testing.T) {
	table := newTestTable(2)
	for index, step := range []struct {
		elapsed               time.Duration
		version, expectedRoom int
	}{{0, 100, 100}, {0, 50, 100}, {0, 51, 100}, {2 * silenceTimeout, 52, 100}, {3 * silenceTimeout, 52, 100}, {3 * silenceTimeout, 53, 53}} {
		offered := summary{version: uint64(step.version), zoneTotals: zoneTotals{joinRoom: step.version}}
		if table.MergeSummary("", offered.encode(), testStart.Add(step.elapsed)); table.zones[0].summary.joinRoom != step.expectedRoom {
			t.Fatalf("step %d: expected the room %d, got %d", index, step.expectedRoom, table.zones[0].summary.joinRoom)
		}
	}
}

func FuzzMergeMessages(f *testing.F) {
	f.Add(record{1, newHealthyLoad(-1, 1)}.appendTo(nil, hashEdgeName("1")))
	f.Add((&summary{1, zoneTotals{5, 5, -1, 9, 3, 0}, 255, []exception{{hashEdgeName("1"), statusJoinRoom}}}).encode())
	f.Fuzz(func(t *testing.T, message []byte) {
		n := newTestNetwork(Load{}, "a", "b")
		n.now = n.now.Add(2 * silenceTimeout)
		for _, isRepeated := range []bool{false, true} {
			n.table.MergeSummary("b", message, n.now)
			if n.table.MergeReport(message, n.now) && isRepeated {
				t.Error("expected a repeated message to change nothing")
			}
		}
		n.advanceTime(0)
		requireEdge(t, n.routeJoin("0", "b"), "", "1")
	})
}

func TestClosedConnectionMarksAnEdgeDownUntilItReportsAgain(t *testing.T) {
	edge, parent, now := newTestTable(1), newTestTable(1), testStart
	sendReport := func() (hasChangedHealth bool) {
		now = now.Add(3 * ExchangeInterval)
		edge.SetOwnLoad("0", Load{IsHealthy: true}, now)
		return edge.reportTo(parent, now)
	}
	sendReport()
	if parent.ExpireEdge("0", now.Add(silenceTimeout)) || parent.ExpireEdge("regional-1", now) {
		t.Error("expected no effect for an edge that reports elsewhere, or for another tier")
	}
	if !parent.ExpireEdge("0", now) || !sendReport() {
		t.Error("expected the edge to be down until its next report")
	}
}
