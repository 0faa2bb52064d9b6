package node

import (
	"errors"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/peer"
)

// originRole fills an origin's store from its disk, the publishers and its peers.
type originRole struct{ peer.Source }

// newOriginRole mounts its routes on n.peers and registers its shutdown with n.onClose.
func (n *Node) newOriginRole(*config.Cluster) (*originRole, error) {
	return nil, errors.New("origins are not implemented yet")
}

// start is called once every other part of the node exists.
func (o *originRole) start() {}

func (o *originRole) reload(*config.Cluster) {}
