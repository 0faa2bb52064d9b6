package writer

import (
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// A standby cannot measure its link. One that was replaced as late although its encoder kept up
	// therefore counts as behind until its successor has kept up for minLinkBackoff, or for maxLinkBackoff.
	// If both are late, the origins' links are the cause.
	minLinkBackoff = 10 * time.Second
	maxLinkBackoff = time.Minute
	// minNominalSecond is 1 s less one audio frame: the shortest segment of a stream that has one per second.
	minNominalSecond = 970 * time.Millisecond
)

// supply is what a Writer knows about its own ability to deliver the stream.
type supply struct {
	encoder     lease.Lease
	supplyCount uint64
	// longestDurations holds the longest supplied segment of each audio and video rendition.
	longestDurations map[string]time.Duration
	// backoffEpoch is the last epoch that was lost because of the link.
	backoffEpoch               segment.Epoch
	backoffUntil, backoffLimit time.Time
}

// ObserveSupply records a complete segment from the encoder. required names its audio and video renditions.
func (w *Writer) ObserveSupply(rendition string, duration time.Duration, required []string, now time.Time) {
	if len(required) > 0 && !slices.Contains(required, rendition) {
		return
	}
	w.supplyCount++
	w.encoder.Renew(lease.Segment{Rendition: rendition, Number: w.supplyCount, Duration: duration, TargetDuration: duration}, required, now)
	maps.DeleteFunc(w.longestDurations, func(name string, _ time.Duration) bool { return !slices.Contains(required, name) })
	w.longestDurations[rendition] = max(w.longestDurations[rendition], duration)
	w.RecordDemand(now)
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

func (w *Writer) getDeficit(now time.Time) lease.Deficit {
	deficit := w.encoder.GetDeficit(now)
	deficit.IsBehind = deficit.IsBehind || now.Before(w.backoffUntil) && now.Before(w.backoffLimit)
	return deficit
}

func (w *Writer) updateLinkBackoff(response *replication.ClaimResponse, now time.Time) {
	if w.isGranted && response.LateEpoch == w.epoch && w.backoffEpoch != w.epoch && !w.encoder.GetDeficit(now).IsBehind {
		w.backoffEpoch, w.backoffUntil, w.backoffLimit = w.epoch, now.Add(minLinkBackoff), now.Add(maxLinkBackoff)
	}
	if response.IsWriterBehind && now.Before(w.backoffUntil) {
		w.backoffUntil = now.Add(minLinkBackoff)
	}
}
