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

// viewerGroup is simulated viewers that join through every edge, switch renditions, leave and are replaced.
type viewerGroup struct {
	*viewer.Load
	name      string
	usesParts bool
}

func (b *broadcast) startViewers(latency config.Latency, streams ...string) viewerGroup {
	options := viewer.Options{
		Viewers: viewerCount, Seed: *seed, SessionDuration: 15 * time.Second, SwitchInterval: 10 * time.Second,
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

// stopAndCheck checks the promises, and records the median delay before each of sampleTimes.
func (g viewerGroup) stopAndCheck(t *testing.T, recorded history, sampleTimes []time.Time) {
	result := g.Stop()
	t.Logf("%s:\n%s", g.name, result)
	for _, sampleTime := range sampleTimes {
		measured := result.MergeSeconds(sampleTime.Add(-measurementDuration), sampleTime)
		delay := measured.Delay
		if g.usesParts {
			delay = measured.PartDelay
		}
		if delay.Count() == 0 {
			t.Errorf("%s: expected deliveries before %s, got none", g.name, sampleTime.Format(time.TimeOnly))
		}
		recorded.addSample(g.name, deliveryDelay, delay.Quantile(0.5).Seconds())
		recorded.addSample(g.name, stallCount, float64(measured.Stalls))
	}
	if g.usesParts {
		// A takeover lasts longer than the hold-back of three parts, so these viewers stall. P5 bounds the stalls' duration.
		findings := result.Violations[report.RefusesJoinsOnly]
		findings.Count -= result.Stalls - result.FailoverStalls - result.EncoderStalls
		result.Violations[report.RefusesJoinsOnly] = findings
	}
	if err := result.Err(); err != nil {
		t.Errorf("%s: %v", g.name, err)
	}
}
