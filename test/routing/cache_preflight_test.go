package routing

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

// A player that sends CMCD in headers makes a preflight request for every URL.
func TestSampleCachesAnswerPreflightRequests(t *testing.T) {
	t.Parallel()
	for _, configName := range []string{"varnish.vcl", "nginx.conf", "nginx-jwt.conf"} {
		t.Run(configName, func(t *testing.T) {
			testutil.RunInParallel(t)
			var requestCount atomic.Int64
			address := reserveAddress(t)
			startCache(t, configName, address, startMockEdge(t, new(atomic.Int64), &requestCount))
			request, err := http.NewRequest(http.MethodOptions, "http://"+address+cdnJoinPath, nil)
			testutil.Must(t, err)
			response, err := http.DefaultClient.Do(request)
			testutil.Must(t, err)
			response.Body.Close()
			origins, headers := response.Header.Values("Access-Control-Allow-Origin"), response.Header.Get("Access-Control-Allow-Headers")
			if response.StatusCode != http.StatusNoContent || len(origins) != 1 || !strings.Contains(headers, "*") || requestCount.Load() != 0 {
				t.Errorf("expected 204 that allows one origin and any header, and no request to the edge; got %d, %q, %q and %d requests",
					response.StatusCode, origins, headers, requestCount.Load())
			}
		})
	}
}
