package replica

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// An origin that cannot get the previous writer's newest records neither waits for them, which would stop the stream, nor
// lets the new writer use their MSNs again. Its grant skips those MSNs. See journal/bugs/storage/k1-msn-used-twice.md.

// maxUnseenDuration covers the media that a writer can deliver elsewhere from its last record on this origin until it
// learns of its fence. Only in a split network does it deliver more.
const maxUnseenDuration = 10 * time.Second

// skip describes the grants of the present epoch. The zero value skips nothing.
type skip struct {
	// position and isWriterUnreachable are those of replication.ClaimResponse.
	position            *replication.Position
	isWriterUnreachable bool
	// cause is the claim that found that the previous writer may be running and further ahead on another origin, or nil.
	// needsFence is true if that origin has not consented, and may therefore still relay that writer.
	cause      *replication.Claim
	needsFence bool
}

// SkipsRecords reports whether the grants of the present epoch skip MSNs, and therefore need no survey and no copies.
func (r *Replica) SkipsRecords(streamName string) bool {
	stream := r.streams[streamName]
	return stream != nil && stream.skip.position != nil
}

// ObserveUnreachablePath records that the survey for claim has missed a node of the last tier, and found no covering tier
// above it. Viewers may then have received records that no reachable node holds. If hasAllConsents, an origin has lost them in a restart.
func (r *Replica) ObserveUnreachablePath(streamName string, claim replication.Claim, hasAllConsents bool) {
	stream := r.streams[streamName]
	if stream == nil || stream.wasSoleOrigin {
		return
	}
	for _, rendition := range stream.renditions {
		// A writer's own spool has every whole segment that it has sent.
		if newest := rendition.segments.GetNewest(); newest != nil && newest.Kind != segment.KindEnd &&
			(newest.Epoch.GetPublisherID() != claim.Epoch.GetPublisherID() || newest.PartTarget > 0) {
			claim.IsWriterUnreachable = claim.IsWriterUnreachable || hasAllConsents // The other origin's grant does not replace the skip.
			r.skipUnseenRecords(stream, claim)
			return
		}
	}
}

// GetCopyTimeout returns how long a claim waits for HasNewestRecords before SettleSkip.
func (r *Replica) GetCopyTimeout(streamName string) time.Duration {
	if stream := r.streams[streamName]; stream != nil && stream.skip.cause != nil {
		return ClaimRepairTimeout / 3 // The holders are probably behind the slow link that has ended the lease.
	}
	return ClaimRepairTimeout
}

// SettleSkip skips the MSNs that a running writer may have used on another origin, unless this origin has all that any relay can list.
// isFenced is true if a covering tier has set the result of BuildFence.
func (r *Replica) SettleSkip(streamName string, isFenced bool) {
	stream := r.streams[streamName]
	if stream == nil || stream.skip.cause == nil {
		return
	}
	if stream.skip.needsFence && !isFenced || !r.HasNewestRecords(streamName) {
		r.skipUnseenRecords(stream, *stream.skip.cause)
	}
}

// skipUnseenRecords sets stream.skip for claim's epoch, unless it is set or that epoch's writer has begun. It skips more than
// one playlist length, at which a node continues at the live edge instead of waiting for a slow parent or listing old media.
func (r *Replica) skipUnseenRecords(stream *replicaStream, claim replication.Claim) {
	known := stream.progress
	if known.IsPlausible(claim.Progress) {
		known.Merge(claim.Progress)
	}
	if !claim.AcceptsSkips || known.Epoch != claim.Epoch || known.Current != nil || known.Earlier == nil || stream.skip.position != nil {
		return
	}
	// All renditions skip the same count, so that variants keep equal MSNs.
	count := uint64(r.options.Cache.Limits().ListedSegments + cache.MinListedSegments)
	for _, rendition := range stream.renditions {
		var longest time.Duration
		for _, record := range rendition.segments {
			longest = max(longest, record.Duration)
		}
		if longest > 0 {
			count = max(count, uint64(maxUnseenDuration/longest))
		}
	}
	skipped := &replication.Position{MSN: known.Earlier.MSN + count, MSNs: map[string]uint64{}}
	for name := range known.Earlier.MSNs {
		skipped.MSNs[name] = known.Earlier.GetMSN(name) + count
	}
	stream.skip.position, stream.skip.isWriterUnreachable = skipped, claim.IsWriterUnreachable
}

// isSkippedHole reports whether a grant of this origin has left the hole between head and target.
func (s *replicaStream) isSkippedHole(head, target *segment.Segment) bool {
	return s.skip.position != nil && target.Epoch == s.progress.Epoch && head.Epoch != target.Epoch &&
		(s.skip.isWriterUnreachable || target.MSN > s.skip.position.MSNs[target.Rendition])
}

// isPlaylistAhead is replication.Entry.IsPlaylistAhead relative to the head of cached, unless this origin merely lags.
func (r *Replica) isPlaylistAhead(entry replication.Entry, cached *cache.Rendition) bool {
	return entry.IsPlaylistAhead(replication.DescribeSegment(cached.Head()), r.options.Cache.Limits().ListedSegments) && !r.isContinuedOnPeer(cached.Head())
}

// isContinuedOnPeer reports whether a peer holds the record that follows head in its epoch, and no grant of this origin has skipped it.
// The later epoch then continues what this origin's viewers have seen, and repeats none of it.
func (r *Replica) isContinuedOnPeer(head *segment.Segment) bool {
	stream := r.streams[head.Stream]
	if stream == nil || stream.skip.position != nil {
		return false
	}
	for _, inventory := range stream.peerInventories {
		if slices.ContainsFunc(inventory.Renditions[head.Rendition].Entries, func(entry replication.Entry) bool { return entry.MSN == head.MSN+1 && entry.Epoch == head.Epoch }) {
			return true
		}
	}
	return false
}

// skipToLiveEdge makes added, which is in the cache, the head if it is a playlist ahead. A recovery lists from the live edge anyway.
func (r *Replica) skipToLiveEdge(added *segment.Segment) {
	cached := r.options.Cache.Rendition(added.Stream, added.Rendition)
	if r.stage == StageCaughtUp && cached != nil && r.isPlaylistAhead(replication.DescribeSegment(added), cached) && added.DiscontinuitySequence > cached.Head().DiscontinuitySequence {
		cached.SkipTo(added.MSN)
	}
}
