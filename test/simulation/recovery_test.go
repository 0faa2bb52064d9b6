package simulation

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/replica"
)

func selectSlowRecovery(uint64) scenario {
	return scenario{name: "a recovery is slow", schedule: scheduleSlowRecovery}
}

// scheduleSlowRecovery takes data from one origin and makes its copy slow. The other origin keeps its disk, but
// may restart at the same time and need long to read it. Often nothing else holds the saved segments.
func scheduleSlowRecovery(c *cluster) {
	const start, downtime = 12 * time.Second, time.Second
	index := c.random.IntN(2)
	origin, other := c.originHosts[index], c.originHosts[1-index]
	c.scheduleFault(start, downtime, drawElement(c, []fault{c.newCrash(origin, "empty disk", origin.disk.erase), c.newOldDisk(origin), c.newDamagedDisk(origin)}), origin)
	if c.random.IntN(2) == 0 {
		other.disk.loadDuration = c.drawDuration(0, 20*time.Second)
		c.scheduleFault(start, downtime+c.drawDuration(0, time.Second), c.newPowerCut(other), other)
	}
	for _, tier := range [][]*host{c.publisherHosts, c.shieldHosts} {
		if duration := drawElement(c, []time.Duration{0, downtime, faultsEnd - start}); duration > 0 {
			for _, stopped := range tier {
				c.scheduleFault(start, duration, c.newPowerCut(stopped), stopped)
			}
		}
	}
	c.scheduleFault(start, faultsEnd-start, func() (string, func()) {
		origin.repairDuration = c.drawDuration(0, 8*time.Second)
		return "copies of " + origin.repairDuration.String() + " on " + origin.name, func() { origin.repairDuration = 0 }
	}, origin)
	var checkPeriodically func()
	checkPeriodically = func() {
		c.checkRecoveringOrigin(c.origins[origin])
		c.schedule(100*time.Millisecond, checkPeriodically)
	}
	c.schedule(start+downtime-c.elapsed, checkPeriodically)
}

// checkRecoveringOrigin requires that o, whose peer has an intact disk, is only late with the saved window.
func (c *cluster) checkRecoveringOrigin(o *originProcess) {
	if o.isDead || !o.replica.IsRecovered() {
		return
	}
	isReady := o.replica.GetStage() == replica.StageCaughtUp || c.plantedFault == plantEarlyReadiness
	catalog := o.buildCatalog()
	for _, saved := range c.saved {
		newestMSN := max(o.host.disk.highestMSNs[saved.Rendition], o.peer.disk.highestMSNs[saved.Rendition])
		if newestMSN >= saved.MSN+listedSegments || findCached(o.store, saved.Rendition, saved.MSN, saved.FileName()) != nil {
			continue
		}
		offered, isOffered := catalog[streamName][saved.Rendition]
		switch {
		case isReady:
			c.reportViolation(invariantCatchUp, "%s is ready without %s", o.host.name, describeSegment(saved))
		case !o.replica.MayReceive(streamName, saved.Rendition, saved.MSN):
			c.reportViolation(invariantNoDenial, "%s denies %s", o.host.name, describeSegment(saved))
		case isOffered && saved.MSN < offered.First && !slices.Contains(o.replica.ListUnanswered(), o.peer.name):
			c.reportViolation(invariantNoDenial, "%s offers MSNs from %d, which excludes %s", o.host.name, offered.First, describeSegment(saved))
		}
	}
}

func (o *originProcess) buildCatalog() peer.Catalog {
	catalog := peer.BuildCatalog(o.store)
	if o.cluster.plantedFault != plantHeldRangeOnly {
		o.replica.ExtendCatalog(catalog)
	}
	return catalog
}
