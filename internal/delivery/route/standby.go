package route

import (
	"slices"

	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/routing"
)

// A steered player has two edges at any time: it plays from one, and its standby answers the steering requests. At first those are
// the edges in its token. When one of them leaves, the other replaces it with a pathway clone, so the session outlives both.
// A player that cannot use such a clone plays from the fallback pathway, and its standby only steers. See journal/design/players/scale-in.md.

// maxReplacementDrawCount bounds the search for a replacement. The next steering request repeats it.
const maxReplacementDrawCount = 8

// findPathway returns the pathway that leads r's player to edge, and false if none can.
func (s *Stage) findPathway(r *steeringRequest, edge routing.Edge) (pathway, bool) {
	if edge.ID == r.claims.Home || edge.ID == r.claims.Backup {
		return pathway{isBackup: edge.ID != r.claims.Home}, true
	}
	if clone, exists := s.findClone(r, edge); exists {
		return clone, true
	}
	return pathway{isFallback: true}, s.settings.Load().FallbackURL != ""
}

// findClone is findPathway for an edge that the token does not list.
func (s *Stage) findClone(r *steeringRequest, edge routing.Edge) (pathway, bool) {
	if r.isShaka { // Its release builds ignore PATHWAY-CLONES, because their minifier renames the fields ID and HOST.
		return pathway{}, false
	}
	if r.hasGroups && s.settings.Load().FallbackURL != "" { // video.js loads no audio or subtitles of a clone, and looks like hls.js.
		return pathway{}, false
	}
	// The home pathway may have the shared name, so the backup is the better base.
	for _, base := range []pathway{{isBackup: true}, {}} {
		if listed, _, exists := s.Router.Find(base.getEdgeID(r.claims)); exists && canCloneURL(listed.URL, edge.URL) {
			return pathway{isBackup: base.isBackup, replacement: edge.ID}, true
		}
	}
	// The token's edges may have left the cluster file. The player's present pathway then shows what a clone can reach.
	playing, _, exists := s.Router.Find(r.playingID)
	return pathway{isBackup: r.current.isBackup, replacement: edge.ID}, exists && canCloneURL(playing.URL, edge.URL)
}

// findListedStandby returns a healthy edge of r's token that is neither this one nor the player's.
func (s *Stage) findListedStandby(r *steeringRequest) (routing.Edge, bool) {
	for _, id := range [...]routing.EdgeID{r.claims.Home, r.claims.Backup} {
		if edge, isHealthy, _ := s.Router.Find(id); isHealthy && id != r.playingID && id != s.Router.GetSelf().ID {
			return edge, true
		}
	}
	return routing.Edge{}, false
}

// findStandby returns a healthy edge that r's player can reach, and that is neither this one nor the player's. It prefers those of the
// token, and then one with room. A full one still beats none: it can forward the player, or send it to the CDN.
func (s *Stage) findStandby(r *steeringRequest) (standby routing.Edge, exists bool) {
	if listed, isListed := s.findListedStandby(r); isListed || !r.canMove || !s.hasReplacement.Load() {
		return listed, isListed
	}
	playing, _, isPlayingKnown := s.Router.Find(r.playingID)
	for range maxReplacementDrawCount {
		drawn, _ := s.Router.ChooseBackup(r.claims.Zone)
		_, isHealthy, _ := s.Router.Find(drawn.ID)
		_, isReachable := s.findPathway(r, drawn)
		isDistinct := player.HaveDistinctHosts(drawn.URL, s.Router.GetSelf().URL) && (!isPlayingKnown || player.HaveDistinctHosts(drawn.URL, playing.URL))
		if !isHealthy || !isReachable || !isDistinct {
			continue
		}
		if standby, exists = drawn, true; s.Router.CanTakeOver(drawn.ID) {
			break
		}
	}
	return standby, exists
}

// hasReplacement reports whether a pathway clone or the fallback can lead from this edge to another one in the cluster file.
func (s *Settings) hasReplacement() bool {
	return s.HasBackupVariants && s.HasContentSteering && slices.ContainsFunc(slices.Concat(s.OtherEdges, s.DisabledEdges), func(edge routing.Edge) bool {
		return (s.FallbackURL != "" || canCloneURL(s.Self.URL, edge.URL)) && player.HaveDistinctHosts(s.Self.URL, edge.URL)
	})
}
