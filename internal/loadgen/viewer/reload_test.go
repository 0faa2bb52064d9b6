package viewer

import (
	"net/http"
	"testing"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
)

// An edge may hold a refusal for longer than a target duration, so only Retry-After tells it from a timeout.
func TestRefusedReloadIsNoTimeout(t *testing.T) {
	for _, hasRetryAfter := range []bool{false, true} {
		err := &statusError{httpclient.Response{Status: http.StatusServiceUnavailable, HasRetryAfter: hasRetryAfter}}
		if actual := isReloadTimeout(err); actual == hasRetryAfter {
			t.Errorf("503 with HasRetryAfter %t: isReloadTimeout is %t, expected %t", hasRetryAfter, actual, !actual)
		}
	}
}
