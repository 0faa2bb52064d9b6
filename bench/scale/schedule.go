package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/config"
)

const (
	// loadMeasurementTime runs from the start of a phase, when the load is measured, to its fault.
	loadMeasurementTime = 3 * time.Second
	// A fault follows the end of a segment by burstOffset, so that it hits the burst.
	burstOffset = 30 * time.Millisecond

	// In the phase slow, one in slowHostInterval of the hosts with edges is throttled.
	slowHostInterval = 20
	// In the phase bursts, one in burstHostInterval of all hosts is throttled at any time, each for a random duration.
	burstHostInterval                  = 10
	minBurstDuration, maxBurstDuration = 500 * time.Millisecond, 5 * time.Second
	// In the phase correlated, correlatedShare of each tier of relays crashes within correlatedInterval.
	correlatedShare, correlatedInterval = 0.3, time.Second
)

// schedulePhases sets p.Phases. Their boundaries are multiples of the segment duration.
func (c *planCommand) schedulePhases(p *plan, cluster *config.Cluster) {
	now, random := p.roundUpToSegment(c.Startup), rand.New(rand.NewPCG(c.Seed, 0))
	addPhase := func(added phase, duration time.Duration) {
		added.Start, added.End = now, now+p.roundUpToSegment(max(duration, 1))
		p.Phases, now = append(p.Phases, added), added.End
	}
	addPhase(phase{Name: phaseStream}, c.Idle)
	addPhase(phase{Name: phaseJoin}, c.computeJoinDuration(c.Viewers)+2*time.Second)
	addPhase(phase{Name: phasePeak}, c.Hold)
	faultDelay := p.roundUpToSegment(loadMeasurementTime) + burstOffset
	for _, name := range []string{
		phaseSlow, phaseBursts, phaseCrash, phaseHang, phaseWriter, phaseEncoder, phaseCorrelated, phaseDemand, phaseZone,
	} {
		if !slices.Contains(c.Faults, name) {
			continue
		}
		fault, duration := phase{Name: name, FaultStart: now + faultDelay}, c.getFaultDuration(name)
		if duration > 0 {
			fault.FaultEnd = fault.FaultStart + duration
		}
		switch name {
		case phaseSlow:
			fault.Faults = planSlowHosts(p.Hosts, fault)
		case phaseBursts:
			fault.Faults = drawBursts(p.Hosts, fault, random)
		case phaseCorrelated:
			fault.Faults = drawCrashes(cluster, fault.FaultStart, c.RestartDelay, random)
		case phaseDemand:
			duration += maxRecoveryTime
		}
		addPhase(fault, duration+max(c.Recovery, 2*faultDelay))
	}
}

func (c *planCommand) computeJoinDuration(viewerCount int) time.Duration {
	return time.Duration(float64(viewerCount) / c.JoinRate * float64(time.Second))
}

// getFaultDuration returns the time for which the fault of the phase name lasts, or 0 if nothing returns.
func (c *planCommand) getFaultDuration(name string) time.Duration {
	switch name {
	case phaseEncoder, phaseZone:
		return 0
	case phaseCorrelated:
		return correlatedInterval + c.RestartDelay
	case phaseDemand:
		return c.computeJoinDuration(c.ExcessViewers) + c.FaultDuration
	}
	return c.FaultDuration
}

// planSlowHosts returns the faults of the phase slow. The first victim is in the popular zone.
func planSlowHosts(hosts []hostPlan, slow phase) (faults []plannedFault) {
	edgeHosts := slices.DeleteFunc(slices.Clone(hosts), func(host hostPlan) bool { return !host.runsEdges() })
	for group := range slices.Chunk(edgeHosts, slowHostInterval) {
		faults = append(faults, plannedFault{group[0].Name, slow.FaultStart, slow.FaultEnd})
	}
	return faults
}

// drawBursts divides hosts into random groups, and throttles a random host of each group at every instant of the fault.
func drawBursts(hosts []hostPlan, bursts phase, random *rand.Rand) (faults []plannedFault) {
	for group := range slices.Chunk(random.Perm(len(hosts)), burstHostInterval) {
		for start := bursts.FaultStart; start < bursts.FaultEnd; {
			end := min(start+minBurstDuration+drawDuration(random, maxBurstDuration-minBurstDuration), bursts.FaultEnd)
			faults, start = append(faults, plannedFault{hosts[group[random.IntN(len(group))]].Name, start, end}), end
		}
	}
	return faults
}

// drawCrashes returns the faults of the phase correlated.
func drawCrashes(cluster *config.Cluster, start, restartDelay time.Duration, random *rand.Rand) (faults []plannedFault) {
	for _, tier := range []config.Tier{config.TierShield, config.TierRegional, config.TierEdge} {
		nodes := cluster.ListEnabledNodes(tier)
		for _, index := range random.Perm(len(nodes))[:int(correlatedShare*float64(len(nodes))+0.5)] {
			crashTime := start + drawDuration(random, correlatedInterval)
			faults = append(faults, plannedFault{nodes[index].Name, crashTime, crashTime + restartDelay})
		}
	}
	return faults
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
