package validate

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

// ingestMargin is how far the effect of an ingest fault may be from the fault:
// a takeover, or a hole that is declared only when a later segment arrives.
const ingestMargin = 6 * time.Second

// validateOrder checks P3: numbers rise for every viewer and on every node, and
// they carry the encoder's segments in order, aligned across renditions.
func validateOrder(x *index, result *Result) {
	for _, client := range sortKeys(x.exchangesByClient) {
		validateViewerOrder(x, result, x.exchangesByClient[client])
		validatePlaylistProgress(x, result, x.exchangesByClient[client])
		validateRedirectedPlaylists(x, result, x.exchangesByClient[client])
	}
	validateStableEntries(x, result)
	validateParts(x, result)
	validateFrames(x, result)
	for _, track := range x.listTracks() {
		validateContentOrder(x, result, track)
		validateAlignment(x, result, track)
	}
}

func validateViewerOrder(x *index, result *Result, exchanges []*history.Exchange) {
	var previous *history.Exchange
	for index, exchange := range exchanges {
		if exchange.Role != history.RoleViewer || !exchange.Resource.IsPlayable() || !exchange.Succeeded() {
			continue
		}
		if exchange.Resource == history.ResourceHint {
			part, resolved := x.listedParts[fileKey{exchange.Track, exchange.URI}], *exchange
			if part == nil {
				previous = nil // Only a listing gives the MSN of a hinted part.
				continue
			}
			resolved.MSN, exchange = part.MSN, &resolved
		}
		if previous != nil && previous.Resource.IsPart() && previous.MSN == exchange.MSN {
			previous = exchange
			continue
		}
		// A viewer that received nothing for almost a window has not kept up.
		if previous != nil && exchange.End-previous.End < (history.WindowLength-5)*history.SegmentDuration {
			expected := previous.MSN + 1
			for expected < exchange.MSN && (x.isGapInAnyVariant(exchange.Track, expected) || x.hasReceivedGap(exchanges[:index], expected)) {
				expected++
			}
			mayJump := x.hasSplitHealing(previous.End, exchange.End) || x.isSkipOfSplit(previous, exchange, expected)
			result.require("viewer-sequence", exchange.MSN == expected || exchange.MSN > expected && mayJump, exchange.End,
				"%v: expected MSN %d after MSN %d from %s", exchange, expected, previous.MSN, previous.Node)
		}
		previous = exchange
	}
}

// isSkipOfSplit reports whether next is the first segment of a takeover during a split, which skips the MSNs that the other side may
// have used. Its node has listed none from expectedMSN on, and none of the window before it.
func (x *index) isSkipOfSplit(previous, next *history.Exchange, expectedMSN uint64) bool {
	if next.MSN <= expectedMSN || !x.hasSplit(previous.End, next.End) {
		return false
	}
	before, after := x.published[previous.Track][previous.MSN], x.published[next.Track][next.MSN]
	if before != nil && after != nil && !before.isForked && !after.isForked && before.hasSequence && after.hasSequence &&
		before.entry.DiscontinuitySequence == after.entry.DiscontinuitySequence {
		return false // A takeover adds a discontinuity.
	}
	for msn, found := range x.published[next.Track] {
		if listedAt, isListed := found.listedAt[next.Node]; isListed && listedAt <= next.End && msn < next.MSN && (msn >= expectedMSN || msn+history.WindowLength >= next.MSN) {
			return false
		}
	}
	return true
}

// isGapInAnyVariant reports whether msn is a gap in played or in a rendition that shares its numbers.
func (x *index) isGapInAnyVariant(played history.Track, msn uint64) bool {
	for track, publications := range x.published {
		if found := publications[msn]; sharesNumbers(track, played) && found != nil && found.entry.Gap {
			return true
		}
	}
	return false
}

// hasReceivedGap reports whether a playlist in exchanges declared msn as a gap. In
// a split, one side can list a gap under an MSN that is a segment on the other.
func (x *index) hasReceivedGap(exchanges []*history.Exchange, msn uint64) bool {
	return slices.ContainsFunc(exchanges, func(exchange *history.Exchange) bool {
		media := x.getMedia(exchange)
		return media != nil && slices.ContainsFunc(media.Entries, func(entry hls.Entry) bool { return entry.MSN == msn && entry.Gap })
	})
}

// validateRedirectedPlaylists checks that a playlist to which only redirects between edges led
// does not end before the client's previous one. The sides of a split network have different numbers.
func validateRedirectedPlaylists(x *index, result *Result, exchanges []*history.Exchange) {
	var previous *history.Exchange
	var expectedNode string
	for _, exchange := range exchanges {
		if exchange.Resource != history.ResourcePlaylist {
			continue
		}
		if previous != nil && (exchange.Node != expectedNode || exchange.Node == history.CDNNode || exchange.Track != previous.Track) {
			previous = nil
		}
		media := x.getMedia(exchange)
		if media == nil {
			expectedNode = exchange.RedirectNode
			continue
		}
		isSplit := func(fault history.Fault) bool { return fault.Kind == history.FaultSplit }
		if previous != nil && previous.Node != exchange.Node && !x.hasFault(previous.Start-recoveryAllowance, exchange.End, isSplit) {
			lastMSN := x.getMedia(previous).LastMSN()
			result.require("redirect-keeps-playlist", media.LastMSN() >= lastMSN, exchange.End,
				"%v: the playlist ends with MSN %d, after MSN %d from %s", exchange, media.LastMSN(), lastMSN, previous.Node)
		}
		previous, expectedNode = exchange, exchange.Node
	}
}

// validatePlaylistProgress compares the consecutive playlists that one client
// got from each node.
func validatePlaylistProgress(x *index, result *Result, exchanges []*history.Exchange) {
	type source struct {
		node  string
		track history.Track
	}
	previousBySource := map[source]*history.Exchange{}
	for _, exchange := range exchanges {
		media := x.getMedia(exchange)
		if media == nil {
			continue
		}
		result.require("never-ends", !media.Ended || exchange.End > x.IngestEnd, exchange.End, "%v: EXT-X-ENDLIST during the broadcast", exchange)
		key := source{exchange.Node, exchange.Track}
		previous := previousBySource[key]
		previousBySource[key] = exchange
		if previous == nil || exchange.Node == history.CDNNode { // A cache may answer with an older playlist.
			continue
		}
		earlier := x.getMedia(previous)
		mayHaveRestarted := x.hasFault(previous.Start, exchange.End, func(fault history.Fault) bool {
			return fault.Kind == history.FaultUnknown || fault.Target == exchange.Node && fault.IsRestart()
		})
		lastMSN := int64(earlier.LastMSN())
		if mayHaveRestarted && x.hasOutage(previous.Start, exchange.End) {
			// An outage can destroy every reachable copy of a segment that is not saved.
			lastMSN = min(lastMSN, x.findSavedMSN(exchange.Track, exchange.Start))
			// It can also leave a relay with only parents that are behind (docs/guarantees.md).
			if x.nodes[exchange.Node].Tier != history.TierOrigin && int64(media.LastMSN()) < lastMSN {
				if parentMSN, found := x.findParentMSN(exchange); found {
					lastMSN = min(lastMSN, parentMSN)
				}
			}
			// Neither excuses a node that could have caught up from a working neighbor.
			if media.LastMSN() < earlier.LastMSN() {
				lastMSN = max(lastMSN, min(int64(earlier.LastMSN()), x.findNeighborMSN(previous, exchange)))
			}
		}
		keepsParts := mayHaveRestarted || media.GetEnd().Compare(earlier.GetEnd()) >= 0
		// A restarted node may list more old segments than it did before.
		result.require("append-only", keepsParts && int64(media.LastMSN()) >= lastMSN && (mayHaveRestarted || media.FirstMSN >= earlier.FirstMSN), exchange.End,
			"%v: lists from MSN %d up to %v, but at %.3fs from %d up to %v", exchange, media.FirstMSN, media.GetEnd(), previous.End.Seconds(), earlier.FirstMSN, earlier.GetEnd())
	}
}

// findNeighborMSN returns the highest MSN that a source of the restarted node of exchange had listed at the
// time of previous, among those without a fault since, or -1. An origin's sources are the origins and their children.
func (x *index) findNeighborMSN(previous, exchange *history.Exchange) int64 {
	node, neighborMSN := x.nodes[exchange.Node], int64(-1)
	if x.hasSplit(previous.Start, exchange.End) || x.hasImpairedLink(node.Name, previous.Start, exchange.End) {
		return neighborMSN
	}
	for _, other := range x.Nodes {
		isSource := slices.Contains(node.Parents, other.Name) ||
			node.Tier == history.TierOrigin && (other.Tier == history.TierOrigin || slices.Contains(other.Parents, node.Name))
		if isSource && !x.mayHaveFailed(other.Name, previous.Start-recoveryAllowance, exchange.End) {
			neighborMSN = max(neighborMSN, x.findListedMSN(other.Name, exchange.Track, previous.End))
		}
	}
	return neighborMSN
}

// hasImpairedLink reports whether the peer traffic of node was blocked or slowed in [start, end].
func (x *index) hasImpairedLink(node string, start, end time.Duration) bool {
	return x.hasFault(start, end, func(fault history.Fault) bool {
		return fault.Target == node && (fault.Kind == history.FaultPartition || fault.Kind == history.FaultSlow)
	})
}

// findParentMSN returns the MSN that the restarted relay of exchange could get
// from its parents: the highest that a reachable parent listed. If a fault makes
// every link uncertain, it returns the lowest that a parent listed. It ignores
// parents that no client observed or that have not run since the restart, and
// reports false if no parent remains.
func (x *index) findParentMSN(exchange *history.Exchange) (int64, bool) {
	var restartedAt time.Duration
	for _, fault := range x.Faults {
		if fault.Target == exchange.Node && fault.IsRestart() && fault.Start < exchange.End {
			restartedAt = max(restartedAt, fault.Start, fault.Stopped.End)
		}
	}
	start := exchange.Start - time.Second
	isLinkImpaired := x.hasImpairedLink(exchange.Node, start, exchange.End)
	var reachableMSNs, uncertainMSNs []int64
	for _, parent := range x.nodes[exchange.Node].Parents {
		isStopped := x.hasFault(restartedAt, exchange.End, func(fault history.Fault) bool {
			return fault.Target == parent && fault.Stopped.Start <= restartedAt && exchange.End <= fault.Stopped.End
		})
		switch listedMSN := x.findListedMSN(parent, exchange.Track, exchange.Start); {
		case listedMSN < 0 || isStopped:
		case isLinkImpaired || x.mayHaveFailed(parent, start, exchange.End):
			uncertainMSNs = append(uncertainMSNs, listedMSN)
		default:
			reachableMSNs = append(reachableMSNs, listedMSN)
		}
	}
	switch {
	case len(reachableMSNs) > 0:
		return slices.Max(reachableMSNs), true
	case len(uncertainMSNs) > 0:
		return slices.Min(uncertainMSNs), true
	}
	return 0, false
}

// findListedMSN returns the highest MSN of track that node listed before the instant at, or -1.
func (x *index) findListedMSN(node string, track history.Track, at time.Duration) int64 {
	listedMSN := int64(-1)
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if media := x.getMedia(exchange); media != nil && exchange.Node == node && exchange.Track == track && exchange.End <= at {
			listedMSN = max(listedMSN, int64(media.LastMSN()))
		}
	}
	return listedMSN
}

// validateStableEntries checks that all playlists of all nodes agree on each entry.
func validateStableEntries(x *index, result *Result) {
	for exchange, media := range x.iterateDistinctPlaylists {
		for _, entry := range media.Entries {
			found := x.published[exchange.Track][entry.MSN]
			if found.isForked {
				continue
			}
			if media.Delta {
				entry.DiscontinuitySequence = found.entry.DiscontinuitySequence
			}
			if entry.Gap {
				entry.InitializationURI = found.entry.InitializationURI // A gap has no media to initialize.
			}
			result.require("stable-entry", entry == found.entry, exchange.End,
				"%v: lists %+v, but %s listed %+v at %.3fs", exchange, entry, found.listing.Node, found.entry, found.listing.End.Seconds())
		}
	}
}

// validateContentOrder compares the encoder segments that consecutive MSNs carry.
func validateContentOrder(x *index, result *Result, track history.Track) {
	newestByPublisher := map[string]*history.Upload{}
	var previous *publication
	for _, msn := range sortKeys(x.published[track]) {
		found := x.published[track][msn]
		at, upload := found.listing.End, found.upload
		if found.entry.Gap {
			result.require("nothing-dropped", x.hasIngestFault(track.Stream, at-ingestMargin, at), at, "%s MSN %d is a gap, but no encoder or publisher failed", track, msn)
		}
		if upload == nil {
			continue
		}
		if newest := newestByPublisher[upload.Publisher]; newest != nil {
			result.require("content-order", upload.Captured.Start > newest.Captured.Start, at, "%s MSN %d is %v, after %v", track, msn, uploadName{upload}, uploadName{newest})
		}
		newestByPublisher[upload.Publisher] = upload
		if previous != nil && previous.upload.Publisher != upload.Publisher && !x.hasOutage(previous.listing.End-recoveryAllowance, at) {
			// All renditions resume at one time, so one that was ahead of the others repeats its last segment.
			result.require("no-replay", upload.Captured.End > previous.upload.Captured.End-history.SegmentDuration, at,
				"%s MSN %d is %v, after %v", track, msn, uploadName{upload}, uploadName{previous.upload})
		}
		if previous != nil && previous.entry.MSN+1 == msn && previous.hasSequence && found.hasSequence {
			isContinuous := !previous.upload.IsPrefix && isSameRun(upload, previous.upload) && upload.Index == previous.upload.Index+1
			increase := int64(found.entry.DiscontinuitySequence - previous.entry.DiscontinuitySequence)
			// Where frames are missing, the picture freezes on the same timeline, which frame-times checks.
			sharesTimeline := isContinuous || x.framesByUpload[upload] != nil && isSameRun(upload, previous.upload)
			result.require("one-discontinuity", increase == 0 && sharesTimeline || increase > 0 && x.areSequencesUsed(track.Stream, previous, found), at,
				"%s MSN %d is %v after %v, and the discontinuity sequence rises by %d", track, msn, uploadName{upload}, uploadName{previous.upload}, increase)
			result.require("nothing-dropped", isContinuous && increase == 0 || x.hasIngestFault(track.Stream, previous.upload.Start-ingestMargin, at), at,
				"%s MSN %d is %v after %v with %d discontinuities, but no encoder or publisher failed", track, msn, uploadName{upload}, uploadName{previous.upload}, increase)
		}
		previous = found
	}
}

// areSequencesUsed reports whether each discontinuity sequence strictly between those of
// previous and next holds media in some rendition of stream. A run may end before its
// first segment of one rendition, which must then skip that sequence to stay aligned.
func (x *index) areSequencesUsed(stream string, previous, next *publication) bool {
	first, last := previous.entry.DiscontinuitySequence, next.entry.DiscontinuitySequence
	isUsed := map[uint64]bool{}
	for track, publications := range x.published {
		for _, found := range publications {
			sequence := found.entry.DiscontinuitySequence
			if track.Stream == stream && found.hasSequence && !found.entry.Gap && first < sequence && sequence < last {
				isUsed[sequence] = true
			}
		}
	}
	return uint64(len(isUsed)) == last-first-1
}
