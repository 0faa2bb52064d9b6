package routing

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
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
	emulated "github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// household is one zone of edges without a configured limit, whose viewers use the household path.
type household struct {
	t     *testing.T
	path  *emulated.Path
	edges []*localcluster.Node
	// viewerCount is the number of lines in use.
	viewerCount int
	viewers     audience
	stallCount  atomic.Int64
}

func startHousehold(t *testing.T, path *emulated.Path, bitrateScale float64) *household {
	testCluster := networktest.CreateCluster(t, path, localcluster.Options{
		Sizes:     config.TierSizes{Origins: 1},
		Configure: func(settings *config.Cluster) { settings.Streams = []config.Stream{{Name: streamName, Prewarm: true}} },
	})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	testutil.Must(t, testCluster.StartNodes(ctx))
	loadtest.StartEncoder(t, encoder.Options{
		URL: cluster.StartPublisher(t, testCluster).URL + "/ingest", Streams: []string{streamName}, BitrateScale: bitrateScale, SizeVariation: 0.2, InitialSegments: 4,
	})
	h := &household{t: t, path: path, edges: testCluster.ListNodes(config.TierEdge)}
	for _, edge := range h.edges {
		cluster.WaitForMetric(t, waitTimeout, edge, "segrelay_segments_stored_total", func(count float64) bool { return count >= 20 })
	}
	return h
}

// addViewers starts viewerCount viewers within duration. Half of them keep the target of a redirect, and half
// request the original URL again for every reload, as most players do.
func (h *household) addViewers(viewerCount int, duration time.Duration, urls []string) {
	for _, forgetsRedirects := range []bool{false, true} {
		h.viewers = append(h.viewers, loadtest.StartLoad(h.t, networktest.ConfigureViewers(viewer.Options{
			URLs: urls, Viewers: viewerCount / 2, JoinRate: float64(viewerCount/2) / duration.Seconds(), FirstIndex: h.viewerCount, ForgetRedirects: forgetsRedirects,
			OnIncident: h.logStall,
		})))
		h.viewerCount += viewerCount / 2
	}
}

// logStall logs the requests that preceded each of the first stalls.
func (h *household) logStall(incident report.Incident) {
	if incident.Kind == report.IncidentStall && h.stallCount.Add(1) <= 5 {
		h.t.Logf("stall of %v until %s after %v", incident.Duration, incident.End.Format("15:04:05.000"), incident.Requests)
	}
}

func (h *household) listEntryURLs() (urls []string) {
	for _, edge := range h.edges {
		urls = append(urls, formatEntryURL(edge))
	}
	return urls
}

// describeEdges returns each edge's viewers and utilization.
func (h *household) describeEdges() (text string) {
	for _, edge := range h.edges {
		text += fmt.Sprintf(" %.0f at %.2f;", cluster.ReadMetric(h.t, edge, "segrelay_viewers"), cluster.ReadMetric(h.t, edge, "segrelay_viewer_utilization_ratio"))
	}
	return text
}

// householdResult describes all viewers of a household.
type householdResult struct {
	*report.Report
	startedCount, movedCount, maxMoveCount, steppedDownCount, stallCount int
	// refusedSessionCount is the number of watching viewers who got 503.
	refusedSessionCount int
	stallTime           time.Duration
}

func (r householdResult) String() string {
	return fmt.Sprintf("%d of %d started, %d refusals, %d stalls of %v in all, %d moved (at most %d times), %d stepped down, %d got 503, %d errors, startup %v",
		r.startedCount, r.Viewers, r.Refusals, r.stallCount, r.stallTime.Round(time.Millisecond), r.movedCount, r.maxMoveCount, r.steppedDownCount, r.refusedSessionCount, r.Errors, r.Startup)
}

// stopViewers ends the loads. A buffer that is empty at that time counts as a stall.
func (h *household) stopViewers() householdResult {
	h.t.Logf("at the end:%s", h.describeEdges())
	result, now := householdResult{Report: report.New()}, time.Now()
	for _, session := range h.viewers.listSessions() {
		result.startedCount, result.maxMoveCount = result.startedCount+1, max(result.maxMoveCount, len(session.Moves))
		if len(session.Moves) > 1 && result.maxMoveCount == len(session.Moves) {
			h.t.Logf("viewer %d made the moves %+v", session.Index, session.Moves)
		}
		result.movedCount, result.steppedDownCount = result.movedCount+min(len(session.Moves), 1), result.steppedDownCount+min(len(session.StepDowns), 1)
		if slices.ContainsFunc(session.Failures, func(failure report.Failure) bool { return failure.Status == http.StatusServiceUnavailable }) {
			result.refusedSessionCount++
		}
		for _, stall := range append(slices.Clone(session.Stalls), report.Interval{Start: session.BufferEnd, End: now}) {
			if stall.Duration() > 0 {
				result.stallCount, result.stallTime = result.stallCount+1, result.stallTime+stall.Duration()
			}
		}
	}
	for _, load := range h.viewers {
		result.Merge(load.Stop())
	}
	if h.t.Logf("result: %v", result); result.Errors > 0 {
		h.t.Logf("errors: %v", result.ErrorMessages)
	}
	return result
}

// isUndisturbed reports whether every viewer started without a refusal, and played without a stall or a broken promise.
func (r householdResult) isUndisturbed() bool {
	return r.startedCount == r.Viewers && r.Refusals == 0 && r.stallCount == 0 && r.Err() == nil
}
