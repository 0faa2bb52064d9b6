package neighbor

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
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
// the neighbor's connections to it, and when one leaves, this edge's own. Before that, onChange is called
// for each move, and with hasMoved false for the first state of each address.
func ResetMovedConnections(ctx context.Context, own *Table, replica *Replica, onChange func(address netip.Addr, isLocal, hasMoved bool), logger *slog.Logger) {
	states := map[netip.Addr]*addressState{}
	tick.Repeat(ctx, pollInterval, func(now time.Time) {
		localAddresses, err := listLocalAddresses()
		if err != nil {
			return // The next poll sees the same change.
		}
		for _, address := range own.addresses {
			isLocal := slices.Contains(localAddresses, address)
			listConnections := own.listConnections
			if isLocal {
				listConnections = replica.listConnections
			}
			if states[address] == nil {
				states[address] = &addressState{isLocal: isLocal}
				onChange(address, isLocal, false)
			}
			if states[address].observe(isLocal, now) {
				onChange(address, isLocal, true)
				logger.Warn("a floating address has moved", "address", address, "is_local", isLocal, "connections", len(listConnections(address)))
			}
			if states[address].takeDueProbe(now) {
				if err := sendProbes(address, listConnections(address)); err != nil {
					logger.Error("cannot probe the connections of a floating address", "address", address, "error", err)
				}
			}
		}
	})
}

// addressState schedules the probes that follow the latest move of one address.
type addressState struct {
	isLocal             bool
	remainingProbeCount int
	nextProbeTime       time.Time
}

// observe reports whether the address has moved. A move replaces the probes of the previous one, whose answers
// would use up the viewers' rate limit.
func (s *addressState) observe(isLocal bool, now time.Time) (hasMoved bool) {
	if hasMoved = isLocal != s.isLocal; hasMoved {
		*s = addressState{isLocal, probeCount, now}
	}
	return hasMoved
}

// takeDueProbe reports whether a probe is due, and then schedules the next.
func (s *addressState) takeDueProbe(now time.Time) bool {
	if s.remainingProbeCount == 0 || now.Before(s.nextProbeTime) {
		return false
	}
	s.remainingProbeCount, s.nextProbeTime = s.remainingProbeCount-1, now.Add(probeInterval)
	return true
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
