package delivery

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

// recordLocalLag acts as if the other edge had answered that it lists more of rendition.
func (f *fixture) recordLocalLag(rendition string) {
	comparison := &lagComparison{}
	comparison.isLocal.Store(true)
	f.handler.lagComparisons.Store(lagKey{"final", rendition}, comparison)
}

// silentEdge never answers a call.
type silentEdge struct{}

func (silentEdge) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

// runFor handles e's request at each deadline, for at most duration of a synctest bubble's time. It returns the time that has passed.
func (e *exchange) runFor(duration time.Duration) time.Duration {
	start := e.f.now
	for e.result = e.f.handler.Handle(&e.request, e.f.now); e.result.Response == nil && e.f.now.Sub(start) < duration; {
		time.Sleep(e.result.Deadline.Sub(e.f.now))
		synctest.Wait()
		e.f.now = e.result.Deadline
		e.result = e.f.handler.Handle(&e.request, e.f.now)
	}
	return e.f.now.Sub(start)
}

// startLaggingHint returns the held request for the first part of MSN 111 on an edge that has begun to lag, and the session's other edge.
func startLaggingHint(t *testing.T) (hint *exchange, other *fixture) {
	f, other := newPartFixture(t), newPartFixture(t)
	f.handler.prober.client.Transport = calledEdge{other.handler}
	f.reportOtherEdges(loadWithRoom)
	hint = f.start(f.join("?latency=low")+"low/"+f.sealPart("low", 111, 0).FileName(), transport.Request{}).requireHeld()
	f.source.laggingStream = "final"
	return hint, other
}

func TestHeldPreloadHintSurvivesABriefLagOfTheParents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hint, _ := startLaggingHint(t)
		hint.runFor(time.Second)
		hint.requireHeld()
		hint.f.source.laggingStream = ""
		hint.f.store.InsertPart(hint.f.sealPart("low", 111, 0))
		hint.finish(200)
	})
}

func TestHeldPreloadHintEndsOnceTheOtherEdgeIsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hint, other := startLaggingHint(t)
		hint.runFor(300 * time.Millisecond)
		other.store.InsertPart(other.sealPart("low", 111, 0))
		if elapsed := hint.runFor(time.Second); elapsed > commonLagRetention+2*lagPollInterval {
			t.Errorf("expected the answer after the next comparison, got it after %v", elapsed)
		}
		requireHeader(t, hint.finish(503), "Segrelay-Reason", "isolated")
	})
}

func TestHeldPreloadHintEndsIfTheOtherEdgeIsUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hint, _ := startLaggingHint(t)
		hint.f.handler.prober.client.Transport = silentEdge{}
		hint.runFor(time.Second)
		hint.finishAfter(lagCallTimeout, 503)
		time.Sleep(probeTimeout) // The call must end within the bubble.
	})
}
