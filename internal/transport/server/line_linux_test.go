package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestDistantViewersGetIntactBodiesInBurstsThatSuitTheirLines(t *testing.T) {
	for _, megabitsPerSecond := range []float64{16, 100} {
		t.Run(fmt.Sprint(megabitsPerSecond, "Mbps"), func(t *testing.T) {
			lines := emulator.Profile{MedianRoundTrip: 20 * time.Millisecond, MedianBitsPerSecond: megabitsPerSecond * 1e6}
			networktest.Run(t, network.Options{Lines: lines}, func(path *network.Path) {
				body := createBody(1, 2_500_000)
				for _, protocol := range []string{plainHTTP1, tlsHTTP1, tlsHTTP2} {
					f := variant{transport.EngineEpoll, protocol}.start(t, transport.Options{Address: path.Edges[0].Address + ":0", Handler: serveBody(body)})
					before, err := path.ReadCounters()
					requireNoError(t, err)
					f.checkBody("/", body)
					after, err := path.ReadCounters()
					requireNoError(t, err)
					// Bursts of the largest size and their acknowledgements would be about 80.
					actual := after.Sub(before).ForwardedBursts
					if t.Logf("%s: %d bursts", protocol, actual); megabitsPerSecond == 16 && actual < 200 {
						t.Error("expected at least 200 on a slow line")
					}
				}
			})
		})
	}
}

func TestPaddingFollowsOnlyMarkedResponsesAndYieldsToASlowLine(t *testing.T) {
	for name, testCase := range map[string]struct {
		roundTrip          time.Duration
		bitsPerSecond      float64
		precedesMedia      bool
		minBytes, maxBytes int64
	}{
		"fast line":   {40 * time.Millisecond, 100e6, true, 30_000, 70_000},
		"slow line":   {40 * time.Millisecond, 0.2e6, true, 10_000, 30_000},
		"nearby peer": {2 * time.Millisecond, 100e6, true, 0, 10_000},
		"unmarked":    {40 * time.Millisecond, 100e6, false, 0, 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			lines := emulator.Profile{MedianRoundTrip: testCase.roundTrip, MedianBitsPerSecond: testCase.bitsPerSecond, IsUniform: true}
			networktest.Run(t, network.Options{Lines: lines}, func(path *network.Path) {
				body := createBody(1, 500)
				handler := transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
					result := serveBody(body).Handle(request, now)
					result.PrecedesMedia = testCase.precedesMedia
					return result
				})
				f := variant{transport.EngineEpoll, tlsHTTP2}.start(t, transport.Options{Address: path.Edges[0].Address + ":0", Handler: handler})
				f.checkBody("/", body)
				time.Sleep(50 * time.Millisecond)
				f.checkBody("/", body)
				if actual := f.Stats().BytesSent; actual < testCase.minBytes || actual > testCase.maxBytes {
					t.Errorf("expected %d to %d bytes, got %d", testCase.minBytes, testCase.maxBytes, actual)
				}
			})
		})
	}
}
