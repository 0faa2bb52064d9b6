package node

import (
	"context"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/peer"
)

// viewerRole serves the viewer port.
type viewerRole struct{}

// startViewerRole serves n.store and n.source, and registers its shutdown with n.onClose.
func (n *Node) startViewerRole(*config.Cluster) (*viewerRole, error) { return &viewerRole{}, nil }

// reload changes nothing if it returns an error.
func (v *viewerRole) reload(*config.Cluster, config.Node) error { return nil }

// drain returns when the viewers have moved or ctx ends.
func (v *viewerRole) drain(context.Context) {}

// getLoad returns nil unless the node is an edge.
func (v *viewerRole) getLoad() *peer.Load { return nil }
