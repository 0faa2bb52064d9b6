package node

import (
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/segrelay/segrelay/internal/access"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/peer"
)

// startAccess loads the access rules. It follows peer.Listen, and precedes everything that serves or fetches a stream.
func (n *Node) startAccess(cluster *config.Cluster) error {
	file, err := access.LoadFile(cluster)
	if err != nil {
		return err
	}
	options := access.Options{Publish: n.peers.Publish, Logger: n.logger}
	if n.self.Tier == config.TierOrigin {
		options.StatePath = filepath.Join(n.options.DataDirectory, "access", "v1", "rules.json")
	}
	n.access = access.NewService(options, file)
	if len(cluster.ListEnabledNodes(config.TierOrigin)) == 1 && !n.self.Disabled {
		n.access.ConfirmStart(time.Now())
	}
	n.runUntilClose(n.access.Run)
	return nil
}

// receiveRules applies a topic of a parent, or of the other origin.
func (n *Node) receiveRules(topic string, value json.RawMessage) {
	n.access.ReceiveTopic(topic, value)
	if topic == peer.CompletenessTopic { // It follows the other topics of a watch's first message.
		n.access.ConfirmStart(time.Now())
	}
	n.audience.ReceiveRules(topic, value)
}
