package delivery

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/testutil"
)

var loadWithRoom = routing.Load{JoinRoom: 10, SessionRoom: 20, IsHealthy: true}

// checkJoinTarget returns an error unless a join for the zone edge-2 is redirected to expectedHost. It then advances
// the time by a second, and repeats the reports.
func (f *fixture) checkJoinTarget(t *testing.T, expectedHost string) error {
	actualHost := parseLocation(t, f.get("/join/final.m3u8?zone=edge-2", 302)).Host
	f.now = f.now.Add(time.Second)
	if f.reportOtherEdges(loadWithRoom); actualHost != expectedHost {
		return fmt.Errorf("expected a redirect to %s, got %s", expectedHost, actualHost)
	}
	return nil
}

// removeThirdEdge leaves edge-2 as the only other edge.
func removeThirdEdge(settings *Settings) {
	settings.OtherEdges, settings.Limits.MaxViewers = settings.OtherEdges[:1], 100
}

func TestJoinsLeaveAnEdgeWhoseHandshakesNeverFinish(t *testing.T) {
	var blocksHandshakes atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if blocksHandshakes.Load() {
			<-t.Context().Done()
		}
		return nil, nil
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	entry := newEdgeNetwork(t)["edge-1"]
	entry.configure(func(settings *Settings) { removeThirdEdge(settings); settings.OtherEdges[0].URL = server.URL })
	entry.handler.prober = newProber(t.Context(), Options{
		NewEdgeTLS: func(string) *tls.Config { return server.Client().Transport.(*http.Transport).TLSClientConfig },
	})
	entry.handler.callEdge(entry.settings.OtherEdges[0], admissionCall, entry.now) // The check must not reuse this connection.
	blocksHandshakes.Store(true)

	testutil.Must(t, entry.checkJoinTarget(t, server.Listener.Addr().String()))
	testutil.WaitUntil(t, time.Minute, func() error { return entry.checkJoinTarget(t, "edge-1.invalid") })
}

func TestJoinsLeaveAnEdgeThatDefersEveryJoin(t *testing.T) {
	network := newEdgeNetwork(t)
	entry, starved := network["edge-1"], network["edge-2"]
	entry.configure(removeThirdEdge)
	entry.handler.prober.handshakeClient = entry.handler.prober.client
	starved.configure(func(settings *Settings) { settings.Limits = admission.Limits{IsMeasured: true} })
	for range 10 {
		starved.join("") // Without a tick, the node measures nothing and starts no further session.
	}
	requireCallStatus := func(call string, expected int) {
		t.Helper()
		if actual := entry.handler.callEdge(starved.settings.Self, call, starved.now); actual != expected {
			t.Fatalf("call %s: expected status %d, got %d", call, expected, actual)
		}
	}
	requireCallStatus(admissionCall, 200)
	location := parseLocation(t, entry.get("/join/final.m3u8?zone=edge-2", 302))
	if next := parseLocation(t, starved.get(location.RequestURI(), 302)); next.Host == "" || next.Host == location.Host {
		t.Fatalf("expected %s to redirect the deferred join to another edge, got %s", location.Host, next)
	}
	requireCallStatus("hold/join", 503)

	for range 2 {
		entry.now = entry.now.Add(3 * time.Second)
		edge, _ := entry.handler.router.StartAdmissionCheck(entry.now)
		entry.handler.checkAdmission(edge, starved.now)
	}
	testutil.Must(t, entry.checkJoinTarget(t, "edge-1.invalid"))
	starved.now = starved.now.Add(time.Minute)
	requireCallStatus(admissionCall, 200)
}
