package endurance

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// viewerCount is the size of each viewerGroup.
const viewerCount = 24

// maxStallDuration is the target for the viewers of parts on an edge that hangs or is cut off.
const maxStallDuration = time.Second

// viewerGroup is simulated viewers that join through every edge, switch renditions, leave and are replaced. A tenth of them poll.
type viewerGroup struct {
	*viewer.Load
	name      string
	usesParts bool
}

func (b *broadcast) startViewers(latency config.Latency, streams ...string) viewerGroup {
	options := viewer.Options{
		Viewers: viewerCount, Seed: *seed, SessionDuration: 15 * time.Second, SwitchInterval: 10 * time.Second, PollingFraction: 0.1,
		TLS: &tls.Config{RootCAs: b.certificate.Roots}, HTTP2: true,
	}
	for _, edge := range b.ListNodes(config.TierEdge) {
		for _, stream := range streams {
			options.URLs = append(options.URLs, fmt.Sprintf("%s?latency=%s", edge.GetJoinURL(stream), latency))
		}
	}
	load, err := viewer.Start(options)
	testutil.Must(b.t, err)
	b.t.Cleanup(func() { load.Stop() })
	return viewerGroup{load, fmt.Sprintf("viewers (%s)", latency), latency == config.LatencyLow}
}

func (g viewerGroup) String() string {
	progress := g.Progress()
	return fmt.Sprintf("%s %d joins, %d stalls, %d violations", g.name, progress.Joins, progress.Stalls, progress.Violations)
}

// stopAndCheck checks the promises and the stalls, and records the median delay at the end of each of cycles.
func (g viewerGroup) stopAndCheck(t *testing.T, recorded history, cycles []cycle) {
	result := g.Stop()
	t.Logf("%s:\n%s", g.name, result)
	for _, current := range cycles {
		description := fmt.Sprintf("%s: %s: %s", current.startTime.Format(time.TimeOnly), current.name, g.name)
		if err := checkStalls(result.MergeSeconds(current.startTime, current.endTime), g.usesParts && current.isSilentEdge()); err != nil {
			t.Errorf("%s: %v", description, err)
		}
		measured := result.MergeSeconds(current.endTime.Add(-measurementDuration), current.endTime)
		delay := measured.Delay
		if g.usesParts {
			delay = measured.PartDelay
		}
		if delay.Count() == 0 {
			t.Errorf("%s: expected deliveries after the recovery, got none", description)
		}
		recorded.addSample(g.name, deliveryDelay, delay.Quantile(0.5).Seconds())
		recorded.addSample(g.name, stallCount, float64(measured.Stalls))
	}
	// The load generator does not know the faults, and counts their stalls as overload. Its other findings remain.
	findings := result.Violations[report.RefusesJoinsOnly]
	findings.Count -= result.Stalls - result.FailoverStalls - result.EncoderStalls
	result.Violations[report.RefusesJoinsOnly] = findings
	if err := result.Err(); err != nil {
		t.Errorf("%s: %v", g.name, err)
	}
}

// checkStalls applies the stall targets to one cycle.
func checkStalls(measured *report.Measurements, allowsOneStall bool) error {
	switch durations := measured.StallDuration; {
	case durations.Count() > 0 && !allowsOneStall:
		return fmt.Errorf("expected no stall, got %v", durations)
	case durations.Max() > maxStallDuration || measured.RepeatedStalls > 0:
		return fmt.Errorf("expected one stall of at most %v per viewer, got %v and %d repeated stalls", maxStallDuration, durations, measured.RepeatedStalls)
	}
	return nil
}
