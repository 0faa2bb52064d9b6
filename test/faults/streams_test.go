package faults

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// TestUnfetchableStreamDoesNotAffectAnother lets both origins announce segments of one stream that they never send.
func TestUnfetchableStreamDoesNotAffectAnother(t *testing.T) {
	testutil.RunInParallel(t)
	const brokenName, coldName = "broken", "cold"
	startedAt := time.Now()
	getHead := func() uint64 { return mockHeadMSN + uint64(time.Since(startedAt)/time.Second) }
	var isBroken atomic.Bool
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/watch", func(w http.ResponseWriter, r *http.Request) {
		for ; http.NewResponseController(w).Flush() == nil && r.Context().Err() == nil; time.Sleep(peer.HeartbeatInterval) {
			ranges := map[string]peer.Range{"720p": {First: 40, Last: getHead(), Newest: getHead(), Epoch: mockEpoch}}
			_ = json.NewEncoder(w).Encode(map[string]any{"announcement": peer.Announcement{
				Ready: true, Streams: peer.Catalog{streamName: ranges, brokenName: ranges, coldName: ranges}}})
		}
	})
	mux.HandleFunc("GET /v1/segments/{stream}/{rendition}/{msn}", func(w http.ResponseWriter, r *http.Request) {
		msn, _ := strconv.ParseUint(r.PathValue("msn"), 10, 64)
		for r.Context().Err() == nil && (msn > getHead() || r.PathValue("stream") == brokenName && isBroken.Load()) {
			time.Sleep(10 * time.Millisecond)
		}
		_, _ = sealMockSegment(r.PathValue("stream"), "720p", msn).WriteTo(w)
	})
	testCluster := cluster.Create(t, localcluster.Options{Sizes: config.TierSizes{Origins: 2, Edges: 1}})
	edge := startEdgeBelowMocks(t, testCluster, mux)
	waitForStatus(t, edge.GetJoinURL(streamName), http.StatusOK)
	waitForStatus(t, edge.GetJoinURL(brokenName), http.StatusOK)

	isBroken.Store(true)
	waitForStatus(t, edge.GetJoinURL(brokenName), http.StatusServiceUnavailable)
	for _, url := range []string{edge.GetJoinURL(streamName), edge.GetJoinURL(coldName), edge.URL + "/livez"} {
		waitForStatus(t, url, http.StatusOK)
	}
	isBroken.Store(false)
	waitForStatus(t, edge.GetJoinURL(brokenName), http.StatusOK)
}

func waitForStatus(t *testing.T, url string, expected int) {
	t.Helper()
	testutil.WaitUntil(t, 30*time.Second, func() error {
		response, err := client.SendRequest(http.MethodGet, url, nil)
		if err != nil {
			return err
		}
		if response.StatusCode != expected {
			return fmt.Errorf("%s: status %d, expected %d", url, response.StatusCode, expected)
		}
		return nil
	})
}
