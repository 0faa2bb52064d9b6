package routing

import "time"

// A zone that is cut off keeps running. Its viewers move to the other zones' reserves, which its last reports of
// those zones do not show. Its edges therefore count the room that the zone gains without contact as that deficit.

const (
	// contactTimeout is the time without a new report from another zone after which a partition is assumed.
	contactTimeout = 2 * idleDigestPeriod * ExchangeInterval
	// resyncDuration follows the first report after a partition, which may have been queued since its start.
	resyncDuration = reportDelay + loadingTimeout
	// maxDeficitDuration limits how long the assumed deficit blocks joins. If joins arrive for that long and
	// reports do not, the zone is reachable and the tiers above it are down.
	maxDeficitDuration = 10 * time.Second
)

// partitionState estimates the viewers that this edge's zone has lost to zones whose reports are out of date.
type partitionState struct {
	// contactAt is the arrival of the newest report of a healthy edge in another zone.
	contactAt time.Time
	// isActive is true from contactTimeout after contactAt until resyncDuration after silentAt, the last update without contact.
	isActive bool
	silentAt time.Time
	// initialRoom is the zone's joinRoom at the last contact before the partition, and peakRoom its maximum since.
	initialRoom, peakRoom int
	// hasBlockedJoin is true once the deficit has blocked a join. unblockedAt is the last update before that.
	hasBlockedJoin bool
	unblockedAt    time.Time
}

// update takes the arrival time of the newest report from another zone, and the joinRoom of this edge's zone.
func (p *partitionState) update(contactAt time.Time, zoneRoom int, now time.Time) {
	hasNewReport := contactAt.After(p.contactAt)
	if hasNewReport {
		p.contactAt = contactAt
	}
	if !p.contactAt.IsZero() && now.Sub(p.contactAt) > contactTimeout {
		p.isActive, p.silentAt = true, now
	} else if hasNewReport && now.Sub(p.silentAt) > resyncDuration {
		*p = partitionState{contactAt: contactAt, initialRoom: zoneRoom, peakRoom: zoneRoom}
	}
	if p.peakRoom = max(p.peakRoom, zoneRoom); !p.hasBlockedJoin {
		p.unblockedAt = now
	}
}

// estimateDeficit returns the number of the zone's viewers that may occupy other zones without being in their reports.
func (p *partitionState) estimateDeficit(zoneRoom int) int {
	if !p.isActive || p.silentAt.Sub(p.unblockedAt) > maxDeficitDuration {
		return 0
	}
	return max(p.peakRoom, zoneRoom) - p.initialRoom
}

// checkNetworkRoom reports whether the network has join room that no displaced viewer needs. If only the assumed
// deficit prevents that, it starts maxDeficitDuration. The caller holds r.mu.
func (r *Router) checkNetworkRoom() bool {
	hasRoom := r.joinRoom > r.partition.estimateDeficit(r.self.zone.joinRoom)
	if !hasRoom && r.joinRoom > 0 {
		r.partition.hasBlockedJoin = true
	}
	return hasRoom
}
