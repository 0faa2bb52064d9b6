package delivery

import (
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/routing"
)

// distantEdge needs one round trip each for TCP, TLS and the call.
type distantEdge struct {
	http.RoundTripper
	roundTripTime time.Duration
}

func (e distantEdge) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := httptrace.ContextClientTrace(request.Context())
	if time.Sleep(e.roundTripTime); trace != nil {
		trace.ConnectDone("tcp", request.Host, nil)
	}
	if time.Sleep(e.roundTripTime); trace != nil {
		trace.TLSHandshakeDone(tls.ConnectionState{}, nil)
	}
	time.Sleep(e.roundTripTime)
	return e.RoundTripper.RoundTrip(request)
}

// exitedEdge refuses every connection.
type exitedEdge struct{}

func (exitedEdge) RoundTrip(*http.Request) (*http.Response, error) { return nil, syscall.ECONNREFUSED }

func TestHeldPreloadHintIsNotRefusedForAnOtherEdgeThatIsDistantOrDown(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture, token string){
		"distant": func(f *fixture, _ string) {
			f.handler.route.Calls.HTTP.Transport = distantEdge{f.handler.route.Calls.HTTP.Transport, 120 * time.Millisecond}
		},
		"just crashed": func(f *fixture, _ string) { f.handler.route.Calls.HTTP.Transport = exitedEdge{} },
		"reported as failed": func(f *fixture, token string) {
			backup, _, _ := f.handler.route.Router.Find(f.handler.route.GetOtherEdgeID(token))
			f.reportLoads(func(name string) (load routing.Load) {
				if name != backup.Name {
					load = loadWithRoom
				}
				return load
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(2 * route.LocalLagRetention) // The call must end within the bubble.
				hint, _ := startLaggingHint(t)
				injectFault(hint.f, strings.Split(hint.request.Path, "/")[4])
				hint.runFor(1500 * time.Millisecond)
				hint.requireHeld()

			})
		})
	}
}
