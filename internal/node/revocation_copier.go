package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// An origin copies revocations every revocationRetryInterval while they are incomplete, and then every revocationCopyInterval.
	revocationRetryInterval, revocationCopyInterval = time.Second, 10 * time.Second
	// revocationCopyTimeout bounds the transfer. A node that hangs fails sooner, in the handshake or a ping.
	revocationCopyTimeout = 30 * time.Second
)

// revocationCopier collects, on an origin, the revocations that it missed while it was down or cut off. Those of the
// other origin also arrive on their watch.
type revocationCopier struct {
	node *Node
	// isSaved is true once the revocations are on disk, either complete or after one attempt to copy them.
	isSaved atomic.Bool
	// holders names the edges that had a rule which the origin lacked, at the last attempt while revocationFile.mayHaveLostRules was true.
	holders atomic.Pointer[[]string]
}

func (n *Node) startRevocationCopier() *revocationCopier {
	c := &revocationCopier{node: n}
	c.holders.Store(new([]string))
	completed := n.audience.GetRevocationSync()
	attempted, markAttempted := context.WithCancel(context.Background())
	n.runUntilClose(func(context.Context) {
		select {
		case <-completed:
		case <-attempted.Done():
		}
		if len(n.audience.Revocations.List()) > 0 {
			_ = n.audience.revocationFile.save() // It logs its error.
		}
		c.isSaved.Store(true)
	})
	n.runUntilClose(func(ctx context.Context) {
		defer markAttempted()
		for ctx.Err() == nil {
			c.copyRevocations(ctx)
			if markAttempted(); n.audience.GetRevocationSync() != nil || len(*c.holders.Load()) > 0 {
				protocol.Sleep(ctx, revocationRetryInterval)
			} else {
				protocol.Sleep(ctx, revocationCopyInterval)
			}
		}
	})
	return c
}

// copyRevocations asks all replicas, and marks the revocations as complete if it has those of a read quorum.
// A quorum assumes that its members have kept their disks, so an origin that may have lost rules needs those of every replica that answers.
func (c *revocationCopier) copyRevocations(ctx context.Context) {
	self, revocations := c.node.self.Name, &c.node.audience.Revocations
	mayHaveLostRules := &c.node.audience.revocationFile.mayHaveLostRules
	replicas := audience.ListRevocationReplicas(c.node.cluster.Load())
	others := slices.DeleteFunc(slices.Clone(replicas), func(node config.Node) bool {
		return node.Name == self || node.Tier == config.TierEdge && c.node.audience.GetRevocationSync() == nil && !mayHaveLostRules.Load()
	})
	answers := audience.Client{Bundle: c.node.bundle, Timeout: revocationCopyTimeout}.FetchRevocations(ctx, others, revocations.ComputeDigest())
	for _, node := range others {
		// An edge faces the public, so it must not be able to add or lift a revocation.
		if node.Tier != config.TierEdge {
			revocations.Merge(answers[node.Name])
		}
	}
	var holders []string
	if mayHaveLostRules.Load() {
		for _, node := range others {
			if node.Tier == config.TierEdge && !revocations.IncludesRevocations(answers[node.Name]) {
				holders = append(holders, node.Name)
			}
		}
		if len(holders) == 0 && len(answers) == len(others) {
			if mayHaveLostRules.Store(false); len(revocations.List()) > 0 {
				wakeup.Send(c.node.audience.revocationsChanged) // The next save removes the marker.
			}
		}
	}
	if c.holders.Store(&holders); len(holders) == 0 && replicas.IsReadQuorum(func(name string) bool {
		rules, hasAnswered := answers[name]
		return name == self || hasAnswered && revocations.IncludesRevocations(rules)
	}) {
		c.node.audience.completeRevocations()
	}
}

// isLoadingRevocations reports whether an edge's viewers wait for the revocations, or an origin has yet to save the
// other origin's. The upper tiers do not wait for a quorum, so that their nodes can be started one by one.
func (n *Node) isLoadingRevocations() bool {
	if n.revocationCopier != nil {
		return !n.revocationCopier.isSaved.Load()
	}
	return n.IsEdge() && n.audience.GetRevocationSync() != nil &&
		slices.ContainsFunc(n.cluster.Load().Streams, func(stream config.Stream) bool { return stream.JWT != nil })
}
