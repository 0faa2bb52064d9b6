package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestEdgeThatIsFullForALargerStreamLoadsAColdOneForAJoin(t *testing.T) {
	for _, test := range []struct {
		limits         admission.Limits
		isHeld         bool
		expectedStatus int
	}{
		{admission.Limits{MaxBitsPerSecond: 100e6}, true, 200},
		{admission.Limits{MaxBitsPerSecond: 61e6}, true, 503},
		{admission.Limits{MaxViewers: 1}, false, 503},
	} {
		f := newColdFixture(t, "edge-1")
		f.configure(func(s *Settings) { s.Limits = test.limits })
		f.handler.admit.Controller.AdmitJoin(admission.Claim{Demand: admission.Demand{ByteRate: 60e6 / 8}, IsJoining: true})
		join := f.start("/join/final.m3u8", transport.Request{})
		if isHeld := join.result.Wait != nil; isHeld != test.isHeld {
			t.Fatalf("%+v: expected isHeld %t, got %t", test.limits, test.isHeld, isHeld)
		}
		for msn := uint64(100); msn < 110; msn++ {
			f.publish("low", msn)
			f.publish("high", msn)
		}
		join.finish(test.expectedStatus)
	}
}
