package route

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
)

// These are the IDs of the pathways in a multivariant playlist. FallbackPathway leads to Settings.FallbackURL.
const HomePathway, BackupPathway, FallbackPathway = "home", "backup", "fallback"

const aliasSuffix = "_alias"

// cloneInterval limits the number of clones for a player that ignores a move.
const cloneInterval = 5 * time.Second

// pathway is one of a session's pathways, or a clone of one. Its ID names the edge, so the edge that answers a steering request
// needs no state to know where the player is.
type pathway struct {
	// isFallback excludes the other fields.
	isBackup, isFallback bool
	// cloneNumber makes a new ID for the same URIs. hls.js avoids a pathway for 300 s after an error, so only
	// a new ID takes it back to an edge that has recovered.
	cloneNumber uint64
	// replacement, unless 0, is the edge whose host name replaces that in the pathway's URIs.
	replacement routing.EdgeID
	// isAlias makes a second ID for the same URIs. See getAlias.
	isAlias bool
}

// pathwayClone is an element of PATHWAY-CLONES (HLS section 7.2).
type pathwayClone struct {
	BaseID string `json:"BASE-ID"`
	ID     string `json:"ID"`
	// URIReplacement has no parameters, but video.js fails without either of its fields.
	URIReplacement struct {
		Host       string   `json:"HOST"`
		Parameters struct{} `json:"PARAMS"`
	} `json:"URI-REPLACEMENT"`
}

// parsePathway reads the value of _HLS_pathway, which some players quote. An unknown value is the home pathway.
func parsePathway(value string) pathway {
	if strings.Contains(value, FallbackPathway) {
		return pathway{isFallback: true}
	}
	id, isAlias := strings.CutSuffix(strings.TrimSuffix(strings.TrimSuffix(value, "%22"), `"`), aliasSuffix)
	_, suffix, _ := strings.Cut(id, "-")
	numberText, edgeText, _ := strings.Cut(suffix, "-")
	cloneNumber, _ := strconv.ParseUint(numberText, 10, 32)
	replacement, _ := strconv.ParseUint(edgeText, 16, 32)
	return pathway{isBackup: strings.Contains(value, BackupPathway), cloneNumber: cloneNumber, replacement: routing.EdgeID(replacement), isAlias: isAlias}
}

// String returns BASE, BASE-NUMBER or BASE-NUMBER-EDGE, followed by aliasSuffix for an alias.
func (p pathway) String() string {
	base := HomePathway
	if p.isBackup {
		base = BackupPathway
	}
	switch {
	case p.isFallback:
		return FallbackPathway
	case p.isAlias:
		return p.getAlias().String() + aliasSuffix
	case p.replacement != 0:
		return fmt.Sprintf("%s-%d-%x", base, p.cloneNumber, uint32(p.replacement))
	case p.cloneNumber != 0:
		return fmt.Sprintf("%s-%d", base, p.cloneNumber)
	}
	return base
}

func (p pathway) isClone() bool { return p.cloneNumber != 0 || p.replacement != 0 || p.isAlias }

// getAlias returns the other ID of p, which is not the fallback. video.js creates the clones of a manifest only when it changes to
// a pathway that it already has. A change to the alias of its present one lets it take a new clone with the next manifest.
func (p pathway) getAlias() pathway {
	p.isAlias = !p.isAlias
	return p
}

// getEdgeID returns the edge to which p leads in the session with claims, or 0 for the fallback and for a missing backup.
func (p pathway) getEdgeID(claims sessiontoken.Claims) routing.EdgeID {
	if p.isFallback {
		return 0
	} else if p.isBackup {
		return cmp.Or(p.replacement, claims.Backup)
	}
	return cmp.Or(p.replacement, claims.Home)
}

// listPathways returns a steering manifest's pathways for a player that plays from current, and whose other edge has the pathway
// alternative. The player may have come back to an earlier pathway, so only sessionAge gives the clone of a move an unused number.
func listPathways(current, alternative pathway, isMove, offersClone bool, sessionAge time.Duration) []pathway {
	staying, moving := []pathway{current}, []pathway{alternative}
	if alternative.cloneNumber = current.cloneNumber + 1; offersClone && isMove {
		alternative.cloneNumber = max(alternative.cloneNumber, uint64(max(sessionAge, 0)/cloneInterval))
	}
	if offersClone && !alternative.isFallback && (isMove || current != pathway{}) {
		moving = append(moving, alternative)
	}
	if isMove {
		return slices.Concat(moving, staying)
	}
	return slices.Concat(staying, moving)
}

// describeClone returns the definition of p, a clone that leads to the edge at edgeURL.
func (p pathway) describeClone(edgeURL string) pathwayClone {
	clone := pathwayClone{BaseID: pathway{isBackup: p.isBackup}.String(), ID: p.String()}
	parsed, _ := url.Parse(edgeURL) // The cluster file is validated.
	clone.URIReplacement.Host = strings.TrimSuffix(parsed.Host, ":"+parsed.Port())
	return clone
}

// canCloneURL reports whether a clone can turn URIs under baseURL into those under edgeURL. Players replace only the host name.
func canCloneURL(baseURL, edgeURL string) bool {
	base, baseError := url.Parse(baseURL)
	edge, edgeError := url.Parse(edgeURL)
	if baseError != nil || edgeError != nil {
		return false
	}
	return base.Scheme == edge.Scheme && base.Port() == edge.Port() && base.Path == edge.Path
}
