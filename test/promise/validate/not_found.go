package validate

import (
	"net/http"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// unknownStreamTimeout is how long a node waits for an unknown stream before it answers 404.
const unknownStreamTimeout = time.Second

// validateFilesFound checks that no node, however slow or recently started, answers
// 404 for a listed file of the window. Any other status passes this rule.
func validateFilesFound(x *index, result *Result) {
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		found := x.published[exchange.Track][exchange.MSN]
		if exchange.URI == "" || exchange.Resource.IsPart() || exchange.Status == 0 || found == nil || found.entry.Gap || found.hasConflict || x.hasLeftWindow(exchange) {
			continue
		}
		result.require("file-found", exchange.Status != http.StatusNotFound || x.mayBeLost(exchange, found), exchange.End,
			"%v: %s listed it at %.3fs, and it is in the window", exchange, found.listing.Node, found.listing.End.Seconds())
	}
}

// validateRetention checks that a process keeps a segment that it listed until RetainedLength newer ones exist.
func validateRetention(x *index, result *Result) {
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if exchange.Role != history.RoleLateReader || exchange.Resource != history.ResourceSegment || exchange.Status == 0 {
			continue
		}
		found, evictor := x.published[exchange.Track][exchange.MSN], x.published[exchange.Track][exchange.MSN+history.RetainedLength]
		mayBeEvicted := evictor != nil && evictor.getStart() < exchange.End ||
			x.hasFault(exchange.Start, exchange.End, func(fault history.Fault) bool { return fault.Kind == history.FaultBudget })
		mayHaveRestarted := x.hasFault(found.listedAt[exchange.Node], exchange.End, func(fault history.Fault) bool {
			return fault.Kind == history.FaultUnknown || fault.IsRestart() && fault.Target == exchange.Node
		})
		if !mayBeEvicted && !mayHaveRestarted && !found.hasConflict && !x.mayHaveLostSplit(exchange.Track, found) {
			result.require("stays-retained", exchange.Status == http.StatusOK, exchange.End, "%v: the node listed it at %.3fs", exchange, found.listedAt[exchange.Node].Seconds())
		}
	}
}

// mayBeLost reports whether found, which exchange requested, may not exist for the
// node: a split separated the node from it, or an outage came before it was saved.
func (x *index) mayBeLost(exchange *history.Exchange, found *publication) bool {
	if x.mayHaveLostSplit(exchange.Track, found) || x.hasSplit(found.listing.End, found.listing.End) && x.hasSplit(exchange.Start, exchange.End) {
		return true
	}
	return x.hasOutage(found.listing.End, exchange.End) && x.findSavedMSN(exchange.Track, exchange.Start) < int64(exchange.MSN)
}

// validateStreamsFound checks that no join and no media playlist of a stream that
// has started gets 404. In an outage only edges are checked: a node above them may
// have lost the stream together with all its neighbors.
func validateStreamsFound(x *index, result *Result) {
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if exchange.URI != "" || exchange.Status == 0 ||
			x.nodes[exchange.Node].Tier != history.TierEdge && x.hasOutage(exchange.Start-recoveryAllowance, exchange.End) {
			continue
		}
		result.require("stream-found", exchange.Status != http.StatusNotFound || x.mayPrecedeStream(exchange), exchange.End,
			"%v: a node had listed a segment of the stream", exchange)
	}
}

// mayPrecedeStream reports whether exchange began before any node listed its
// stream, or at most 1 s later and then waited for unknownStreamTimeout.
func (x *index) mayPrecedeStream(exchange *history.Exchange) bool {
	hasWaited := exchange.End-exchange.Start >= unknownStreamTimeout
	return !x.hasStarted(exchange.Stream, exchange.Start) || hasWaited && !x.hasStarted(exchange.Stream, exchange.Start-time.Second)
}

// hasStarted reports whether any node had listed a segment of stream at the instant at.
func (x *index) hasStarted(stream string, at time.Duration) bool {
	for track, publications := range x.published {
		for _, found := range publications {
			if track.Stream == stream && found.listing.End <= at {
				return true
			}
		}
	}
	return false
}
