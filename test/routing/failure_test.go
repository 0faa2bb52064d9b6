package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// fault is a way in which a node fails, with the limits for its viewers.
type fault struct {
	name               string
	inject             func(*localcluster.Process) error
	maxDelay, maxStall time.Duration
}

var (
	crash = fault{"Crash", func(process *localcluster.Process) error { process.Kill(); return nil }, 2 * time.Second, 0}
	hang  = fault{"Hang", (*localcluster.Process).Pause, 3 * time.Second, 0}
	drain = fault{"Drain", func(process *localcluster.Process) error { return process.Terminate(context.Background()) }, 2 * time.Second, 0}
	// partition cuts networkOptions.zoneLink. The nodes behind it keep running, and no neighbor takes their addresses.
	partition = fault{"Partition", nil, hang.maxDelay, hang.maxStall}
)

// outage is the time from a fault until its nodes are ready again.
type outage struct {
	fault
	report.Interval
}

// runOutage injects a fault into nodes, waits until viewers have left them, and brings them back.
func (n *network) runOutage(injected fault, viewers audience, nodes ...*localcluster.Node) outage {
	n.t.Helper()
	startedAt := time.Now()
	if injected.inject == nil {
		n.options.zoneLink.SetCut(true)
	} else {
		for _, node := range nodes {
			testutil.Must(n.t, injected.inject(node.Process))
		}
	}
	viewers.waitForServers(n.t, func(session report.Session) bool {
		return !slices.ContainsFunc(nodes, func(node *localcluster.Node) bool { return node.Listen == session.Server })
	})
	time.Sleep(2 * time.Second)
	if injected.inject == nil {
		n.options.zoneLink.SetCut(false)
	}
	for _, node := range nodes {
		if injected.inject == nil {
			testutil.Must(n.t, node.WaitUntilReady(n.t.Context()))
		} else if node.GetState() == localcluster.StateStopped {
			cluster.Restart(n.t, node.Process)
		} else {
			testutil.Must(n.t, errors.Join(node.Resume(), node.WaitUntilReady(n.t.Context())))
		}
	}
	return outage{injected, report.Interval{Start: startedAt, End: time.Now()}}
}

// checkOutages stops viewers, and applies each outage's limits to the segments and stalls in it. Those of a crash apply in between.
func checkOutages(t *testing.T, viewers audience, outages ...outage) {
	t.Helper()
	findOutage := func(moment time.Time) outage {
		for _, candidate := range outages {
			// A delay belongs to the whole second in which the upload began.
			if moment.After(candidate.Start.Add(-2*time.Second)) && moment.Before(candidate.End) {
				return candidate
			}
		}
		return outage{fault: fault{name: "None", maxDelay: crash.maxDelay}}
	}
	worstDelays := map[string]time.Duration{}
	for _, result := range viewers.stopAndCheck(t, hang.maxDelay) {
		for second, measured := range result.Seconds {
			during, delay := findOutage(time.Unix(second, 0)), measured.Delay.Max()
			if worstDelays[during.name] = max(worstDelays[during.name], delay); delay > during.maxDelay {
				t.Errorf("fault %s, %v: expected a delay of at most %v, got %v", during.name, during.Interval, during.maxDelay, delay)
			}
		}
	}
	t.Logf("result: worst delay by fault %v", worstDelays)
	if t.Failed() {
		t.Logf("session with the worst delay: %+v", slices.MaxFunc(viewers.listSessions(), func(a, b report.Session) int { return cmp.Compare(a.MaxDelay, b.MaxDelay) }))
	}
	for _, session := range viewers.listSessions() {
		for index, stall := range session.Stalls {
			if during := findOutage(stall.Start); stall.Duration() > during.maxStall || index > 0 && session.Stalls[index-1].Start.After(during.Start) {
				t.Fatalf("fault %s, %v: expected at most one stall of %v, got %+v", during.name, during.Interval, during.maxStall, session)
			}
		}
	}
}

func TestFullEdgesFailInTurnWhileClientsWait(t *testing.T) {
	testutil.RunInParallel(t)
	for name, options := range map[string]networkOptions{
		"OneZone":    {zones: []string{""}, edgesPerZone: 4, maxViewers: testutil.SelectByMode(30, 200)},
		"ThreeZones": {zones: []string{"a", "b", "c"}, edgesPerZone: 7, maxViewers: 40},
	} {
		t.Run(name, func(t *testing.T) {
			if len(options.zones) > 1 {
				testutil.RequireLongMode(t)
			}
			n := startNetwork(t, options)
			viewers := append(n.fillEdges(), n.startWaitingClients())
			faults := testutil.SelectByMode([]fault{crash, crash, crash, hang}, slices.Repeat([]fault{crash, hang, drain}, 7)[:20])
			var outages []outage
			for index, injected := range faults {
				outages = append(outages, n.runOutage(injected, viewers, n.edges[index%len(n.edges)]))
				time.Sleep(testutil.SelectByMode(2*time.Second, 7*time.Second))
			}
			checkOutages(t, viewers, outages...)
		})
	}
}

// waitForZoneVerdict waits until segrelay status gives expected as its answer about the largest zone.
func (n *network) waitForZoneVerdict(expected string) {
	n.t.Helper()
	testutil.WaitUntil(n.t, waitTimeout, func() error {
		output, _ := exec.Command(n.edges[0].Binary, "status", "--config", n.ConfigPath).CombinedOutput() // Problems make the exit code 1.
		if !strings.Contains(string(output), "can absorb its largest zone: "+expected) {
			return fmt.Errorf("expected the answer %q in\n%s", expected, output)
		}
		return nil
	})
}

func TestViewersOfALostZoneContinueElsewhereAndReturn(t *testing.T) {
	testutil.RunInParallel(t)
	for _, injected := range []fault{crash, hang} {
		t.Run(injected.name, func(t *testing.T) {
			checkZoneLoss(t, injected, nil)
		})
	}
}

func TestViewersOfAZoneThatIsCutOffContinueElsewhereAndReturn(t *testing.T) {
	testutil.RequireLongMode(t)
	networktest.RunWithZoneLink(t, "eu/paris", func(link *networktest.ZoneLink) { checkZoneLoss(t, partition, link) })
}

func checkZoneLoss(t *testing.T, injected fault, link *networktest.ZoneLink) {
	n := startNetwork(t, networkOptions{
		zones: []string{"eu/paris", "eu/rome", "us/east"}, edgesPerZone: testutil.SelectByMode(2, 4), maxViewers: testutil.SelectByMode(20, 100),
		hasHostNames: true, zoneLink: link, configure: func(settings *config.Cluster) { settings.Routing.Reserve = config.ReserveZone },
	})
	viewers := n.fillEdges()
	waiting := audience{n.startWaitingClients()}
	defer func() { t.Logf("result: %d waiting clients were admitted", len(waiting.listSessions())) }()
	n.waitForZoneVerdict("yes")
	var losses []outage
	for range 2 { // The second loss meets sessions that have returned.
		loss := n.runOutage(injected, viewers, n.listZoneNodes("eu/paris")...)
		viewers.waitForServers(t, func(session report.Session) bool { return n.findZone(session.Server) == n.findZone(session.Edge) })
		t.Logf("result: every viewer was back %v after its zone", time.Since(loss.End).Round(100*time.Millisecond))
		losses = append(losses, loss)
		time.Sleep(2 * time.Second)
	}
	checkOutages(t, viewers, losses...)
	for _, session := range viewers.listSessions() {
		if n.findZone(session.Edge) != "eu/paris" && len(session.Moves)+len(session.Stalls)+len(session.Failures) > 0 {
			t.Fatalf("expected a viewer of another zone to notice nothing, got %+v", session)
		}
	}
}
