package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
)

// slowPublisherScenarios keep the uploads of the rendition "low" fast enough that the writer is never silent.
var slowPublisherScenarios = []scenario{
	{name: "the writer's link is slow", schedule: scheduleSlowWriter},
	{name: "the writer's link to one origin is slow", schedule: scheduleSlowOrigin},
	{name: "both publishers' links are slow", schedule: scheduleSlowPublishers},
	{name: "a slow writer meets failing origins", schedule: scheduleSlowWriterAndOriginFaults},
	{name: "the writer flushes its spool after an outage", schedule: scheduleSpoolFlush},
}

func selectSlowPublisher(seed uint64) scenario {
	return slowPublisherScenarios[seed%uint64(len(slowPublisherScenarios))]
}

// scheduleSlowWriter slows the writer, and later its successor.
func scheduleSlowWriter(c *cluster) {
	c.isEnabled[invariantNoFork] = true
	c.requireFreshness(maxTakeoverAge)
	writer := c.findWriter().host
	c.scheduleSlowUploads(faultsStart+c.drawDuration(0, time.Second), 6*time.Second, 2*time.Second, writer, c.originHosts)
	c.scheduleSlowUploads(22*time.Second, faultsEnd-22*time.Second, 1100*time.Millisecond, c.findOtherPublisher(writer), c.originHosts)
}

func scheduleSlowOrigin(c *cluster) {
	c.isEnabled[invariantNoFork], c.isEnabled[invariantNoTakeover] = true, true
	c.requireFreshness(maxOriginFaultAge)
	c.scheduleSlowUploads(faultsStart, faultsEnd-faultsStart, 1100*time.Millisecond, c.findWriter().host, []*host{drawElement(c, c.originHosts)})
}

func scheduleSlowPublishers(c *cluster) {
	c.isEnabled[invariantNoFork], c.isEnabled[invariantNoFlapping], c.maySpoolOverflow = true, true, true
	for _, publisher := range c.publisherHosts {
		c.scheduleSlowUploads(faultsStart, faultsEnd-faultsStart, 1500*time.Millisecond, publisher, c.originHosts)
	}
}

// scheduleSlowWriterAndOriginFaults lets the origins hold different segments, and cuts or slows their copies.
func scheduleSlowWriterAndOriginFaults(c *cluster) {
	c.isEnabled[invariantNoFork], c.maySpoolOverflow = true, true
	for _, origin := range c.originHosts {
		c.scheduleSlowUploads(faultsStart, 20*time.Second, 1100*time.Millisecond, c.findWriter().host, []*host{origin})
	}
	c.scheduleFault(faultsStart, 20*time.Second, drawElement(c, []fault{
		c.newLinkFault(linkCut, c.originHosts[:1], c.originHosts[1:]),
		func() (string, func()) {
			setDuration := func(duration time.Duration) {
				for _, origin := range c.originHosts {
					origin.repairDuration = duration
				}
			}
			setDuration(c.drawDuration(0, 2*time.Second))
			return "slow copies", func() { setDuration(0) }
		},
	}), c.originHosts...)
}

// scheduleSpoolFlush pauses both origins, and then lets the writer catch up at little more than real time.
func scheduleSpoolFlush(c *cluster) {
	c.isEnabled[invariantNoFork], c.isEnabled[invariantNoTakeover] = true, true
	duration := c.drawDuration(3*time.Second, 6*time.Second)
	for _, origin := range c.originHosts {
		c.scheduleFault(faultsStart, duration, c.newPause(origin), origin)
	}
	c.scheduleFault(faultsStart, faultsEnd-faultsStart, c.newSlowUploads(c.findWriter().host, c.originHosts, c.drawDuration(0, 700*time.Millisecond), 0))
}

// scheduleSlowUploads makes each segment of the rendition "high" take from minDuration to 5 s.
func (c *cluster) scheduleSlowUploads(start, duration, minDuration time.Duration, publisher *host, origins []*host) {
	highDuration := c.drawDuration(minDuration, drawElement(c, []time.Duration{2 * time.Second, 5 * time.Second}))
	c.scheduleFault(start, duration, c.newSlowUploads(publisher, origins, highDuration, c.drawDuration(0, 700*time.Millisecond)), publisher)
}

func (c *cluster) newSlowUploads(publisher *host, origins []*host, highDuration, lowDuration time.Duration) fault {
	setDurations := func(durations map[string]time.Duration) {
		for _, origin := range origins {
			c.getLink(publisher, origin).uploadDurations = durations
		}
	}
	return func() (string, func()) {
		setDurations(map[string]time.Duration{"high": highDuration, "low": lowDuration})
		return fmt.Sprintf("uploads of %v and %v from %s to %v", highDuration, lowDuration, publisher.name, listNames(origins)), func() { setDurations(nil) }
	}
}

// applyPlantedFault changes a claim that p is about to send.
func (p *publisherProcess) applyPlantedFault(claim *replication.Claim) {
	switch other := p.cluster.findOtherPublisher(p.host); p.cluster.plantedFault {
	case plantSilenceOnly:
		claim.Deficit.IsBehind = true
	case plantFalseLateness:
		claim.IsForced = slices.ContainsFunc(p.cluster.originHosts, func(origin *host) bool { return p.getLink(other, origin).uploadDurations != nil })
	case plantOwnDeficitIgnored:
		claim.Deficit = lease.Deficit{}
	}
}

func (p *publisherProcess) sendProbes() {
	for _, probe := range p.writer.StartProbes(p.now()) {
		origin, transferDuration := p.cluster.hosts[probe.Origin], time.Duration(0)
		for _, probed := range probe.Segments {
			transferDuration = max(transferDuration, p.getLink(p.host, origin).uploadDurations[probed.Rendition])
		}
		sendRequest(p.process, origin, probe.Timeout, func(reply func(*struct{})) {
			origin.process.runAfter(transferDuration, func() { reply(&struct{}{}) })
		}, func(response *struct{}) {
			planted := p.cluster.plantedFault
			p.writer.FinishProbe(probe, response != nil && planted != plantProbesIgnored || planted == plantProbesNeverFail, p.now())
		})
	}
}

func selectConsecutiveSlowLinks(uint64) scenario {
	return scenario{name: "the writer's link recovers, and its successor's becomes slow", schedule: func(c *cluster) {
		const firstDuration = 8 * time.Second
		first, start := c.findWriter().host, faultsStart+firstDuration+c.drawDuration(0, 8*time.Second)
		c.isEnabled[invariantNoFork] = true
		c.requireFreshness(maxTakeoverAge)
		c.scheduleSlowUploads(faultsStart, firstDuration, 2*time.Second, first, c.originHosts)
		c.scheduleSlowUploads(start, faultsEnd-start, 1100*time.Millisecond, c.findOtherPublisher(first), c.originHosts)
	}}
}
