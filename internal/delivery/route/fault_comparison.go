package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/reply"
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
	// comparedEdgeCount edges are asked every ComparisonInterval. Others replace them after ComparisonRoundCount rounds without a 200.
	comparedEdgeCount    = 3
	ComparisonInterval   = 500 * time.Millisecond
	ComparisonRoundCount = 4
)

// StartFaultComparison starts runFaultComparison if the node has a fault.
func (s *Stage) StartFaultComparison() {
	if s.Catalog.Source.GetLiveStatus().Fault != (cache.Fault{}) && s.isComparingFault.CompareAndSwap(false, true) {
		go s.runFaultComparison()
	}
}

// runFaultComparison tells the source whether its fault is local, until it has none.
func (s *Stage) runFaultComparison() {
	source := s.Catalog.Source
	defer s.isComparingFault.Store(false)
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
			edges, remainingRoundCount = s.settings.Load().drawComparedEdges(), ComparisonRoundCount
		}
		if s.Calls.CallAll(edges, fmt.Sprintf("%s%dms/%s", comparisonCall, time.Since(startedAt).Milliseconds(), fault.OversizedStream), true) {
			source.SetLocalFault(fault)
			remainingRoundCount = ComparisonRoundCount
		} else if fault.OversizedStream != "" && len(edges) > 0 && !s.Calls.CallAll(edges, isolationCall+fault.OversizedStream, false) {
			source.SetLocalFault(cache.Fault{OversizedStream: fault.OversizedStream, IsCommon: true})
			remainingRoundCount = ComparisonRoundCount
		}
		select {
		case <-s.Calls.Context.Done():
			return
		case <-time.After(ComparisonInterval):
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

// serveFaultComparison answers comparisonCall. The call causes no demand for the stream.
func (s *Stage) serveFaultComparison(arguments string, now time.Time) transport.Result {
	source := s.Catalog.Source
	ageText, streamName, _ := strings.Cut(arguments, "/")
	faultAge, _ := time.ParseDuration(ageText) // The caller has signed the arguments.
	lacksStream := streamName != "" &&
		(source.StreamState(streamName) != cache.StateServing || s.Renderer.InspectRenditions(s.Catalog.Store.Stream(streamName), ladder.RecentGap, now).Highest == nil)
	if lacksStream || s.findUnhealthyReason() != 0 || !reachesOrigin(source.GetLiveStatus(), now.Add(-faultAge)) {
		return reply.Respond(s.Refuser.GetError(reply.ReasonIsolated))
	}
	return reply.Respond(s.Refuser.Healthy)
}

// reachesOrigin reports whether status shows a path to an origin. The only evidence of an unconfirmed path is a stream that has
// advanced since faultStart. The caller had then lacked an origin for longer than ComparisonInterval and a segment's transit.
func reachesOrigin(status cache.LiveStatus, faultStart time.Time) bool {
	hasAdvanced := status.HasTimelyStream && status.NewSegmentAt.After(faultStart.Add(-ComparisonInterval))
	return !status.LacksOrigin && (!status.IsOriginUnconfirmed || hasAdvanced)
}

// serveIsolationCall answers isolationCall.
func (s *Stage) serveIsolationCall(streamName string) transport.Result {
	if source := s.Catalog.Source; source.StreamState(streamName) != cache.StateIsolated || source.GetLiveStatus().LacksOrigin {
		return reply.Respond(s.Refuser.GetError(reply.ReasonNotFound))
	}
	return reply.Respond(s.Refuser.Healthy)
}
