package routing

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var sampleCacheNames = []string{"varnish.vcl", "nginx.conf", "nginx-jwt.conf"}

func TestSampleCachesLeaveASilentEdge(t *testing.T) {
	t.Parallel()
	const maxDelay = 6 * time.Second
	for _, configName := range sampleCacheNames {
		t.Run(configName, func(t *testing.T) {
			t.Parallel()
			var isSilent atomic.Bool
			first := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				if isSilent.Load() {
					select {
					case <-request.Context().Done():
					case <-time.After(2 * maxDelay):
					}
				}
			}))
			t.Cleanup(first.Close)
			baseURL := startSampleCache(t, configName, first, startMockEdge(t, new(atomic.Int64), new(atomic.Int64)))
			requireStatus(t, http.StatusOK, baseURL+"1.ts", "")
			isSilent.Store(true)
			requestTime := time.Now()
			if requireStatus(t, http.StatusOK, baseURL+"index.m3u8?_HLS_msn=2", ""); time.Since(requestTime) > maxDelay {
				t.Errorf("expected the second edge's answer within %v, got one after %v", maxDelay, time.Since(requestTime))
			}
		})
	}
}

func TestSampleCachesKeepTheirOnlyEdgeAfterA503(t *testing.T) {
	t.Parallel()
	for _, configName := range sampleCacheNames {
		t.Run(configName, func(t *testing.T) {
			t.Parallel()
			first := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, "hint.m4s") {
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
			}))
			t.Cleanup(first.Close)
			second := startMockEdge(t, new(atomic.Int64), new(atomic.Int64))
			baseURL := startSampleCache(t, configName, first, second)
			second.Close()
			fetchURL(t, baseURL+"hint.m4s", "")
			requireStatus(t, http.StatusOK, baseURL+"1.ts", "")
		})
	}
}
