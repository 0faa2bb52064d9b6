package routing

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestSampleCachesCoalesceAPreloadHintThatGetsNoPart(t *testing.T) {
	t.Parallel()
	const viewerCount, sharedLifetime = 30, "public, s-maxage=1, max-age=0"
	for name, test := range map[string]struct {
		configName, cacheControl string
		status                   int
	}{
		"withdrawn, nginx":   {"nginx.conf", sharedLifetime, http.StatusNoContent},
		"withdrawn, Varnish": {"varnish.vcl", sharedLifetime, http.StatusNoContent},
		"timed out, Varnish": {"varnish.vcl", "no-store", http.StatusServiceUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			edge := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != "/livez" {
					requestCount.Add(1)
					time.Sleep(700 * time.Millisecond)
					writer.Header().Set("Cache-Control", test.cacheControl)
					writer.WriteHeader(test.status)
				}
			}))
			t.Cleanup(edge.Close)
			baseURL := startSampleCache(t, test.configName, edge)
			var viewers sync.WaitGroup
			for range viewerCount {
				viewers.Go(func() { requireStatus(t, test.status, baseURL+"hint.m4s", "") })
			}
			// HAProxy repeats a request after a 503, and a late viewer may cause a second fetch.
			if viewers.Wait(); requestCount.Load() > 4 {
				t.Errorf("expected at most 4 requests to the edge for %d viewers, got %d", viewerCount, requestCount.Load())
			}
		})
	}
}

func TestSampleNginxRaisesAShortPartHoldBack(t *testing.T) {
	t.Parallel()
	const format = "#EXTM3U\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=%s\n"
	edge := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/vnd.apple.mpegurl")
		fmt.Fprintf(writer, format, request.URL.RawQuery)
	}))
	t.Cleanup(edge.Close)
	for _, configName := range []string{"nginx.conf", "nginx-jwt.conf"} {
		baseURL := startSampleCache(t, configName, edge)
		for holdBack, expected := range map[string]string{"0.63": "1.63", "1.5": "1.5"} {
			if _, body := fetchURL(t, baseURL+"parts.m3u8?"+holdBack, ""); string(body) != fmt.Sprintf(format, expected) {
				t.Errorf("%s: expected a PART-HOLD-BACK of %s for %s, got:\n%s", configName, expected, holdBack, body)
			}
		}
	}
}
