package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// A burst is measured by minTimedCount to maxTimedCount downloads, among at most maxLoggedCount.
	minTimedCount, maxTimedCount, maxLoggedCount = 3, 64, 1 << 16
	// A download was contended if it took contendedRatio times as long as on its own line, or
	// longContendedRatio times as long and over longShare of its segment's duration.
	contendedRatio, longContendedRatio, longShare = 2.5, 1.4, 0.65
	// It was slowed if it took slowedRatio times as long and over slowedShare of that duration.
	slowedRatio, slowedShare = 1.25, 0.45
	// A fast line has carried over fastLineRatio times the rate of its rendition.
	fastLineRatio = 3
)

// download is a response to a nearby peer.
type download struct {
	startedAt time.Time
	byteCount float64
	// lineRate is the highest bytes a second that the viewer has received, or 0.
	lineRate float64
}

// timedDownload is a download that ended by endedAt, which is zero until its receipt.
type timedDownload struct {
	download
	endedAt time.Time
	// mayHaveWaited is true if the player may have been idle before the request that set endedAt.
	mayHaveWaited bool
}

// burstLog holds the downloads during a probe.
type burstLog struct {
	downloads []download
	timed     []*timedDownload
}

// estimateRate returns the bytes a second that the path carried from the start of timed until endedAt. A shared path gives
// each other download the same rate, unless its own line is slower.
func (l *burstLog) estimateRate(timed download, endedAt time.Time) float64 {
	seconds, byteCount := max(endedAt.Sub(timed.startedAt), timingError).Seconds(), 0.0
	for _, other := range l.downloads {
		lead := timed.startedAt.Sub(other.startedAt).Seconds()
		remainingBytes := other.byteCount - other.lineRate*max(lead, 0)
		byteCount += max(min(remainingBytes, min(other.lineRate, timed.byteCount/seconds)*(seconds+min(lead, 0))), 0)
	}
	return byteCount / seconds
}

// hasFastLines returns admission.Burst.HasFastLines for segments of duration.
func (l *burstLog) hasFastLines(duration time.Duration) bool {
	var totalBytes, fastBytes float64
	for _, logged := range l.downloads {
		if totalBytes += logged.byteCount; fastLineRatio*logged.byteCount < duration.Seconds()*logged.lineRate {
			fastBytes += logged.byteCount
		}
	}
	return 2*fastBytes > totalBytes
}

// measureBurst returns the result, without DemandRate, for segments of duration. A download without a receipt ends now.
func (l *burstLog) measureBurst(duration time.Duration, now time.Time) (burst admission.Burst) {
	if burst.HasFastLines = l.hasFastLines(duration); len(l.timed) < minTimedCount {
		return burst
	}
	burst.TimedCount = len(l.timed)
	type estimate struct{ rate, byteCount float64 }
	var estimates []estimate
	var totalBytes, contendedBytes, slowedBytes float64
	for _, timed := range l.timed {
		endedAt := cmp.Or(timed.endedAt, now)
		seconds, lineSeconds := endedAt.Sub(timed.startedAt).Seconds(), timed.byteCount/timed.lineRate
		if !timed.mayHaveWaited && seconds > min(contendedRatio*lineSeconds, max(longContendedRatio*lineSeconds, longShare*duration.Seconds())) {
			contendedBytes += timed.byteCount
		}
		if !timed.mayHaveWaited && seconds > max(slowedRatio*lineSeconds, slowedShare*duration.Seconds()) {
			slowedBytes += timed.byteCount
		}
		estimates, totalBytes = append(estimates, estimate{l.estimateRate(timed.download, endedAt), timed.byteCount}), totalBytes+timed.byteCount
	}
	slices.SortFunc(estimates, func(a, b estimate) int { return cmp.Compare(a.rate, b.rate) })
	for index, byteCount := 0, 0.0; 2*byteCount < totalBytes; index++ { // The median byte.
		burst.Rate, byteCount = estimates[index].rate, byteCount+estimates[index].byteCount
	}
	burst.IsContended = 2*contendedBytes > totalBytes && burst.TimedCount >= 2*minTimedCount
	burst.IsSlowed = burst.IsContended || 3*slowedBytes > totalBytes
	return burst
}
