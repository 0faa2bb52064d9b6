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
