package routing

import (
	"fmt"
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
	table.SetEdges(edges)
	return table
}

func TestRecordSurvivesEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rooms := rapid.IntRange(-maxRoom, maxRoom)
		expected := record{EdgeID(rapid.Uint32().Draw(t, "id")), rapid.Uint64Max(1<<47-1).Draw(t, "version"),
			Load{rooms.Draw(t, "joinRoom"), int(rapid.Uint16().Draw(t, "joinLimit")),
				rooms.Draw(t, "sessionRoom"), rapid.Bool().Draw(t, "isHealthy"), int(rapid.Uint16().Draw(t, "joinRate"))}}
		if encoded := expected.appendTo(nil); len(encoded) != recordSize || decodeRecord(encoded) != expected {
			t.Fatalf("expected %+v, got %+v", expected, decodeRecord(encoded))
		}
	})
}

func TestEdgeThatRestartsWithAnEarlierClockBecomesHealthy(t *testing.T) {
	parent, edge, restarted, id := newTestTable(1), newTestTable(1), newTestTable(1), ComputeEdgeID("0")
	edge.SetOwnLoad(id, newHealthyLoad(1, 1), testStart)
	parent.MergeReport(edge.BuildReport(testStart), testStart)
	now := testStart
	for ; now.Sub(testStart) <= silenceTimeout; now = now.Add(ExchangeInterval) {
		parent.ExpireSilentEdges(now)
	}
	if parent.byID[id].load.IsHealthy {
		t.Fatal("expected the silent edge to be down")
	}
	earlier := testStart.Add(-time.Hour)
	restarted.SetOwnLoad(id, newHealthyLoad(2, 2), earlier)
	restarted.MergeDigest(parent.BuildDigest(), earlier)
	restarted.SetOwnLoad(id, newHealthyLoad(2, 2), earlier)
	if !parent.MergeReport(restarted.BuildReport(earlier), now) || parent.byID[id].load != newHealthyLoad(2, 2) {
		t.Errorf("expected the new load, got %+v", parent.byID[id].load)
	}
}

func TestParentsOwnPauseMarksNoEdgeDown(t *testing.T) {
	table, id := newTestTable(1), ComputeEdgeID("0")
	table.SetOwnLoad(id, newHealthyLoad(1, 1), testStart)
	table.ExpireSilentEdges(testStart)
	if table.ExpireSilentEdges(testStart.Add(silenceTimeout * 3 / 2)); !table.byID[id].load.IsHealthy {
		t.Error("expected the edge to stay healthy")
	}
}

func TestBoundedDigestsCoverEveryEdgeAndLeadWithFailures(t *testing.T) {
	const rotationLength = 3
	parent, child := newTestTable(rotationLength*maxDigestRecords), newTestTable(rotationLength*maxDigestRecords)
	for _, entry := range parent.entries {
		parent.SetOwnLoad(entry.id, newHealthyLoad(1, 1), testStart)
	}
	for index := range 2 * rotationLength {
		digest := parent.BuildDigest()
		if len(digest) != maxDigestRecords*recordSize {
			t.Fatalf("expected %d records, got %d bytes", maxDigestRecords, len(digest))
		}
		if index >= rotationLength { // The child connects after the changes have been published.
			child.MergeDigest(digest, testStart)
		}
	}
	for _, entry := range child.entries {
		if parent.SetOwnLoad(entry.id, Load{}, testStart); !child.MergeDigest(parent.BuildDigest(), testStart) {
			t.Fatalf("expected the next digest to change edge %x from healthy to down", entry.id)
		}
	}
}

func FuzzMergeReport(f *testing.F) {
	f.Add(record{ComputeEdgeID("1"), 1, newHealthyLoad(-1, 1)}.appendTo(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		table := newTestTable(2)
		if table.MergeReport(message, testStart); table.MergeReport(message, testStart) || len(table.BuildDigest()) > 2*recordSize {
			t.Error("expected a repeated message to change nothing, and only known edges in the table")
		}
	})
}

func TestClosedConnectionMarksAnEdgeDownUntilItReportsAgain(t *testing.T) {
	var edge, parent Table
	edges, id, now := []Edge{{Name: "edge-1"}}, ComputeEdgeID("edge-1"), time.Unix(1_800_000_000, 0)
	edge.SetEdges(edges)
	parent.SetEdges(edges)
	sendReport := func() (hasChangedHealth bool) {
		now = now.Add(3 * ExchangeInterval)
		edge.SetOwnLoad(id, Load{IsHealthy: true}, now)
		return parent.MergeReport(edge.BuildReport(now), now)
	}
	sendReport()
	if parent.ExpireEdge(id, now.Add(silenceTimeout)) || parent.ExpireEdge(ComputeEdgeID("regional-1"), now) {
		t.Error("expected no effect for an edge that reports elsewhere, or for another tier")
	}
	if !parent.ExpireEdge(id, now) || !sendReport() {
		t.Error("expected the edge to be down until its next report")
	}
}
