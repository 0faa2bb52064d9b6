package main

import "testing"

func TestHeapGrowsByItsScannedPart(t *testing.T) {
	for scannedBytes, expected := range map[float64]int{0: minGCPercent, 40e6: 40, 300e6: maxGCPercent} {
		if actual := computeGCPercent(scannedBytes, 100e6, 2e6); actual != expected {
			t.Errorf("%g bytes of 100 MB scanned: expected GOGC=%d, got %d", scannedBytes, expected, actual)
		}
	}
}

func TestHeapGrowsFurtherAtAHighAllocationRate(t *testing.T) {
	for allocationRate, expected := range map[float64]int{25e6: 50, 1e9: 80} {
		if actual := computeGCPercent(20e6, 100e6, allocationRate); actual != expected {
			t.Errorf("%g bytes a second with 20 of 100 MB scanned: expected GOGC=%d, got %d", allocationRate, expected, actual)
		}
	}
}
