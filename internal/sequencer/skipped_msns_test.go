package sequencer

import "testing"

func TestSkippedMSNsGetNoGaps(t *testing.T) {
	for skipsMSNs, expected := range map[bool]string{false: "10.0= 11.0= | 12.0=4", true: "| 12.0=4"} {
		f := newFixture(t)
		f.appendParts(0, 1, 2, 3, 4)
		f.offerTakeover(0)
		f.offer.MinimumMSN, f.offer.SkipsMSNs = 12, skipsMSNs
		f.expectSealed(expected, "")
	}
}
