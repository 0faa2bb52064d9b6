package simulation

import (
	"slices"
	"time"
)

const (
	// Faults begin after faultsStart and end before faultsEnd.
	faultsStart = 4 * time.Second
	faultsEnd   = 34 * time.Second
	// settlingTime covers a connection timeout, a takeover, a lag timeout at its highest backoff, and a
	// window of saved segments.
	settlingTime = 16 * time.Second
	// maxOriginFaultAge is one segment with its jitter, plus the 2 s that a parent's failure may cost.
	maxOriginFaultAge = 3100 * time.Millisecond
	// maxTakeoverAge is one segment with its jitter, plus the 4 s that a takeover may cost.
	maxTakeoverAge = 5100 * time.Millisecond
)

// scenario schedules faults on a running stream, and enables the invariants that hold under them.
type scenario struct {
	name     string
	schedule func(c *cluster)
	// isDrifting adds audio and subtitles with MSNs of their own.
	isDrifting bool
	hasParts   bool
	// segmentDuration, unless zero, replaces that of videoGroup.
	segmentDuration time.Duration
}

var scenarios = []scenario{
	{name: "one origin fails", schedule: scheduleOriginFaults},
	{name: "the writer fails", schedule: scheduleWriterFaults},
	{name: "the network splits", schedule: scheduleSplit},
	{name: "everything fails but the disks", schedule: func(c *cluster) { scheduleRandomFaults(c, false) }},
	{name: "everything fails", schedule: func(c *cluster) { scheduleRandomFaults(c, true) }},
}

// scheduleOriginFaults does anything to one origin, short of isolating it with the standby.
func scheduleOriginFaults(c *cluster) {
	c.isEnabled[invariantNoFork], c.isEnabled[invariantNoTakeover] = true, true
	c.requireFreshness(maxOriginFaultAge)
	index := c.random.IntN(2)
	origin, other, writer := c.originHosts[index], c.originHosts[1-index], c.findWriter().host
	for start := faultsStart; start < faultsEnd-8*time.Second; start += c.drawDuration(9*time.Second, 12*time.Second) {
		inject := drawElement(c, []fault{
			c.drawHostFault(origin, true), c.drawHostFault(origin, true),
			c.drawLinkFault([]*host{origin}, c.listOtherHosts(origin)),
			c.drawLinkFault([]*host{origin}, drawElement(c, [][]*host{{other}, {writer}, {other, writer}, c.shieldHosts})),
			// Only the shields can tell this origin that the writer is alive.
			c.newLinkFault(linkCut, []*host{origin, c.findOtherPublisher(writer)}, []*host{other, writer}),
		})
		c.scheduleFault(start+c.drawDuration(0, time.Second), c.drawDuration(100*time.Millisecond, 7*time.Second), inject, origin)
	}
}

// scheduleWriterFaults fails whichever publisher is active, while one origin may be dead or hung.
func scheduleWriterFaults(c *cluster) {
	c.isEnabled[invariantNoFork] = true
	c.requireFreshness(maxTakeoverAge)
	origin := drawElement(c, c.originHosts)
	if inject := drawElement(c, []fault{nil, c.newPause(origin), c.newPowerCut(origin), c.newSlowDisk(origin)}); inject != nil {
		c.scheduleFault(faultsStart, faultsEnd-faultsStart, inject, origin)
	} else {
		c.isEnabled[invariantNoFailover] = true
	}
	for start := faultsStart; start < faultsEnd-7*time.Second; start += 10 * time.Second {
		c.scheduleFault(start+c.drawDuration(0, time.Second), c.drawDuration(100*time.Millisecond, 6*time.Second), func() (string, func()) {
			if c.findWriter() == nil {
				return "none", func() {} // The freshness check reports this.
			}
			writer := c.findWriter().host
			standby := c.findOtherPublisher(writer)
			return drawElement(c, []fault{
				c.drawHostFault(writer, true), c.newEncoderPause(writer), c.newForcedTakeover(standby),
				c.newLinkFault(linkCut, []*host{writer}, c.originHosts), c.newLinkFault(linkCutOutbound, []*host{writer}, c.originHosts),
			})()
		})
	}
}

// scheduleSplit gives each side an origin, a publisher and some shields, and may fail hosts meanwhile.
func scheduleSplit(c *cluster) {
	side := []*host{drawElement(c, c.originHosts), drawElement(c, c.publisherHosts)}
	for _, shield := range c.shieldHosts {
		if c.random.IntN(2) == 0 {
			side = append(side, shield)
		}
	}
	start, duration := faultsStart+c.drawDuration(0, time.Second), c.drawDuration(2*time.Second, 25*time.Second)
	c.scheduleFault(start, duration, c.newLinkFault(linkCut, side, c.listOtherHosts(side...)), c.listHosts()...)
	for range c.random.IntN(4) {
		publisher, origin := drawElement(c, c.publisherHosts), drawElement(c, c.originHosts)
		inject := drawElement(c, []fault{c.newEncoderPause(publisher), c.drawHostFault(publisher, true), c.drawHostFault(origin, false)})
		c.scheduleFault(start+c.drawDuration(0, duration), c.drawDuration(100*time.Millisecond, 4*time.Second), inject, origin)
	}
}

func scheduleRandomFaults(c *cluster, mayLoseDisk bool) {
	for range 2 + c.random.IntN(12) {
		start := c.drawDuration(faultsStart, faultsEnd-time.Second)
		duration := min(c.drawDuration(50*time.Millisecond, drawElement(c, []time.Duration{time.Second, 5 * time.Second, 20 * time.Second})), faultsEnd-start)
		target, other := drawElement(c, slices.Concat(c.listHosts(), c.originHosts, c.publisherHosts)), drawElement(c, c.listHosts())
		switch c.random.IntN(10) {
		case 0:
			for _, origin := range c.originHosts {
				c.scheduleFault(start, c.drawDuration(0, duration), c.newPowerCut(origin), origin)
			}
		case 1:
			c.scheduleFault(start, duration, drawElement(c, []func(*host) fault{c.newEncoderPause, c.newForcedTakeover})(drawElement(c, c.publisherHosts)))
		case 2, 3:
			c.scheduleFault(start, duration, c.drawLinkFault([]*host{target}, []*host{other}), target, other)
		case 4, 5:
			side := []*host{target, other, drawElement(c, c.listHosts())}
			c.scheduleFault(start, duration, c.drawLinkFault(side, c.listOtherHosts(side...)), c.listHosts()...)
		default:
			c.scheduleFault(start, duration, c.drawHostFault(target, mayLoseDisk), target)
		}
	}
}

// requireFreshness checks every shield ten times a second.
func (c *cluster) requireFreshness(maxAge time.Duration) {
	c.schedule(100*time.Millisecond, func() {
		for _, shield := range c.shieldHosts {
			c.checkFreshness(invariantFreshness, shield, c.shields[shield].store, maxAge)
		}
		c.requireFreshness(maxAge)
	})
}

// runScenario runs selected. The cluster's violation is the result.
func (c *cluster) runScenario(selected scenario) {
	if selected.isDrifting {
		c.ladder = c.drawDriftingLadder()
	}
	// saved_msn needs a whole window after the faults.
	runEnd := faultsEnd + settlingTime
	if selected.segmentDuration > 0 {
		c.ladder, runEnd = newLadder(&renditionGroup{names: videoGroup.names, duration: selected.segmentDuration}), runEnd+2*listedSegments*selected.segmentDuration
	}
	c.hasParts = selected.hasParts
	c.startHosts()
	c.runUntil(faultsStart - 100*time.Millisecond)
	if c.findWriter() == nil {
		c.reportViolation(invariantConvergence, "no publisher holds the new stream")
		return
	}
	selected.schedule(c)
	for end := faultsStart; end <= runEnd; end += time.Second {
		c.runUntil(end)
		for _, origin := range c.originHosts {
			c.checkSavedSegments(c.origins[origin])
		}
	}
	if c.checkConvergence(); c.hasParts {
		c.checkPartsFlow()
	}
}

func selectScenario(seed uint64) scenario { return scenarios[seed%uint64(len(scenarios))] }
