package replica

import (
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

const latenessReportExpiry = 500 * time.Millisecond

// AcceptLatenessReport sets the stream's Inventory.IsWriterLate for latenessReportExpiry, unless report is of
// another epoch than the present one.
func (r *Replica) AcceptLatenessReport(streamName string, report replication.LatenessReport, now time.Time) {
	stream := r.streams[streamName]
	if stream == nil || report.Epoch != stream.progress.Epoch {
		return
	}
	if stream.lateUntil.IsZero() {
		r.MarkChanged(streamName)
	}
	stream.lateUntil = now.Add(latenessReportExpiry)
}

func (r *Replica) expireLatenessReport(streamName string, stream *replicaStream, now time.Time) {
	if !stream.lateUntil.IsZero() && !now.Before(stream.lateUntil) {
		stream.lateUntil = time.Time{}
		r.MarkChanged(streamName)
	}
}

// hasPeer reports whether the cluster is known to have another origin.
func (r *Replica) hasPeer(streamName string) bool {
	for _, neighbor := range r.surveyed {
		if neighbor.IsOrigin {
			return true
		}
	}
	stream := r.streams[streamName]
	return stream != nil && len(stream.peerInventories) > 0
}
