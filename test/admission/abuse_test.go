package admission

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// TestMisbehavingClientsCostViewersNothing runs every kind of misbehaving client at once, beside
// viewers who are watching and viewers who join later.
func TestMisbehavingClientsCostViewersNothing(t *testing.T) {
	viewerCount, clientCount := testutil.SelectByMode(20, 1000), testutil.SelectByMode(30, 500)
	edge := startEnvironment(t, environmentOptions{bitrateScale: testutil.SelectByMode(0.5, 1)}).edges[0]
	joinURLs := []string{edge.GetJoinURL(streamName)}
	watching := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: joinURLs, Viewers: viewerCount})
	variants := listURIs(t, joinURLs[0])
	segmentURLs := listURIs(t, variants[0])
	sharedURL := segmentURLs[len(segmentURLs)-1]
	token := strings.Split(sharedURL, "/")[6]
	forgedURL := strings.Replace(sharedURL, token, token[:len(token)-8]+"AAAAAAAA", 1)

	openConnection := func(request string) {
		connection, err := net.Dial("tcp", edge.Listen)
		testutil.Must(t, err)
		t.Cleanup(func() { connection.Close() })
		_, _ = io.WriteString(connection, request) // The edge may close the connection before the end.
	}
	for range clientCount {
		openConnection("")
		openConnection("GET /live/final/master.m3u8 HTTP/1.1\r\nHost: edge\r\nX-Unfinished: ")
		openConnection("GET /healthz HTTP/1.1\r\nHost: edge\r\nCookie: " + strings.Repeat("a", 64<<10) + "\r\n\r\n")
		// A session that requests segments and never reads them.
		ownURLs := listURIs(t, listURIs(t, joinURLs[0])[0])
		openConnection(strings.Repeat("GET "+strings.TrimPrefix(ownURLs[len(ownURLs)-1], edge.URL)+" HTTP/1.1\r\nHost: edge\r\n\r\n", 4))
	}
	crawling := loadtest.StartLoad(t, viewer.Options{URLs: joinURLs, Viewers: clientCount, SlowFraction: 1, SlowBitsPerSecond: 100_000})

	duration := testutil.SelectByMode(6*time.Second, 30*time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var group sync.WaitGroup
	crowd, forgers := repeatRequest(ctx, &group, sharedURL, clientCount), repeatRequest(ctx, &group, forgedURL, clientCount)
	time.Sleep(duration / 2)
	joining := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: joinURLs, Viewers: viewerCount / 4})
	group.Wait()
	residentBytes := cluster.ReadMetric(t, edge, "process_resident_memory_bytes")
	requireUndisturbed(t, watching)
	requireUndisturbed(t, joining)
	crawling.Stop()

	t.Logf("result: crowd %v; forged %v; %.0f MB resident", crowd, forgers, residentBytes/1e6)
	// The token's allowance is a burst of about 85 MB and 3 times the 11.4 Mbps of all renditions.
	if limit := 100e6 + 5e6*duration.Seconds(); float64(crowd.byteCount.Load()) > limit || crowd.statusCounts[http.StatusTooManyRequests].Load() == 0 {
		t.Errorf("expected the shared token to get 429 and at most %.0f bytes, got %v", limit, crowd)
	}
	if forgers.byteCount.Load() != 0 || forgers.statusCounts[http.StatusForbidden].Load() == 0 {
		t.Errorf("expected only 403 for a forged token, got %v", forgers)
	}
	if limit := testutil.SelectByMode(200e6, 400e6); residentBytes > limit {
		t.Errorf("expected at most %.0f resident bytes, got %.0f", limit, residentBytes)
	}
}

// outcomes counts responses by status, and the body bytes of those with status 200.
type outcomes struct {
	statusCounts [600]atomic.Int64
	byteCount    atomic.Int64
}

func (o *outcomes) String() string {
	text := fmt.Sprintf("%d bytes", o.byteCount.Load())
	for status := range o.statusCounts {
		if count := o.statusCounts[status].Load(); count > 0 {
			text += fmt.Sprintf(", %d x %d", count, status)
		}
	}
	return text
}

// repeatRequest makes clientCount clients request address without pause until ctx ends.
func repeatRequest(ctx context.Context, group *sync.WaitGroup, address string, clientCount int) *outcomes {
	counted := &outcomes{}
	for range clientCount {
		group.Go(func() {
			client := http.Client{Transport: &http.Transport{}}
			defer client.CloseIdleConnections()
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil) // address came from a parsed URL.
			for ctx.Err() == nil {
				received, err := client.Do(request)
				if err != nil {
					continue
				}
				byteCount, _ := io.Copy(io.Discard, received.Body) // The end of ctx may cut a body short.
				received.Body.Close()
				counted.statusCounts[received.StatusCode].Add(1)
				if received.StatusCode == http.StatusOK {
					counted.byteCount.Add(byteCount)
				}
			}
		})
	}
	return counted
}
