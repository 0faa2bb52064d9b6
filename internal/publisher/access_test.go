package publisher

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestMisplacedTokenIsNeitherLoggedNorListed(t *testing.T) {
	for _, test := range []struct {
		requiresToken bool
		token         string
		targets       []string
	}{
		{true, "secret-of-the-next-reload", []string{"/ingest/%s/0.ts", "/ingest/final/%s/0.ts", "/ingest/final&token=%s/0.ts", "/%s/0.ts", "/fmp4/%s"}},
		{false, ingestToken, []string{"/ingest/%s/0.ts", "/fmp4/%s", "/fmp4/final/%s"}},
	} {
		f := newProtectedFixture(t)
		f.requiresToken = test.requiresToken
		for _, target := range test.targets {
			f.send(http.MethodPut, fmt.Sprintf(target, test.token), "segment")
		}
		status := f.getStatus()
		if f.stop(); len(status.Problems) != len(test.targets) || strings.Contains(fmt.Sprint(status, &f.log), test.token) {
			t.Errorf("expected %d problems without the token, got %+v and the log\n%s", len(test.targets), status, &f.log)
		}
	}
}

func TestLoopbackMonitorNeedsATokenOnlyWithRequireToken(t *testing.T) {
	for expected, options := range map[int]Options{
		http.StatusOK:           {ListenAddress: "0.0.0.0:8439"},
		http.StatusUnauthorized: {ListenAddress: "127.0.0.1:8439", RequireToken: true},
	} {
		f := newProtectedFixture(t)
		var err error
		f.exposures, err = resolveExposures(options)
		testutil.Must(t, err)
		for _, path := range []string{"/v1/status", "/metrics"} {
			request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
			request.RemoteAddr = "127.0.0.1:50000"
			if f.ServeHTTP(response, request); response.Code != expected {
				t.Errorf("%s with RequireToken %t: expected status %d, got %d", path, options.RequireToken, expected, response.Code)
			}
		}
	}
}
