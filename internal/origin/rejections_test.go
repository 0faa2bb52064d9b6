package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/protocol"
)

func TestRejectionCounterRisesOnlyWithNewRejections(t *testing.T) {
	counted, now := &Origin{publishers: newPublisherTable()}, time.Now()
	for _, step := range []struct {
		name     string
		report   protocol.Report
		expected uint64
	}{
		{"rejections before the origin's start", protocol.Report{Publisher: "a.1", RejectedUploads: 5}, 0},
		{"a new rejection", protocol.Report{Publisher: "a.1", RejectedUploads: 6, HasRecentRejections: true}, 1},
		{"the report has expired", protocol.Report{Publisher: "b.1"}, 1},
		{"a delayed report", protocol.Report{Publisher: "a.1", RejectedUploads: 5}, 1},
		{"the publisher reconnects", protocol.Report{Publisher: "a.1", RejectedUploads: 6, HasRecentRejections: true}, 1},
		{"the publisher has restarted", protocol.Report{Publisher: "a.2", RejectedUploads: 2, HasRecentRejections: true}, 3},
	} {
		now = now.Add(2 * reportExpiry)
		if counted.publishers.addReport(step.report, now); counted.CountRejectedUploads() != step.expected {
			t.Errorf("%s: expected a count of %d, got %d", step.name, step.expected, counted.CountRejectedUploads())
		}
	}
}
