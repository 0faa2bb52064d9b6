package validate

import (
	"net/http"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// stallDelay is the longest delivery delay that never empties the buffer of a
// player that started three segments from the live edge.
const stallDelay = 2 * history.SegmentDuration

// validateAdmission checks P6: only joins are refused, with 503 and Retry-After,
// the join limit holds, and overload stalls nobody.
func validateAdmission(x *index, result *Result) {
	averageSizes := x.computeAverageSizes()
	for _, client := range sortKeys(x.exchangesByClient) {
		var played *history.Exchange
		for index, exchange := range x.exchangesByClient[client] {
			switch {
			case exchange.Role != history.RoleViewer || exchange.Error != "":
			case exchange.Resource == history.ResourceJoin || exchange.Resource == history.ResourceRedirect:
				validateJoin(x, result, exchange)
			case exchange.IsRenditionRefused():
				// Players change rendition, instead of stopping, on a 410 for a video playlist.
				hasAlternative := exchange.Status == http.StatusGone && exchange.Resource == history.ResourcePlaylist && hasLowerVariant(averageSizes, exchange.Track)
				isSwitch := played == nil || averageSizes[exchange.Track] > averageSizes[played.Track]
				result.require("watching-not-refused", hasAlternative && (isSwitch || exchange.Reason == history.ReasonStepDown), exchange.End,
					"%v: refused as %s, and the viewer's last segment was: %v", exchange, exchange.Reason, played)
			default:
				isServed := !x.isRefusal(exchange) || x.isMoveByHint(x.exchangesByClient[client][index:])
				result.require("watching-not-refused", isServed, exchange.End, "%v: the viewer was already watching", exchange)
			}
			if exchange.Resource.IsPlayable() && exchange.Succeeded() {
				played = exchange
			}
		}
	}
	for _, d := range x.deliveries {
		if x.hasOverload(d.ingestedAt, d.getEnd()) && x.isTolerated(d) && !x.isDisplaced(d) {
			requireDelay(result, "no-stall", d, stallDelay+d.getPollDelay())
		}
	}
	validateJoinLimit(x, result)
	validateRetryJitter(x, result)
}

// validateRetryJitter checks that no edge gives maximumEqualRetryCount consecutive joins the same Retry-After.
// With the reason retry-backlog, the value comes from a schedule whose rate the record does not show.
func validateRetryJitter(x *index, result *Result) {
	const maximumEqualRetryCount = 50
	lastValues, equalCounts := map[string]string{}, map[string]int{}
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if exchange.RetryAfter == "" || exchange.Reason == "retry-backlog" || exchange.Resource != history.ResourceJoin && exchange.Resource != history.ResourceRedirect {
			continue
		}
		if lastValues[exchange.Node] != exchange.RetryAfter {
			lastValues[exchange.Node], equalCounts[exchange.Node] = exchange.RetryAfter, 0
		}
		equalCounts[exchange.Node]++
		result.require("retry-jitter", equalCounts[exchange.Node] != maximumEqualRetryCount, exchange.End,
			"%v: %d consecutive joins got Retry-After %s", exchange, maximumEqualRetryCount, exchange.RetryAfter)
	}
}

func validateJoin(x *index, result *Result, exchange *history.Exchange) {
	// A join that asks an edge directly is sent elsewhere only if that edge is draining.
	isRedirected := exchange.Status == http.StatusFound && (exchange.IsRouted() || x.mayBeDraining(exchange.Node, exchange.Start, exchange.End))
	if exchange.Status == http.StatusOK || isRedirected || exchange.Status == http.StatusNotFound && !x.hasStarted(exchange.Stream, exchange.Start-time.Second) {
		return
	}
	seconds, err := strconv.Atoi(exchange.RetryAfter)
	result.require("refusal-form", exchange.Status == http.StatusServiceUnavailable && err == nil && seconds > 0, exchange.End,
		"%v: expected 503 with a positive Retry-After, got Retry-After %q", exchange, exchange.RetryAfter)
}

// isRefusal reports whether the edge refused exchange for another reason than its own failure.
// A 400 answers a blocking reload that is too far ahead, and a 404 is a matter of P4.
func (x *index) isRefusal(exchange *history.Exchange) bool {
	if exchange.Status == http.StatusServiceUnavailable {
		isFailing := x.mayBeUnavailable(exchange) && exchange.RetryAfter == ""
		return !isFailing && !x.mayBeReloadTimeout(exchange)
	}
	return exchange.Status == http.StatusForbidden || exchange.Status == http.StatusGone || exchange.Status == http.StatusTooManyRequests
}

// isMoveByHint reports whether exchanges begin with a lagging edge's 503 for a preload hint, which cannot be
// redirected, and whether that had the effect of a redirect: another edge delivered at once, without any further error.
func (x *index) isMoveByHint(exchanges []*history.Exchange) bool {
	hint := exchanges[0]
	mayCauseLag := func(fault history.Fault) bool {
		return fault.Kind != history.FaultOverload && (!x.isEdgeFault(fault) || fault.Target == hint.Node)
	}
	if hint.Resource != history.ResourceHint || hint.Status != http.StatusServiceUnavailable || hint.RetryAfter != "" || !x.hasFault(hint.Start-time.Second, hint.End, mayCauseLag) {
		return false
	}
	for _, next := range exchanges[1:] {
		if next.End > hint.End+history.SegmentDuration/2 || !next.Succeeded() && next.Status != http.StatusFound {
			return false
		}
		if next.Resource.IsPlayable() {
			return next.Succeeded() && next.Node != hint.Node
		}
	}
	return true // The viewer has left.
}

// hasLowerVariant reports whether track is a video rendition above the lowest of its stream.
func hasLowerVariant(averageSizes map[history.Track]int64, track history.Track) bool {
	for other, size := range averageSizes {
		if sharesNumbers(track, other) && size < averageSizes[track] {
			return true
		}
	}
	return false
}

// validateStepDownCauses checks that a viewer is stepped down only after its edge's link was slowed.
// It is a target, because an edge also loses capacity when other processes take its CPU time.
func validateStepDownCauses(x *index, result *Result) {
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		takesCapacity := func(fault history.Fault) bool {
			return fault.Kind == history.FaultUnknown || fault.Kind == history.FaultSlow && fault.AffectsClients && fault.Target == exchange.Node
		}
		if exchange.Role == history.RoleViewer && exchange.Resource == history.ResourcePlaylist {
			result.require("step-down-has-cause", exchange.Reason != history.ReasonStepDown || x.hasFault(exchange.Start-sessionTimeout, exchange.End, takesCapacity),
				exchange.End, "%v: no fault took capacity from the edge", exchange)
		}
	}
}

// mayBeUnavailable reports whether the edge of exchange may be answering 503
// because it has failed or reaches no parent, which is not a matter of admission.
func (x *index) mayBeUnavailable(exchange *history.Exchange) bool {
	return x.mayHaveFailed(exchange.Node, exchange.Start-time.Second, exchange.End) || x.hasOutage(exchange.Start-recoveryAllowance, exchange.End)
}

// mayBeReloadTimeout reports whether exchange was held as long as a blocking
// reload must be before the specification lets it fail with 503. A preload hint is held likewise.
func (x *index) mayBeReloadTimeout(exchange *history.Exchange) bool {
	isHeld := exchange.Resource == history.ResourcePlaylist || exchange.Resource == history.ResourceHint
	return isHeld && exchange.RetryAfter == "" && exchange.End-exchange.Start >= 3*history.SegmentDuration
}

// isDisplaced reports whether the viewer of d used an edge that was failing.
func (x *index) isDisplaced(d delivery) bool {
	return x.usedFailingEdge(d.session, d.ingestedAt-history.SegmentDuration, d.getEnd())
}

// usedFailingEdge reports whether session had a request to a failing edge in [start, end].
func (x *index) usedFailingEdge(session *history.Session, start, end time.Duration) bool {
	exchanges := x.exchangesByClient[session.Client]
	for index, exchange := range exchanges {
		usage := exchange.Interval
		if index == len(exchanges)-1 {
			usage.End = session.End // The request that the viewer abandoned when it left is not recorded.
		}
		if usage.Overlaps(start, end) && x.mayHaveFailed(exchange.Node, usage.Start-time.Second, usage.End) {
			return true
		}
	}
	return false
}

// validateJoinLimit counts, for each edge and second, the viewers that have
// played from that edge without a failed request ever since its present process
// admitted them.
func validateJoinLimit(x *index, result *Result) {
	type edgeSecond struct {
		edge   string
		second time.Duration
	}
	viewerCounts := map[edgeSecond]int{}
	for _, session := range x.Sessions {
		if session.Kind != history.KindVideo || session.Home == history.CDNNode {
			continue
		}
		end := session.End
		for _, exchange := range x.exchangesByClient[session.Client] {
			if exchange.Start >= session.Start && (!exchange.Succeeded() || exchange.Node != session.Home) {
				end = exchange.Start
				break
			}
		}
		// A session that outlives its edge's process returns as one that is already watching.
		for _, fault := range x.Faults {
			if (fault.Kind == history.FaultUnknown || fault.IsRestart() && fault.Target == session.Home) && fault.End > session.Start {
				end = min(end, max(fault.Start, session.Start))
			}
		}
		for second := session.Start.Truncate(time.Second) + time.Second; second < end; second += time.Second {
			viewerCounts[edgeSecond{session.Home, second}]++
		}
	}
	for key, viewerCount := range viewerCounts {
		if x.JoinLimit > 0 {
			result.require("join-limit", viewerCount <= x.JoinLimit, key.second, "%s serves %d viewers that it admitted, limit %d", key.edge, viewerCount, x.JoinLimit)
		}
	}
}

func (x *index) computeAverageSizes() map[history.Track]int64 {
	sizes, counts := map[history.Track]int64{}, map[history.Track]int64{}
	for _, upload := range x.Uploads {
		sizes[upload.Track] += upload.Size
		counts[upload.Track]++
	}
	for track := range sizes {
		sizes[track] /= counts[track]
	}
	return sizes
}
