package writer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication/lease"
)

// minNominalSecond is 1 s less one audio frame: the shortest segment of a stream that has one per second.
const minNominalSecond = 970 * time.Millisecond

// The bounds of extrapolateMSN. An encoder that reads a file supplies a burst of segments faster than real time.
const (
	minRealTimeInterval = 250 * time.Millisecond
	minBurstInterval    = 20 * time.Millisecond
	maxBurstSegments    = 10_000
)

// maxRestoredAge is the age up to which the numbering continues directly after records that only disks have kept. They may be
// outdated, but a jump restarts the playlists of the viewers who have waited through a power cut.
const maxRestoredAge = 10 * time.Minute

// supply is what a Writer knows about its own ability to deliver the stream.
type supply struct {
	encoder     lease.Lease
	supplyCount uint64
	// longestDurations holds the longest supplied segment of each audio and video rendition.
	longestDurations map[string]time.Duration
	// pauseIgnoredUntil is set by IgnorePause.
	pauseIgnoredUntil time.Time
}

// IgnorePause lets the claims of the next ForcedClaimDuration replace a silent writer although this publisher's encoder is
// silent too. Otherwise they wait, in case the common source resumes.
func (w *Writer) IgnorePause(now time.Time) { w.pauseIgnoredUntil = now.Add(ForcedClaimDuration) }

// ObserveSupply records a complete segment from the encoder. required names its audio and video renditions.
// duration is zero for a filler.
func (w *Writer) ObserveSupply(rendition string, duration time.Duration, required []string, now time.Time) {
	if len(required) > 0 && !slices.Contains(required, rendition) {
		return
	}
	w.supplyCount++
	w.encoder.Renew(lease.Segment{Rendition: rendition, Number: w.supplyCount, Duration: duration, IsFiller: duration == 0, TargetDuration: duration}, required, now)
	maps.DeleteFunc(w.longestDurations, func(name string, _ time.Duration) bool { return !slices.Contains(required, name) })
	w.longestDurations[rendition] = max(w.longestDurations[rendition], duration)
	if w.clockMSN > 0 && len(w.heads) == 0 && w.supplyCount == 1 { // A first part has claimed the stream before any segment showed its duration.
		w.clockMSN = max(w.clockMSN, w.getClockMSN(now))
		w.minimums.MSN = max(w.minimums.MSN, w.clockMSN)
	}
	w.RecordDemand(now)
}

// ObservePartSupply records a part from the encoder, whose rendition has the PART-TARGET target.
func (w *Writer) ObservePartSupply(target time.Duration, now time.Time) {
	w.encoder.ObservePart(target, now)
}

// GetEncoderCondition returns the renditions in which the encoder does not keep up, and whether it has supplied
// a segment within two silence timeouts.
func (w *Writer) GetEncoderCondition(now time.Time) (condition lease.Condition, isSupplying bool) {
	return w.encoder.GetCondition(now), now.Before(w.encoder.GetSilenceDeadline().Add(w.encoder.GetSilenceTimeout()))
}

// getClockMSN returns an MSN above those that this encoder can have reached from an earlier reading of the clock.
// The unit is the second unless segments are shorter, because GStreamer ignores an MSN of 2^31 or more.
func (w *Writer) getClockMSN(now time.Time) uint64 {
	for _, duration := range w.longestDurations {
		if duration < minNominalSecond {
			return uint64(max(now.UnixMilli(), 0))
		}
	}
	return uint64(max(now.Unix(), 0))
}

// hasRecentHead reports whether any of w.heads is undated, or younger than maxRestoredAge.
func (w *Writer) hasRecentHead(now time.Time) bool {
	for _, head := range w.heads {
		if head.IngestedAt.IsZero() || now.Sub(head.IngestedAt) < maxRestoredAge {
			return true
		}
	}
	return false
}

// extrapolateMSN returns an MSN above those that the stream can have reached after w.heads, which may be outdated. The clock
// alone is too low if that broadcast was ahead of real time, or counted in milliseconds.
func (w *Writer) extrapolateMSN(now time.Time) (msn uint64) {
	for _, head := range w.heads {
		if !head.IngestedAt.IsZero() {
			elapsed := max(now.Sub(head.IngestedAt), 0)
			realTimeCount := uint64(elapsed / max(cmp.Or(head.Duration, time.Second), minRealTimeInterval))
			msn = max(msn, head.MSN+1+min(uint64(elapsed/minBurstInterval), realTimeCount+maxBurstSegments))
		}
	}
	return msn
}

// getDeficit returns the deficit for a claim against a writer whose encoder is in the condition writerEncoder.
// A failing encoder rules out the origins' links as the cause, and a stopped rendition is worse than a past deficit.
func (w *Writer) getDeficit(writerEncoder lease.Condition, now time.Time) lease.Deficit {
	deficit := w.encoder.GetDeficit(now)
	if now.Before(w.pauseIgnoredUntil) {
		deficit.Overdue = 0
	}
	switch {
	case !writerEncoder.IsBehind() && now.Before(w.slowLinkUntil):
		deficit.IsBehind = true
	case len(writerEncoder.Stopped) > 0 && w.encoder.IsSteady(now):
		deficit.IsBehind = false
	}
	return deficit
}
