package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/segrelay/segrelay/bench/internal/ingestdelay"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// createPlan runs scale plan for hostList. It contacts no host.
func createPlan(t *testing.T, hostList string, arguments ...string) (*plan, error) {
	hostsPath, directory := filepath.Join(t.TempDir(), "hosts"), t.TempDir()
	if err := os.WriteFile(hostsPath, []byte(hostList), 0o600); err != nil {
		t.Fatal(err)
	}
	command, err := kong.Must(&commandLine{}).Parse(append([]string{"plan", "--hosts", hostsPath, "--dir", directory}, arguments...))
	if err == nil {
		err = command.Run()
	}
	if err != nil {
		return nil, err
	}
	return readPlan(directory)
}

func TestFullPlanPlacesEveryNodeAndViewer(t *testing.T) {
	hostList := "\ufeff# machines\r\n\r\n"
	for index := range 140 {
		hostList += fmt.Sprintf("host%d.example %d\r\n", index, 4+4*(index%2))
	}
	p, err := createPlan(t, hostList, "--dedicated-ingest")
	if err != nil || len(p.Hosts[0].Nodes) > 0 {
		t.Fatalf("expected no node on the first host, error %v", err)
	}
	var nodeCount, viewerCount, failedCount int
	for index, host := range p.Hosts {
		hostViewerCount := 0
		for _, generator := range host.Generators {
			hostViewerCount += generator.countViewers()
			if generator.Audience == failedEdges {
				failedCount += len(generator.Edges)
			}
			if !slices.Contains(host.Nodes, generator.Edges[0]) {
				t.Errorf("%s has a generator for %s, which is elsewhere", host.Name, generator.Edges[0])
			}
		}
		if perCore := hostViewerCount / host.Cores; index >= 28 && perCore != 1785 || index < 28 && perCore != 0 || len(listTier(host, config.TierOrigin)) > 1 {
			t.Errorf("%s has %d viewers per core and the nodes %v", host.Name, perCore, host.Nodes)
		}
		nodeCount, viewerCount = nodeCount+len(host.Nodes), viewerCount+hostViewerCount
	}
	if victims := p.Phases[p.findPhase(phaseHang)].Victims; nodeCount != 974 || viewerCount != 1_200_000 || failedCount != 2 || len(victims) != 4 {
		t.Errorf("got %d nodes, %d viewers, %d failed edges and the victims %v", nodeCount, viewerCount, failedCount, victims)
	}
}

func TestInvalidHostListNamesTheLine(t *testing.T) {
	for _, hostList := range []string{"a\na", "a\nb many", "a\nb 0"} {
		if _, err := createPlan(t, hostList); err == nil || !strings.Contains(err.Error(), "hosts:2:") {
			t.Errorf("%q: expected an error for line 2, got %v", hostList, err)
		}
	}
}

func TestClockOffsetIsMeasuredWithinItsUncertainty(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	go serveClock(socket, func() time.Time { return time.Now().Add(-time.Minute) })
	clock, err := measureClockOffset(t.Context(), socket.LocalAddr().String(), time.Now().Add(10*time.Second))
	if err != nil || (clock.Offset-time.Minute).Abs() > clock.Uncertainty+time.Millisecond {
		t.Errorf("expected an offset of 1m, got %+v, error %v", clock, err)
	}
}

// buildCleanResult returns a result of p's only host that meets every target.
func buildCleanResult(p *plan) *hostResult {
	result := &hostResult{Host: p.Hosts[0].Name, Clock: []clockOffset{{}}, Phases: make([]hostUsage, len(p.Phases)), Reports: map[audience]*report.Report{}}
	for _, class := range []audience{healthyEdges, failedEdges} {
		played := report.New()
		played.Viewers, played.Joins = p.Viewers/2, int64(p.Viewers/2)
		played.Startup.Record(time.Millisecond, 1)
		for _, current := range p.Phases {
			second := &report.Measurements{}
			second.Delay.Record(100*time.Millisecond, 10)
			played.Seconds[int64(current.Start.Seconds())] = second
		}
		result.Reports[class] = played
	}
	edge := &nodeResult{Tier: config.TierEdge, Phases: make([]nodeUsage, len(p.Phases)), Totals: counters{fetchesMetric: 100, storedMetric: 100, sentMetric: 100}}
	edge.Phases[p.findPhase(phasePeak)].Counters = counters{"le:0.1": 100, "le:0.3": 100, "le:+Inf": 100}
	result.Nodes = []*nodeResult{edge}
	return result
}

func TestPlantedFaultMissesItsTarget(t *testing.T) {
	p, err := createPlan(t, "127.0.0.1", "--shields=1", "--regionals=1", "--edges=4", "--viewers=8")
	if err != nil {
		t.Fatal(err)
	}
	addDelay := func(class audience, name string, delay time.Duration) func(*hostResult) {
		return func(r *hostResult) {
			r.Reports[class].Seconds[int64(p.Phases[p.findPhase(name)].Start.Seconds())].Delay.Record(delay, 1)
		}
	}
	peakCounters := func(r *hostResult) counters { return r.Nodes[0].Phases[p.findPhase(phasePeak)].Counters }
	if actual := ingestdelay.BuildHistogram(peakCounters(buildCleanResult(p)), 30*time.Millisecond).Quantile(0.99); actual != 70*time.Millisecond {
		t.Errorf("held p99 on a clock that is 30ms ahead: expected 70ms, got %v", actual)
	}
	for expected, plant := range map[string]func(*hostResult){
		"":                           func(*hostResult) {},
		"no problem":                 func(r *hostResult) { r.Problems = []string{"edge-1 exited"} },
		"no viewer who never played": func(r *hostResult) { r.Reports[healthyEdges].Joins-- },
		"no broken promise": func(r *hostResult) {
			r.Reports[failedEdges].Violations[report.BoundedDelay] = report.Findings{Count: 1}
		},
		"no stall":                            func(r *hostResult) { r.Reports[healthyEdges].Stalls++ },
		"no node failover":                    func(r *hostResult) { peakCounters(r)[failoversMetric]++ },
		"upload to edge":                      func(r *hostResult) { peakCounters(r)["le:0.1"] = 98 },
		"delivery p99":                        addDelay(healthyEdges, phasePeak, time.Second),
		"crash: worst delay on healthy edges": addDelay(healthyEdges, phaseCrash, 3*time.Second),
		"hang: worst delay on failed edges":   addDelay(failedEdges, phaseHang, report.Infinite),
		"no node with more fetches":           func(r *hostResult) { r.Nodes[0].Totals[fetchesMetric]++ },
		"no more bodies sent":                 func(r *hostResult) { r.Nodes[0].Totals[sentMetric] += 50 },
	} {
		result := buildCleanResult(p)
		plant(result)
		run, err := mergeResults(p, []*hostResult{result})
		if err != nil {
			t.Fatal(err)
		}
		text, missCount := run.formatReport()
		if missCount != min(len(expected), 1) || expected != "" && !strings.Contains(text, "MISSED  "+expected) {
			t.Errorf("expected only %q to be missed:\n%s", expected, text)
		}
	}
}

func TestHiddenHostsLeaveNoNameOrAddress(t *testing.T) {
	p := &plan{Hosts: []hostPlan{{Name: "rack1"}, {Name: "rack12"}}}
	actual := hideHosts(p, `rack1: get a.ts from rack12:80: read 192.0.2.1:5-\u003e192.0.2.2:80`)
	if expected := `host-1: get a.ts from host-2:80: read ADDRESS:5-\u003eADDRESS:80`; actual != expected {
		t.Errorf("expected %q, got %q", expected, actual)
	}
}
