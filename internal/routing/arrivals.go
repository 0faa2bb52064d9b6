package routing

import (
	"sync/atomic"
	"time"
)

// An arrival costs its edge a TLS handshake and a catch-up, as much as several seconds of playback. Each edge reports how many
// arrivals a second it can pay for. No edge allocates that rate: each sender takes an equal share of it, and so needs only the
// number of edges that send at the same time. See journal/design/capacity/arrival-rates.md.
const (
	// arrivalWindow is the time that a recentCount covers. After it, an arrival is in its edge's report.
	arrivalWindow = 2 * ExchangeInterval
	// defaultArrivalRate applies to edges that report none, as those of the previous release.
	defaultArrivalRate = 200
	// maxConcentration bounds the joins of an edge with little room, as a multiple of an even share of its zone's.
	maxConcentration = 4
	// A drain has moved every session after drainDuration. It redirects for at least 8 s.
	drainDuration = 5 * time.Second
	// joinShareDecay averages the joins over about a second.
	joinShareDecay = 1 - float64(ExchangeInterval)/float64(time.Second)
)

// recentCount counts the events of the present period in its lower half, and those of the previous one in its upper half.
type recentCount struct{ halves atomic.Uint64 }

func (c *recentCount) increment() { c.halves.Add(1) }

func (c *recentCount) getSum() int {
	halves := c.halves.Load()
	return int(halves>>32) + int(uint32(halves))
}

// startPeriod returns the count of the period that it ends. It may lose a concurrent increment.
func (c *recentCount) startPeriod() int {
	halves := c.halves.Load()
	if halves != 0 {
		c.halves.Store(halves << 32)
	}
	return int(uint32(halves))
}

// sentCounts holds the viewers that a router has sent within arrivalWindow. A client need not follow a redirect, so these counts
// take no edge's room.
type sentCounts struct {
	// byEdge is indexed by Edge.index, and joinsByZone by zone.index. The latter has only the joins that asked this edge first.
	byEdge, joinsByZone []recentCount
	// ownJoinCount and networkJoinCount are decaying sums of those joins, and of the growth of the network's audience.
	ownJoinCount, networkJoinCount float64
	periodStartedAt                time.Time
}

func newSentCounts(network *Network) sentCounts {
	return sentCounts{byEdge: make([]recentCount, len(network.edgesByID)), joinsByZone: make([]recentCount, len(network.zones))}
}

// advance returns the value for the snapshot at now, which shares the counts. The network has gained addedViewerCount viewers.
func (c sentCounts) advance(addedViewerCount int, now time.Time) sentCounts {
	c.networkJoinCount += float64(addedViewerCount)
	if now.Sub(c.periodStartedAt) >= ExchangeInterval*3/4 { // A change of health causes an update between the regular ones.
		for index := range c.byEdge {
			c.byEdge[index].startPeriod()
		}
		for index := range c.joinsByZone {
			c.ownJoinCount += float64(c.joinsByZone[index].startPeriod())
		}
		c.periodStartedAt, c.ownJoinCount, c.networkJoinCount = now, joinShareDecay*c.ownJoinCount, joinShareDecay*c.networkJoinCount
	}
	// The audience also grows without joins, as after a restart of the reports. No more than all edges can be senders.
	c.networkJoinCount = min(c.networkJoinCount, c.ownJoinCount*float64(len(c.byEdge)))
	return c
}

// isWithinShare reports whether sent is below this router's share of total. The share is rounded at random, because it may be below 1.
func (r *Router) isWithinShare(sent *recentCount, total, senderCount float64) bool {
	return (float64(sent.getSum())+r.drawFraction())*senderCount <= total
}

// canSendJoin reports whether a join to z stays within the arrival rate of the edges that have join room there. The entry
// edges may be few or all, so this one compares its own joins with the network's.
func (r *Router) canSendJoin(s *snapshot, z *zoneView) bool {
	senderCount := max(s.sent.networkJoinCount/max(s.sent.ownJoinCount, 1), 1)
	return r.isWithinShare(&s.sent.joinsByZone[z.index], z.joinRate*arrivalWindow.Seconds(), senderCount)
}

// isTooConcentrated reports whether a join must skip z, because its few open edges would be full long before their next report.
// canSendJoin cannot tell: an audience that stops growing hides the other senders.
func (r *Router) isTooConcentrated(z *zoneView) bool {
	return float64(z.JoinRoom) < z.joinRate && r.drawIndex(max(z.HealthyCount, 1)) >= maxConcentration*z.OpenCount
}

// canSendSession reports whether a session to edge stays within its arrival rate, and within room, if senderCount edges send as many.
func (r *Router) canSendSession(s *snapshot, edge *Edge, load Load, room, senderCount int) bool {
	total := min(float64(load.ArrivalRate)*arrivalWindow.Seconds(), float64(room))
	return !load.IsSlow && r.isWithinShare(&s.sent.byEdge[edge.index], total, float64(senderCount))
}

// IsDrainMoveDue reports whether a draining edge moves the session with key yet. Edges that begin to drain together do not know
// of each other, so each starts with what one edge like itself can take, and spreads the rest over drainDuration.
func (r *Router) IsDrainMoveDue(key uint64, segmentDuration time.Duration, now time.Time) bool {
	last := r.current.Load().lastHealthy
	position := float64(key%uint64(max(last.Viewers, 1))) - float64(last.ArrivalRate)*arrivalWindow.Seconds()
	// The session's next reload may follow its due time by segmentDuration.
	return position/float64(max(last.Viewers, 1))*max(drainDuration-segmentDuration, 0).Seconds() <= now.Sub(last.at).Seconds()
}
