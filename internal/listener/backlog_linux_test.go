package listener

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestBacklogIsServedInOrderWithItsDelay(t *testing.T) {
	t.Parallel()
	const requestCount, downtime = 8, 200 * time.Millisecond
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.Must(t, err)
	for index := range requestCount {
		client, err := net.Dial("tcp", socket.Addr().String())
		testutil.Must(t, err)
		fmt.Fprintf(client, "PUT /%d HTTP/1.1\r\nHost: a\r\n\r\n", index)
		client.Close()
	}
	time.Sleep(downtime)
	type result struct {
		path       string
		queueDelay time.Duration
		startedAt  time.Time
	}
	results := make(chan result, requestCount)
	server := &http.Server{ConnContext: AttachConnection, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		startedAt := time.Now()
		time.Sleep(time.Duration('8'-request.URL.Path[1]) * time.Millisecond) // Concurrent requests would finish in reverse order.
		results <- result{request.URL.Path, GetQueueDelay(request.Context()), startedAt}
	})}
	defer server.Close()
	servedAt := time.Now()
	go server.Serve(New(OrderBacklog(socket), slog.New(slog.DiscardHandler)))
	for index := range requestCount {
		actual := <-results
		if actual.queueDelay < downtime/2 {
			t.Errorf("request %s: expected a delay of about %s, got %s", actual.path, downtime, actual.queueDelay)
		}
		// On a starved machine, a request may overtake one whose timeout has expired.
		if actual.path != fmt.Sprint("/", index) && actual.startedAt.Sub(servedAt) < backlogResponseTimeout {
			t.Errorf("expected request /%d, got %s", index, actual.path)
		}
	}
}

// The publisher needs the delay to find where a takeover continues.
func TestBacklogOfAPausedProcessHasItsDelay(t *testing.T) {
	t.Parallel()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.Must(t, err)
	running := New(&backlogListener{Listener: socket, deadline: time.Now()}, slog.New(slog.DiscardHandler))
	defer running.Close()
	client, err := net.Dial("tcp", socket.Addr().String())
	testutil.Must(t, err)
	defer client.Close()
	const pauseDuration, minExpectedDelay = 600 * time.Millisecond, 550 * time.Millisecond
	time.Sleep(pauseDuration)
	accepted, err := running.Accept()
	testutil.Must(t, err)
	defer accepted.Close()
	if delay := GetQueueDelay(AttachConnection(t.Context(), accepted)); delay < minExpectedDelay {
		t.Errorf("expected a delay of at least %s after the first %s, got %s", minExpectedDelay, backlogTimeout, delay)
	}
}
