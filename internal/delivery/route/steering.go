package route

import (
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// steeringTTL is a player's pause between steering requests, in seconds. singleEdgeTTL replaces it
	// while the player has no healthy edge to move to.
	steeringTTL, singleEdgeTTL = 1, 5
	// partSteeringTTL follows a held request of a script of parts. video.js leaves a failed edge only with a
	// steering response, and its buffer does not outlast steeringTTL. PartSteeringQuery marks its requests.
	partSteeringTTL   = 0.1
	PartSteeringQuery = "?" + inbound.LatencyParameter + "=" + string(config.LatencyLow)
	// ShakaParameter marks the steering requests of Shaka Player after its first, which alone names no pathway. The
	// session's own mark does not survive a restart of its edge.
	ShakaParameter = "segrelay-shaka"
	// SteeringHoldTime is how long an edge holds a steering request while the player's edge is
	// healthy. Holding makes the requests rare and the reaction to a failure quick.
	SteeringHoldTime = 1250 * time.Millisecond
	// ExtendedHoldTime replaces it while the edge is not reported healthy, so that the answer has the result of the
	// direct check. It is below the players' timeout of 2 s.
	ExtendedHoldTime = SteeringHoldTime + edgecall.Timeout + 50*time.Millisecond
)

// steeringManifest is the response of a steering server (HLS section 7.1).
type steeringManifest struct {
	Version         int            `json:"VERSION"`
	TTL             float64        `json:"TTL"`
	ReloadURI       string         `json:"RELOAD-URI,omitempty"`
	PathwayPriority []string       `json:"PATHWAY-PRIORITY"`
	PathwayClones   []pathwayClone `json:"PATHWAY-CLONES,omitempty"`
}

// ServeSteering tells a player which of its two edges to use. The home edge answers the first
// request, which Shaka Player waits for. Later requests go to the edge that the player does not play
// from, which can still answer when the other one fails. A player moves when its edge fails, and back when its zone has room again.
func (s *Stage) ServeSteering(request *transport.Request, stream, token string, now time.Time) transport.Result {
	claims := sessiontoken.ReadClaims(token)
	isHome := claims.Home == s.Router.GetSelf().ID
	otherID := claims.Home
	if isHome {
		otherID = claims.Backup
	}
	pathwayID, hasPathway := inbound.FindQueryValue(request.Query, "_HLS_pathway")
	if !hasPathway {
		s.setIsNotShaka(token, false)
	}
	_, isShaka := inbound.FindQueryValue(request.Query, ShakaParameter)
	isShaka = (isShaka || !hasPathway) && player.IsBrowserScript(request)
	current := parsePathway(pathwayID)
	playsFromHere := isHome != current.isBackup
	changed := s.edgeFailed.Changed()
	isHealthy := s.findUnhealthyReason() == 0
	servingID := s.Router.RecordSteering(sessiontoken.ComputeKey(token), otherID, now)
	hasCurrentReports := !s.Router.WasCutOff()
	other, isOtherHealthy, exists := s.Router.Find(otherID)
	isScriptOfParts := inbound.FormatLatencyQuery(request) == PartSteeringQuery
	// A buffer of parts does not outlast both the watchdog's timeout and the delay of the reports.
	hasOtherExited := isScriptOfParts && exists && s.Prober.ExtendProbe(other.URL, ExtendedHoldTime).HasExited()
	isOtherHealthy = isOtherHealthy && !hasOtherExited
	isOtherDown := func() bool {
		// video.js waits for a move after a failure, even if its edge has restarted since its last steering request.
		return hasOtherExited || s.Prober.HasRestarted(other.URL, steeringTTL*time.Second) ||
			hasCurrentReports && (s.isEdgeDown(otherID) || s.isEdgeDown(servingID))
	}
	// The other edge would answer 403 to the media and the steering requests of a session that cannot move.
	canMove := s.Authorizer.CanMoveSession(stream, token, now)
	prefersSelf := playsFromHere && !canMove || isHealthy && (playsFromHere || isOtherDown())
	isReturning := isHealthy && canMove && !prefersSelf && s.Router.ShouldSteerHere(claims.Zone, otherID)
	holdTime := SteeringHoldTime
	serving, isServingHealthy, isKnown := s.Router.Find(servingID)
	if !isOtherHealthy || !isServingHealthy {
		holdTime = ExtendedHoldTime
	}
	// Just after a move, video.js may exclude its new pathway for one TTL. An immediate answer would fall within that
	// time and return it to the failed edge. See journal/bugs/players/n320-videojs-stops-its-audio-loader.md.
	hasLeftFailedEdge := isScriptOfParts && hasPathway && !isShaka && playsFromHere && exists && !isOtherHealthy
	if deadline := request.ReceivedAt.Add(holdTime); isHealthy && (!prefersSelf || hasLeftFailedEdge) && now.Before(deadline) {
		return transport.Result{Wait: changed, Deadline: deadline}
	}
	// Waiting for the check's result would cost the player another TTL.
	if isReportedDown := hasCurrentReports && isKnown && !isServingHealthy; isHealthy && !prefersSelf && isReportedDown {
		prefersSelf = s.getProbe(serving.URL).IsOverdue()
	}
	s.steeredAt.Store(otherID, now)
	hasShortTTL := isScriptOfParts && request.WaitCount > 0
	if prefersSelf && !playsFromHere && exists && s.getProbe(other.URL).IsDraining {
		if hasShortTTL && !isAwaitingSegmentStart(request) {
			prefersSelf = false // The rest of this hold may end before a segment starts, and the next request has a whole one.
		} else if result, isHeld := s.waitForSegmentStart(request, stream, now); isHeld {
			return result
		}
	}

	if prefersSelf && !playsFromHere && player.IsBrowserScript(request) {
		s.Steered.Add(token)
	}
	manifest := steeringManifest{Version: 1, TTL: steeringTTL}
	prefersBackup := isHome != (prefersSelf || isReturning)
	// Shaka Player avoids a host for 60 s after an error, and uses any other listed pathway instead, even a failed one. If none is
	// left, it returns to the home pathway. Other players need the other edge, in case it returns before their next request.
	listsOnlySelf := isHome && prefersSelf && isShaka && (hasOtherExited || hasCurrentReports && s.isEdgeDown(otherID))
	for _, listed := range listPathways(current, prefersBackup, exists && player.IsBrowserScript(request), now.Sub(claims.IssuedAt)) {
		edge := other
		if listed.isBackup != isHome {
			edge = s.settings.Load().Self
		} else if listsOnlySelf {
			continue
		}
		if manifest.PathwayPriority = append(manifest.PathwayPriority, listed.String()); listed.cloneNumber != 0 {
			manifest.PathwayClones = append(manifest.PathwayClones, listed.describeClone(edge.URL))
		}
	}
	nextServer := s.settings.Load().Self
	// A player may ignore a return while it penalizes the pathway, so this edge steers until the player has moved.
	if prefersSelf {
		if canMove && (isOtherHealthy || exists && isHome && !hasOtherExited && !s.isEdgeDown(otherID)) {
			nextServer = other
		} else {
			manifest.TTL = singleEdgeTTL
		}
	}
	reloadQuery := inbound.FormatLatencyQuery(request)
	if isShaka {
		reloadQuery = "?" + strings.TrimLeft(reloadQuery+"&"+ShakaParameter+"=1", "?&")
	}
	manifest.ReloadURI = inbound.FormatSessionURL(nextServer, stream, token) + inbound.SteeringName + reloadQuery
	if hasShortTTL && !prefersSelf {
		manifest.TTL = partSteeringTTL
	}
	body, _ := json.Marshal(manifest) // The manifest has only types that always encode.
	return reply.Respond(reply.NewResponse(http.StatusOK, "application/json", "no-store", body))
}

// checkSteeredEdges starts the direct checks that the next steering requests will need.
func (s *Stage) checkSteeredEdges(now time.Time) {
	for id, steeredAt := range s.steeredAt.Range {
		edge, isHealthy, exists := s.Router.Find(id.(routing.EdgeID))
		if exists && !isHealthy && now.Sub(steeredAt.(time.Time)) < singleEdgeTTL*time.Second {
			s.Prober.ExtendProbe(edge.URL, edgecall.EarlyProbeRetention)
		}
	}
}

// isEdgeDown reports whether an edge is not healthy in the reports and has failed a direct check too.
func (s *Stage) isEdgeDown(id routing.EdgeID) bool {
	edge, isHealthy, exists := s.Router.Find(id)
	return exists && !isHealthy && s.getProbe(edge.URL).IsDown
}

// setIsNotShaka tells the other scripts from Shaka Player, whose first steering request names no pathway and
// precedes its first playlist. A join with steering sets the value, and such a request clears it.
func (s *Stage) setIsNotShaka(token string, isNotShaka bool) {
	if viewer := s.Sessions.Find(token); viewer != nil {
		viewer.Script.IsNotShaka.Store(isNotShaka)
	}
}

// getProbe returns the result of the latest check of the edge at baseURL, and keeps checking it in the background.
func (s *Stage) getProbe(baseURL string) edgecall.Probe {
	return s.Prober.ExtendProbe(baseURL, edgecall.ProbeRetention)
}
