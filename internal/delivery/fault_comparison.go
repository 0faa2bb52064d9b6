package delivery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// An edge with a cache.Fault asks other edges directly whether they have it too, because their reports travel through the
// failed part of the tree.
const (
	// comparisonCall gets 200 from an edge that reaches an origin, and serves the named stream, if any. Its arguments are
	// the age of the caller's fault, a slash and that name.
	comparisonCall = "upstream/"
	// isolationCall gets 200 from an edge that reaches an origin, but is isolated for the stream whose name follows.
	isolationCall = "isolated/"
	// comparedEdgeCount edges are asked every comparisonInterval. Others replace them after comparisonRoundCount rounds without a 200.
	comparedEdgeCount    = 3
	comparisonInterval   = 500 * time.Millisecond
	comparisonRoundCount = 4
)

// startFaultComparison starts runFaultComparison if the node has a fault.
func (h *Handler) startFaultComparison() {
	if h.options.Source.GetLiveStatus().Fault != (cache.Fault{}) && h.isComparingFault.CompareAndSwap(false, true) {
		go h.runFaultComparison()
	}
}

// runFaultComparison tells the source whether its fault is local, until it has none.
func (h *Handler) runFaultComparison() {
	source := h.options.Source
	defer h.isComparingFault.Store(false)
	defer source.SetLocalFault(cache.Fault{})
	var edges []routing.Edge
	var comparedFault cache.Fault
	var startedAt time.Time
	for remainingRoundCount := 0; ; remainingRoundCount-- {
		fault := source.GetLiveStatus().Fault
		if fault == (cache.Fault{}) {
			return
		}
		if fault != comparedFault {
			comparedFault, startedAt = fault, time.Now()
		}
		if remainingRoundCount == 0 { // One lost call does not end an isolation.
			source.SetLocalFault(cache.Fault{})
			edges, remainingRoundCount = h.settings.Load().drawComparedEdges(), comparisonRoundCount
		}
		if h.callEdges(edges, fmt.Sprintf("%s%dms/%s", comparisonCall, time.Since(startedAt).Milliseconds(), fault.OversizedStream), true) {
			source.SetLocalFault(fault)
			remainingRoundCount = comparisonRoundCount
		} else if fault.OversizedStream != "" && len(edges) > 0 && !h.callEdges(edges, isolationCall+fault.OversizedStream, false) {
			source.SetLocalFault(cache.Fault{OversizedStream: fault.OversizedStream, IsCommon: true})
			remainingRoundCount = comparisonRoundCount
		}
		select {
		case <-h.prober.ctx.Done():
			return
		case <-time.After(comparisonInterval):
		}
	}
}

// drawComparedEdges returns up to comparedEdgeCount random edges. It prefers those of different zones, which share fewer faults.
func (s *Settings) drawComparedEdges() []routing.Edge {
	var firstOfZones, others []routing.Edge
	drawnZones := map[string]bool{s.Self.Zone: true}
	for _, index := range rand.Perm(len(s.OtherEdges)) {
		if edge := s.OtherEdges[index]; drawnZones[edge.Zone] {
			others = append(others, edge)
		} else {
			firstOfZones, drawnZones[edge.Zone] = append(firstOfZones, edge), true
		}
	}
	return slices.Concat(firstOfZones, others)[:min(len(s.OtherEdges), comparedEdgeCount)]
}

// callEdges sends call to all edges at once, and reports whether callEdge returns awaitedResult for any.
func (h *Handler) callEdges(edges []routing.Edge, call string, awaitedResult bool) bool {
	results := make(chan bool, len(edges))
	for _, edge := range edges {
		go func() { results <- h.callEdge(edge, call, time.Now()) }()
	}
	for range edges {
		if <-results == awaitedResult {
			return true
		}
	}
	return false
}

// serveFaultComparison answers comparisonCall. The call causes no demand for the stream.
func (h *Handler) serveFaultComparison(arguments string, now time.Time) transport.Result {
	source := h.options.Source
	ageText, streamName, _ := strings.Cut(arguments, "/")
	faultAge, _ := time.ParseDuration(ageText) // The caller has signed the arguments.
	lacksStream := streamName != "" &&
		(source.StreamState(streamName) != cache.StateServing || h.inspectRenditions(h.options.Store.Stream(streamName), recentGap, now).highest == nil)
	if lacksStream || h.findUnhealthyReason() != 0 || !reachesOrigin(source.GetLiveStatus(), now.Add(-faultAge)) {
		return respond(h.responses.errors[reasonIsolated].choose())
	}
	return respond(h.responses.healthy)
}

// reachesOrigin reports whether status shows a path to an origin. The only evidence of an unconfirmed path is a stream that has
// advanced since faultStart. The caller had then lacked an origin for longer than comparisonInterval and a segment's transit.
func reachesOrigin(status cache.LiveStatus, faultStart time.Time) bool {
	hasAdvanced := status.HasTimelyStream && status.NewSegmentAt.After(faultStart.Add(-comparisonInterval))
	return !status.LacksOrigin && (!status.IsOriginUnconfirmed || hasAdvanced)
}

// serveIsolationCall answers isolationCall.
func (h *Handler) serveIsolationCall(streamName string) transport.Result {
	if source := h.options.Source; source.StreamState(streamName) != cache.StateIsolated || source.GetLiveStatus().LacksOrigin {
		return respond(h.responses.errors[reasonNotFound].choose())
	}
	return respond(h.responses.healthy)
}
