package delivery

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/transport"
)

// localLagFleet finds that the other edge lists more of rendition.
type localLagFleet struct {
	wait.Fleet
	rendition string
}

func (l localLagFleet) IsLagLocal(stream, rendition, token string, now time.Time) bool {
	return rendition == l.rendition || l.Fleet.IsLagLocal(stream, rendition, token, now)
}

// recordLocalLag acts as if the other edge had answered that it lists more of rendition.
func (f *fixture) recordLocalLag(rendition string) {
	f.handler.wait.Fleet = localLagFleet{f.handler.wait.Fleet, rendition}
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
	f.handler.route.Calls.HTTP.Transport = calledEdge{other.handler}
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
		if elapsed := hint.runFor(time.Second); elapsed > route.CommonLagRetention+2*wait.LagPollInterval {
			t.Errorf("expected the answer after the next comparison, got it after %v", elapsed)
		}
		requireHeader(t, hint.finish(503), "Segrelay-Reason", "isolated")
	})
}

func TestHeldPreloadHintEndsIfTheOtherEdgeIsUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hint, _ := startLaggingHint(t)
		hint.f.handler.route.Calls.HTTP.Transport = silentEdge{}
		hint.runFor(time.Second)
		hint.finishAfter(route.LagCallTimeout, 503)
		time.Sleep(edgecall.Timeout) // The call must end within the bubble.
	})
}
