package treepage

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/status"
)

// nodeHistory is what the page's server remembers of a node, because a failed node has no report.
// Its times are by the server's clock.
type nodeHistory struct {
	// HealthSince is the first collection in which the node had its present health.
	HealthSince time.Time `json:"health_since"`
	// LastSeen is the last collection that had a report of the node.
	LastSeen   time.Time `json:"last_seen,omitzero"`
	LastParent string    `json:"last_parent,omitempty"`

	health status.Health
}

// updateHistories returns the histories of nodes at now, by name. It does not modify previous.
func updateHistories(previous map[string]nodeHistory, nodes []status.Node, now time.Time) map[string]nodeHistory {
	histories := make(map[string]nodeHistory, len(nodes))
	for _, node := range nodes {
		history := previous[node.Name]
		if history.health != node.Health {
			history.health, history.HealthSince = node.Health, now
		}
		if node.Reporting {
			history.LastSeen, history.LastParent = now, cmp.Or(node.Parent, history.LastParent)
		}
		histories[node.Name] = history
	}
	return histories
}
