package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
)

func TestCapacitySearchEndsWithinTenPercent(t *testing.T) {
	for _, capacity := range []int{0, 700, 4000, 5100, 12345, 50000} {
		best, err := searchCapacity(t.Context(), 4000, 1.6, func(viewerCount int) (result, error) {
			measured := result{Viewers: viewerCount}
			if viewerCount > capacity {
				measured.Delay.Record(2*time.Second, 1)
			}
			return measured, nil
		})
		if expected := min(capacity, maxViewerCount); err != nil || best.Viewers > expected || best.Viewers < expected*9/10 {
			t.Errorf("capacity %d: got %d, error %v", capacity, best.Viewers, err)
		}
	}
}

func TestRunWithRefusedViewersFails(t *testing.T) {
	for deliveredCount, expectsFailure := range map[int64]bool{1000: false, 900: true} {
		report := report.New()
		report.Segments = deliveredCount
		report.Delay.Record(time.Millisecond, deliveredCount)
		var measured result
		measured.addReport(trial{workloadFlags: workloadFlags{SegmentDuration: time.Second}, viewerCount: 100, duration: 10 * time.Second}, report, &report.Measurements, cpuTimes{edge: 90 * time.Millisecond})
		if (measured.Failure != "") != expectsFailure || measured.EdgeCPU != 90000/float64(deliveredCount) {
			t.Errorf("%d of 1000 segments: got %+v", deliveredCount, measured)
		}
	}
}

func TestRunWithALateEmulatorFails(t *testing.T) {
	for lateCount, expected := range map[int64]bool{10: false, 11: true} {
		measured := result{Emulator: emulator.Counters{ForwardedBursts: 10000, LateBursts: lateCount}}
		measured.addReport(trial{}, report.New(), &report.Measurements{}, cpuTimes{})
		if strings.Contains(measured.Failure, "emulator") != expected {
			t.Errorf("%d late bursts: got failure %q", lateCount, measured.Failure)
		}
	}
}

func TestSummaryComparesWithTheBestPeer(t *testing.T) {
	var output strings.Builder
	servers := []server{relay{name: "segrelay"}, relay{name: "older"}, peer{name: "slow"}, peer{name: "fast"}}
	summarizeScenario(&output, nil, listScenarios(trial{}, 0)[0], servers, map[string][]result{
		"segrelay": {{EdgeCoreCPU: 90}, {EdgeCoreCPU: 500}, {EdgeCoreCPU: 100}}, "older": {{EdgeCoreCPU: 110}}, "slow": {{EdgeCoreCPU: 400}}, "fast": {{EdgeCoreCPU: 250}},
	})
	if expected := "best peer, fast: 2.50x"; !strings.Contains(output.String(), expected) {
		t.Errorf("expected %q in:\n%s", expected, output.String())
	}
}

func TestPeerConfigurationsRender(t *testing.T) {
	d := &deployment{directory: t.TempDir()}
	defer d.close()
	for _, name := range []string{"nginx.tmpl", "varnish.tmpl"} {
		arguments, directory, err := peer{templateName: name, executable: "/bin/cache", shortLock: true}.writeConfiguration(d, peerParameters{TLS: true})
		if err == nil && arguments[0] == "sh" { // A script starts the TLS proxy, and then executes the cache.
			var script []byte
			script, err = os.ReadFile(arguments[1])
			_, command, _ := strings.Cut(string(script), "\nexec ")
			arguments = strings.Split(command, " ")
		}
		if err != nil || arguments[0] != "/bin/cache" || !strings.Contains(strings.Join(arguments, " "), directory) {
			t.Errorf("%s: got command %q, error %v", name, arguments, err)
		}
	}
}
