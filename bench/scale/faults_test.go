package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

func formatHostList(edgeHostCount int) string {
	hostList := "first.example 4 origin\nsecond.example 4 origin shield regional\n"
	for index := range edgeHostCount {
		hostList += fmt.Sprintf("host%d.example 8 edge\n", index)
	}
	return hostList
}

func TestRandomFaultsHitTheirShareOfTheFleet(t *testing.T) {
	p, err := createPlan(t, formatHostList(48), "--shields=10", "--regionals=20", "--edges=100", "--segment-duration=4s", "--faults=bursts,correlated")
	testutil.Must(t, err)
	bursts, correlated := p.Phases[p.findPhase(phaseBursts)], p.Phases[p.findPhase(phaseCorrelated)]
	for instant := bursts.FaultStart; instant < bursts.FaultEnd; instant += 100 * time.Millisecond {
		throttledHosts := map[string]bool{}
		for _, fault := range bursts.Faults {
			if fault.Start <= instant && instant < fault.End {
				throttledHosts[fault.Victim] = true
			}
		}
		if len(throttledHosts) != 5 {
			t.Fatalf("at %v: expected 5 of 50 hosts to be throttled, got %v", instant, throttledHosts)
		}
	}
	victims := map[string]bool{}
	for _, fault := range correlated.Faults {
		victims[fault.Victim] = true
		if offset := fault.Start - correlated.FaultStart; offset < 0 || offset >= time.Second || strings.HasPrefix(fault.Victim, "origin") {
			t.Errorf("%+v: expected a relay within 1s after %v", fault, correlated.FaultStart)
		}
	}
	if len(victims) != 39 {
		t.Errorf("expected 39 of 130 relays to crash, got %d", len(victims))
	}
	if bursts.FaultStart%(4*time.Second) != burstOffset || correlated.FaultStart%(4*time.Second) != burstOffset {
		t.Errorf("expected the faults in the burst of a 4s segment, got %v and %v", bursts.FaultStart, correlated.FaultStart)
	}
}

func TestEdgesAndGeneratorsShareNoCore(t *testing.T) {
	hosts := []hostPlan{{Cores: 8, Tiers: []string{"edge"}, Nodes: []string{"edge-1", "edge-2"}}}
	divideCores(hosts, 0.5)
	cpus, err := divideCPUs(hosts[0], network.CPUSet{10, 11, 12, 13, 14, 15, 16, 17})
	testutil.Must(t, err)
	actual := fmt.Sprint(cpus.selectNodeCPUs(hosts[0], 0), cpus.selectNodeCPUs(hosts[0], 1), cpus.generators)
	if expected := "10,11 12,13 14,15,16,17"; actual != expected {
		t.Errorf("expected the cores %s, got %s", expected, actual)
	}
	if _, err := divideCPUs(hosts[0], network.CPUSet{0, 1}); err == nil {
		t.Error("expected an error for a host with 2 of its 8 cores")
	}
}

func TestPlantedFaultOfAFleetMissesItsTarget(t *testing.T) {
	p, err := createPlan(t, "127.0.0.1 1 origin edge\n127.0.0.2 1", "--shields=0", "--regionals=0", "--edges=2", "--zones=2",
		"--viewers=8", "--part-share=0.5", "--faults=bursts,writer,correlated,demand")
	testutil.Must(t, err)
	p.Hosts = p.Hosts[:1]
	var result *hostResult
	getSecond := func(group audience, phaseName string) *report.Measurements {
		return result.Reports.getReport(group).Seconds[int64(p.Phases[p.findPhase(phaseName)].Start.Seconds())]
	}
	setLag := func(kind viewerKind, lag time.Duration) {
		result.GeneratorLags = map[viewerKind][]report.Histogram{kind: make([]report.Histogram, len(p.Phases))}
		result.GeneratorLags[kind][p.findPhase(phaseDemand)].Record(lag, 1)
	}
	segments, displaced, parts := audience{kindSegments, false}, audience{kindSegments, true}, audience{kindParts, false}
	recovered := new(report.Measurements)
	for _, test := range []struct {
		expected string
		plant    func()
	}{
		{"", func() {}},
		{"", func() { setLag(kindSegments, 900*time.Millisecond) }},
		{"no late load generator", func() { setLag(kindSegments, 1100*time.Millisecond) }},
		{"no late load generator", func() { setLag(kindParts, 220*time.Millisecond) }},
		{"peak: the generators use", func() { result.Phases[p.findPhase(phasePeak)].GeneratorCores.addSample(1) }},
		{"bursts, segments: no stall", func() { getSecond(segments, phaseBursts).Stalls++ }},
		{"bursts, parts: stalled for", func() { getSecond(parts, phaseBursts).StallTime = time.Millisecond }},
		{"writer, displaced segments: no stall", func() { getSecond(displaced, phaseWriter).Stalls++ }},
		{"correlated, parts: no stall", func() { getSecond(parts, phaseCorrelated).Stalls++ }},
		{"correlated, displaced segments: worst", func() { getSecond(displaced, phaseCorrelated).Delay.Record(5300*time.Millisecond, 1) }},
		{"demand: the network refused", func() { result.Reports[kindExcess].Refusals = 0 }},
		{"demand, segments: no stall", func() { getSecond(segments, phaseDemand).Stalls++ }},
		{"demand, excess: no stall", func() { result.Reports[kindExcess].Counters.Stalls, result.Reports[kindExcess].FailoverStalls = 1, 1 }},
		{"no wrong byte or other broken promise of an excess", func() {
			result.Reports[kindExcess].Violations[report.RightBytes] = report.Findings{Count: 1}
		}},
		{"demand: p99 from", func() { recovered.Delay.Record(time.Second, 1) }},
	} {
		result, recovered = buildCleanResult(p), new(report.Measurements)
		for index := p.findPhase(phaseBursts); index < len(p.Phases); index++ {
			victimCount := len(p.Phases[index].Faults)
			if p.Phases[index].Name == phaseWriter {
				victimCount = 2
			}
			result.Faults[index] = faultRecord{Victims: slices.Repeat([]string{"edge-1"}, victimCount)}
		}
		result.Reports[kindExcess].Refusals = 1
		recovered.Delay.Record(90*time.Millisecond, 10)
		result.Reports[kindSegments].Seconds[int64(p.getEnd().Seconds())-1] = recovered
		test.plant()
		run, err := mergeResults(p, []*hostResult{result})
		testutil.Must(t, err)
		text, missCount := run.formatReport()
		if missCount != min(len(test.expected), 1) || missCount == 1 && !strings.Contains(text, "MISSED  "+test.expected) {
			t.Errorf("expected only %q to be missed:\n%s", test.expected, text[strings.Index(text, "== Targets"):])
		}
		if isInvalid := strings.HasPrefix(text, "THE RUN IS INVALID"); isInvalid != (test.expected == "no late load generator") {
			t.Errorf("%q: the report begins with %.60q", test.expected, text)
		}
	}
}
