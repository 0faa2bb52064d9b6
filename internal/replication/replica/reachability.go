package replica

import (
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
)

// Any node's announcement renews the lease, so that an origin's own slow link deposes nobody. But announcements also pass
// a slow link that the writer shares with the other origin, where segments do not. The tier below tells the two cases apart.

// minLagSegments is the least distance from the announced MSN that no transfer in real time explains.
const minLagSegments = 2

// MayWriterBeUnreachable reports whether the records that this origin receives would not keep the writer's lease against
// claim, while newer ones are announced. The owner then asks the tier below for its heads, and calls IsWriterUnreachable.
func (r *Replica) MayWriterBeUnreachable(streamName string, claim replication.Claim, now time.Time) bool {
	return len(r.listUnreceivedMSNs(streamName, claim, now)) > 0
}

// IsWriterUnreachable returns the value of replication.Claim.IsWriterUnreachable. answers holds the heads of the tier below.
// At least half of the nodes that keep up with this origin must lag too. One node among several decides nothing:
// if it is one of two, isTied is true, and the owner repeats the call with the heads of the next tier.
func (r *Replica) IsWriterUnreachable(streamName string, claim replication.Claim, answers map[string]peer.Heads, now time.Time) (isUnreachable, isTied bool) {
	for name, announcedMSN := range r.listUnreceivedMSNs(streamName, claim, now) {
		ownMSN, followerCount, laggingCount := r.getRendition(streamName, name).segments.GetNewest().MSN, 0, 0
		for _, heads := range answers {
			if held, isHeld := heads.Renditions[name]; isHeld && held.Last+minLagSegments > ownMSN {
				if followerCount++; held.Last+minLagSegments <= announcedMSN {
					laggingCount++
				}
			}
		}
		if laggingCount > 0 && laggingCount >= min(2, followerCount) && 2*laggingCount >= followerCount {
			return true, false
		}
		isTied = isTied || laggingCount == 1 && followerCount == 2
	}
	return false, isTied
}

// listUnreceivedMSNs returns the announced MSN of each rendition for which MayWriterBeUnreachable holds.
func (r *Replica) listUnreceivedMSNs(streamName string, claim replication.Claim, now time.Time) map[string]uint64 {
	r.detectPause(now)
	r.detectIsolation(now)
	stream := r.streams[streamName]
	if stream == nil || !claim.AcceptsSkips || r.stage < StageCaughtUp || claim.Deficit.IsBehind || claim.Epoch.Compare(stream.progress.Epoch) <= 0 ||
		stream.receivedLease.GetRemaining(lease.Deficit{Overdue: claim.Deficit.Overdue}, now) > 0 {
		return nil
	}
	announced := stream.progress.Current
	if order := claim.Progress.Epoch.Compare(stream.progress.Epoch); order > 0 {
		return nil // The finding would concern a writer that has been replaced.
	} else if order == 0 {
		announced = replication.MergePositions(announced, claim.Progress.Current)
	}
	msns := map[string]uint64{}
	for name, rendition := range stream.renditions {
		if newest := rendition.segments.GetNewest(); announced != nil && newest != nil && stream.receivedLease.IsRequired(name) && newest.MSN+minLagSegments <= announced.MSNs[name] {
			msns[name] = announced.MSNs[name]
		}
	}
	return msns
}
