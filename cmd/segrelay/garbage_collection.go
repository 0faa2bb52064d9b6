package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	minGCPercent, maxGCPercent = 15, 200
	// collectionInterval is the time between two collections that the heap's growth should allow.
	collectionInterval = 2 * time.Second
	// maxGrowthFactor times the scanned bytes bounds that growth.
	maxGrowthFactor = 4
)

// gcTuner sets GOGC after every collection.
type gcTuner struct {
	// allocatedBytes is the total of the process at adjustedAt.
	allocatedBytes uint64
	adjustedAt     time.Time
}

// adjustGCPercent sets GOGC now and after every collection.
func (t gcTuner) adjustGCPercent() {
	samples := []metrics.Sample{{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	next := gcTuner{samples[2].Value.Uint64(), time.Now()}
	allocationRate := float64(next.allocatedBytes-t.allocatedBytes) / max(next.adjustedAt.Sub(t.adjustedAt), 1).Seconds()
	debug.SetGCPercent(computeGCPercent(float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64()), allocationRate))
	runtime.AddCleanup(new(*byte), gcTuner.adjustGCPercent, next)
}

// computeGCPercent lets the heap grow by scannedBytes, since the rest of it is segment bodies, which cost a collection nothing. It allows more
// while allocationRate, in bytes a second, is high: a TLS join allocates 95 kB, and every collection delays the event loops (journal/design/transport/large-edge.md).
func computeGCPercent(scannedBytes, liveBytes, allocationRate float64) int {
	growthBytes := min(max(allocationRate*collectionInterval.Seconds(), scannedBytes), maxGrowthFactor*scannedBytes)
	return int(min(max(100*growthBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
