package srt

import (
	"time"

	gosrt "github.com/datarhei/gosrt"
)

const (
	// initialRoundTripTime replaces the library's 100 ms. With that, it repeats a loss report only after 150 ms, which exceeds
	// the default latency, until its moving average has converged. An estimate that is too low only repeats reports early.
	initialRoundTripTime = 10 * time.Millisecond
	// convergenceSampleCount samples, each with a weight of 1/8, replace the average and its variance.
	convergenceSampleCount = 64
)

func resetRoundTripEstimate(conn gosrt.Conn) {
	if estimate, isFound := findUnexportedField(conn, "rtt").(interface{ Recalculate(time.Duration) }); isFound {
		for range convergenceSampleCount {
			estimate.Recalculate(initialRoundTripTime)
		}
	}
}
