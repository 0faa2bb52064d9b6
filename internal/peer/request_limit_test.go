package peer

import (
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestConnectionEndsBeforeItsStreamIDsAreExhausted(t *testing.T) {
	conn := newRotationFixture(t).conn
	conn.requestCount.Store(maxRequestCount - 1)
	testutil.Must(t, sendPing(conn))
	testutil.Must(t, conn.Err())
	if err := sendPing(conn); err == nil || conn.Err() == nil {
		t.Errorf("expected a failed request and a closed connection, got %v and %v", err, conn.Err())
	}
}
