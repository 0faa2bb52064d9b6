package upstream

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/failover"
)

const (
	// backfillQueueTime is how long the bytes of backfill that are in flight may delay the live edge on the node's link.
	backfillQueueTime = 50 * time.Millisecond
	// minBackfillBytes may be in flight on a link whose rate is unknown, and so may one record of any size.
	minBackfillBytes = 64 << 10
	// blockedIntervalCount is the number of intervals without a byte after which a fetch is not in flight, but waits at the parent.
	blockedIntervalCount = 5
	// maxAnnouncementBytes exceeds what the watch of an idle parent carries within a deadline.
	maxAnnouncementBytes = 16 << 10
	// maxLadderFactor bounds computeLadderFactor, because the time of a small record is mostly round trips.
	maxLadderFactor = 4
)

// backfillWindow bounds the fetches below the heads of all streams, as a congestion window does: the bytes in flight
// may equal those that such fetches delivered in the last interval. It therefore grows until a fetch takes one interval.
type backfillWindow struct {
	fetches []*fetch
	// recentBytes is the delivered bytes at updatedAt, decaying with a time constant of one interval.
	recentBytes float64
	updatedAt   time.Time
}

func (w *backfillWindow) getRecentBytes(interval time.Duration, now time.Time) float64 {
	return w.recentBytes * math.Exp(-float64(now.Sub(w.updatedAt))/float64(interval))
}

// finish removes a fetch, and counts its bytes as if they had arrived evenly.
func (w *backfillWindow) finish(finished *fetch, interval time.Duration, now time.Time) {
	if index := slices.Index(w.fetches, finished); index >= 0 {
		w.fetches = slices.Delete(w.fetches, index, index+1)
		intervalCount := float64(max(now.Sub(finished.startedAt), 1)) / float64(interval)
		w.recentBytes = w.getRecentBytes(interval, now) - float64(finished.storedBytes.Load())*math.Expm1(-intervalCount)/intervalCount
		w.updatedAt = now
	}
}

// backfillBudget is the free part of a backfillWindow.
type backfillBudget struct {
	freeBytes int64
	isIdle    bool // nothing is in flight
	// blockedStreams have a fetch that waits at the parent. It takes no room, so that it delays no other stream.
	blockedStreams []string
}

func (w *backfillWindow) getBudget(interval time.Duration, now time.Time) backfillBudget {
	budget := backfillBudget{freeBytes: max(int64(w.getRecentBytes(interval, now)), minBackfillBytes), isIdle: true}
	for _, running := range w.fetches {
		if !running.isReceiving.Load() && running.getIdleTime(now) > blockedIntervalCount*interval {
			budget.blockedStreams = append(budget.blockedStreams, running.Stream)
		} else {
			budget.subtract(running)
		}
	}
	return budget
}

func (b *backfillBudget) subtract(running *fetch) {
	b.freeBytes -= int64(running.Count-running.storedCount.Load()) * running.rendition.estimateRecordBytes()
	b.isIdle = false
}

// countFitting returns the number of followed's records that may be requested now.
func (b *backfillBudget) countFitting(followed *rendition) uint64 {
	count := max(b.freeBytes/followed.estimateRecordBytes(), 0)
	if b.isIdle {
		count = max(count, 1)
	}
	return uint64(count)
}

func (r *rendition) estimateRecordBytes() int64 {
	if announced := int64(float64(r.offer.ByteRate) * r.offer.RecordDuration.Seconds()); announced > 0 {
		return announced
	}
	return r.cachedRendition.Head().FrameSize()
}

func (u *Upstream) getBackfillInterval() time.Duration {
	if parent := u.links[u.decision.Parent]; parent != nil {
		return backfillQueueTime + 2*parent.state.RoundTripTime
	}
	return backfillQueueTime
}

// planBackfill fills the backfill window: first with what requests wait for, then, unless the live edge occupies the
// link, with what each stream needs to be listed, and last with the rest of the windows. Streams keep their order of arrival.
func (u *Upstream) planBackfill(ctx context.Context, now time.Time) {
	u.loading = slices.DeleteFunc(u.loading, func(followedStream *stream) bool {
		followedStream.isLoading = !followedStream.isLoaded()
		return !followedStream.isLoading
	})
	budget := u.backfill.getBudget(u.getBackfillInterval(), time.Now())
	for _, followedStream := range u.loading {
		for key := range followedStream.requested {
			followed := followedStream.renditions[key.Rendition]
			if followed != nil && followed.cachedRendition != nil && !u.startBackfill(ctx, followed, []uint64{key.msn}, &budget, now) {
				return
			}
		}
	}
	oversizedStream := u.decision.Fault.OversizedStream // Its backlog never ends, so the other streams cannot wait for that.
	if u.decision.IsBacklogged && oversizedStream == "" {
		return
	}
	for _, isRequiredOnly := range []bool{true, false} {
		for _, followedStream := range u.loading {
			for _, followed := range followedStream.renditions {
				missing := followed.missing
				if len(missing) == 0 || u.decision.IsBacklogged && followed.key.Stream == oversizedStream || slices.Contains(budget.blockedStreams, followed.key.Stream) {
					continue
				}
				if isRequiredOnly {
					index, _ := slices.BinarySearch(missing, followed.getFirstRequired())
					missing = missing[index:]
				}
				if !u.startBackfill(ctx, followed, missing, &budget, now) {
					return
				}
			}
		}
	}
}

// startBackfill fetches the ascending MSNs in missing, newest first. It returns false once budget is used up.
func (u *Upstream) startBackfill(ctx context.Context, followed *rendition, missing []uint64, budget *backfillBudget, now time.Time) bool {
	for last := len(missing) - 1; last >= 0; last-- {
		if !u.isMissing(followed, missing[last]) {
			continue
		}
		maxCount, count := budget.countFitting(followed), uint64(1)
		if maxCount == 0 {
			return false
		}
		for ; count < maxCount && last > 0 && missing[last-1]+1 == missing[last] && u.isMissing(followed, missing[last-1]); last-- {
			count++
		}
		if started := u.startFetch(ctx, followed, missing[last], count, purposeBackfill, now); started != nil {
			u.backfill.fetches = append(u.backfill.fetches, started)
			budget.subtract(started)
		}
	}
	return true
}

// measureBackfill sets head.BackfillAge and head.IsBackfillArriving for the rendition key.
func (u *Upstream) measureBackfill(key failover.Key, head *failover.Head) {
	for _, running := range u.fetches[key] {
		if running.purpose != purposeBackfill || running.parent != u.decision.Parent {
			continue
		}
		age := time.Since(running.startedAt) / time.Duration(running.storedCount.Load()+1)
		// The fetch sees nothing of a small record until its whole HTTP/2 frame has arrived.
		isArriving := running.isReceiving.Load() || u.links[running.parent].state.ByteCount > running.linkByteCount+maxAnnouncementBytes
		if isArriving {
			age = time.Duration(float64(age) * u.backfill.computeLadderFactor(u.streams[key.Stream]))
		}
		if age > head.BackfillAge {
			head.BackfillAge, head.IsBackfillArriving = age, isArriving
		}
	}
}

// computeLadderFactor returns how many times as long as the records in flight one record of each rendition of loaded would take.
func (w *backfillWindow) computeLadderFactor(loaded *stream) float64 {
	var ladderBytes, inFlightBytes int64
	for _, followed := range loaded.renditions {
		if len(followed.missing) > 0 {
			ladderBytes += followed.estimateRecordBytes()
		}
	}
	for _, running := range w.fetches {
		inFlightBytes += running.rendition.estimateRecordBytes()
	}
	return min(max(float64(ladderBytes)/float64(max(inFlightBytes, 1)), 1), maxLadderFactor)
}
