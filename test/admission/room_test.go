package admission

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// audienceMix is an audience and an encoder that could mislead a measurement of the capacity.
type audienceMix struct {
	name        string
	audience    viewer.Options
	environment environmentOptions
}

func listAudienceMixes() []audienceMix {
	const partDuration = 200 * time.Millisecond
	return []audienceMix{
		{name: "Plain", environment: environmentOptions{sizeVariation: 0.2}},
		{"SlowPollingSwitching", viewer.Options{SlowFraction: 0.3, PollingFraction: 0.3, SwitchInterval: 8 * time.Second}, environmentOptions{sizeVariation: 0.5}},
		{"AllSlow", viewer.Options{SlowFraction: 1, SlowBitsPerSecond: 2_000_000, SwitchInterval: 8 * time.Second}, environmentOptions{sizeVariation: 0.5}},
		{"StillPicturePolling", viewer.Options{PollingFraction: 0.7, SlowFraction: 0.1}, environmentOptions{bitrateFraction: 0.1, sizeVariation: 0.5}},
		{
			"Everything", viewer.Options{SlowFraction: 0.2, PollingFraction: 0.2, LowLatencyFraction: 0.25, SwitchInterval: 10 * time.Second, SessionDuration: time.Minute},
			environmentOptions{partDuration: partDuration, sizeVariation: 0.5},
		},
	}
}

// route is a way from the viewers to the edge.
type route struct {
	name string
	// isLoopback routes bypass the household lines. With hasProxy, they lead through a proxy that adds a round trip of 30 ms.
	isLoopback, hasProxy bool
}

// startMatchOnRoute returns a match whose viewers take route.
func startMatchOnRoute(t *testing.T, path *network.Path, route route, options environmentOptions) *match {
	if !route.isLoopback {
		return startMatch(t, path, options)
	}
	configure := options.configure
	options.configure = func(settings *config.Cluster) {
		node := &settings.Nodes[len(settings.Nodes)-1]
		_, port, _ := net.SplitHostPort(node.Listen) // The address was generated.
		node.Listen = net.JoinHostPort("127.0.0.1", port)
		if node.URL = "https://" + node.Listen; configure != nil {
			configure(settings)
		}
	}
	m := startMatch(t, path, options)
	joinURL := m.edges[0].GetJoinURL(streamName)
	if route.hasProxy {
		joinURL = "https" + startDelayingProxy(t, m.edges[0].Listen, 30*time.Millisecond)[len("http"):] + "/live/" + streamName + "/master.m3u8"
	}
	m.startLoad = func(audience viewer.Options) *viewer.Load {
		audience.URLs, audience.HTTP2, audience.TLS = []string{joinURL}, true, &tls.Config{InsecureSkipVerify: true}
		return loadtest.StartLoad(t, audience)
	}
	return m
}

// TestEdgeBelowHalfOfItsCapacityLimitsNobody offers 48% of the capacity for as many polling viewers and viewers of parts, with no limit configured. A competing process takes
// most of the CPU, or a fifth of it beside the link. It needs 6 idle cores and takes 7 minutes for each subtest.
func TestEdgeBelowHalfOfItsCapacityLimitsNobody(t *testing.T) {
	testutil.RequireLongMode(t)
	link, cpu := listBottlenecks()[0], listBottlenecks()[1]
	link.edge.CPUShare = 0.8
	for _, test := range []struct {
		bottleneck bottleneck
		route      route
	}{{link, route{name: "Household"}}, {cpu, route{name: "Household"}}, {cpu, route{"Loopback", true, false}}, {cpu, route{"Proxy", true, true}}} {
		t.Run(test.bottleneck.name+test.route.name, func(t *testing.T) {
			networktest.Run(t, network.Options{Edges: []network.EdgeOptions{test.bottleneck.edge}}, func(path *network.Path) {
				for _, mix := range listAudienceMixes() {
					runSelected(t, mix.name, func(t *testing.T) {
						capacity := measureColdCapacity(t, path, test.route, mix, 2*test.bottleneck.rampRate)
						mix.audience.Viewers, mix.audience.JoinRate = capacity*48/100, test.bottleneck.joinRate
						requireNobodyLimited(t, startMatchOnRoute(t, path, test.route, mix.environment), mix.audience)
					})
				}
			})
		})
	}
}

// TestEdgeLimitsNobodyForTheirOwnSlowLines has lines that queue and lose packets, as a full shared link would.
func TestEdgeLimitsNobodyForTheirOwnSlowLines(t *testing.T) {
	testutil.RequireLongMode(t)
	for name, lines := range map[string]emulator.Profile{
		"Harsh":    network.HarshLines,
		"Mobile":   {MedianRoundTrip: 60 * time.Millisecond, MedianBitsPerSecond: 5e6, MinimumBitsPerSecond: 5e5, LossProbability: 0.01},
		"VerySlow": {MedianRoundTrip: 100 * time.Millisecond, MedianBitsPerSecond: 1.2e6, MinimumBitsPerSecond: 2e5, LossProbability: 0.002},
	} {
		t.Run(name, func(t *testing.T) {
			networktest.Run(t, network.Options{Lines: lines, Edges: []network.EdgeOptions{{CPUCount: 2}}}, func(path *network.Path) {
				audience := viewer.Options{Viewers: 300, JoinRate: 250, PollingFraction: 0.3, SwitchInterval: 8 * time.Second, MaxDelay: time.Second}
				m := startMatch(t, path, environmentOptions{sizeVariation: 0.5})
				load := m.addViewers(audience)
				time.Sleep(25 * time.Second)
				progress := load.Progress()
				t.Logf("result: %d refusals, %d held switches, %d step-downs", progress.Refusals, progress.SwitchesRefused, progress.StepDowns)
				if progress.Joins < int64(audience.Viewers/2) {
					t.Errorf("expected most viewers to start, got %d", progress.Joins)
				}
				sessions := load.ListSessions()
				if len(sessions) != audience.Viewers || slices.ContainsFunc(sessions, func(session report.Session) bool { return session.Server == "" }) {
					t.Error("expected every viewer to be admitted")
				}
				// A slower line can need over 25 s for the handshake, two playlists and a segment of 9 Mbit.
				capable := slices.DeleteFunc(slices.Clone(sessions), func(session report.Session) bool { return lines.DrawLine(session.Index).BitsPerSecond < 1e6 })
				if waiting := slices.DeleteFunc(slices.Clone(capable), report.Session.HasStarted); len(waiting) > len(capable)/10 {
					t.Errorf("expected nearly all of the %d viewers on lines of 1 Mbit/s or more to start, got %d who did not", len(capable), len(waiting))
				}
				// Only the last joins of the surge can outrun the evidence of room, and their first retry must succeed.
				isRefusedAgain := func(session report.Session) bool { return session.Refusals > 1 }
				if slices.ContainsFunc(sessions, isRefusedAgain) {
					t.Errorf("expected no viewer to be refused twice, got %d refusals", progress.Refusals)
				} else if progress.Refusals > 0 {
					testutil.ExpectIntermittentFailure(t, "K27", fmt.Errorf("expected no refusal, got %d", progress.Refusals),
						testutil.BoundAtMost("the refusals", progress.Refusals, int64(audience.Viewers/10)))
				}
				if cmp.Or(progress.SwitchesRefused, progress.StepDowns) != 0 {
					t.Error("expected every rendition to be admitted")
				}
			})
		})
	}
}

// requireNobodyLimited plays audience for 25 s.
func requireNobodyLimited(t *testing.T, m *match, audience viewer.Options) {
	load := m.addViewers(audience)
	var peakUtilization float64
	for range 25 {
		time.Sleep(time.Second)
		peakUtilization = max(peakUtilization, cluster.ReadMetric(t, m.edges[0], "segrelay_viewer_utilization_ratio"))
	}
	fallbackCount := cluster.ReadMetric(t, m.edges[0], "segrelay_latency_fallbacks_total")
	final := load.Stop()
	t.Logf("result: %d viewers, %d refusals, %d held switches, %d step-downs, %g without parts, %d stalls, peak utilization %.2f, startup p50 %v, delay p99 %v",
		audience.Viewers, final.Refusals, final.SwitchesRefused, final.StepDowns, fallbackCount, final.Stalls, peakUtilization,
		final.Startup.Quantile(0.5), final.Delay.Quantile(0.99))
	if final.Joins < int64(audience.Viewers) {
		t.Errorf("expected %d viewers to start, got %d", audience.Viewers, final.Joins)
	}
	if err := final.Err(); err != nil || cmp.Or(final.Refusals, final.SwitchesRefused, final.StepDowns, int64(fallbackCount)) != 0 {
		t.Errorf("expected every join, rendition and request for parts to be admitted, and no violation, got %v", err)
	}
}

// TestNineIdleEdgesAdmitAnAudienceWithSlowReaders needs 8 idle cores.
func TestNineIdleEdgesAdmitAnAudienceWithSlowReaders(t *testing.T) {
	testutil.RequireLongMode(t)
	const viewerCount, bitrateScale = 17_300, 0.1
	e := startEnvironment(t, environmentOptions{sizes: config.TierSizes{Origins: 1, Edges: 9}, bitrateScale: bitrateScale, sizeVariation: 0.5})
	audience := viewer.Options{
		Viewers: viewerCount, SlowFraction: 0.28, SlowBitsPerSecond: 2_000_000 * bitrateScale, PollingFraction: 0.3, SwitchInterval: 20 * time.Second,
	}
	for _, edge := range e.edges {
		audience.URLs = append(audience.URLs, edge.GetJoinURL(streamName))
	}
	load := loadtest.StartLoad(t, audience)
	time.Sleep(35 * time.Second)
	final := load.Stop()
	t.Logf("result: %d never admitted, %d refusals, %d held switches, %d step-downs, %d stalls, startup %v",
		final.NeverStarted, final.Refusals, final.SwitchesRefused, final.StepDowns, final.Stalls, final.Startup)
	if err := final.Err(); err != nil || cmp.Or(final.NeverStarted, final.Refusals, final.SwitchesRefused, final.StepDowns) != 0 {
		t.Errorf("expected every join and rendition to be admitted, and no violation, got %v", err)
	}
}
