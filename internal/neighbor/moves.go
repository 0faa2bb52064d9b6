package neighbor

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/tick"
)

const (
	// pollInterval is the interval at which the machine's addresses are read.
	pollInterval = 25 * time.Millisecond
	// A probe is repeated because it may be lost, or precede the routers' update. Linux answers at most one
	// probe in 500 ms, so two intervals exceed that.
	probeCount    = 6
	probeInterval = 275 * time.Millisecond
)

// ResetMovedConnections watches the addresses of own until ctx ends. When one arrives on this machine, it probes
// the neighbor's connections to it, and when one leaves, this edge's own. onMove is called for each move.
func ResetMovedConnections(ctx context.Context, own *Table, replica *Replica, onMove func(), logger *slog.Logger) {
	var probes sync.WaitGroup
	defer probes.Wait()
	wasLocal := map[netip.Addr]bool{}
	tick.Repeat(ctx, pollInterval, func(time.Time) {
		localAddresses, err := listLocalAddresses()
		if err != nil {
			return // The next poll sees the same change.
		}
		for _, address := range own.addresses {
			previous, isKnown := wasLocal[address]
			isLocal := slices.Contains(localAddresses, address)
			if wasLocal[address] = isLocal; !isKnown || isLocal == previous {
				continue
			}
			listConnections := own.listConnections
			if isLocal {
				listConnections = replica.listConnections
			}
			onMove()
			logger.Warn("a floating address has moved", "address", address, "is_local", isLocal, "connections", len(listConnections(address)))
			probes.Go(func() {
				for range probeCount {
					if err := sendProbes(address, listConnections(address)); err != nil {
						logger.Error("cannot probe the connections of a floating address", "address", address, "error", err)
					}
					if !tick.SleepUntil(ctx, time.Now().Add(probeInterval)) {
						return
					}
				}
			})
		}
	})
}

func listLocalAddresses() (addresses []netip.Addr, err error) {
	networks, err := net.InterfaceAddrs()
	for _, network := range networks {
		if prefix, err := netip.ParsePrefix(network.String()); err == nil {
			addresses = append(addresses, prefix.Addr())
		}
	}
	return addresses, err
}
