package route

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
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
	// groupsParameter marks those of a script whose stream has separate audio or subtitles.
	groupsParameter = "segrelay-groups"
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

// steeringTraits are what the query of the steering URI remembers about a player.
type steeringTraits struct{ isScriptOfParts, isShaka, hasGroups bool }

// formatQuery returns the query with its question mark, or "".
func (t steeringTraits) formatQuery() string {
	var query string
	if t.isScriptOfParts {
		query += "&" + PartSteeringQuery[1:]
	}
	if t.isShaka {
		query += "&" + ShakaParameter + "=1"
	}
	if t.hasGroups {
		query += "&" + groupsParameter + "=1"
	}
	return strings.Replace(query, "&", "?", 1)
}

// steeringRequest is a parsed request for a steering manifest.
type steeringRequest struct {
	*transport.Request
	steeringTraits
	stream, token string
	claims        sessiontoken.Claims
	// current is the player's pathway, which leads to the edge playingID. playsFromHere is true if that is this one.
	current       pathway
	playingID     routing.EdgeID
	playsFromHere bool
	// isFirst is true for Shaka Player's first request, which names no pathway.
	isFirst bool
	// canMove is false if another edge would answer 403 to the session's media and steering requests.
	canMove bool
}

func (s *Stage) parseSteeringRequest(request *transport.Request, stream, token string, now time.Time) steeringRequest {
	pathwayID, hasPathway := inbound.FindQueryValue(request.Query, "_HLS_pathway")
	_, isMarked := inbound.FindQueryValue(request.Query, ShakaParameter)
	r := steeringRequest{
		Request: request, stream: stream, token: token, claims: sessiontoken.ReadClaims(token), current: parsePathway(pathwayID),
		isFirst: !hasPathway, canMove: s.Authorizer.CanMoveSession(stream, token, now),
	}
	r.isShaka = (isMarked || !hasPathway) && player.IsBrowserScript(request)
	r.isScriptOfParts = inbound.FormatLatencyQuery(request) == PartSteeringQuery
	_, r.hasGroups = inbound.FindQueryValue(request.Query, groupsParameter)
	r.playingID = r.current.getEdgeID(r.claims)
	r.playsFromHere = r.playingID == s.Router.GetSelf().ID
	return r
}

// steeringDecision is the content of a steering manifest. An absent edge is the zero value.
type steeringDecision struct {
	// alternative is the player's other edge. isMove tells the player to play from it.
	alternative routing.Edge
	isMove      bool
	// standby follows alternative when the player leaves a failed edge.
	standby routing.Edge
	// failedID is an edge that the manifest omits.
	failedID routing.EdgeID
	// server answers the next request, after ttl seconds.
	server routing.Edge
	ttl    float64
}

// ServeSteering tells a player which of its two edges to use. The home edge answers the first
// request, which Shaka Player waits for. Later requests go to the edge that the player does not play
// from, which can still answer when the other one fails. A player moves when its edge fails, and back when its zone has room again.
func (s *Stage) ServeSteering(request *transport.Request, stream, token string, now time.Time) transport.Result {
	r := s.parseSteeringRequest(request, stream, token, now)
	if r.isFirst {
		s.setIsNotShaka(token, false)
	}
	decision, hold := steeringDecision{}, transport.Result{}
	if s.IsDraining() {
		decision, hold = s.decideWhileDraining(&r, now)
	} else {
		decision, hold = s.decideSteering(&r, now)
	}
	if !hold.Deadline.IsZero() {
		return hold
	}
	if isSelf := decision.server.ID == s.Router.GetSelf().ID; isSelf != s.IsDraining() {
		// A player repeats a failed steering request at the same URL forever, so a drain waits for its next one.
		// After a handover, that is the one that an edge with older reports may send back.
		s.DrainState.requireUntil(now.Add(time.Duration(decision.ttl*float64(time.Second)) + handoverTime))
	}
	return reply.Respond(s.renderSteering(&r, decision, now))
}

// decideWhileDraining hands the steering over to an edge that stays, and moves the player there unless its own edge is healthy.
// It may return a result that holds the request instead.
func (s *Stage) decideWhileDraining(r *steeringRequest, now time.Time) (steeringDecision, transport.Result) {
	self := s.Router.GetSelf()
	playing, isPlayingHealthy, _ := s.Router.Find(r.playingID)
	if isPlayingHealthy && !r.playsFromHere { // That edge chooses a standby outside its own failure domain.
		return steeringDecision{alternative: self, server: playing, ttl: steeringTTL}, transport.Result{}
	}
	standby, exists := s.findStandby(r)
	switch {
	case exists && r.canMove:
		if result, isHeld := s.waitForSegmentStart(r.Request, r.stream, now); isHeld {
			return steeringDecision{}, result
		}
		return steeringDecision{alternative: standby, isMove: true, server: standby, ttl: steeringTTL}, transport.Result{}
	case r.playsFromHere:
		other, _, _ := s.Router.Find(s.GetOtherEdgeID(r.token))
		return steeringDecision{alternative: other, server: self, ttl: steeringTTL}, transport.Result{}
	}
	return steeringDecision{alternative: self, server: self, ttl: steeringTTL}, transport.Result{}
}

// decideSteering is decideWhileDraining for an edge that stays.
func (s *Stage) decideSteering(r *steeringRequest, now time.Time) (steeringDecision, transport.Result) {
	self, changed, otherID := s.Router.GetSelf(), s.edgeFailed.Changed(), r.playingID
	isHome, isListed := self.ID == r.claims.Home, self.ID == r.claims.Home || self.ID == r.claims.Backup
	if r.playsFromHere {
		standby, _ := s.findStandby(r)
		otherID = cmp.Or(standby.ID, s.GetOtherEdgeID(r.token))
	} else if !isListed && !r.current.isFallback {
		s.Catalog.Source.Follow(r.stream) // WarmBackup knows only the edges in the token.
	}
	isHealthy, hasCurrentReports := s.findUnhealthyReason() == 0, !s.Router.WasCutOff()
	servingID := s.Router.RecordSteering(sessiontoken.ComputeKey(r.token), otherID, now)
	other, isOtherHealthy, exists := s.Router.Find(otherID)
	// A buffer of parts does not outlast both the watchdog's timeout and the delay of the reports.
	hasOtherExited := r.isScriptOfParts && exists && s.Prober.ExtendProbe(other.URL, ExtendedHoldTime).HasExited()
	isOtherHealthy = isOtherHealthy && !hasOtherExited
	isOtherDown := func() bool {
		// video.js waits for a move after a failure, even if its edge has restarted since its last steering request.
		return hasOtherExited || s.Prober.HasRestarted(other.URL, steeringTTL*time.Second) ||
			hasCurrentReports && (s.isEdgeDown(otherID) || s.isEdgeDown(servingID))
	}
	prefersSelf := r.playsFromHere && !r.canMove || isHealthy && (r.playsFromHere || isOtherDown())
	ownPathway, _ := s.findPathway(r, self)
	leavesFallback := r.current.isFallback && !ownPathway.isFallback && s.Router.GetOwnLoad().JoinRoom > 0
	isReturning := isHealthy && r.canMove && !prefersSelf && (leavesFallback || s.Router.ShouldSteerHere(r.claims.Zone, otherID))
	holdTime := SteeringHoldTime
	serving, isServingHealthy, isKnown := s.Router.Find(servingID)
	if !isOtherHealthy || !isServingHealthy {
		holdTime = ExtendedHoldTime
	}
	// Just after a move, video.js may exclude its new pathway for one TTL. An immediate answer would fall within that
	// time and return it to the failed edge. See journal/bugs/players/n320-videojs-stops-its-audio-loader.md.
	mayExcludePathway := r.isScriptOfParts && !r.isFirst && !r.isShaka
	hasLeftFailedEdge := mayExcludePathway && r.playsFromHere && exists && !isOtherHealthy
	if deadline := r.ReceivedAt.Add(holdTime); isHealthy && (!prefersSelf || hasLeftFailedEdge) && now.Before(deadline) {
		return steeringDecision{}, transport.Result{Wait: changed, Deadline: deadline}
	}
	// Waiting for the check's result would cost the player another TTL.
	if isReportedDown := hasCurrentReports && isKnown && !isServingHealthy; isHealthy && !prefersSelf && isReportedDown {
		prefersSelf = s.getProbe(serving.URL).IsOverdue()
	}
	s.steeredAt.Store(otherID, now)
	hasShortTTL := r.isScriptOfParts && r.WaitCount > 0
	if prefersSelf && !r.playsFromHere && exists && s.getProbe(other.URL).IsDraining {
		if hasShortTTL && !isAwaitingSegmentStart(r.Request) {
			prefersSelf = false // The rest of this hold may end before a segment starts, and the next request has a whole one.
		} else if result, isHeld := s.waitForSegmentStart(r.Request, r.stream, now); isHeld {
			return steeringDecision{}, result
		}
	}

	decision := steeringDecision{alternative: self, isMove: (prefersSelf || isReturning) != r.playsFromHere, server: self, ttl: steeringTTL}
	if r.playsFromHere {
		decision.alternative = other
	}
	// A player may ignore a return while it penalizes the pathway, so this edge steers until the player has moved.
	if !prefersSelf {
		if listed, exists := s.findListedStandby(r); exists && !isListed && !decision.isMove && s.Router.CanTakeOver(listed.ID) {
			decision.alternative, decision.server = listed, listed // Only that edge can return the player to its zone.
		} else if hasShortTTL {
			decision.ttl = partSteeringTTL
		}
		return decision, transport.Result{}
	}
	if decision.isMove && player.IsBrowserScript(r.Request) {
		s.Steered.Add(r.token)
	}
	if decision.isMove && !isOtherHealthy {
		decision.standby, _ = s.findStandby(r)
	}
	switch isOtherUp := isOtherHealthy || exists && isHome && !hasOtherExited && !s.isEdgeDown(otherID); {
	case r.canMove && decision.standby.ID != 0:
		decision.server = decision.standby
	case r.canMove && isOtherUp:
		decision.server = other
	default:
		decision.ttl = singleEdgeTTL
	}
	// Shaka Player avoids a host for 60 s after an error, and uses any other listed pathway instead, even a failed one. If none is
	// left, it returns to the home pathway. Other players need the other edge, in case it returns before their next request.
	if r.isShaka && (isHome || decision.standby.ID != 0) && (hasOtherExited || hasCurrentReports && s.isEdgeDown(otherID)) {
		decision.failedID = otherID
	}
	return decision, transport.Result{}
}

// orderPathways returns the PATHWAY-PRIORITY for decision. It may repeat a pathway.
func (s *Stage) orderPathways(r *steeringRequest, decision steeringDecision, now time.Time) []pathway {
	pathways := []pathway{r.current}
	if decision.alternative.ID != 0 {
		alternative, exists := s.findPathway(r, decision.alternative)
		if !exists { // The request has reached this edge under the name of another, as after a takeover of its address.
			alternative = pathway{isBackup: !r.current.isBackup}
		}
		pathways = listPathways(r.current, alternative, decision.isMove, player.IsBrowserScript(r.Request), now.Sub(r.claims.IssuedAt))
		if decision.isMove && alternative.isClone() && s.needsAliases(r) && !r.current.isFallback {
			pathways = slices.Insert(pathways, len(pathways)-1, r.current.getAlias())
		}
	}
	if standby, _ := s.findPathway(r, decision.standby); decision.standby.ID != 0 {
		pathways = slices.Insert(pathways, len(pathways)-1, standby)
	}
	if s.settings.Load().FallbackURL != "" { // It remains if the standby crashes, which ends the steering.
		pathways = append(pathways, pathway{isFallback: true})
	}
	return pathways
}

// needsAliases reports whether r may be from a video.js that can take a replacement. See pathway.getAlias.
func (s *Stage) needsAliases(r *steeringRequest) bool {
	return player.IsBrowserScript(r.Request) && !r.isShaka && !r.hasGroups && s.hasReplacement.Load()
}

func (s *Stage) renderSteering(r *steeringRequest, decision steeringDecision, now time.Time) *transport.Response {
	manifest := steeringManifest{Version: 1, TTL: decision.ttl}
	defineClone := func(clone pathway, edge routing.Edge) {
		if described := clone.describeClone(edge.URL); clone.isClone() && !slices.Contains(manifest.PathwayClones, described) {
			manifest.PathwayClones = append(manifest.PathwayClones, described)
		}
	}
	for _, listed := range s.orderPathways(r, decision, now) {
		edge, _, exists := s.Router.Find(listed.getEdgeID(r.claims))
		isUnusable := exists && edge.ID == decision.failedID || !exists && listed.isClone()
		if isUnusable || slices.Contains(manifest.PathwayPriority, listed.String()) {
			continue
		}
		manifest.PathwayPriority = append(manifest.PathwayPriority, listed.String())
		if defineClone(listed, edge); exists && s.needsAliases(r) {
			defineClone(listed.getAlias(), edge)
		}
	}
	manifest.ReloadURI = inbound.FormatSessionURL(decision.server, r.stream, r.token) + inbound.SteeringName + r.formatQuery()
	body, _ := json.Marshal(manifest) // The manifest has only types that always encode.
	return reply.NewResponse(http.StatusOK, "application/json", "no-store", body)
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
