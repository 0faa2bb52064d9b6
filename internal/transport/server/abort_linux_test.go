package server

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestApprovedAbortEndsAWaitingResponseAfterItsHeader(t *testing.T) {
	for _, protocol := range []string{plainHTTP1, tlsHTTP1, tlsHTTP2} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			body, observer := createBody(1, 1<<20), &countingObserver{}
			f := variant{transport.EngineEpoll, protocol}.start(t, transport.Options{
				Handler: observer.observe(func(request *transport.Request, now time.Time) transport.Result {
					result := serveBody(body)(request, now)
					result.HasSession, result.DueAt, result.IsAbortable = true, now, request.Path == "/abortable"
					return result
				}),
				ApproveAbort: func(result *transport.Result, _, _ time.Time) bool { return result.DeliveryObserver == observer },
			})
			f.SetSendRate(1)
			for index := range 2 { // The first response uses up the send rate's burst, so the second has not begun at its abort.
				response, err := f.client.Get(f.url + "/abortable")
				requireNoError(t, err)
				// A client that reads during the first sendfile can receive the whole body in that one call.
				f.waitForStats("an aborted response", func(transport.Stats) bool { return int(observer.abortedCount.Load()) > index })
				if _, err := io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK || err == nil {
					t.Fatalf("expected status 200 and an interrupted body, got %d and error %v", response.StatusCode, err)
				}
			}
			f.waitForStats("2 aborted responses", func(stats transport.Stats) bool { return observer.abortedCount.Load() == 2 && stats.UnsentBytes == 0 })
			time.AfterFunc(600*time.Millisecond, func() { f.SetSendRate(0) }) // The delay exceeds the interval of ApproveAbort.
			f.checkBody("/other", body)
		})
	}
}
