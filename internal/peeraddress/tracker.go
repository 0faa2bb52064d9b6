// Package peeraddress defers a reloaded peer_address until its node listens there.
//
// A node opens a changed peer_listen when it reloads or restarts, so the peer_address that changes with it may be closed until then.
package peeraddress

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/peer"
)

// probeInterval is the delay between two connection attempts to a deferred address.
const probeInterval = 250 * time.Millisecond

// Tracker holds the addresses that a process dials. Reload and Close must not be called concurrently.
type Tracker struct {
	clientTLS    func(nodeName string) *tls.Config
	apply        func(*config.Cluster)
	cancelProbes context.CancelFunc
	probes       sync.WaitGroup

	mu      sync.Mutex      // serializes the probes' calls of apply
	applied *config.Cluster // immutable
}

// NewTracker returns a Tracker for a process that dials the addresses in started. apply receives the
// cluster file with the addresses to dial, after each reload and whenever a deferred address applies.
func NewTracker(started *config.Cluster, clientTLS func(nodeName string) *tls.Config, apply func(*config.Cluster)) *Tracker {
	return &Tracker{clientTLS: clientTLS, apply: apply, cancelProbes: func() {}, applied: started}
}

// Reload calls apply before it returns. Each node in dialed whose peer_listen and peer_address have both changed
// keeps the previous values until it completes a TLS handshake at the new address.
func (t *Tracker) Reload(cluster *config.Cluster, dialed []config.Node) {
	t.Close()
	var previousNodes, deferredNodes []config.Node
	appliedByName := t.applied.IndexNodes()
	for _, node := range dialed {
		if previous, exists := appliedByName[node.Name]; exists && previous.PeerListen != node.PeerListen && previous.PeerAddress != node.PeerAddress {
			previousNodes, deferredNodes = append(previousNodes, *previous), append(deferredNodes, node)
		}
	}
	t.applied = cluster
	t.applyAddresses(previousNodes...)
	ctx, cancel := context.WithCancel(context.Background())
	t.cancelProbes = cancel
	for _, node := range deferredNodes {
		t.probes.Go(func() { t.probeAddress(ctx, node) })
	}
}

// Close stops the probes, and returns when no call of apply is in progress.
func (t *Tracker) Close() {
	t.cancelProbes()
	t.probes.Wait()
}

// probeAddress applies the addresses of node once it answers at node.PeerAddress.
func (t *Tracker) probeAddress(ctx context.Context, node config.Node) {
	for {
		if conn, err := peer.Dial(ctx, node.PeerAddress, t.clientTLS(node.Name)); err == nil {
			conn.Close()
			t.applyAddresses(node)
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(probeInterval):
		}
	}
}

// applyAddresses calls apply with a copy of t.applied that has the PeerListen and PeerAddress of nodes.
func (t *Tracker) applyAddresses(nodes ...config.Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	cluster := *t.applied
	cluster.Nodes = slices.Clone(cluster.Nodes)
	for _, node := range nodes {
		entry := &cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(listed config.Node) bool { return listed.Name == node.Name })]
		entry.PeerListen, entry.PeerAddress = node.PeerListen, node.PeerAddress
	}
	t.applied = &cluster
	t.apply(t.applied)
}
