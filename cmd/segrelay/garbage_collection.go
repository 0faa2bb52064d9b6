package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const minGCPercent, maxGCPercent = 15, 100

// adjustGCPercent sets GOGC now and after every collection. A node's heap is mostly segment bodies, which contain no
// pointers and cost a collection nothing, so the heap may grow only by the part that is scanned.
func adjustGCPercent() {
	samples := []metrics.Sample{{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()))
	runtime.AddCleanup(new(*byte), func(struct{}) { adjustGCPercent() }, struct{}{})
}

func computeGCPercent(scannedBytes, liveBytes uint64) int {
	return int(min(max(100*scannedBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
