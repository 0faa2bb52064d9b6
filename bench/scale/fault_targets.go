package main

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

const (
	maxFaultDelay      = 2 * time.Second
	maxHungEdgeDelay   = 3 * time.Second
	maxHungEdgeStall   = time.Second
	maxCorrelatedDelay = 5 * time.Second
	// maxRecoveryTime runs from the end of an overload until the delays are normal.
	maxRecoveryTime = 10 * time.Second
	// maxPartStallShare is the fraction of their time for which viewers of parts may stall in the phase bursts.
	maxPartStallShare = 1e-5
)

func (m *mergedRun) checkFault(phaseIndex int) (targets []checkedTarget) {
	current := m.plan.Phases[phaseIndex]
	if current.Name == phaseDemand {
		targets = m.checkDemand(phaseIndex)
	} else {
		actual, expected := len(m.faults[phaseIndex].Victims), m.countExpectedVictims(phaseIndex)
		targets = []checkedTarget{{current.Name + ": every victim failed", fmt.Sprintf("%d of %d", actual, expected), actual == expected && actual > 0}}
	}
	for _, group := range listAudiences() {
		if group.kind == kindParts && m.plan.PartShare == 0 {
			continue
		}
		measured, prefix := m.measurePhase(group, phaseIndex), fmt.Sprintf("%s, %s: ", current.Name, group)
		if limit := getDelayLimit(current.Name, group); limit > 0 {
			targets = append(targets, checkDelay(prefix+"worst delay", measured.Delay, 1, limit))
		}
		targets = append(targets, m.checkFaultStalls(current, group, prefix, measured)...)
	}
	return targets
}

// getDelayLimit returns the worst delay that group may have in the phase phaseName, or 0 if only its stalls count.
func getDelayLimit(phaseName string, group audience) time.Duration {
	switch {
	case phaseName == phaseHang && group.isDisplaced:
		return maxHungEdgeDelay
	case phaseName == phaseCorrelated && group.isDisplaced:
		return maxCorrelatedDelay
	case phaseName == phaseCrash, phaseName == phaseHang, phaseName == phaseZone:
		return maxFaultDelay
	}
	return 0
}

// checkFaultStalls returns the target for the stalls of group in current, if there is one.
func (m *mergedRun) checkFaultStalls(current phase, group audience, prefix string, measured *report.Measurements) []checkedTarget {
	usesParts := group.kind == kindParts
	switch {
	case current.Name == phaseCorrelated && group.isDisplaced, current.Name == phaseWriter && usesParts:
		return nil
	case current.Name == phaseBursts && usesParts:
		playingTime := float64(m.plan.countViewers(kindParts)) * (current.FaultEnd - current.FaultStart).Seconds()
		name := fmt.Sprintf("%sstalled for under %.3f%% of the time", prefix, 100*maxPartStallShare)
		return []checkedTarget{{name, formatStalls(measured), measured.StallTime.Seconds() < maxPartStallShare*playingTime}}
	case current.Name == phaseHang && usesParts && group.isDisplaced:
		return []checkedTarget{{
			fmt.Sprintf("%sone stall each at most, of %v", prefix, maxHungEdgeStall),
			fmt.Sprintf("%s; %d repeated", formatStalls(measured), measured.RepeatedStalls),
			measured.RepeatedStalls+measured.EncoderStalls == 0 && measured.StallDuration.Max() <= maxHungEdgeStall,
		}}
	}
	return []checkedTarget{checkNoStall(prefix, measured)}
}

// checkDemand checks the excess viewers who were admitted, and the recovery of the others.
func (m *mergedRun) checkDemand(phaseIndex int) []checkedTarget {
	demand, excess := m.plan.Phases[phaseIndex], report.New()
	for _, group := range listExcessAudiences() {
		excess.Merge(m.reports.getReport(group))
	}
	recovered := m.measureInterval(audience{kind: kindSegments}, demand.FaultEnd+maxRecoveryTime, demand.End)
	return []checkedTarget{
		{"demand: the network refused joins", fmt.Sprint(excess.Refusals), excess.Refusals > 0},
		checkNoStall("demand, excess: ", &excess.Measurements),
		checkNone("wrong byte or other broken promise of an excess viewer", countViolations(excess)),
		checkDelay(fmt.Sprintf("demand: p99 from %v after its end", maxRecoveryTime), recovered.Delay, 0.99, m.plan.getLimits().segmentP99),
	}
}

func (m *mergedRun) countExpectedVictims(phaseIndex int) (count int) {
	current, busiest := m.plan.Phases[phaseIndex], m.faults[phaseIndex].Busiest
	if count = len(current.Faults); current.Name == phaseEncoder || current.Name == phaseWriter {
		count++
	}
	if !current.hitsBusiestNodes() {
		return count
	}
	for _, tier := range config.ListTiers() {
		nodes := m.listNodes(tier)
		if current.Name != phaseZone {
			count += min(len(nodes), 1)
			continue
		}
		for _, node := range nodes {
			if busiest != nil && node.Zone == busiest.Zone.Zone {
				count++
			}
		}
	}
	return count
}
