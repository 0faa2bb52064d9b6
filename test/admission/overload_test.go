package admission

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// timeoutPattern also matches a connection that the edge has closed because its handshake had waited too long.
var timeoutPattern = regexp.MustCompile(`timeout|timed out|deadline exceeded|connection reset by peer`)

// overloadScenario is one behaviour of an audience that is three times too large.
type overloadScenario struct {
	name              string
	options           viewer.Options
	switchesToHighest bool
	isLongOnly        bool
	// allowsTimeouts is for joins that arrive faster than the CPU can do their handshakes.
	allowsTimeouts bool
}

func listOverloadScenarios() []overloadScenario {
	return []overloadScenario{
		{name: "HonouringRetryAfter", isLongOnly: true},
		{name: "RetryingWithoutPause", options: viewer.Options{IgnoreRetryAfter: true}},
		{name: "SwitchingToHighest", switchesToHighest: true},
		{name: "Polling", options: viewer.Options{PollingFraction: 1}, isLongOnly: true},
	}
}

// runOverload plays the scenario and fails the test unless joins were refused and nobody stalled.
// It returns the bits a second that the viewers received after the audience had settled.
func runOverload(t *testing.T, edge *localcluster.Node, scenario overloadScenario) float64 {
	settlingSeconds, measuredSeconds := testutil.SelectByMode(9, 15), testutil.SelectByMode(6, 25)
	if scenario.options.JoinRate > 0 {
		settlingSeconds += scenario.options.Viewers / int(scenario.options.JoinRate)
	}
	scenario.options.KeepSessions = true
	load := loadtest.StartLoad(t, scenario.options)
	var startedAt time.Time
	var startBytes int64
	for second := 1; second <= settlingSeconds+measuredSeconds; second++ {
		time.Sleep(time.Second)
		progress := load.Progress()
		t.Logf("%2d s: %d playing, utilization %.2f, demand %.0f Mbps, %d refusals, %d errors, %d stalls", second, progress.Playing,
			cluster.ReadMetric(t, edge, "segrelay_viewer_utilization_ratio"),
			cluster.ReadMetric(t, edge, "segrelay_viewer_demand_bits_per_second")/1e6, progress.Refusals, progress.Errors, progress.Stalls)
		if second == settlingSeconds {
			startedAt, startBytes = time.Now(), load.Progress().Bytes
			if scenario.switchesToHighest {
				load.SwitchToHighest()
			}
		}
	}
	bitsPerSecond := 8 * float64(load.Progress().Bytes-startBytes) / time.Since(startedAt).Seconds()
	report := load.Stop()
	requireOnlyJoinsRefused(t, report, scenario)
	for _, session := range load.ListSessions() {
		for _, failure := range session.Failures {
			if !isJoinTimeout(failure) {
				t.Errorf("viewer %d: expected no failure but the timeout of a join, got %s", session.Index, failure.Message)
			}
		}
	}
	return bitsPerSecond
}

func requireOnlyJoinsRefused(t *testing.T, report *report.Report, scenario overloadScenario) {
	t.Logf("result: %d of %d admitted, %d refusals, %d switches, %d held back, %d stalls, delay %v", report.Joins, report.Viewers,
		report.Refusals, report.Switches, report.SwitchesRefused, report.Stalls, report.Delay)
	if err := report.Err(); err != nil || report.Stalls != 0 || report.Errors != 0 && !scenario.allowsTimeouts || report.Refusals == 0 {
		t.Errorf("expected refusals and no violation, stall or error, got %v\n%v", err, report)
	}
	if scenario.allowsTimeouts && report.Errors != 0 {
		testutil.ExpectIntermittentFailure(t, "K20", fmt.Errorf("expected no join to time out, got %d errors", report.Errors),
			testutil.BoundAtMost("the timeouts", report.Errors, report.Refusals)) // Most joins without room still get 503.
	}
	if scenario.switchesToHighest && report.SwitchesRefused == 0 {
		t.Error("expected the edge to hold back switches")
	}
}

// The proxy's buffers hide its link from the edge's TCP.
func TestSurgeBehindAProxyWithoutALimitStallsNobody(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, scenario := range listOverloadScenarios() {
		t.Run(scenario.name, func(t *testing.T) { runProxyOverload(t, scenario, 0) })
	}
}

func TestOverloadOfProxyBandwidth(t *testing.T) {
	testutil.RunInParallel(t)
	for _, scenario := range listOverloadScenarios() {
		t.Run(scenario.name, func(t *testing.T) { runProxyOverload(t, scenario, 0.73) })
	}
}

func TestEdgeFindsTheLimitOfAProxyThatFillsGradually(t *testing.T) {
	runProxyOverload(t, overloadScenario{options: viewer.Options{JoinRate: 5}, isLongOnly: true}, 0)
}

// runProxyOverload offers three times the capacity of a proxy's link. max_bandwidth is limitShare of that capacity.
func runProxyOverload(t *testing.T, scenario overloadScenario, limitShare float64) {
	if scenario.isLongOnly {
		testutil.RequireLongMode(t)
	}
	testutil.RunInParallel(t)
	// At a scale of 0.1, the answers to 470 retries a second would take a large share of the link.
	scale, viewerCapacity := testutil.SelectByMode(0.5, 1), testutil.SelectByMode(50, 100)
	linkRate := float64(viewerCapacity) * referenceBitsPerSecond * scale
	edge := startEnvironment(t, environmentOptions{bitrateScale: scale, configure: func(settings *config.Cluster) {
		settings.Viewer.MaxBandwidth = config.BitRate(limitShare * linkRate)
	}}).edges[0]
	proxyURL, _ := startShapingProxy(t, edge.Listen, linkRate)
	scenario.options.URLs = []string{proxyURL + "/live/" + streamName + "/master.m3u8"}
	scenario.options.Viewers = 3 * viewerCapacity
	requireUsedShare(t, runOverload(t, edge, scenario)/linkRate)
}

// TestOverloadOfCPU gives the edge a fraction of one core, so that one machine can offer three times its capacity.
func TestOverloadOfCPU(t *testing.T) {
	testutil.RequireLongMode(t)
	const period = 50 * time.Millisecond
	for _, protocol := range []struct {
		name string
		// A refusal follows a handshake of about 1 ms, so joinRate is that of 1,000 a second on 2 cores.
		coreShare, joinRate float64
	}{{"HTTP", 0.2, 1000}, {"HTTPS", 0.4, 200}, {"HTTPSFlood", 0.4, 1000}} {
		for _, scenario := range listOverloadScenarios() {
			t.Run(protocol.name+"/"+scenario.name, func(t *testing.T) {
				options := environmentOptions{prepare: func(testCluster *localcluster.Cluster) {
					testCluster.GetNode("edge-1").Environment = append(os.Environ(), "GOMAXPROCS=1")
				}}
				scenario.allowsTimeouts = protocol.name == "HTTPSFlood"
				if protocol.name != "HTTP" {
					certificate := testutil.WriteCertificate(t)
					options.configure, scenario.options.TLS = enableTLS(certificate), &tls.Config{RootCAs: certificate.Roots}
				}
				edge := startEnvironment(t, options).edges[0]
				scenario.options.URLs = []string{edge.GetJoinURL(streamName)}
				viewerCapacity := protocol.coreShare / measureCoresPerViewer(t, edge, scenario.options)
				t.Logf("result: capacity of %.0f viewers", viewerCapacity)
				throttleProcess(t, edge, time.Duration(protocol.coreShare*float64(period)), period)
				scenario.options.Viewers, scenario.options.JoinRate = int(3*viewerCapacity), protocol.joinRate
				requireUsedShare(t, runOverload(t, edge, scenario)/referenceBitsPerSecond/viewerCapacity)
			})
		}
	}
}

// measureCoresPerViewer returns the edge's CPU time per second and viewer, and leaves the edge empty.
func measureCoresPerViewer(t *testing.T, edge *localcluster.Node, options viewer.Options) float64 {
	const duration = 4 * time.Second
	options.Viewers = 500
	load := loadtest.StartPlaying(t, playbackTimeout, options)
	time.Sleep(time.Second)
	startSeconds := cluster.ReadMetric(t, edge, "process_cpu_seconds_total")
	time.Sleep(duration)
	cpuSeconds := cluster.ReadMetric(t, edge, "process_cpu_seconds_total") - startSeconds
	load.Stop()
	cluster.WaitForMetric(t, metricTimeout, edge, "segrelay_viewers", func(count float64) bool { return count == 0 })
	return cpuSeconds / duration.Seconds() / float64(options.Viewers)
}

func requireUsedShare(t *testing.T, share float64) {
	t.Logf("result: %.0f%% of the capacity used", 100*share)
	if share < 0.6 {
		t.Errorf("expected at least 60%% of the capacity in use, got %.0f%%", 100*share)
	}
}

func TestEdgeWithRoomRefusesNobodyInASurge(t *testing.T) {
	edge := startEnvironment(t, environmentOptions{bitrateScale: testutil.SelectByMode(0.02, 1)}).edges[0]
	load := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{edge.GetJoinURL(streamName)}, Viewers: testutil.SelectByMode(500, 3000), JoinRate: 1000})
	time.Sleep(testutil.SelectByMode(2*time.Second, 10*time.Second))
	report := requireUndisturbed(t, load)
	if startup := report.Startup.Quantile(0.99); testutil.IsLongMode() && startup > time.Second {
		t.Errorf("expected a startup p99 of at most 1 s, got %v", startup)
	}
}

func TestViewersOnSlowLinksAreNotRefused(t *testing.T) {
	testutil.RunInParallel(t)
	scale := testutil.SelectByMode(0.05, 1)
	edge := startEnvironment(t, environmentOptions{bitrateScale: scale}).edges[0]
	load := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{
		URLs: []string{edge.GetJoinURL(streamName)}, Viewers: testutil.SelectByMode(100, 1000), JoinRate: 50,
		SlowFraction: 1, SlowBitsPerSecond: int(15e6 * scale),
	})
	requireUndisturbed(t, load)
}

func TestDistantViewersAreNotRefused(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, roundTrip := range []time.Duration{80 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			edge := startEnvironment(t, environmentOptions{sizes: config.TierSizes{Origins: 1, Edges: 3}}).edges[0]
			joinURL := startDelayingProxy(t, edge.Listen, roundTrip) + "/live/" + streamName + "/master.m3u8"
			load := loadtest.StartLoad(t, viewer.Options{URLs: []string{joinURL}, Viewers: 300, JoinRate: 20, PollingFraction: 0.2})
			time.Sleep(20 * time.Second)
			requireUndisturbed(t, load)
		})
	}
}

func TestFullEdgeRefusesJoinsUntilViewersLeave(t *testing.T) {
	testutil.RunInParallel(t)
	const maxViewers = 20
	edge := startEnvironment(t, environmentOptions{
		bitrateScale: 0.02, configure: func(settings *config.Cluster) { settings.Viewer.MaxViewers = maxViewers },
	}).edges[0]
	joinURL := edge.GetJoinURL(streamName)
	requireStatus(t, edge.URL+"/healthz", http.StatusOK)
	load := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{joinURL}, Viewers: maxViewers})

	retryValues := map[string]bool{}
	for range 30 {
		retryValues[requireStatus(t, joinURL, http.StatusServiceUnavailable).Header.Get("Retry-After")] = true
	}
	if retryValues[""] || len(retryValues) < 3 {
		t.Errorf("expected a jittered Retry-After on every refusal, got %v", retryValues)
	}
	if count := cluster.ReadMetric(t, edge, "segrelay_joins_refused_total"); count != 30 {
		t.Errorf("expected 30 refused joins in the metric, got %g", count)
	}
	requireStatus(t, edge.URL+"/healthz", http.StatusServiceUnavailable)
	requireStatus(t, edge.URL+"/livez", http.StatusOK)
	requireUndisturbed(t, load)

	cluster.WaitForMetric(t, metricTimeout, edge, "segrelay_viewers", func(count float64) bool { return count == 0 })
	requireStatus(t, edge.URL+"/healthz", http.StatusOK)
	requireUndisturbed(t, loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{joinURL}, Viewers: maxViewers}))
}
