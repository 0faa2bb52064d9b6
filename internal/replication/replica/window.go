package replica

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// StreamStateRetention is how long an origin remembers the epoch and numbering of an idle stream.
	StreamStateRetention = 7 * 24 * time.Hour

	// pauseThreshold is the interval between ticks above which the process counts as having been paused.
	pauseThreshold = time.Second
	// isolationThreshold lies between the interval of a publisher's reports, 1 s, and the shortest silence timeout, 2 s.
	isolationThreshold = 1500 * time.Millisecond
	// holeTimeout is how long the head waits at a missing record that no neighbor offers. It covers one
	// survey of the neighbors.
	holeTimeout = RepairDelay + ClaimSurveyTimeout + 200*time.Millisecond
	// backfillTimeout bounds the wait for older records before a rendition is first listed.
	backfillTimeout = 500 * time.Millisecond
)

// hole tracks a head that cannot advance although newer records are held.
type hole struct {
	head       *segment.Segment
	since      time.Time
	isSurveyed bool
}

// Tick expires idle renditions and skips holes that nobody can fill. It returns the streams with a new
// hole, for which the owner should ask every neighbor's inventory.
func (r *Replica) Tick(now time.Time) (surveyStreams []string) {
	if !r.IsRecovered() {
		return nil
	}
	r.detectPause(now)
	for _, name := range r.options.Cache.TakeEvictedStreams() {
		r.scheduleTick(name)
	}
	hasExpired := false
	for _, name := range r.takeDueStreams(now) {
		result := r.tickStream(name, now)
		if hasExpired = hasExpired || result.hasExpired; result.needsSurvey {
			surveyStreams = append(surveyStreams, name)
		}
	}
	if hasExpired {
		r.saveState()
	}
	return surveyStreams
}

// scheduleTick makes the next Tick visit a stream. Only a stream that has changed, or waits for a timeout, needs a visit.
func (r *Replica) scheduleTick(streamName string) {
	if r.streams[streamName] != nil {
		r.timers.Set(streamName, time.Time{})
	}
}

// takeDueStreams returns, in name order, the streams whose timers have fired.
func (r *Replica) takeDueStreams(now time.Time) (names []string) {
	for name, dueAt, exists := r.timers.Peek(); exists && !dueAt.After(now); name, dueAt, exists = r.timers.Peek() {
		names = append(names, name)
		r.timers.Remove(name)
	}
	slices.Sort(names)
	return names
}

type tickResult struct{ hasExpired, needsSurvey bool }

// tickStream is Tick for one stream. It sets the stream's timer.
func (r *Replica) tickStream(name string, now time.Time) (result tickResult) {
	stream := r.streams[name]
	dueAt := stream.activeAt.Add(StreamStateRetention)
	for renditionName, rendition := range replication.IterateSorted(stream.renditions) {
		if len(rendition.segments) == 0 {
			continue
		}
		if now.Sub(rendition.storedAt) > r.options.IdleTimeout {
			r.expireRendition(name, renditionName, rendition)
			result.hasExpired = true
			continue
		}
		// The byte limit evicts from any rendition, always at the oldest segment.
		if oldest := rendition.segments[0]; r.options.Cache.Rendition(name, renditionName).Find(oldest.MSN, oldest.FileName()) == nil {
			r.dropEvicted(name, renditionName, rendition)
		}
		if !rendition.isListed && (now.Sub(rendition.createdAt) > backfillTimeout || !r.isRepairing(name, renditionName, segment.MaxMSN)) {
			r.startListing(name, renditionName, rendition)
		}
		result.needsSurvey = r.resolveHole(name, renditionName, rendition, now) || result.needsSurvey
		if dueAt = getEarlierTime(dueAt, rendition.storedAt.Add(r.options.IdleTimeout)); !rendition.isListed || rendition.hole.head != nil {
			dueAt = now
		}
	}
	if now.Sub(stream.activeAt) > StreamStateRetention && !stream.hasSegments() {
		r.removeStream(name)
		result.hasExpired = true
	} else {
		r.timers.Set(name, dueAt)
	}
	return result
}

// detectPause restarts every lease after a pause, during which this origin could not hear the writer.
func (r *Replica) detectPause(now time.Time) {
	if r.IsRecovered() && now.Sub(r.tickedAt) > pauseThreshold {
		if r.restartLeases(r.tickedAt, now); !r.isPeerOverdue(r.tickedAt) {
			r.connectedPauseEndedAt = now
		}
	} else if pause := now.Sub(r.tickedAt); pause > 2*replication.TickInterval {
		r.observingSince = now
		for _, stream := range r.streams {
			stream.lease.DiscountPause(pause, now)
		}
	}
	r.tickedAt = now
}

// detectIsolation restarts every lease at the first message after a time without any. A claim that the network
// has delayed until then would otherwise depose a writer that has served the peer all along.
func (r *Replica) detectIsolation(now time.Time) {
	if r.contactedAt.IsZero() {
		return
	}
	if now.Sub(r.contactedAt) > isolationThreshold {
		r.restartLeases(r.contactedAt, now)
		r.isolationEndedAt = now
	}
	r.contactedAt = now
}

// IsCutOff reports whether this origin hears neither a peer nor a publisher, or has just left that state and awaits a
// peer's update. Other nodes may then list streams and records of which it knows nothing.
func (r *Replica) IsCutOff(now time.Time) bool {
	for _, updatedAt := range r.peerUpdatedAt {
		if now.Sub(r.contactedAt) > isolationThreshold || updatedAt.Before(r.isolationEndedAt) && now.Sub(r.isolationEndedAt) < silentPeerTimeout {
			return true
		}
	}
	return false
}

func (r *Replica) restartLeases(unobservedSince, now time.Time) {
	r.observingSince = now
	for _, stream := range r.streams {
		if stream.activeAt.Add(r.options.IdleTimeout).After(now) {
			stream.restartLease(unobservedSince, now)
		}
	}
}

// resolveHole moves the head over a hole that has timed out. It returns true once per hole, when the
// neighbors should be asked for the missing records.
func (r *Replica) resolveHole(streamName, renditionName string, rendition *replicaRendition, now time.Time) (needsSurvey bool) {
	cached := r.options.Cache.Rendition(streamName, renditionName)
	head := cached.Head()
	target := rendition.findSkipTarget(head)
	if target == nil {
		rendition.hole = hole{}
		return false
	}
	if rendition.hole.head != head {
		rendition.hole = hole{head: head, since: now}
	}
	age := now.Sub(rendition.hole.since)
	switch isSkipped := r.streams[streamName].isSkippedHole(head, target); {
	case !isSkipped && age >= RepairDelay && !rendition.hole.isSurveyed:
		rendition.hole.isSurveyed = true
		return true
	case isSkipped, age >= RepairTimeout, age >= holeTimeout && !r.isRepairing(streamName, renditionName, target.MSN):
		cached.SkipTo(target.MSN)
		r.dropEvicted(streamName, renditionName, rendition)
	}
	return false
}

// findSkipTarget returns the first record above head that may be listed after it, or nil. After a fork,
// that is a record with a higher discontinuity sequence, which the writer produces once it sees head's.
func (h *replicaRendition) findSkipTarget(head *segment.Segment) *segment.Segment {
	if len(h.segments) == 0 || h.segments[len(h.segments)-1].MSN <= head.MSN {
		return nil
	}
	for record := range h.segments.IterateCurrent() {
		epochOrder := record.Epoch.Compare(head.Epoch)
		if record.MSN > head.MSN && (epochOrder == 0 || epochOrder > 0 && record.DiscontinuitySequence > head.DiscontinuitySequence) {
			return record
		}
	}
	return nil
}

// startListing waits for resolveHole, because a head below a hole may be that of an old disk.
func (r *Replica) startListing(streamName, renditionName string, rendition *replicaRendition) {
	cached := r.options.Cache.Rendition(streamName, renditionName)
	if cached != nil && r.isListable(streamName, renditionName) && rendition.findSkipTarget(cached.Head()) == nil {
		cached.StartListing()
		rendition.isListed = true
	}
}

// dropEvicted deletes from the disk what the cache has evicted, and raises the floor accordingly.
func (r *Replica) dropEvicted(streamName, renditionName string, rendition *replicaRendition) {
	cached := r.options.Cache.Rendition(streamName, renditionName)
	if cached == nil {
		return
	}
	entries, retainedCount := cached.Entries(), r.options.Cache.Limits().RetainedSegments
	if len(entries) >= retainedCount && entries[retainedCount-1].MSN <= cached.Head().MSN {
		rendition.floor = max(rendition.floor, entries[0].MSN)
	}
	// Removing the oldest record leaves the other entries unchanged, unless it has superseded one.
	hasSuperseded := !slices.IsSortedFunc(rendition.segments, func(a, b *segment.Segment) int { return a.Epoch.Compare(b.Epoch) })
	rendition.segments = rendition.segments.Remove(r.options.Disk, func(record *segment.Segment) bool {
		if cached.Find(record.MSN, record.FileName()) != nil {
			return false
		}
		if record.MSN < entries[0].MSN {
			rendition.floor = max(rendition.floor, record.MSN+1)
		}
		if record.MSN < entries[0].MSN && !hasSuperseded {
			r.markChanged(streamName)
		} else {
			r.MarkSegmentChanged(record)
		}
		return true
	})
	if hasSuperseded || !slices.Contains(rendition.segments, rendition.newest) {
		rendition.newest = rendition.segments.GetNewest()
	}
}

func (r *Replica) expireRendition(streamName, renditionName string, rendition *replicaRendition) {
	floor := rendition.segments[len(rendition.segments)-1].MSN + 1
	rendition.segments.Remove(r.options.Disk, func(*segment.Segment) bool { return true })
	*rendition = replicaRendition{floor: floor}
	r.options.Cache.RemoveRendition(streamName, renditionName)
	r.ledger.ReleaseRendition(streamName, renditionName)
	r.markChanged(streamName)
}

// adoptExpiry deletes a rendition that has expired on a peer origin. offered is that peer's inventory.
// This origin's idle time may be shorter, because it begins again with a restart.
func (r *Replica) adoptExpiry(streamName, renditionName string, offered replication.RenditionInventory) {
	rendition := r.getRendition(streamName, renditionName)
	if rendition != nil && len(rendition.segments) > 0 && len(offered.Entries) == 0 && rendition.segments[len(rendition.segments)-1].MSN < offered.Floor {
		r.expireRendition(streamName, renditionName, rendition)
		rendition.floor = offered.Floor
		r.saveState()
	}
}
