package delivery

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// edgeNetwork passes requests to the fixture with their host name. Any other host answers 502.
type edgeNetwork map[string]*fixture

func (n edgeNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	status := http.StatusBadGateway
	if strings.Contains(request.URL.Path, route.FollowCall) {
		status = http.StatusOK // No request waits for this call, so it would race with the test.
	} else if f := n[strings.TrimSuffix(request.URL.Host, ".invalid")]; f != nil {
		status = f.get(request.URL.RequestURI(), 0).Status()
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(""))}, nil
}

// newEdgeNetwork returns three edges for one viewer each, in three zones. Each reports room in the others.
func newEdgeNetwork(t *testing.T) edgeNetwork {
	network := edgeNetwork{}
	for _, name := range []string{"edge-1", "edge-2", "edge-3"} {
		f := newColdFixture(t, name)
		for msn := uint64(100); msn < 110; msn++ {
			f.publish("low", msn)
			f.publish("high", msn)
		}
		f.configure(func(s *Settings) {
			s.Limits.MaxViewers, s.Self.Zone, s.OtherEdges[0].Zone, s.OtherEdges[1].Zone = 1, name, s.OtherEdges[0].Name, s.OtherEdges[1].Name
		})
		f.reportOtherEdges(routing.Load{JoinRoom: 10, SessionRoom: 20, IsHealthy: true})
		f.handler.route.Calls.HTTP, network[name] = &http.Client{Transport: network}, f
	}
	return network
}

// finishCalls is finish for a request that waits for other edges in real time.
func (e *exchange) finishCalls(expectedStatus int) *transport.Response {
	e.f.t.Helper()
	for e.result.Response == nil && e.result.Wait != nil {
		select {
		case <-e.result.Wait:
		case <-time.After(time.Minute):
			e.f.t.Fatalf("%s: expected a wake-up", e.request.Path)
		}
		e.request.WaitCount++
		e.result = e.f.handler.Handle(&e.request, e.f.now)
	}
	return e.finish(expectedStatus)
}

// fillReserve adds sessions of issuer until f has room for only remainingCount more.
func (f *fixture) fillReserve(issuer *fixture, remainingCount int) {
	for f.handler.route.GetLoad().SessionRoom > remainingCount {
		f.get(issuer.join("")+"low/index.m3u8", 200)
	}
}

func TestEdgeCallNeedsItsOwnToken(t *testing.T) {
	f := newFixture(t)
	for token, expectedStatus := range map[string]int{
		strings.Split(f.join(""), "/")[4]: 404,
		sessiontoken.Sign(sessiontoken.Claims{IssuedAt: f.now}, "", edgecall.Directory+"forward/1/3", f.keys[0]): 404,
		sessiontoken.Sign(sessiontoken.Claims{IssuedAt: f.now}, "", edgecall.Directory+"forward/1/2", f.keys[0]): 200,
	} {
		f.get(edgecall.Directory+token+"/forward/1/2", expectedStatus)
	}
}

func TestSteeringMovesAForwardedSessionOffAFailedThirdEdge(t *testing.T) {
	network := newEdgeNetwork(t)
	home, backup := network["edge-1"], network["edge-2"]
	claims := sessiontoken.Claims{IssuedAt: home.now, Home: home.handler.route.Router.GetSelf().ID, Backup: backup.handler.route.Router.GetSelf().ID, Zone: home.handler.route.Router.GetSelf().ZoneID}
	directory := "/live/final/s/" + sessiontoken.Sign(claims, "", "final", home.keys[0]) + "/"
	home.fillReserve(newFixture(t), 0)
	if location := parseLocation(t, home.get(directory+"low/index.m3u8", 302)); location.Host != "edge-3.invalid" {
		t.Fatalf("expected the third edge, got %s", location)
	}
	delete(network, "edge-3")
	getLoad := func(name string) routing.Load { return routing.Load{IsHealthy: network[name] != nil} }
	backup.reportLoads(getLoad)
	steering := backup.start(directory+inbound.SteeringName+"?_HLS_pathway=home", transport.Request{}).requireHeld()
	home.reportLoads(getLoad)
	requireContains(t, steering.finishCalls(200), `"PATHWAY-PRIORITY":["backup"`)
}
