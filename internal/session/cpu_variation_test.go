package session

import (
	"testing"
	"time"
)

// Refused viewers retry all the time, so they would take any capacity that the CPU has for a moment.
func TestVaryingCPUIsFilledOnlyToItsLowerSpeed(t *testing.T) {
	runSeeds(t, "CPU", 3, func(t *testing.T, e *simulatedEdge) {
		e.addViewers(viewerGroup{count: 900, joinRate: 150})
		for _, capacity := range []float64{300, 420, 300, 420, 300} {
			e.limitCPU(capacity)
			e.runFor(12 * time.Second)
		}
		requirePromise(t, e, minUsedShare)
		requireNobodyReduced(t, e)
	})
}

func TestSimultaneousJoinsDoNotOverfillAnUnmeasuredCPU(t *testing.T) {
	runSeeds(t, "CPU", 2, func(t *testing.T, e *simulatedEdge) {
		e.hasProxy = true
		e.addViewers(viewerGroup{count: 900, joinRate: 1e9, lines: slowLines})
		e.runFor(simulationStep) // Without TLS, a join costs almost nothing.
		e.limitCPU(300)
		e.runFor(60 * time.Second)
		requirePromise(t, e, minUsedShare)
		requireNobodyReduced(t, e)
	})
}

func TestJoinsCountAtTheHighestRenditionWhileHandshakesWait(t *testing.T) {
	d := newDriver(measuredLimits)
	d.usage.HandshakeDelay = time.Second
	d.measureCPU(200)
	countAdmissions(func() bool { return d.join(3e5) != nil })
	if actual := d.GetStatus().Utilization; actual < 0.7 || actual > 0.73 {
		t.Errorf("expected a utilization of 0.7 to 0.73, got %.2f", actual)
	}
}
