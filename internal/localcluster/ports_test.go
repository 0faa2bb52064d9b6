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

func TestPortsOutsideTheEphemeralRangeComeFirst(t *testing.T) {
	const portCount = 3000
	for _, ephemeral := range [][2]int{{32768, 60999}, {16384, 32767}} {
		for _, first := range listBasePorts(portCount, ephemeral[0], ephemeral[1])[:100] {
			if last := first + portCount - 1; last > 65535 || (last >= ephemeral[0] && first <= ephemeral[1]) {
				t.Fatalf("the ports %d to %d overlap %v or exceed 65535", first, last, ephemeral)
			}
		}
	}
	if len(listBasePorts(portCount, 1024, 65535)) == 0 {
		t.Fatal("expected candidates when every port is ephemeral")
	}
}
