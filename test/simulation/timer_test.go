package simulation

import "testing"

const plantNoTicks plantedFault = "a writer never asks for a tick"

// runTick dispatches at every tick. Package spool does so only while writer.Writer.NeedsTick, so the other ticks must have no effect.
func (p *publisherProcess) runTick() {
	needsTick := p.writer.NeedsTick(p.now()) && p.cluster.plantedFault != plantNoTicks
	requestCount, wasActive := p.requestCount, p.writer.IsActive()
	if p.dispatch(); !needsTick && (p.requestCount != requestCount || p.writer.IsActive() != wasActive) {
		p.cluster.reportViolation(invariantTimer, "%s started %d requests, and IsActive went from %t to %t",
			p.host.name, p.requestCount-requestCount, wasActive, p.writer.IsActive())
	}
}

func TestPlantedTimerFaultIsDetected(t *testing.T) {
	requireDetection(t, selectScenario, map[plantedFault]invariant{plantNoTicks: invariantTimer})
}
