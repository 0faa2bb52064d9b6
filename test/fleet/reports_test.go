//go:build fleet

package fleet

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
)

// reportTree stands for all tiers above the edges. It is one routing.Table, scenario.reportDelay away from each edge.
type reportTree struct {
	table routing.Table
	// reports and digests hold the messages in transit, by the step of their arrival.
	reports map[int][][]byte
	digests map[int][]routing.Digest
	// records holds the latest routing.Digest.Records of each zone, which a restarted edge gets with its new watch.
	records map[string][]byte
	urls    map[routing.ZoneID][]byte
	// isDown stops all reports.
	isDown bool
}

func newReportTree(network *routing.Network) *reportTree {
	tree := &reportTree{reports: map[int][][]byte{}, digests: map[int][]routing.Digest{}, records: map[string][]byte{}}
	tree.table.SetNetwork(network)
	return tree
}

func (t *reportTree) expireEdge(name string, now time.Time) { t.table.ExpireEdge(name, now) }

// exchange runs after the edges' step.
func (t *reportTree) exchange(f *fleet) {
	step, dueStep := int(f.now.Sub(startTime)/stepDuration), int(f.now.Add(f.reportDelay).Sub(startTime)/stepDuration)
	for _, e := range f.edges {
		if e.report != nil && !t.isDown {
			t.reports[dueStep] = append(t.reports[dueStep], e.report)
			t.table.MergeURLs(e.urlReport)
		}
		e.report = nil
	}
	for _, report := range t.reports[step] {
		t.table.MergeReport(report, f.now)
	}
	delete(t.reports, step)
	delete(t.digests, step)
	if (f.now.Sub(startTime)-f.reportDelay)%routing.ExchangeInterval != 0 || t.isDown {
		return
	}
	t.table.ExpireSilentEdges(f.now)
	digests := t.table.BuildDigests(f.now)
	for index, digest := range digests {
		if digest.Records != nil {
			t.records[digest.Zone] = digest.Records
		}
		digests[index].Records = t.records[digest.Zone]
	}
	t.digests[dueStep], t.urls = digests, t.table.BuildURLDigests()
}

// exchangeReports merges the digests that arrive in this step, and sends the edge's report when it is due.
func (e *edge) exchangeReports() {
	for _, digest := range e.reports.digests[int(e.fleet.now.Sub(startTime)/stepDuration)] {
		if e.table.MergeSummary(digest.Zone, digest.Summary, e.now); digest.Zone == e.self.Zone {
			e.table.MergeDigest(digest.Records, e.now)
		}
	}
	if e.fleet.now.Sub(startTime)%routing.ExchangeInterval != 0 {
		return
	}
	for zone, message := range e.reports.urls {
		if !slices.Equal(message, e.mergedURLs[zone]) {
			e.table.MergeURLs(message)
		}
	}
	e.mergedURLs = e.reports.urls
	e.exchangeLoads()
	e.report, _ = e.table.BuildReport(e.now)
	e.urlReport = e.table.BuildURLReport(e.now)
}
