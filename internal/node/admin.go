package node

import (
	"time"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/peer"
)

type status struct {
	Name   string      `json:"name"`
	Tier   config.Tier `json:"tier"`
	Parent *string     `json:"parent"`
	State  string      `json:"state"`
}

func (n *Node) startAdmin() error {
	server, err := admin.Serve(n.self.AdminListen, admin.NewHandler(admin.Options{
		Gatherer: n.registry, CheckReady: n.CheckReady, GetStatus: func() any { return n.getStatus() },
	}))
	if err != nil {
		return err
	}
	n.onClose(func() { _ = server.Close() })
	return nil
}

func (n *Node) getStatus() status {
	current := status{Name: n.self.Name, Tier: n.self.Tier, State: n.source.State().String()}
	if n.upstream != nil {
		if parent := n.upstream.Parent(); parent != "" {
			current.Parent = &parent
		}
	}
	return current
}

// collectSummaries returns the summaries of this node and its subtree.
func (n *Node) collectSummaries() []peer.Summary {
	return append(n.peers.GetSummaries(false), peer.Summary{Name: n.self.Name, ReportedAt: time.Now(), Positions: peer.BuildPositions(n.store)})
}
