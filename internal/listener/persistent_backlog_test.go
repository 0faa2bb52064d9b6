package listener

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPersistentConnectionLeavesTheBacklogOnceItIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay, partDuration = 20 * time.Millisecond, 100 * time.Millisecond
		client, server := net.Pipe()
		defer client.Close()
		queued := &queuedConn{Conn: server, deadline: time.Now().Add(backlogTimeout), delay: delay}
		ctx := AttachConnection(t.Context(), &Conn{Conn: queued})
		for _, request := range []struct {
			description            string
			idleDuration, expected time.Duration
		}{
			{"the first request, after the round trips of TLS", partDuration, delay},
			{"a pipelined request", 0, delay},
			{"a request that directly follows a response", time.Millisecond, delay},
			{"the next live part", partDuration, 0},
			{"the playlist of that part", 0, 0},
		} {
			time.AfterFunc(request.idleDuration, func() { io.WriteString(client, "x") })
			_, err := queued.Read(make([]byte, 1))
			testutil.Must(t, err)
			if actual := GetQueueDelay(ctx); actual != request.expected {
				t.Errorf("%s: expected a queue delay of %s, got %s", request.description, request.expected, actual)
			}
			// net/http reads during a slow handler, and interrupts that read with a deadline.
			testutil.Must(t, queued.SetReadDeadline(time.Now().Add(partDuration)))
			queued.Read(make([]byte, 1))
			testutil.Must(t, queued.SetReadDeadline(time.Time{}))
		}
	})
}

// measureDelayAfterRequests returns the queue delay of a connection that waited for delay, after requestCount requests at interval.
func measureDelayAfterRequests(t *testing.T, delay, interval time.Duration, requestCount int) (remainingDelay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer client.Close()
		queued := &queuedConn{Conn: server, deadline: time.Now().Add(backlogTimeout), delay: delay}
		ctx := AttachConnection(t.Context(), &Conn{Conn: queued})
		for range requestCount {
			time.AfterFunc(interval, func() { io.WriteString(client, "x") })
			_, err := queued.Read(make([]byte, 1))
			testutil.Must(t, err)
			remainingDelay = GetQueueDelay(ctx)
		}
	})
	return remainingDelay
}

func TestLivePartsAfterALongOutageLeaveTheBacklog(t *testing.T) {
	const delay, partDuration = 15 * time.Second, 100 * time.Millisecond
	if actual := measureDelayAfterRequests(t, delay, partDuration, 20); actual != 0 {
		t.Errorf("expected no queue delay after 2 s of live parts, got %s", actual)
	}
}

// The encoder produces its last uploads during the catch-up, so they have not waited for the whole outage.
func TestLaterUploadsOfABacklogHaveAShorterQueueDelay(t *testing.T) {
	const delay, roundTrip = 12 * time.Second, 70 * time.Millisecond
	const requestCount = 2 * (12 + 2) // A segment and a playlist for each second of the outage, and of the 2 s that these requests take.
	if actual := measureDelayAfterRequests(t, delay, roundTrip, requestCount); actual >= delay {
		t.Errorf("expected a queue delay below %s for the last of %d requests, got %s", delay, requestCount, actual)
	}
}
