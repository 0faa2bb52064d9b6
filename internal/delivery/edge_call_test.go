package delivery

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// edgeNetwork passes requests to the fixture with their host name. Any other host answers 502.
type edgeNetwork map[string]*fixture

func (n edgeNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	status := http.StatusBadGateway
	if f := n[strings.TrimSuffix(request.URL.Host, ".invalid")]; f != nil {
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
		f.handler.prober.client, network[name] = &http.Client{Transport: network}, f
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
	for f.handler.refreshLoad(f.now).SessionRoom > remainingCount {
		f.get(issuer.join("")+"low/index.m3u8", 200)
	}
}

var lastHopQuery = "?" + viaParameter + "=" + routing.Via{1, 2, 3}.String()

func TestFinalRedirectOfAJoinLeadsToAHeldSlot(t *testing.T) {
	network := newEdgeNetwork(t)
	network["edge-1"].join("")
	network["edge-2"].join("")
	path := joinPath + lastHopQuery + "&zone=edge-2"
	location := parseLocation(t, network["edge-1"].start(path, transport.Request{}).finishCalls(302))
	if location.Host != "edge-3.invalid" {
		t.Fatalf("expected the only edge with room, got %s", location)
	}
	network["edge-3"].get(joinPath, 503)
	network["edge-2"].start(path, transport.Request{}).finishCalls(503)
	network["edge-3"].get(location.RequestURI(), 200)
}

func TestHoldNeedsItsOwnTokenAndExpires(t *testing.T) {
	network := newEdgeNetwork(t)
	caller, target := network["edge-1"], network["edge-2"]
	target.get(edgeCallDirectory+strings.Split(caller.join(""), "/")[4]+"/hold/join", 404)
	for _, expected := range []int{200, 503} {
		if actual := caller.handler.callEdge(target.settings.Self, "hold/join", caller.now); actual != expected {
			t.Fatalf("expected status %d, got %d", expected, actual)
		}
	}
	target.now = target.now.Add(3 * time.Second)
	target.reportOtherEdges(routing.Load{IsHealthy: true})
	target.join("")
}

func TestFinalRedirectOfASessionLeadsToAHeldSlot(t *testing.T) {
	network, issuer := newEdgeNetwork(t), newFixture(t)
	for name, remainingCount := range map[string]int{"edge-1": 0, "edge-2": 0, "edge-3": 1} {
		network[name].fillReserve(issuer, remainingCount)
	}
	location := parseLocation(t, network["edge-1"].start(issuer.join("")+"low/index.m3u8"+lastHopQuery, transport.Request{}).finishCalls(302))
	if location.Host != "edge-3.invalid" {
		t.Fatalf("expected the only edge with room, got %s", location)
	}
	network["edge-3"].get(issuer.join("")+"low/index.m3u8", 302)
	network["edge-3"].get(location.RequestURI(), 200)
}

func TestSteeringMovesAForwardedSessionOffAFailedThirdEdge(t *testing.T) {
	network := newEdgeNetwork(t)
	home, backup := network["edge-1"], network["edge-2"]
	claims := tokenClaims{issuedAt: home.now, home: routing.ComputeEdgeID("edge-1"), backup: routing.ComputeEdgeID("edge-2"), zone: routing.ComputeZoneID("edge-1")}
	directory := "/live/final/s/" + signToken(claims, "", "final", home.keys[0]) + "/"
	home.fillReserve(newFixture(t), 0)
	if location := parseLocation(t, home.get(directory+"low/index.m3u8", 302)); location.Host != "edge-3.invalid" {
		t.Fatalf("expected the third edge, got %s", location)
	}
	delete(network, "edge-3")
	var table routing.Table
	table.SetEdges(append(home.settings.OtherEdges, home.settings.Self))
	for _, name := range []string{"edge-1", "edge-2", "edge-3"} {
		table.SetOwnLoad(routing.ComputeEdgeID(name), routing.Load{IsHealthy: network[name] != nil}, home.now)
	}
	backup.handler.ExchangeLoads(&table, backup.now)
	steering := backup.start(directory+steeringName+"?_HLS_pathway=home", transport.Request{}).requireHeld()
	home.handler.ExchangeLoads(&table, home.now)
	requireContains(t, steering.finishCalls(200), `"PATHWAY-PRIORITY":["backup"`)
}
