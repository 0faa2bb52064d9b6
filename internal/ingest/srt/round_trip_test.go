package srt

import (
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/testutil"
)

// The library spaces its loss reports by the estimate, and recovery needs a latency of four round trips.
func TestFirstRoundTripEstimateAllowsRepeatedLossReports(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", func(error) {})
	testutil.Must(t, err)
	defer listener.Close()
	go func() {
		if caller, err := gosrt.Dial("srt", listener.Addr().String(), gosrt.DefaultConfig()); err == nil {
			<-t.Context().Done()
			caller.Close()
		}
		listener.Close()
	}()
	request, err := listener.Accept2()
	testutil.Must(t, err)
	conn, err := acceptConnection(request)
	testutil.Must(t, err)
	var statistics gosrt.Statistics
	conn.Stats(&statistics)
	const defaultLatency = 120 * time.Millisecond
	if actual := time.Duration(statistics.Instantaneous.MsRTT) * time.Millisecond; actual <= 0 || actual > defaultLatency/4 {
		t.Errorf("expected a round-trip estimate of at most %s, got %s", defaultLatency/4, actual)
	}
}
