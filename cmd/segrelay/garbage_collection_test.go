package main

import "testing"

func TestHeapGrowsByItsScannedPart(t *testing.T) {
	for scannedBytes, expected := range map[uint64]int{0: minGCPercent, 40e6: 40, 300e6: maxGCPercent} {
		if actual := computeGCPercent(scannedBytes, 100e6); actual != expected {
			t.Errorf("%d of 100 MB scanned: expected GOGC=%d, got %d", scannedBytes, expected, actual)
		}
	}
}
