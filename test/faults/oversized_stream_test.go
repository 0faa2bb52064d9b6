package faults

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

const smallStreamName = "studio"

// startOversizedStream returns two edges that follow only a stream with twice the rate of their links, and are isolated for it.
func startOversizedStream(t *testing.T, scale float64) (*broadcast, []*localcluster.Node) {
	b := startTree(t, config.TierSizes{Origins: 1, Edges: 2}, &networktest.PeerLinks{})
	edges, limit := b.cluster.ListNodes(config.TierEdge), networktest.Condition{BytesPerSecond: int(700_000 * scale)}
	for _, edge := range edges {
		b.links.SetConditions(edge.Name, limit, limit)
	}
	b.startEncoder(encoder.Options{BitrateScale: scale})
	loadtest.StartEncoder(t, encoder.Options{URL: b.publisher.URL + "/ingest", Streams: []string{smallStreamName}, BitrateScale: 0.01, InitialSegments: 3})
	for _, edge := range edges {
		waitForStatus(t, edge.GetJoinURL(streamName), http.StatusServiceUnavailable)
	}
	return b, edges
}

func TestEdgesThatFollowOnlyAnOversizedStreamStayHealthy(t *testing.T) {
	testutil.RequireLongMode(t)
	b, edges := startOversizedStream(t, 10)
	time.Sleep(10 * time.Second)
	for index := range 50 {
		response, err := client.SendRequest(http.MethodGet, edges[index%2].URL+"/livez", nil)
		testutil.Must(t, err)
		if response.StatusCode != http.StatusOK {
			t.Fatalf("health check %d: status %d, expected 200:\n%s", index, response.StatusCode, edges[index%2].ReadLog())
		}
		time.Sleep(200 * time.Millisecond)
	}
	start := time.Now()
	waitForStatus(t, edges[0].GetJoinURL(smallStreamName), http.StatusOK)
	t.Logf("the first join of %s took %v", smallStreamName, time.Since(start))
	b.load = loadtest.StartPlaying(t, time.Minute, b.newViewerOptions(10, smallStreamName))
	time.Sleep(15 * time.Second)
	t.Log("worst delivery delay", b.stopViewers(start))
}

// The sockets of the throttled link hold several seconds of the oversized stream.
func TestSmallStreamIsServedBehindTheQueueOfAnOversizedOne(t *testing.T) {
	testutil.RunInParallel(t)
	_, edges := startOversizedStream(t, 1)
	response, err := client.SendRequest(http.MethodGet, edges[0].GetJoinURL(smallStreamName), nil)
	testutil.Must(t, err)
	var violation error
	if response.StatusCode != http.StatusOK {
		violation = fmt.Errorf("the join of %s got status %d, expected 200", smallStreamName, response.StatusCode)
	}
	testutil.ExpectIntermittentFailure(t, "K25", violation, func() error {
		if retryAfter := response.Header.Get("Retry-After"); response.StatusCode != http.StatusServiceUnavailable || retryAfter == "" {
			return fmt.Errorf("expected 503 with Retry-After, got status %d and Retry-After %q", response.StatusCode, retryAfter)
		}
		return nil
	})
}
