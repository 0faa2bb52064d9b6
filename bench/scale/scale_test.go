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
	"github.com/segrelay/segrelay/internal/status"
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
	hostList := "\ufeff# machines\r\n\r\nfirst.example 4 origin\r\nsecond.example 4 origin shield regional\r\n"
	for index := range 225 {
		hostList += fmt.Sprintf("host%d.example 8 edge\r\n", index)
	}
	p, err := createPlan(t, hostList)
	if err != nil {
		t.Fatal(err)
	}
	if slowHosts := p.Phases[p.findPhase(phaseSlow)].Faults; len(slowHosts) != 12 || slowHosts[0].Victim != "host0.example" {
		t.Errorf("expected 12 slow hosts from host0.example on, got %v", slowHosts)
	}
	viewerCounts := map[viewerKind]int{}
	for _, host := range p.Hosts[2:] {
		for _, generator := range host.Generators {
			if viewerCounts[generator.Kind] += generator.ViewerCount; len(host.Nodes) != 4 || !slices.Contains(host.Nodes, generator.Edge) {
				t.Errorf("%s: expected 4 edges with %s among them, got %v", host.Name, generator.Edge, host.Nodes)
			}
		}
	}
	if len(p.Hosts[0].Nodes) != 1 || len(p.Hosts[1].Nodes) != 73 || viewerCounts[kindSegments] != 900_000 || viewerCounts[kindParts] != 300_000 {
		t.Errorf("got the viewers %v and the upstream nodes %v and %v", viewerCounts, p.Hosts[0].Nodes, p.Hosts[1].Nodes)
	}
}

func TestInvalidHostListNamesTheLine(t *testing.T) {
	for _, line := range []string{"a 1", "b", "b many", "b 0", "b 1 cache"} {
		if _, err := createPlan(t, "a 1\n"+line); err == nil || !strings.Contains(err.Error(), "hosts:2:") {
			t.Errorf("%q: expected an error for line 2, got %v", line, err)
		}
	}
}

func TestBusiestNodesAndZoneFollowTheStatus(t *testing.T) {
	tree := &status.Tree{Nodes: []status.Node{{Name: "silent", Tier: config.TierEdge}}, Zones: []status.Zone{{Zone: "a", Viewers: 1}, {Zone: "b", Viewers: 2}}}
	for _, egress := range []int64{5, 9, 7} {
		tree.Nodes = append(tree.Nodes, status.Node{Name: fmt.Sprint("edge-", egress), Tier: config.TierEdge, Reporting: true, Report: &status.Report{EgressKbps: egress}})
	}
	if busiest := findBusiest(tree); busiest.Nodes[config.TierEdge].Name != "edge-9" || busiest.Zone.Zone != "b" {
		t.Errorf("expected edge-9 and zone b, got %+v", busiest)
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

// buildCleanResult returns a result that meets every target of p, as if its first host ran everything.
func buildCleanResult(p *plan) *hostResult {
	result := &hostResult{Host: p.Hosts[0].Name, Clock: []clockOffset{{}}, Phases: make([]hostUsage, len(p.Phases)), Reports: newViewerReports()}
	for _, group := range listAudiences() {
		played := result.Reports.getReport(group)
		played.Completions = int64(p.Viewers / len(listAudiences()))
		played.Startup.Record(time.Millisecond, 1)
		for _, current := range p.Phases {
			second := &report.Measurements{}
			second.Delay.Record(90*time.Millisecond, 10)
			played.Seconds[int64(current.Start.Seconds())] = second
		}
	}
	result.Faults = make([]faultRecord, len(p.Phases))
	for index := p.findPhase(phasePeak) + 1; index < len(p.Phases); index++ {
		result.Faults[index] = faultRecord{[]string{"edge-1"}, &busiestLoad{}}
	}
	result.Reports[kindParts].Displaced.Errors = 3
	result.Reports[kindParts].Displaced.Edges["edge-1"] = &report.Measurements{Counters: report.Counters{Errors: 3}}
	edge := &nodeResult{Tier: config.TierEdge, Phases: make([]nodeUsage, len(p.Phases)), Totals: counters{fetchesMetric: 100, storedMetric: 100, sentMetric: 100}}
	edge.Phases[p.findPhase(phasePeak)].Counters = counters{"le:0.1": 100, "le:0.3": 100, "le:+Inf": 100, "part le:0.09": 100, "part le:+Inf": 100}
	result.Nodes = []*nodeResult{edge}
	return result
}

func TestPlantedFaultMissesItsTarget(t *testing.T) {
	p, err := createPlan(t, "127.0.0.1 1 origin edge\n127.0.0.2 1", "--shields=0", "--regionals=0", "--edges=2", "--zones=2", "--viewers=8", "--part-share=0.5")
	if err != nil {
		t.Fatal(err)
	}
	p.Hosts = p.Hosts[:1]
	result := buildCleanResult(p)
	segments, displacedSegments, parts, displacedParts := audience{kindSegments, false}, audience{kindSegments, true}, audience{kindParts, false}, audience{kindParts, true}
	getSecond := func(group audience, phaseName string) *report.Measurements {
		return result.Reports.getReport(group).Seconds[int64(p.Phases[p.findPhase(phaseName)].Start.Seconds())]
	}
	addStall := func(group audience, phaseName string, duration time.Duration) {
		getSecond(group, phaseName).Stalls++
		getSecond(group, phaseName).StallDuration.Record(duration, 1)
	}
	addOutlier := func(group audience, delay time.Duration) {
		getSecond(group, phasePeak).Delay.Record(time.Millisecond, 500)
		getSecond(group, phasePeak).Delay.Record(delay, 1)
	}
	getPeak := func() *nodeUsage { return &result.Nodes[0].Phases[p.findPhase(phasePeak)] }
	if actual := ingestdelay.BuildHistogram(getPeak().Counters, 30*time.Millisecond).Quantile(0.99); actual != 70*time.Millisecond {
		t.Errorf("held p99 on a clock that is 30ms ahead: expected 70ms, got %v", actual)
	}
	for _, test := range []struct {
		// expected holds the beginnings of the missed targets, separated by semicolons.
		expected string
		plant    func()
	}{
		{"", func() {}},
		{"", func() { addStall(displacedParts, phaseHang, time.Second) }},
		{"no problem", func() { result.Problems = []string{"edge-1 exited"} }},
		{"no viewer who never played;peak, parts: delivery p99 ;peak, parts: delivery p99.9;crash, parts: worst;hang, parts: worst;zone, parts: worst", func() { result.Reports[kindParts].Completions-- }},
		{"no refused join", func() { result.Reports[kindSegments].Refusals++ }},
		{"no join for parts", func() { result.Reports[kindParts].Joins++ }},
		{"no step down", func() { result.Reports[kindSegments].StepDowns++ }},
		{"no failed request", func() { result.Reports[kindSegments].Displaced.Errors++ }},
		{"no wrong byte", func() { result.Reports[kindParts].Displaced.Violations[report.RightBytes] = report.Findings{Count: 1} }},
		{"startup", func() { result.Reports[kindParts].Startup.Record(1100*time.Millisecond, 1) }},
		{"no node failover", func() { getPeak().Counters[failoversMetric]++ }},
		{"before the faults: no stall", func() { addStall(parts, phaseJoin, 1) }},
		{"peak, segments: upload to edge", func() { getPeak().Counters["le:0.1"] = 98 }},
		{"peak, parts: upload to", func() { getPeak().Counters["part le:0.09"] = 98 }},
		{"peak, segments: delivery p99 ", func() { getSecond(segments, phasePeak).Delay.Record(410*time.Millisecond, 1) }},
		{"peak, parts: delivery p99 ", func() { getSecond(parts, phasePeak).PartDelay.Record(160*time.Millisecond, 1) }},
		{"peak, segments: delivery p99.9", func() { addOutlier(segments, 710*time.Millisecond) }},
		{"peak, parts: delivery p99.9", func() { addOutlier(parts, 260*time.Millisecond) }},
		{"no restart", func() { result.Nodes[0].RestartCount++ }},
		{"slow: every victim", func() { result.Faults[p.findPhase(phaseSlow)].Victims = nil }},
		{"slow, segments: no stall", func() { addStall(segments, phaseSlow, 1) }},
		{"encoder, parts: no stall", func() { getSecond(parts, phaseEncoder).Counters = report.Counters{Stalls: 1, EncoderStalls: 1} }},
		{"peak: every edge's memory", func() { getPeak().MemoryMB = 201 }},
		{"encoder: every victim", func() { result.Faults[p.findPhase(phaseEncoder)].Victims = nil }},
		{"crash, segments: worst delay", func() { getSecond(segments, phaseCrash).Delay.Record(2100*time.Millisecond, 1) }},
		{"hang, displaced parts: worst delay", func() { getSecond(displacedParts, phaseHang).PartDelay.Record(report.Infinite, 1) }},
		{"hang, segments: no stall", func() { addStall(segments, phaseHang, 1) }},
		{"hang, displaced segments: no stall", func() { addStall(displacedSegments, phaseHang, 1) }},
		{"hang, displaced parts: one stall", func() { getSecond(displacedParts, phaseHang).RepeatedStalls++ }},
		{"hang, displaced parts: one stall", func() { addStall(displacedParts, phaseHang, 1100*time.Millisecond) }},
		{"crash, displaced parts: no stall", func() { addStall(displacedParts, phaseCrash, 1) }},
		{"zone, displaced segments: no stall", func() { addStall(displacedSegments, phaseZone, 1) }},
		{"no node with more fetches", func() { result.Nodes[0].Totals[fetchesMetric]++ }},
		{"no more bodies sent", func() { result.Nodes[0].Totals[sentMetric] += 50 }},
	} {
		result = buildCleanResult(p)
		test.plant()
		run, err := mergeResults(p, []*hostResult{result})
		if err != nil {
			t.Fatal(err)
		}
		text, missCount := run.formatReport()
		expected := strings.FieldsFunc(test.expected, func(character rune) bool { return character == ';' })
		if missCount != len(expected) || slices.ContainsFunc(expected, func(target string) bool { return !strings.Contains(text, "MISSED  "+target) }) {
			t.Errorf("expected only %q to be missed:\n%s", expected, text[strings.Index(text, "== Targets"):])
		}
	}
}

func TestTracesHoldTheWorstViewersAndTheirEdgesState(t *testing.T) {
	p, err := createPlan(t, "127.0.0.1 1 origin edge\n127.0.0.2 1", "--shields=0", "--regionals=0", "--edges=10")
	if err != nil {
		t.Fatal(err)
	}
	result := buildCleanResult(p)
	edge := result.Nodes[0]
	edge.Name, edge.Address, edge.Seconds, result.Seconds = "edge-7", "a:1", timeSeries{40: {1500, 95, 0, 1, 2, 3, 4}}, timeSeries{40: {99, 60, 30}}
	requests := []report.Request{{StartMilliseconds: 40_100, DurationMilliseconds: 800, Host: "a:1", FileName: "5.ts", Status: 200}}
	// Each of 500 viewers stalls twice in the phase join.
	for index := range 1000 {
		result.Incidents = append(result.Incidents, report.Incident{Kind: report.IncidentStall, ViewerIndex: index / 2, End: time.Unix(41, 0), Duration: time.Duration(index), Requests: requests})
	}
	result.Incidents = append(result.Incidents, report.Incident{Kind: report.IncidentStall, ViewerIndex: 7, End: time.Unix(1000, 0)})
	run, err := mergeResults(p, []*hostResult{result})
	if err != nil {
		t.Fatal(err)
	}
	var viewerIndexes []int
	for _, incident := range run.incidents {
		viewerIndexes = append(viewerIndexes, incident.ViewerIndex)
	}
	if expected := []int{499, 498, 497, 496, 495, 494, 493, 492, 491, 490, 7}; !slices.Equal(viewerIndexes, expected) {
		t.Errorf("expected the incidents of the viewers %v, got %v", expected, viewerIndexes)
	}
	traces := strings.Join(strings.Fields(run.formatTraces()), " ")
	for _, expected := range []string{"40.100 800 edge-7 200 5.ts", "edge-7 40 1500 95 0 1 2 3 4 99 60 30"} {
		if !strings.Contains(traces, expected) {
			t.Errorf("expected %q in %q", expected, traces)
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
