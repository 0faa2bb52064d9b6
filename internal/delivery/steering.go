package delivery

import (
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	homePathway   = "home"
	backupPathway = "backup"

	// homeTTL and backupTTL are a player's pauses between steering requests on each pathway, in seconds.
	homeTTL, backupTTL = 1, 10
	// steeringHoldTime is how long the backup edge holds a steering request while the home edge is
	// healthy. Holding makes the requests rare and the reaction to a failure quick.
	steeringHoldTime = 1500 * time.Millisecond
)

// steeringManifest is the response of a steering server (HLS section 7.1).
type steeringManifest struct {
	Version         int      `json:"VERSION"`
	TTL             int      `json:"TTL"`
	ReloadURI       string   `json:"RELOAD-URI,omitempty"`
	PathwayPriority []string `json:"PATHWAY-PRIORITY"`
}

// serveSteering tells a player which of its two edges to use. The home edge answers the first
// request, which Shaka Player waits for. It passes the player on to the backup edge, which can
// still answer when the home edge hangs. A player that has moved is not sent back.
func (h *Handler) serveSteering(request *transport.Request, stream, token string, now time.Time) transport.Result {
	claims, isValid := h.verifyToken(token, stream, now)
	if !isValid {
		return h.refuse(request, reasonInvalidSession, now)
	}
	isHealthy := h.findUnhealthyReason() == 0
	prefersBackup := !isHealthy
	if claims.home != admission.ComputeEdgeID(h.settings.Load().Self.Name) {
		changed := h.prober.changed.Changed()
		pathway, _ := findQueryValue(request.Query, "_HLS_pathway")
		hasMoved := strings.Contains(pathway, backupPathway) // Players differ in how they quote the value.
		prefersBackup = isHealthy && (hasMoved || h.isEdgeDown(claims.home))
		if deadline := request.ReceivedAt.Add(steeringHoldTime); isHealthy && !prefersBackup && now.Before(deadline) {
			return transport.Result{Wait: changed, Deadline: deadline}
		}
	}
	manifest := steeringManifest{Version: 1, TTL: homeTTL, PathwayPriority: []string{homePathway, backupPathway}}
	if prefersBackup {
		manifest.TTL, manifest.PathwayPriority = backupTTL, []string{backupPathway, homePathway}
	}
	if backup, _, exists := h.directory.Find(claims.backup); exists {
		manifest.ReloadURI = formatSessionURL(backup, stream, token) + steeringName
	}
	body, _ := json.Marshal(manifest) // The manifest has only types that always encode.
	return respond(newResponse(http.StatusOK, "application/json", "no-store", body))
}

// isEdgeDown reports whether an edge is not healthy in the siblings' reports and has failed a direct check too.
func (h *Handler) isEdgeDown(id admission.EdgeID) bool {
	edge, isHealthy, exists := h.directory.Find(id)
	return exists && !isHealthy && h.prober.isDown(edge.URL)
}
