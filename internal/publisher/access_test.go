package publisher

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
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
