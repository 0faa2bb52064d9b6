package delivery

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/transport"
)

// faultySource reports status, and records the result of the comparison.
type faultySource struct {
	*fakeSource
	status     atomic.Pointer[cache.LiveStatus]
	localFault atomic.Pointer[cache.Fault]
}

func (s *faultySource) GetLiveStatus() cache.LiveStatus { return *s.status.Load() }
func (s *faultySource) SetLocalFault(fault cache.Fault) { s.localFault.Store(&fault) }

func (f *fixture) useFaultySource(status cache.LiveStatus) *faultySource {
	source := &faultySource{fakeSource: f.source}
	source.status.Store(&status)
	f.handler.catalog.Source = source
	return source
}

// calledEdge answers the calls to every other edge.
type calledEdge struct{ handler *Handler }

func (e calledEdge) RoundTrip(request *http.Request) (*http.Response, error) {
	result := e.handler.Handle(&transport.Request{Method: request.Method, Path: request.URL.Path}, time.Now())
	return &http.Response{StatusCode: result.Response.Status(), Body: http.NoBody}, nil
}

func (s *faultySource) requireLocalFault(t *testing.T, expected cache.Fault) {
	t.Helper()
	time.Sleep(2 * route.ComparisonRoundCount * route.ComparisonInterval)
	synctest.Wait()
	if actual := *s.localFault.Load(); actual != expected {
		t.Fatalf("expected the local fault %+v, got %+v", expected, actual)
	}
}

func TestCutOffIsLocalOnlyWhileAnotherEdgeReachesAnOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, other, fault := newFixture(t), newColdFixture(t, "edge-2"), cache.Fault{IsCutOff: true}
		source, otherSource := f.useFaultySource(cache.LiveStatus{LacksOrigin: true, Fault: fault}), other.useFaultySource(cache.LiveStatus{LacksOrigin: true})
		f.handler.route.Calls.HTTP.Transport = calledEdge{other.handler}
		f.handler.route.StartFaultComparison()
		source.requireLocalFault(t, cache.Fault{})
		otherSource.status.Store(&cache.LiveStatus{})
		source.requireLocalFault(t, fault)
		otherSource.status.Store(&cache.LiveStatus{LacksOrigin: true})
		source.requireLocalFault(t, cache.Fault{})
	})
}

func TestOversizedStreamIsALocalFaultOnlyWhileAnotherEdgeServesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, other, fault := newFixture(t), newColdFixture(t, "edge-2"), cache.Fault{OversizedStream: "final"}
		source := f.useFaultySource(cache.LiveStatus{Fault: fault})
		f.handler.route.Calls.HTTP.Transport = calledEdge{other.handler}
		f.handler.route.StartFaultComparison()
		source.requireLocalFault(t, cache.Fault{})
		other.publish("low", 100)
		source.requireLocalFault(t, fault)
	})
}

func TestOversizedStreamIsACommonFaultOnlyWhileTheOtherEdgesAreIsolatedForIt(t *testing.T) {
	for isolatedStream, expected := range map[string]cache.Fault{"final": {OversizedStream: "final", IsCommon: true}, "other": {}} {
		synctest.Test(t, func(t *testing.T) {
			f, other := newFixture(t), newColdFixture(t, "edge-2")
			other.source.isolatedStream = isolatedStream
			source := f.useFaultySource(cache.LiveStatus{Fault: cache.Fault{OversizedStream: "final"}})
			f.handler.route.Calls.HTTP.Transport = calledEdge{other.handler}
			f.handler.route.StartFaultComparison()
			source.requireLocalFault(t, expected)
		})
	}
}
