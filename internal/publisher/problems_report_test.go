package publisher

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/replication/protocol"
)

func TestReportTellsRecentRejectionsFromOldOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		problems := newProblemLog(slog.New(slog.DiscardHandler))
		problems.add(Problem{Reason: "unauthorized"})
		for _, expected := range []bool{true, false} {
			if report := problems.buildReport(); report.RejectedUploads != 1 || report.HasRecentRejections != expected {
				t.Errorf("expected 1 rejection and HasRecentRejections %v, got %+v", expected, report)
			}
			time.Sleep(protocol.RecentRejectionPeriod)
		}
	})
}
