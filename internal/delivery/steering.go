package delivery

import (
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// steeringTTL is a player's pause between steering requests, in seconds. singleEdgeTTL replaces it
	// while the player has no healthy edge to move to.
	steeringTTL, singleEdgeTTL = 1, 5
	// partSteeringTTL follows a held request of a script of parts. video.js leaves a failed edge only with a
	// steering response, and its buffer does not outlast steeringTTL. partSteeringQuery marks its requests.
	partSteeringTTL   = 0.1
	partSteeringQuery = "?" + latencyParameter + "=" + string(config.LatencyLow)
	// shakaParameter marks the steering requests of Shaka Player after its first, which alone names no pathway. The
	// session's own mark does not survive a restart of its edge.
	shakaParameter = "segrelay-shaka"
	// steeringHoldTime is how long an edge holds a steering request while the player's edge is
	// healthy. Holding makes the requests rare and the reaction to a failure quick.
	steeringHoldTime = 1250 * time.Millisecond
	// extendedHoldTime replaces it while the edge is not reported healthy, so that the answer has the result of the
	// direct check. It is below the players' timeout of 2 s.
	extendedHoldTime = steeringHoldTime + probeTimeout + 50*time.Millisecond
)

// steeringManifest is the response of a steering server (HLS section 7.1).
type steeringManifest struct {
	Version         int            `json:"VERSION"`
	TTL             float64        `json:"TTL"`
	ReloadURI       string         `json:"RELOAD-URI,omitempty"`
	PathwayPriority []string       `json:"PATHWAY-PRIORITY"`
	PathwayClones   []pathwayClone `json:"PATHWAY-CLONES,omitempty"`
}

// serveSteering tells a player which of its two edges to use. The home edge answers the first
// request, which Shaka Player waits for. Later requests go to the edge that the player does not play
// from, which can still answer when the other one fails. A player moves when its edge fails, and back when its zone has room again.
func (h *Handler) serveSteering(request *transport.Request, stream, token string, now time.Time) transport.Result {
	claims := readClaims(token)
	isHome := claims.home == h.router.GetSelf().ID
	otherID := claims.home
	if isHome {
		otherID = claims.backup
	}
	pathwayID, hasPathway := findQueryValue(request.Query, "_HLS_pathway")
	if !hasPathway {
		h.setIsNotShaka(token, false)
	}
	_, isShaka := findQueryValue(request.Query, shakaParameter)
	isShaka = (isShaka || !hasPathway) && isBrowserScript(request)
	current := parsePathway(pathwayID)
	playsFromHere := isHome != current.isBackup
	changed := h.prober.changed.Changed()
	isHealthy := h.findUnhealthyReason() == 0
	servingID := h.router.RecordSteering(computeSessionKey(token), otherID, now)
	hasCurrentReports := !h.router.WasCutOff()
	other, isOtherHealthy, exists := h.router.Find(otherID)
	isScriptOfParts := formatLatencyQuery(request) == partSteeringQuery
	// A buffer of parts does not outlast both the watchdog's timeout and the delay of the reports.
	hasOtherExited := isScriptOfParts && exists && h.prober.extendProbe(other.URL, extendedHoldTime).hasExited()
	isOtherHealthy = isOtherHealthy && !hasOtherExited
	isOtherDown := func() bool {
		// video.js waits for a move after a failure, even if its edge has restarted since its last steering request.
		return hasOtherExited || h.prober.hasRestarted(other.URL, steeringTTL*time.Second) ||
			hasCurrentReports && (h.isEdgeDown(otherID) || h.isEdgeDown(servingID))
	}
	// The other edge would answer 403 to the media and the steering requests of a session that cannot move.
	canMove := h.canMoveSession(&target{stream: stream, token: token}, now)
	prefersSelf := playsFromHere && !canMove || isHealthy && (playsFromHere || isOtherDown())
	isReturning := isHealthy && canMove && !prefersSelf && h.router.ShouldSteerHere(claims.zone, otherID)
	holdTime := steeringHoldTime
	serving, isServingHealthy, isKnown := h.router.Find(servingID)
	if !isOtherHealthy || !isServingHealthy {
		holdTime = extendedHoldTime
	}
	// Just after a move, video.js may exclude its new pathway for one TTL. An immediate answer would fall within that
	// time and return it to the failed edge. See journal/bugs/players/n320-videojs-stops-its-audio-loader.md.
	hasLeftFailedEdge := isScriptOfParts && hasPathway && !isShaka && playsFromHere && exists && !isOtherHealthy
	if deadline := request.ReceivedAt.Add(holdTime); isHealthy && (!prefersSelf || hasLeftFailedEdge) && now.Before(deadline) {
		return transport.Result{Wait: changed, Deadline: deadline}
	}
	// Waiting for the check's result would cost the player another TTL.
	if isReportedDown := hasCurrentReports && isKnown && !isServingHealthy; isHealthy && !prefersSelf && isReportedDown {
		prefersSelf = h.prober.getResult(serving.URL).isOverdue()
	}
	h.prober.steeredAt.Store(otherID, now)
	hasShortTTL := isScriptOfParts && request.WaitCount > 0
	if prefersSelf && !playsFromHere && exists && h.prober.getResult(other.URL).isDraining {
		if hasShortTTL && request.State == nil {
			prefersSelf = false // The rest of this hold may end before a segment starts, and the next request has a whole one.
		} else if result, isHeld := h.waitForSegmentStart(request, stream, now); isHeld {
			return result
		}
	}

	if prefersSelf && !playsFromHere && isBrowserScript(request) {
		h.steered.add(token)
	}
	manifest := steeringManifest{Version: 1, TTL: steeringTTL}
	prefersBackup := isHome != (prefersSelf || isReturning)
	// Shaka Player avoids a host for 60 s after an error, and uses any other listed pathway instead, even a failed one. If none is
	// left, it returns to the home pathway. Other players need the other edge, in case it returns before their next request.
	listsOnlySelf := isHome && prefersSelf && isShaka && (hasOtherExited || hasCurrentReports && h.isEdgeDown(otherID))
	for _, listed := range listPathways(current, prefersBackup, exists && isBrowserScript(request), now.Sub(claims.issuedAt)) {
		edge := other
		if listed.isBackup != isHome {
			edge = h.settings.Load().Self
		} else if listsOnlySelf {
			continue
		}
		if manifest.PathwayPriority = append(manifest.PathwayPriority, listed.String()); listed.cloneNumber != 0 {
			manifest.PathwayClones = append(manifest.PathwayClones, listed.describeClone(edge.URL))
		}
	}
	nextServer := h.settings.Load().Self
	// A player may ignore a return while it penalizes the pathway, so this edge steers until the player has moved.
	if prefersSelf {
		if canMove && (isOtherHealthy || exists && isHome && !hasOtherExited && !h.isEdgeDown(otherID)) {
			nextServer = other
		} else {
			manifest.TTL = singleEdgeTTL
		}
	}
	reloadQuery := formatLatencyQuery(request)
	if isShaka {
		reloadQuery = "?" + strings.TrimLeft(reloadQuery+"&"+shakaParameter+"=1", "?&")
	}
	manifest.ReloadURI = formatSessionURL(nextServer, stream, token) + steeringName + reloadQuery
	if hasShortTTL && !prefersSelf {
		manifest.TTL = partSteeringTTL
	}
	body, _ := json.Marshal(manifest) // The manifest has only types that always encode.
	return respond(newResponse(http.StatusOK, "application/json", "no-store", body))
}

// checkSteeredEdges starts the direct checks that the next steering requests will need.
func (h *Handler) checkSteeredEdges(now time.Time) {
	for id, steeredAt := range h.prober.steeredAt.Range {
		edge, isHealthy, exists := h.router.Find(id.(routing.EdgeID))
		if exists && !isHealthy && now.Sub(steeredAt.(time.Time)) < singleEdgeTTL*time.Second {
			h.prober.extendProbe(edge.URL, earlyProbeRetention)
		}
	}
}

// isEdgeDown reports whether an edge is not healthy in the reports and has failed a direct check too.
func (h *Handler) isEdgeDown(id routing.EdgeID) bool {
	edge, isHealthy, exists := h.router.Find(id)
	return exists && !isHealthy && h.prober.getResult(edge.URL).isDown
}
