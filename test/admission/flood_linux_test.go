package admission

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// startOneCoreEdge returns an edge for plain HTTP that 800 viewers are playing, and the command prefix for the other cores.
func startOneCoreEdge(t *testing.T) (edge *localcluster.Node, watching *viewer.Load, otherCores []string) {
	testutil.RequireLongMode(t)
	cores := listCores(t)
	if len(cores) < 6 {
		t.Skipf("expected at least 6 cores, got %d", len(cores))
	}
	edge = startEnvironment(t, environmentOptions{prepare: func(testCluster *localcluster.Cluster) {
		testCluster.GetNode("edge-1").CommandPrefix = pinToCores(t, cores[1:2])
	}}).edges[0]
	watching = loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{edge.GetJoinURL(streamName)}, Viewers: 800})
	time.Sleep(8 * time.Second)
	return edge, watching, pinToCores(t, cores[2:])
}

func TestFloodOfJoinsCostsNoAdmittedViewerASegment(t *testing.T) {
	for name, flag := range map[string]string{"HonouringRetryAfter": "--ignore-retry-after=false", "RetryingWithoutPause": "--ignore-retry-after"} {
		t.Run(name, func(t *testing.T) {
			edge, watching, otherCores := startOneCoreEdge(t)
			flood := runLoadProcess(t, otherCores, edge.GetJoinURL(streamName), "--viewers=15000", "--join-rate=15000", "--duration=35s", flag)
			t.Logf("result: %d of 15000 admitted, %d refusals, %d step-downs, %d stalls, delay %v", flood.Joins, flood.Refusals, flood.StepDowns, flood.Stalls, flood.Delay)
			if err := flood.Err(); err != nil || flood.Stalls != 0 {
				t.Errorf("expected no violation and no stall, got %v\n%v", err, flood)
			}
			requireUndisturbed(t, watching)
		})
	}
}

func TestRequestsWithoutASessionTakeNobodysRoom(t *testing.T) {
	edge, watching, _ := startOneCoreEdge(t)
	roomBefore := cluster.ReadMetric(t, edge, "segrelay_join_headroom")
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer func() { cancel(); group.Wait() }()
	checks := repeatRequest(ctx, &group, edge.URL+"/healthz", 200)
	repeatRequest(ctx, &group, edge.URL+"/live/"+streamName+"/s/invalid/720p/index.m3u8", 500)
	time.Sleep(10 * time.Second)
	roomDuring := cluster.ReadMetric(t, edge, "segrelay_join_headroom")
	requireUndisturbed(t, loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{edge.GetJoinURL(streamName)}, Viewers: 400}))
	requireUndisturbed(t, watching)
	// The measured capacity varies by a fifth on its own.
	if t.Logf("result: room for %.0f joins before and %.0f during %v", roomBefore, roomDuring, checks); roomDuring < 0.7*roomBefore {
		t.Error("expected the room to stay")
	}
}
