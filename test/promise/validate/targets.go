package validate

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// The worst delivery delays that the documents state as targets.
const (
	parentFaultDelay = time.Second
	edgeCrashDelay   = 2 * time.Second
	edgeHangDelay    = 3 * time.Second
	takeoverDelay    = 4 * time.Second
)

// validateTargets checks the delay targets, and that no node fails over without cause.
func validateTargets(x *index, result *Result) {
	for _, d := range x.deliveries {
		if !x.isTolerated(d) {
			continue
		}
		start := d.ingestedAt - history.SegmentDuration
		// A run's first two segments have no parts, and a cache may still hold a reload that timed out.
		isResuming := (d.session.UsesParts || d.usesCDN()) && x.hasIngestFault(d.stream, start-2*history.SegmentDuration, start)
		rule, limit := "parent-fault-delay", parentFaultDelay
		switch {
		case !isResuming && !x.hasProcessFault(start, d.getEnd()):
			rule = "healthy-delay"
		case x.hasFault(start, d.getEnd(), func(fault history.Fault) bool { return fault.Kind == history.FaultUnknown }):
			rule, limit = "unknown-fault-delay", max(edgeHangDelay, takeoverDelay)
		case isResuming || x.hasIngestFault(d.session.Stream, start-time.Second, d.getEnd()):
			rule, limit = "takeover-delay", takeoverDelay
		case !x.hasFault(start, d.getEnd(), x.isEdgeFault) || !x.isDisplaced(d):
		case x.hasFault(start, d.getEnd(), func(fault history.Fault) bool { return x.isEdgeFault(fault) && fault.Kind != history.FaultKill }):
			rule, limit = "edge-hang-delay", edgeHangDelay
		default:
			rule, limit = "edge-crash-delay", edgeCrashDelay
		}
		if x.hasOverload(start, d.getEnd()) {
			limit = max(limit, stallDelay) // The only target under overload is that nobody stalls.
		}
		requireDelay(result, rule, d, limit+d.getPollDelay())
	}
	validateZones(x, result)
	validateStepDownCauses(x, result)
	// A fault of an encoder takes effect at the next tick.
	validateTakeovers(x, result, "takeover-time", history.TickDuration+maximumDelay)
	for _, node := range x.Nodes {
		validateFailoverCauses(x, result, node)
	}
}

func (x *index) isEdgeFault(fault history.Fault) bool {
	return x.nodes[fault.Target].Tier == history.TierEdge
}

// validateFailoverCauses checks that node fails over only if it or a node of the
// tier above has a fault, so that a failure does not cascade.
func validateFailoverCauses(x *index, result *Result, node history.Node) {
	samples := x.listNodeSamples(node.Name)
	for index := 1; index < len(samples); index++ {
		before, after := samples[index-1], samples[index]
		hasCause := x.hasFault(before.Start-2*time.Second, after.End, func(fault history.Fault) bool {
			// An origin whose link to a publisher is impaired falls behind the other origin.
			impairsOrigin := x.streamsByPublisher[fault.Target] != nil && (fault.Kind == history.FaultSlow || fault.Kind == history.FaultPartition)
			return impairsOrigin && x.nodes[before.Parent].Tier == history.TierOrigin ||
				fault.IsOutage() || fault.Kind == history.FaultUnknown || fault.Target == node.Name || slices.Contains(node.Parents, fault.Target)
		})
		if !hasCause {
			result.require("no-spurious-failover", after.Failovers <= before.Failovers, after.End,
				"%s failed over from %s to %s, but neither it nor a parent had a fault", node.Name, before.Parent, after.Parent)
		}
	}
}
