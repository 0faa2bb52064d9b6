package server

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

// completionDelay is a transport.CompletionPlanner.
type completionDelay time.Duration

func (d completionDelay) PlanCompletion(_, now time.Time) time.Time { return now.Add(time.Duration(d)) }

func TestOnlyTheLastByteWaitsForThePlannedCompletion(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{plainHTTP1, tlsHTTP1, tlsHTTP2} {
		for _, length := range []int{1, 1000, 1 << 20} {
			expected, observer := createBody(1, length), new(countingObserver)
			f := variant{transport.EngineEpoll, protocol}.start(t, transport.Options{Handler: observer.observe(func(request *transport.Request, now time.Time) transport.Result {
				result := serveBody(expected)(request, now)
				delay, _ := time.ParseDuration(request.Query)
				result.CompletionPlanner = completionDelay(delay)
				return result
			})})
			startedAt := time.Now()
			if f.checkBody("/?30ms", expected); time.Since(startedAt) < 30*time.Millisecond {
				t.Errorf("%s, %d bytes: expected the body to end after at least 30ms", protocol, length)
			}

			response, err := f.client.Get(f.url + "/?1h")
			requireNoError(t, err)
			actual := make([]byte, length-1)
			if _, err := io.ReadFull(response.Body, actual); err != nil || !bytes.Equal(actual, expected[:length-1]) {
				t.Errorf("%s, %d bytes: expected all but the last byte at once, got other bytes or error %v", protocol, length, err)
			}
			f.waitForStats("2 measured deliveries and 1 unsent byte", func(s transport.Stats) bool { return observer.completeCount.Load() == 2 && s.UnsentBytes == 1 })
			response.Body.Close()
			f.waitForStats("no unsent byte after the client has left", func(s transport.Stats) bool { return s.UnsentBytes == 0 })
			if f.Close(); observer.abortedCount.Load() != 0 {
				t.Errorf("%s, %d bytes: expected one delivery for each response, got a further aborted one", protocol, length)
			}
		}
	}
}
