package session

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestSwitchesLeaveTheReserveForAFailedEdge(t *testing.T) {
	for _, reserveRatio := range []float64{0.05, 0.25, 0.5, 1} {
		for _, limits := range []admission.Limits{{MaxBitsPerSecond: 400e6}, {IsMeasured: true}} {
			limits.ReserveRatio = reserveRatio
			d := newDriver(limits)
			for _, session := range d.measureCPU(200) {
				d.play(session, 1e6)
			}
			before := d.GetStatus().DemandBitsPerSecond
			countAdmissions(func() bool { return d.reload(d.adopt(), 1e6) == admission.Admit })
			if actual, expected := float64(d.GetStatus().DemandBitsPerSecond-before), reserveRatio*float64(before); actual < expected || before <= 200*8e5 {
				t.Errorf("%+v: expected switches and a reserve of %.0f bit/s, got a demand of %d and a reserve of %.0f", limits, expected, before, actual)
			}
		}
	}
}
