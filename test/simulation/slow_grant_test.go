package simulation

import (
	"testing"
	"time"
)

func TestSlowGrantSchedules(t *testing.T) { runSchedules(t, selectSlowGrant, 60) }

// selectSlowGrant makes the time from the adoption of an epoch to its grant exceed the lease's silence timeout.
func selectSlowGrant(seed uint64) scenario {
	if seed%2 == 0 {
		return scenario{name: "a takeover in a large tree with one failed node per tier", schedule: scheduleTakeoverInLargeTree}
	}
	return scenario{name: "the newest records are on an origin that copies slowly", schedule: scheduleTakeoverWithSlowCopies}
}

func scheduleTakeoverInLargeTree(c *cluster) {
	c.addEdges()
	c.scheduleOriginLoss()
	for _, paused := range []*host{drawElement(c, c.shieldHosts), drawElement(c, c.edgeHosts)} {
		c.scheduleFault(faultsStart, faultsEnd-faultsStart, c.newPause(paused), paused)
	}
	c.maySpoolOverflow = true // The paused shield skips what it has missed.
	start := c.drawDuration(10*time.Second, 11*time.Second)
	c.scheduleFault(start, time.Second, c.newForcedTakeover(c.findOtherPublisher(c.findWriter().host)))
	c.requireTakeover(start, start+5*time.Second)
}

func scheduleTakeoverWithSlowCopies(c *cluster) {
	active, start := c.findWriter().host, c.drawDuration(10*time.Second, 11*time.Second)
	standby, behind, ahead := c.findOtherPublisher(active), c.originHosts[0], c.originHosts[1]
	c.scheduleFault(faultsStart, 20*time.Second, c.newLinkFault(linkCut, []*host{standby}, []*host{ahead}), ahead)
	c.scheduleFault(start-1200*time.Millisecond, 12*time.Second, c.newLinkFault(linkCut, []*host{active}, []*host{behind}), behind)
	c.scheduleFault(start-1200*time.Millisecond, 12*time.Second, func() (string, func()) {
		behind.repairDuration = c.drawDuration(2500*time.Millisecond, 3*time.Second)
		return "slow copies", func() { behind.repairDuration = 0 }
	}, behind)
	c.scheduleFault(start, time.Second, c.newForcedTakeover(standby))
	c.requireTakeover(start, start+5*time.Second)
}
