package route

import (
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	HomePathway   = "home"
	BackupPathway = "backup"
	// cloneInterval limits the number of clones for a player that ignores a move.
	cloneInterval = 5 * time.Second
)

// pathway is one of a session's two pathways, or a clone with the same URIs. hls.js avoids a pathway for
// 300 s after an error, so only a clone with a new ID takes it back to an edge that has recovered.
type pathway struct {
	isBackup bool
	// cloneNumber is 0 for a pathway of the multivariant playlist.
	cloneNumber uint64
}

// pathwayClone is an element of PATHWAY-CLONES (HLS section 7.2).
type pathwayClone struct {
	BaseID string `json:"BASE-ID"`
	ID     string `json:"ID"`
	// URIReplacement changes nothing, but video.js fails without either of its fields.
	URIReplacement struct {
		Host       string   `json:"HOST"`
		Parameters struct{} `json:"PARAMS"`
	} `json:"URI-REPLACEMENT"`
}

// parsePathway reads the value of _HLS_pathway, which some players quote. An unknown value is the home pathway.
func parsePathway(value string) pathway {
	_, suffix, _ := strings.Cut(strings.TrimSuffix(strings.TrimSuffix(value, "%22"), `"`), "-")
	cloneNumber, _ := strconv.ParseUint(suffix, 10, 32)
	return pathway{strings.Contains(value, BackupPathway), cloneNumber}
}

func (p pathway) String() string {
	id := HomePathway
	if p.isBackup {
		id = BackupPathway
	}
	if p.cloneNumber != 0 {
		id += "-" + strconv.FormatUint(p.cloneNumber, 10)
	}
	return id
}

// listPathways returns a steering manifest's pathways for a player that plays from current. The player may have
// come back to a pathway of the multivariant playlist, so only sessionAge gives the clone of a move an unused number.
func listPathways(current pathway, prefersBackup, offersClone bool, sessionAge time.Duration) []pathway {
	staying, moving := []pathway{current}, []pathway{{isBackup: !current.isBackup}}
	if offersClone && prefersBackup != current.isBackup {
		moving = append(moving, pathway{!current.isBackup, max(current.cloneNumber+1, uint64(max(sessionAge, 0)/cloneInterval))})
	} else if offersClone && current != (pathway{}) {
		moving = append(moving, pathway{!current.isBackup, current.cloneNumber + 1})
	}
	if prefersBackup != current.isBackup {
		return slices.Concat(moving, staying)
	}
	return slices.Concat(staying, moving)
}

// describeClone returns the definition of p, a clone of the pathway to the edge at edgeURL.
func (p pathway) describeClone(edgeURL string) pathwayClone {
	clone := pathwayClone{BaseID: pathway{isBackup: p.isBackup}.String(), ID: p.String()}
	parsed, _ := url.Parse(edgeURL) // The cluster file is validated.
	clone.URIReplacement.Host = strings.TrimSuffix(parsed.Host, ":"+parsed.Port())
	return clone
}
