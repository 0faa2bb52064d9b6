package validate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// minimumWriterSilence is the two target durations that precede a takeover, less
// 500 ms for the delay with which a probe sees a segment.
const minimumWriterSilence = 2*history.SegmentDuration - 500*time.Millisecond

// maximumGrantAge is the longest time from the grant of an epoch to the listing of its first segment.
const maximumGrantAge = 2 * history.SegmentDuration

// mayFork reports whether docs/storage.md allows conflict, a playlist request, to
// list a second URI under the MSN of found. The MSN must not have been saved, and
// when it or its first part was first listed the network was split, an origin and a publisher
// failed together, or both origins failed and the writer fell silent. Except in a split, no
// working node may have held the first URI when the second was assigned.
func (x *index) mayFork(found *publication, conflict *history.Exchange) bool {
	if x.findSavedMSN(conflict.Track, conflict.Start) >= int64(found.entry.MSN) {
		return false
	}
	isPublisherFault := func(fault history.Fault) bool {
		return fault.Target != "" && fault.Kind != history.FaultEncoder && x.isIngestFault(fault, conflict.Stream)
	}
	at := found.listing.End
	partListedAt := cmp.Or(x.partListedAt[numberKey{conflict.Track, found.entry.MSN}], at)
	hasCause := x.hasFaultDuringOriginFault(at, isPublisherFault) || x.hasFaultDuringOriginFault(partListedAt, isPublisherFault) ||
		x.hasFaultDuringOriginFault(at, x.isOriginFault) && !x.isWriterActive(found, conflict.End)
	return x.hasSplit(at, at) || hasCause && !x.hasReachableHolder(found, conflict)
}

// hasReachableHolder reports whether the node of conflict, or its origin, could have learned of found from a
// node that had listed it before the epoch of conflict was granted, and has had no fault since. If found was
// itself listed only after that grant, a part of its MSN suffices: both entries then continue known media.
func (x *index) hasReachableHolder(found *publication, conflict *history.Exchange) bool {
	if x.isCutOff(conflict) {
		return false
	}
	// A grant is at most maximumGrantAge old, and follows the kill of the previous writer.
	earliestGrant := conflict.End - maximumGrantAge
	for _, fault := range x.Faults {
		if fault.Kind == history.FaultKill && x.streamsByPublisher[fault.Target][conflict.Stream] && fault.Start < conflict.End {
			earliestGrant = max(earliestGrant, fault.Start)
		}
	}
	followsGrant := found.listing.End > earliestGrant && !x.isCutOff(found.listing)
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		media := x.getMedia(exchange)
		if media == nil || exchange.Track != conflict.Track || exchange.End > earliestGrant || exchange.Node == history.CDNNode {
			continue
		}
		isHolder := media.ListsURI(found.entry.URI) || followsGrant && len(media.ListParts(found.entry.MSN)) > 0
		if isHolder && !x.mayHaveFailed(exchange.Node, exchange.End, conflict.End) {
			return true
		}
	}
	return false
}

// isCutOff reports whether the node of listing was paused, slow or partitioned at or shortly before it.
func (x *index) isCutOff(listing *history.Exchange) bool {
	return x.hasFault(listing.End-recoveryAllowance, listing.End, func(fault history.Fault) bool {
		return fault.Target == listing.Node && !fault.IsRestart()
	})
}

// listBranches returns the publication of msn or, if it is forked, one for each of its entries.
func (x *index) listBranches(track history.Track, msn uint64) []*publication {
	if found := x.published[track][msn]; !found.isForked {
		return []*publication{found}
	}
	branches := map[string]*publication{}
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if exchange.Track != track {
			continue
		}
		if media := x.getMedia(exchange); media != nil && media.Entries[0].MSN <= msn && msn <= media.LastMSN() {
			entry := media.Entries[msn-media.Entries[0].MSN]
			branches[entry.URI] = cmp.Or(branches[entry.URI], &publication{entry: entry, listing: exchange})
		} else if branch := branches[exchange.URI]; branch != nil && branch.upload == nil {
			branch.upload = x.getSegmentUpload(exchange)
		}
	}
	return slices.Collect(maps.Values(branches))
}

func (x *index) isOriginFault(fault history.Fault) bool {
	return x.nodes[fault.Target].Tier == history.TierOrigin
}

// hasFaultDuringOriginFault reports whether, around the instant at, a fault of an
// origin overlapped another process's fault that matches.
func (x *index) hasFaultDuringOriginFault(at time.Duration, matches func(history.Fault) bool) bool {
	start, end := at-recoveryAllowance, at+history.SegmentDuration
	return x.hasFault(start, end, func(originFault history.Fault) bool {
		return x.isOriginFault(originFault) && x.hasFault(start, end, func(fault history.Fault) bool {
			return fault.Target != originFault.Target && matches(fault) && fault.Overlaps(originFault.Start, originFault.End)
		})
	})
}

// isWriterActive reports whether an origin other than the first to list found got
// a new segment of found's stream and publisher within minimumWriterSilence before
// the instant at. It ignores an origin that was stopped, whose listings are late.
func (x *index) isWriterActive(found *publication, at time.Duration) bool {
	if found.upload == nil {
		return false
	}
	for _, origin := range history.ListTier(x.Nodes, history.TierOrigin) {
		if origin == found.listing.Node || x.mayBeStopped(origin, found.listing.End, at) {
			continue
		}
		for _, publications := range x.published {
			for _, other := range publications {
				listedAt, isListed := other.listedAt[origin]
				if isListed && at-listedAt < minimumWriterSilence && other.upload != nil &&
					other.upload.Stream == found.upload.Stream && other.upload.Publisher == found.upload.Publisher {
					return true
				}
			}
		}
	}
	return false
}
