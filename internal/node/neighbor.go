package node

import (
	"context"
	"net/netip"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/neighbor"
	"github.com/segrelay/segrelay/internal/status"
)

// startNeighborRole exchanges lists of connections with the node's neighbor, and resets connections when a floating
// address moves. It returns transport.Options.TrackConnection, which is nil for a node without a neighbor.
func (n *Node) startNeighborRole(cluster *config.Cluster) (func(local, remote netip.AddrPort) func(), error) {
	metrics := promauto.With(n.registry)
	moves := metrics.NewCounter(prometheus.CounterOpts{
		Name: "segrelay_floating_address_moves_total", Help: "Arrivals and departures of floating addresses on this machine."})
	var replica *neighbor.Replica
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "segrelay_neighbor_unreachable", Help: "1 while this edge has a neighbor and no current list of its connections.",
	}, func() float64 {
		if replica != nil && !replica.IsConnected() {
			return 1
		}
		return 0
	})
	other, found := cluster.FindNeighbor(n.self)
	if !found {
		return nil, nil
	}
	if err := neighbor.CheckPrivilege(); err != nil {
		return nil, err
	}
	logger := n.logger.With("neighbor", other.Name)
	own := neighbor.NewTable(slices.Concat(n.self.ListFloatingAddresses(), other.ListFloatingAddresses()))
	n.peers.Handle("GET "+neighbor.ConnectionsPath, []credentials.Role{credentials.RoleEdge}, own.ServeHTTP)
	replica = neighbor.NewReplica(other.PeerAddress, n.bundle.ClientTLS(other.Name))

	n.runUntilClose(func(ctx context.Context) { replica.Follow(ctx, logger) })
	isLocal := map[netip.Addr]bool{}
	onChange := func(changed netip.Addr, isNowLocal, hasMoved bool) {
		isLocal[changed] = isNowLocal
		holdsAddress := func(address netip.Addr) bool { return isLocal[address] }
		n.routingTable.SetAddressLost(n.self.Name, !slices.ContainsFunc(n.self.ListFloatingAddresses(), holdsAddress))
		n.routingTable.SetAddressLost(other.Name, slices.ContainsFunc(other.ListFloatingAddresses(), holdsAddress))
		var misplaced status.MisplacedAddresses
		for _, address := range n.self.ListFloatingAddresses() {
			if isHeld, isKnown := isLocal[address]; isKnown && !isHeld {
				misplaced.MissingAddresses = append(misplaced.MissingAddresses, address.String())
			}
		}
		for _, address := range other.ListFloatingAddresses() {
			if isLocal[address] {
				misplaced.NeighborAddresses = append(misplaced.NeighborAddresses, address.String())
			}
		}
		n.misplacedAddresses.Store(&misplaced)
		if hasMoved {
			moves.Inc()
		}
		if hasMoved && n.hasViewerRole.Load() {
			n.loads.Update() // The router must know before the probes make the viewers reconnect.
		}
	}
	n.runUntilClose(func(ctx context.Context) { neighbor.ResetMovedConnections(ctx, own, replica, onChange, logger) })
	n.runUntilClose(func(ctx context.Context) {
		neighbor.UpdateTrackFile(ctx, n.options.DataDirectory, func() bool { return n.source.State() == cache.StateServing }, logger)
	})
	return own.Track, nil
}
