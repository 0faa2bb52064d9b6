package validate

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// minimumWriterSilence is the two target durations that precede a takeover, less
// 500 ms for the delay with which a probe sees a segment.
const minimumWriterSilence = 2*history.SegmentDuration - 500*time.Millisecond

// mayFork reports whether docs/storage.md allows conflict, a playlist request, to
// list a second URI under the MSN of found. The MSN must not have been saved, and
// when it or its first part was first listed the network was split, an origin and a publisher
// failed together, or both origins failed and the writer fell silent.
func (x *index) mayFork(found *publication, conflict *history.Exchange) bool {
	if x.findSavedMSN(conflict.Track, conflict.Start) >= int64(found.entry.MSN) {
		return false
	}
	isPublisherFault := func(fault history.Fault) bool {
		return fault.Target != "" && fault.Kind != history.FaultEncoder && x.isIngestFault(fault, conflict.Stream)
	}
	at := found.listing.End
	partListedAt := cmp.Or(x.partListedAt[numberKey{conflict.Track, found.entry.MSN}], at)
	return x.hasSplit(at, at) || x.hasFaultDuringOriginFault(at, isPublisherFault) || x.hasFaultDuringOriginFault(partListedAt, isPublisherFault) ||
		x.hasFaultDuringOriginFault(at, x.isOriginFault) && !x.isWriterActive(found, conflict.End)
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
