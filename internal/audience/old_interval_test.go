package audience

import (
	"testing"
	"time"
)

func TestSummaryIncludesTheMergedIntervalThatContainsItsStart(t *testing.T) {
	figures, joinTime := Figures{}, startTime.Truncate(coarseSeconds*time.Second).Add(5*time.Minute)
	figures.ensureStream("final").mergePoint(joinTime.Unix(), fineSeconds, Point{Viewers: 50, Totals: Totals{Sessions: 51}})
	figures["final"].Counters["edge"] = Counter{Totals{Sessions: 51}, joinTime.Unix()}
	for _, age := range []time.Duration{23 * time.Hour, 25 * time.Hour} {
		figures.Expire(joinTime.Add(age))
		if actual := figures.Summarize("final", joinTime.Add(-time.Minute)); actual.Sessions != 51 || actual.PeakViewers != 50 {
			t.Errorf("after %v: expected 51 sessions and a peak of 50, got %+v", age, actual)
		}
	}
}
