package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestRefusedJoinOfALargerStreamLeavesTheEdgeOpen(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) { s.Limits.MaxBitsPerSecond = 100e6 })
	for _, bitsPerSecond := range []float64{200e6, 99e6} {
		if f.handler.admit.Controller.AdmitJoin(admission.Claim{Demand: admission.Demand{ByteRate: bitsPerSecond / 8}, IsJoining: true}) {
			t.Fatalf("expected a refusal of %g bit/s", bitsPerSecond)
		}
		f.get("/healthz", 200)
		f.get("/join/final.m3u8", 200)
	}
}

func TestEdgeThatIsFullForALargerStreamAdmitsASmallerOne(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) { s.Limits.MaxBitsPerSecond = 100e6 })
	f.handler.admit.Controller.AdmitJoin(admission.Claim{Demand: admission.Demand{ByteRate: 60e6 / 8}, IsJoining: true})
	f.get("/join/final.m3u8", 200)
}
