package writer

import (
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// A writer whose link carries only part of the stream is never silent. It is replaced in these steps:
//
//  1. The writer measures its lag on its own clock, and reports to every origin while it is late.
//  2. Each origin sets Inventory.IsWriterLate.
//  3. A standby that sees this on every origin claims with Claim.LateEpoch, which waives the silence timeout.
//  4. The grant needs the peer's consent and a copy of the peer's newest records, so it supersedes nothing.
//
// Without a standby, the reports change nothing. See journal/epochs.md.
const (
	// LatenessReportTimeout bounds one report, including the handshakes of its connection.
	LatenessReportTimeout = 3 * time.Second

	latenessReportInterval = 200 * time.Millisecond
	silentTargetDurations  = 2
	minTargetDuration      = time.Second
	// lateClaimDuration is how long claims keep Claim.LateEpoch after the last sign of lateness. One origin may
	// have adopted the epoch, so after this time the old writer counts as silent.
	lateClaimDuration = 3 * time.Second
	// A publisher that was late replaces a late successor only after no writer was late for
	// minReplacementBackoff, or after maxReplacementBackoff. If both are late, the origins' links are the cause.
	minReplacementBackoff = 10 * time.Second
	maxReplacementBackoff = time.Minute
)

// lateness is a Writer's state for the steps above.
type lateness struct {
	measuredAt time.Time
	// deliveredAt is when a segment last reached its first origin.
	deliveredAt time.Time
	// backoffUntil is never after backoffLimit.
	backoffUntil, backoffLimit time.Time
	// lateEpoch is the Claim.LateEpoch until lateClaimUntil.
	lateEpoch      segment.Epoch
	lateClaimUntil time.Time
}

// lagMeter measures the time that a rendition has had a backlog, less the media duration that it delivered
// meanwhile. A flush that is faster than real time therefore has no lag, however old its segments are.
type lagMeter struct {
	lag        time.Duration
	hasBacklog bool
	// nextMSN is the lowest MSN that has not been subtracted from lag.
	nextMSN uint64
}

// StartLatenessReports returns the names of the origins to which the owner sends report now. The owner calls it
// after every event and every TickInterval, and calls FinishLatenessReport after each request.
func (w *Writer) StartLatenessReports(now time.Time) (report replication.LatenessReport, originNames []string) {
	if !w.measureLag(now) {
		return report, nil
	}
	w.backoffUntil, w.backoffLimit = now.Add(minReplacementBackoff), now.Add(maxReplacementBackoff)
	for _, origin := range w.origins {
		if !origin.isReporting && !now.Before(origin.reportAt) {
			origin.isReporting, origin.reportAt = true, now.Add(latenessReportInterval)
			originNames = append(originNames, origin.name)
		}
	}
	return replication.LatenessReport{Epoch: w.epoch}, originNames
}

// FinishLatenessReport permits the next report to an origin, whether the request succeeded or not.
func (w *Writer) FinishLatenessReport(originName string) { w.getOrigin(originName).isReporting = false }

// measureLag updates every lagMeter, and reports whether the writer is late: a rendition's lag has reached the
// silence timeout although segments still arrive.
func (w *Writer) measureLag(now time.Time) (isLate bool) {
	targetDuration := minTargetDuration
	for _, rendition := range w.renditions {
		targetDuration = max(targetDuration, time.Duration(rendition.segments[len(rendition.segments)-1].TargetDuration)*time.Second)
	}
	timeout, elapsed := silentTargetDurations*targetDuration, now.Sub(w.measuredAt)
	// The origins detect silence themselves. It may be their own outage, so it is no evidence of a slow link.
	isSilent := now.Sub(w.deliveredAt) >= timeout
	w.measuredAt = now
	for _, rendition := range w.renditions {
		meter, publishedMSN := &rendition.lagMeter, rendition.publishedMSN
		if meter.hasBacklog {
			meter.lag += elapsed
		}
		if publishedMSN != nil && *publishedMSN+1 != meter.nextMSN {
			for spooled := range rendition.segments.IterateCurrent() {
				if spooled.MSN >= meter.nextMSN && spooled.MSN <= *publishedMSN {
					meter.lag = max(meter.lag-spooled.Duration, 0)
				}
			}
			meter.nextMSN, w.deliveredAt = *publishedMSN+1, now
		}
		last := rendition.segments[len(rendition.segments)-1]
		meter.hasBacklog = w.IsActive() && last.Epoch == w.epoch && (publishedMSN == nil || *publishedMSN < last.MSN)
		if isSilent || !meter.hasBacklog {
			meter.lag = 0
		}
		isLate = isLate || meter.lag >= timeout
	}
	// A report that is sent into an outage would arrive after it.
	return isLate && now.Sub(w.deliveredAt) < targetDuration
}

// updateLateEpoch returns the Claim.LateEpoch of a standby's next claim.
func (w *Writer) updateLateEpoch(now time.Time) segment.Epoch {
	lateCount := 0
	for _, origin := range w.origins {
		if origin.isReachable && origin.inventory.IsWriterLate && origin.inventory.Epoch == w.progress.Epoch {
			lateCount++
		}
	}
	if !now.Before(w.lateClaimUntil) {
		w.lateEpoch = segment.Epoch{}
	}
	switch {
	case lateCount == 0:
	case now.Before(w.backoffUntil):
		if w.backoffUntil = now.Add(minReplacementBackoff); w.backoffUntil.After(w.backoffLimit) {
			w.backoffUntil = w.backoffLimit
		}
	case lateCount == len(w.origins):
		if w.lateEpoch != w.progress.Epoch {
			// A claim in flight lacks LateEpoch. With the same epoch, it could be granted without consent.
			w.raiseProposal(now)
			for _, origin := range w.origins {
				origin.claimAt = now
			}
		}
		w.lateEpoch, w.lateClaimUntil = w.progress.Epoch, now.Add(lateClaimDuration)
	}
	return w.lateEpoch
}
