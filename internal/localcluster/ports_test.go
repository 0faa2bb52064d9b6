package localcluster

import "testing"

func TestReservedRangesDoNotOverlap(t *testing.T) {
	const portCount = 100
	var basePorts []int
	for range 30 {
		basePort, release, err := ReservePorts(portCount)
		if err != nil {
			t.Fatal(err)
		}
		defer release()
		for _, other := range basePorts {
			if max(basePort, other) < min(basePort, other)+portCount {
				t.Fatalf("the ranges at %d and %d overlap", basePort, other)
			}
		}
		basePorts = append(basePorts, basePort)
	}
}
