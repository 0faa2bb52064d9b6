package admission

import (
	"runtime"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// TestColdEdgeWithRoomRefusesNobody needs 16 idle cores, of which the edge gets 6. Unless a case says otherwise, 1,000 viewers join in one second.
func TestColdEdgeWithRoomRefusesNobody(t *testing.T) {
	testutil.RequireLongMode(t)
	distantLines, lossyLines := network.HouseholdLines, network.HouseholdLines
	distantLines.MedianRoundTrip, lossyLines.LossProbability = 100*time.Millisecond, 0.02
	for _, test := range []struct {
		name        string
		lines       emulator.Profile
		environment environmentOptions
		audience    viewer.Options
		maxStartup  time.Duration
	}{
		{name: "Households", maxStartup: 1500 * time.Millisecond},
		{name: "Adaptive", audience: viewer.Options{Adaptive: true}, maxStartup: 1500 * time.Millisecond},
		{name: "AdmissionOff", environment: environmentOptions{configure: func(settings *config.Cluster) { settings.Viewer.MeasureSaturation = false }}},
		{name: "Parts", environment: environmentOptions{partDuration: 200 * time.Millisecond}, audience: viewer.Options{LowLatencyFraction: 0.6}},
		{name: "BlackPicture", environment: environmentOptions{bitrateFraction: 0.02}},
		{name: "HarshLines", lines: network.HarshLines},
		{name: "HarshLinesAdaptive", lines: network.HarshLines, audience: viewer.Options{Adaptive: true}},
		{name: "HarshLinesStillPicture", lines: network.HarshLines, environment: environmentOptions{bitrateFraction: 0.4}},
		{name: "HarshLinesPolling", lines: network.HarshLines, audience: viewer.Options{PollingFraction: 1, JoinRate: 40}},
		{name: "DistantLines", lines: distantLines},
		{name: "LossyLines", lines: lossyLines},
	} {
		t.Run(test.name, func(t *testing.T) {
			edges := []network.EdgeOptions{{CPUCount: runtime.NumCPU() * 3 / 8}}
			networktest.Run(t, network.Options{Lines: test.lines, Edges: edges}, func(path *network.Path) {
				m := startMatch(t, path, test.environment)
				test.audience.Viewers = 1000
				load := m.addViewers(test.audience)
				for deadline := time.Now().Add(playbackTimeout); time.Now().Before(deadline); time.Sleep(time.Second) {
					if progress := load.Progress(); progress.Playing == test.audience.Viewers || progress.Refusals > 0 {
						break
					}
				}
				time.Sleep(5 * time.Second)
				result, final := m.summarize(), load.Stop()
				t.Logf("result: %d refusals, startup %v, %v", final.Refusals, final.Startup, result)
				if final.Refusals > 0 || result.admitted < test.audience.Viewers || result.steppedDown+result.held > 0 {
					t.Error("expected every join and every rendition to be admitted")
				}
				if test.maxStartup > 0 && (final.Startup.Quantile(0.99) > test.maxStartup || !result.isPromiseKept()) {
					t.Errorf("expected a startup p99 of at most %v, and no stall or failure", test.maxStartup)
				}
			})
		})
	}
}
