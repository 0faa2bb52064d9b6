package simulation

import (
	"testing"
	"time"
)

func TestOtherSegmentDurationSchedules(t *testing.T) { runSchedules(t, selectOtherDuration, 96) }

var otherSegmentDurations = []time.Duration{500 * time.Millisecond, 2002 * time.Millisecond, 6 * time.Second, 12 * time.Second}

var durationScenarios = []scenario{
	{name: "one origin fails", schedule: func(c *cluster) {
		c.isEnabled[invariantNoFork], c.isEnabled[invariantNoTakeover] = true, true
		c.maySpoolOverflow = c.getSegmentDuration() < time.Second // The window is then shorter than a failover.
		c.requireFreshness(c.getSegmentDuration() + maxOriginFaultAge - time.Second)
		origin := drawElement(c, c.originHosts)
		c.scheduleFault(c.drawDuration(faultsStart, 20*time.Second), c.drawDuration(time.Second, 12*time.Second), c.drawHostFault(origin, true), origin)
	}},
	{name: "the writer crashes", schedule: func(c *cluster) {
		start := c.drawDuration(faultsStart, 10*time.Second)
		c.scheduleFault(start, faultsEnd+2*c.getSegmentDuration()-start, c.newPowerCut(c.findWriter().host))
		c.requireTakeover(start, start+2*max(c.getSegmentDuration(), time.Second)+1500*time.Millisecond)
	}},
	{name: "the network splits", schedule: scheduleSplit},
	{name: "everything fails", schedule: func(c *cluster) { scheduleRandomFaults(c, true) }},
}

func selectOtherDuration(seed uint64) scenario {
	selected := durationScenarios[seed%uint64(len(durationScenarios))]
	selected.segmentDuration = otherSegmentDurations[seed/uint64(len(durationScenarios))%uint64(len(otherSegmentDurations))]
	selected.name += ", with segments of " + selected.segmentDuration.String()
	return selected
}

func (c *cluster) getSegmentDuration() time.Duration { return c.groups[0].duration }
