package audiencesync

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
	service *Service
	// isSaved is true once the revocations are on disk, either complete or after one attempt to copy them.
	isSaved atomic.Bool
	// holders names the edges that had a rule which the origin lacked, at the last attempt while revocationFile.mayHaveLostRules was true.
	holders atomic.Pointer[[]string]
}

func (s *Service) startRevocationCopier() *revocationCopier {
	c := &revocationCopier{service: s}
	c.holders.Store(new([]string))
	completed := s.GetRevocationSync()
	attempted, markAttempted := context.WithCancel(context.Background())
	s.runUntilClose(func(context.Context) {
		select {
		case <-completed:
		case <-attempted.Done():
		}
		if len(s.Revocations.List()) > 0 {
			_ = s.revocationFile.save() // It logs its error.
		}
		c.isSaved.Store(true)
	})
	s.runUntilClose(func(ctx context.Context) {
		defer markAttempted()
		for ctx.Err() == nil {
			c.copyRevocations(ctx)
			if markAttempted(); s.GetRevocationSync() != nil || len(*c.holders.Load()) > 0 {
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
	self, revocations := c.service.options.Self.Name, &c.service.Revocations
	mayHaveLostRules := &c.service.revocationFile.mayHaveLostRules
	replicas := audience.ListRevocationReplicas(c.service.options.GetCluster())
	others := slices.DeleteFunc(slices.Clone(replicas), func(node config.Node) bool {
		return node.Name == self || node.Tier == config.TierEdge && c.service.GetRevocationSync() == nil && !mayHaveLostRules.Load()
	})
	answers := audience.Client{Bundle: c.service.options.Bundle, Timeout: revocationCopyTimeout}.FetchRevocations(ctx, others, revocations.ComputeDigest())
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
				wakeup.Send(c.service.revocationsChanged) // The next save removes the marker.
			}
		}
	}
	if c.holders.Store(&holders); len(holders) == 0 && replicas.IsReadQuorum(func(name string) bool {
		rules, hasAnswered := answers[name]
		return name == self || hasAnswered && revocations.IncludesRevocations(rules)
	}) {
		c.service.completeRevocations()
	}
}

// ListRevocationHolders names the edges that have a revocation which this origin lacks.
func (s *Service) ListRevocationHolders() []string { return *s.revocationCopier.holders.Load() }

// isLoadingRevocations reports whether an edge's viewers wait for the revocations, or an origin has yet to save the
// other origin's. The upper tiers do not wait for a quorum, so that their nodes can be started one by one.
func (s *Service) isLoadingRevocations() bool {
	if s.revocationCopier != nil {
		return !s.revocationCopier.isSaved.Load()
	}
	return s.options.Self.Tier == config.TierEdge && s.GetRevocationSync() != nil &&
		slices.ContainsFunc(s.options.GetCluster().Streams, func(stream config.Stream) bool { return stream.JWT != nil })
}
