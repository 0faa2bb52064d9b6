package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	invariantEnd invariant = "an end reaches every shield"

	plantSupersededRunAwaited plantedFault = "a shield waits behind records that no writer replaces"
)

func TestSuccessiveBroadcastSchedules(t *testing.T) { runSchedules(t, selectSuccessiveBroadcasts, 120) }

func TestPlantedBroadcastFaultsAreDetected(t *testing.T) {
	requireDetection(t, selectSuccessiveBroadcasts, map[plantedFault]invariant{plantSupersededRunAwaited: invariantFreshness})
}

var broadcastScenarios = []scenario{
	{name: "two more broadcasts follow", schedule: func(c *cluster) {
		c.isEnabled[invariantNoFork], c.maySpoolOverflow = true, true // An end takes an MSN that is not listed.
		if c.random.IntN(2) == 0 {
			c.scheduleOriginLoss()
		}
		for _, endAt := range []time.Duration{c.drawDuration(7*time.Second, 8*time.Second), c.drawDuration(21*time.Second, 22*time.Second)} {
			startAt := endAt + c.drawDuration(3*time.Second, 6*time.Second)
			c.scheduleNextBroadcast(endAt, startAt)
			c.schedule(startAt-c.elapsed-time.Millisecond, c.checkEnd)
			c.scheduleFreshnessCheck(startAt + maxViewerLag)
		}
	}},
	{name: "the stream is ended while the writer's site is cut off", schedule: func(c *cluster) {
		site, endAt := []*host{drawElement(c, c.originHosts), c.findWriter().host}, c.drawDuration(11*time.Second, 12*time.Second)
		c.scheduleFault(faultsStart, 12*time.Second, c.newLinkFault(linkCut, site, c.listOtherHosts(site...)), c.listHosts()...)
		if other := c.origins[site[0]].peer; c.random.IntN(2) == 0 { // The remaining origin lists the cut-off writer's records.
			c.scheduleFault(20*time.Second, 10*time.Second, c.newPowerCut(other), other)
		}
		c.scheduleNextBroadcast(endAt, 24*time.Second)
		c.scheduleFreshnessCheck(24*time.Second + maxViewerLag)
	}},
	{name: "everything fails around the next broadcast", schedule: func(c *cluster) {
		endAt := c.drawDuration(faultsStart, 24*time.Second)
		c.scheduleNextBroadcast(endAt, endAt+c.drawDuration(time.Second, 8*time.Second))
		scheduleRandomFaults(c, true)
	}},
}

func selectSuccessiveBroadcasts(seed uint64) scenario {
	return broadcastScenarios[seed%uint64(len(broadcastScenarios))]
}

// scheduleNextBroadcast stops both encoders at endAt, and ends the stream on the writer. They start again at about startAt,
// with renditions that are kept, added, removed or renamed.
func (c *cluster) scheduleNextBroadcast(endAt, startAt time.Duration) {
	c.schedule(endAt-c.elapsed, func() {
		active := c.findWriter()
		for _, publisher := range c.publisherHosts {
			var stopDelay time.Duration
			if p := c.publishers[publisher]; p != active && !p.isDead && p.writer.IsActive() {
				stopDelay = min(3*time.Second, startAt-endAt) // A writer that is cut off learns of no end.
			}
			c.schedule(stopDelay, func() { c.encoderPauseCounts[publisher]++ })
			c.schedule(200*time.Millisecond, func() { clear(c.publishers[publisher].unsealed) }) // An end also discards the standby's backlog.
			c.schedule(startAt-c.elapsed, func() { c.encoderPauseCounts[publisher]-- })
		}
		if active != nil {
			active.runAfter(500*time.Millisecond, active.endBroadcast)
		}
	})
	names := drawElement(c, [][]string{{"high", "low"}, {"high", "low", "extra"}, {"low"}, {"renamed", "low"}, {"other"}})
	c.schedule(startAt-c.elapsed, func() {
		known := c.renditionNames
		c.ladder = newLadder(&renditionGroup{names: names, duration: time.Second})
		c.renditionNames = slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, names))))
		c.startEncoders()
	})
}

// endBroadcast appends an end to each rendition, as "segrelay stream end" does.
func (p *publisherProcess) endBroadcast() {
	grant, _ := p.writer.GetGrant()
	for _, group := range p.cluster.groups {
		for _, name := range group.names {
			if end, hasHead := grant.Heads[name]; hasHead && p.spoolingCounts[group] < len(group.names) {
				end.Kind, end.Epoch, end.MSN = segment.KindEnd, grant.Epoch, max(end.MSN+1, grant.GetMinimumMSN(name))
				p.spoolingCounts[group]++
				p.publishRecords(group, []segment.Record{end}, nil)
			}
		}
	}
}

func (c *cluster) checkEnd() {
	for _, shield := range c.shieldHosts {
		for _, name := range c.audioVideoNames {
			if held := c.shields[shield].store.Rendition(streamName, name); held == nil || held.Window() == nil || !held.Window().Ended {
				c.reportViolation(invariantEnd, "%s lists %s without an end", shield.name, name)
			}
		}
	}
}

// scheduleFreshnessCheck requires a current playlist of the present ladder from every shield at checkAt.
func (c *cluster) scheduleFreshnessCheck(checkAt time.Duration) {
	c.schedule(checkAt-c.elapsed, func() {
		for _, shield := range c.shieldHosts {
			c.checkFreshness(invariantFreshness, shield, c.shields[shield].store, maxOriginFaultAge)
		}
	})
}
