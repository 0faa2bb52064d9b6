package admission

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func countViewers(t *testing.T, edge *localcluster.Node) int {
	return int(cluster.ReadMetric(t, edge, "segrelay_viewers"))
}

// waitForSiblings waits until the first of edges has a healthy report of each. Until then it rightly
// leaves those that are still starting out of its backups.
func waitForSiblings(t *testing.T, edges []*localcluster.Node) {
	t.Helper()
	locations := map[string]bool{}
	testutil.WaitUntil(t, 30*time.Second, func() error {
		for range edges {
			// Under another name, the edge redirects to itself too instead of admitting the request.
			entryURL := strings.Replace(edges[0].URL, "127.0.0.1", "localhost", 1) + "/join/" + streamName + ".m3u8"
			if location := fetchURL(t, entryURL).Header.Get("Location"); location != "" {
				locations[location] = true
			}
		}
		if len(locations) < len(edges) {
			return fmt.Errorf("expected /join to select %d edges, got %v", len(edges), locations)
		}
		return nil
	})
}

func TestViewersOfALostEdgeSpreadOverFullEdges(t *testing.T) {
	testutil.RunInParallel(t)
	faults := []struct {
		name     string
		inject   func(*localcluster.Node) error
		maxDelay time.Duration
		// maxErrors is the number of failed requests per viewer of the lost edge.
		maxErrors int64
	}{
		{"Killed", func(edge *localcluster.Node) error { edge.Kill(); return nil }, 2 * time.Second, 1},
		{"Paused", func(edge *localcluster.Node) error { return edge.Pause() }, 3 * time.Second, 1},
		{"Drained", func(edge *localcluster.Node) error {
			ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
			defer cancel()
			return edge.Terminate(ctx)
		}, 2 * time.Second, 0},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			testutil.RunInParallel(t)
			maxViewers := testutil.SelectByMode(30, 600)
			e := startEnvironment(t, environmentOptions{
				sizes: config.TierSizes{Origins: 1, Regionals: 3, Edges: 4}, bitrateScale: testutil.SelectByMode(0.02, 1),
				configure: func(settings *config.Cluster) { settings.Viewer.MaxViewers = maxViewers },
			})
			waitForSiblings(t, e.edges)
			var joinURLs []string
			for _, edge := range e.edges {
				joinURLs = append(joinURLs, edge.GetJoinURL(streamName))
			}
			load := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: joinURLs, Viewers: len(e.edges) * maxViewers})
			time.Sleep(2 * time.Second)
			for _, joinURL := range joinURLs {
				requireStatus(t, joinURL, http.StatusServiceUnavailable)
			}

			testutil.Must(t, fault.inject(e.edges[0]))
			time.Sleep(testutil.SelectByMode(5*time.Second, 10*time.Second))
			for _, edge := range e.edges[1:] {
				gained, share := countViewers(t, edge)-maxViewers, maxViewers/3
				t.Logf("%s gained %d viewers", edge.Name, gained)
				if gained < share*9/10 || gained > share*11/10 {
					t.Errorf("expected %s to gain about %d viewers, got %d", edge.Name, share, gained)
				}
			}
			report := requireUndisturbed(t, load)
			if report.Delay.Max() > fault.maxDelay || report.Errors > fault.maxErrors*int64(maxViewers) {
				t.Errorf("expected a delay of at most %v and %d errors per moved viewer, got\n%v", fault.maxDelay, fault.maxErrors, report)
			}
		})
	}
}

func TestLateViewersLeaveAnEdgeWhoseLinkDegrades(t *testing.T) {
	testutil.RunInParallel(t)
	viewerCount, scale := testutil.SelectByMode(30, 100), testutil.SelectByMode(0.1, 1)
	demand := float64(viewerCount) * referenceBitsPerSecond * scale
	e := startEnvironment(t, environmentOptions{sizes: config.TierSizes{Origins: 1, Edges: 3}, bitrateScale: scale})
	proxyURL, limiter := startShapingProxy(t, e.edges[0].Listen, 5*demand)
	load := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{proxyURL + "/live/" + streamName + "/master.m3u8"}, Viewers: viewerCount})
	time.Sleep(3 * time.Second)
	limiter.SetLimit(rate.Limit(0.7 * demand / 8))
	time.Sleep(12 * time.Second)
	movedCount := countViewers(t, e.edges[1]) + countViewers(t, e.edges[2])
	t.Logf("result: %d of %d viewers moved", movedCount, viewerCount)
	if report := load.Stop(); movedCount == 0 || report.Delay.Max() > 4*time.Second || report.Errors != 0 {
		t.Errorf("expected viewers to move without an error and with a delay of at most 4 s, got %d and\n%v", movedCount, report)
	} else {
		t.Logf("result: %d stalls, delay %v", report.Stalls, report.Delay)
	}
}

func TestJoinEvensOutTheAudienceAndAvoidsDeadAndFullEdges(t *testing.T) {
	testutil.RunInParallel(t)
	maxViewers := testutil.SelectByMode(40, 400)
	e := startEnvironment(t, environmentOptions{
		sizes: config.TierSizes{Origins: 1, Regionals: 2, Edges: 5}, bitrateScale: 0.02,
		configure: func(settings *config.Cluster) { settings.Viewer.MaxViewers = maxViewers },
	})
	full, halfFull, paused := e.edges[0], e.edges[1], e.edges[4]
	entryURL := full.URL + "/join/" + streamName + ".m3u8"
	skewed := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{
		URLs: []string{full.GetJoinURL(streamName), halfFull.GetJoinURL(streamName)}, Weights: []float64{2, 1}, Viewers: maxViewers * 3 / 2,
	})
	if location := requireStatus(t, entryURL+"?token=abc", http.StatusFound).Header.Get("Location"); !strings.Contains(location, "/master.m3u8?token=abc&segrelay-via=") {
		t.Errorf("expected the redirect to keep the query, got %q", location)
	}
	testutil.Must(t, paused.Pause())
	time.Sleep(2 * time.Second)

	// These viewers bring the three edges with room to three quarters of their limit.
	redirected := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{entryURL}, Viewers: maxViewers * 7 / 4})
	for _, edge := range e.edges[1:4] {
		if count, expected := countViewers(t, edge), maxViewers*3/4; count < expected*9/10 || count > expected*11/10 {
			t.Errorf("expected about %d viewers on %s, got %d", expected, edge.Name, count)
		}
	}
	time.Sleep(2 * time.Second)
	remaining := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{entryURL}, Viewers: maxViewers * 3 / 4})
	if requireStatus(t, entryURL, http.StatusServiceUnavailable).Header.Get("Retry-After") == "" {
		t.Error("expected Retry-After when every edge is full or dead")
	}
	for _, load := range []*viewer.Load{skewed, redirected, remaining} {
		if report := requireUndisturbed(t, load); report.Errors != 0 {
			t.Errorf("expected no failed request, got\n%v", report)
		}
	}
}
