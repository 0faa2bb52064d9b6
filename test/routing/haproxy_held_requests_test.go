package routing

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestDocumentedHAProxyWaitsForChromiumsReloadAndAHint(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	address := startDocumentedHAProxy(t, httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/live/") {
			requestCount.Add(1)
			time.Sleep(1500 * time.Millisecond)
		}
	})))
	acceptedEncodings := map[string]string{
		"index.m3u8": "gzip, deflate, identity;q=1, *;q=0", (&segment.Record{MSN: 5, Extension: "m4s"}).FormatPartName(2): "gzip",
	}
	var viewers sync.WaitGroup
	for fileName, encodings := range acceptedEncodings {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/live/final/s/token/720p/"+fileName, nil)
		testutil.Must(t, err)
		request.Header.Set("Accept-Encoding", encodings)
		viewers.Go(func() {
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Errorf("%s: expected status 200, got %d", fileName, response.StatusCode)
			}
		})
	}
	if viewers.Wait(); requestCount.Load() != int64(len(acceptedEncodings)) {
		t.Errorf("expected %d requests to the edges, got %d", len(acceptedEncodings), requestCount.Load())
	}
}
