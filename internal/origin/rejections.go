package origin

import (
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// rejectionCounter accumulates the increments of the publishers' protocol.Report.RejectedUploads.
type rejectionCounter struct {
	totalCount uint64
	// latest holds the last count of each publisher process. It outlives the report, so that a reconnection adds nothing.
	latest map[string]reportedCount
}

type reportedCount struct {
	count      uint64
	receivedAt time.Time
}

func (c *rejectionCounter) addReport(report protocol.Report, now time.Time) {
	// The old rejections of an unknown process are no increment: this origin has restarted since.
	if previous, isKnown := c.latest[report.Publisher]; isKnown || report.HasRecentRejections {
		report.RejectedUploads = max(report.RejectedUploads, previous.count) // A report that timed out may arrive after the next.
		c.totalCount += report.RejectedUploads - previous.count
	}
	if c.latest[report.Publisher] = (reportedCount{report.RejectedUploads, now}); len(c.latest) > maxReportCount {
		delete(c.latest, slices.MinFunc(slices.Collect(maps.Keys(c.latest)), func(a, b string) int { return c.latest[a].receivedAt.Compare(c.latest[b].receivedAt) }))
	}
}

// CountRejectedUploads returns the uploads that this origin and the publishers have rejected while it ran. Unlike
// Status.RejectedUploads, it never falls.
func (o *Origin) CountRejectedUploads() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.rejectedCount.Load() + o.publishers.rejections.totalCount
}
