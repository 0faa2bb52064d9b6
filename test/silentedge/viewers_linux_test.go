package silentedge

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// The targets for the viewers of an edge that hangs or is cut off.
const (
	maxDelay     = 3 * time.Second
	maxPartStall = time.Second
)

// Four full edges are in two zones, and each has its neighbor in the other zone. The viewers have default timeouts.
func TestViewersOfSilentEdgesMeetTheTargets(t *testing.T) {
	testutil.RunInParallel(t)
	for name, inject := range map[string]func(networktest.Rack, []*localcluster.Node) error{
		"Hang": func(_ networktest.Rack, edges []*localcluster.Node) error {
			return syscall.Kill(edges[0].GetPID(), syscall.SIGSTOP)
		},
		"LostMachine": func(rack networktest.Rack, _ []*localcluster.Node) error { return rack.Machines[0].SetCut(true) },
		"LostZone": func(rack networktest.Rack, _ []*localcluster.Node) error {
			return errors.Join(rack.Machines[0].SetCut(true), rack.Machines[2].SetCut(true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "LostZone" {
				testutil.RequireLongMode(t)
			}
			networktest.RunWithRack(t, 4, func(rack networktest.Rack) {
				edges, segments, parts := startFullEdges(t, rack)
				time.Sleep(3*time.Second + rand.N(time.Second))
				testutil.Must(t, inject(rack, edges))
				time.Sleep(testutil.SelectByMode(6*time.Second, 15*time.Second))

				whole, partial := stopAndCheck(t, segments), stopAndCheck(t, parts)
				t.Logf("result: whole segments: %d stalls, delay %v", whole.Stalls, whole.Delay)
				t.Logf("result: parts: stalls %v, %d repeated, delay %v", partial.StallDuration, partial.RepeatedStalls, partial.PartDelay)
				if whole.Stalls > 0 {
					t.Errorf("expected no stall of a viewer of whole segments, got\n%v", whole)
				}
				if testutil.IsLongMode() && (partial.RepeatedStalls > 0 || partial.StallDuration.Max() > maxPartStall) {
					t.Errorf("expected at most one stall of %v for each viewer of parts, got\n%v", maxPartStall, partial)
				}
			})
		})
	}
}

// startFullEdges fills each machine's edge to its join limit. A quarter of the viewers play parts.
func startFullEdges(t *testing.T, rack networktest.Rack) (edges []*localcluster.Node, segments, parts *viewer.Load) {
	certificate, maxViewers := testutil.WriteCertificate(t), testutil.SelectByMode(8, 400)
	testCluster := rack.StartCluster(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1}, Configure: func(settings *config.Cluster) {
		settings.Streams = []config.Stream{{Name: streamName, Prewarm: true}}
		settings.Viewer.TLSCert, settings.Viewer.TLSKey = certificate.CertPath, certificate.KeyPath
		// The edges share their cores with the viewers and would measure that load as their own.
		settings.Viewer.MaxViewers, settings.Viewer.MeasureSaturation, settings.Routing.Reserve = maxViewers, false, config.ReserveZone
		for index := range settings.Nodes[1:] {
			settings.Nodes[1+index].Zone = []string{"a", "b"}[index%2]
		}
	}})
	loadtest.StartEncoder(t, encoder.Options{
		URL: cluster.StartPublisher(t, testCluster).URL + "/ingest", Streams: []string{streamName},
		BitrateScale: testutil.SelectByMode(0.02, 0.25), SizeVariation: 0.2, InitialSegments: 4, PartDuration: 200 * time.Millisecond,
	})
	edges = testCluster.ListNodes(config.TierEdge)
	startViewers := func(latency config.Latency, firstIndex, viewerCount int) *viewer.Load {
		options := viewer.Options{FirstIndex: firstIndex, Viewers: viewerCount, JoinRate: 400}
		for _, edge := range edges {
			cluster.WaitForMetric(t, waitTimeout, edge, "segrelay_segments_stored_total", func(count float64) bool { return count >= 16 })
			options.URLs = append(options.URLs, edge.GetJoinURL(streamName)+"?latency="+string(latency))
		}
		return loadtest.StartPlaying(t, waitTimeout, networktest.ConfigureViewers(options))
	}
	partCount := len(edges) * maxViewers / 4
	return edges, startViewers(config.LatencyNormal, 0, 3*partCount), startViewers(config.LatencyLow, 3*partCount, partCount)
}

// stopAndCheck stops load, and checks its delay and every promise. Its caller checks the stalls.
func stopAndCheck(t *testing.T, load *viewer.Load) *report.Report {
	result := load.Stop()
	// The load generator counts a stall without a failed request as overload.
	findings := result.Violations[report.RefusesJoinsOnly]
	findings.Count -= result.Stalls - result.FailoverStalls - result.EncoderStalls
	result.Violations[report.RefusesJoinsOnly] = findings
	if err := result.Err(); err != nil || max(result.Delay.Max(), result.PartDelay.Max()) > maxDelay {
		t.Errorf("expected no broken promise and a delay of at most %v, got %v and\n%v", maxDelay, err, result)
	}
	return result
}
