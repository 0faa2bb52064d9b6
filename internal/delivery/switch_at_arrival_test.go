package delivery

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// newNetworkWithoutSwitchRoom returns edges on which the rendition high fits only in the reserve, and the
// directory of a session whose home is edge-1 and whose backup is edge-2.
func newNetworkWithoutSwitchRoom(t *testing.T) (network edgeNetwork, directory string) {
	network = newEdgeNetwork(t)
	for _, f := range network {
		f.configure(func(s *Settings) { s.Limits = admission.Limits{MaxBitsPerSecond: 5e6, ReserveRatio: 1} })
		f.reportOtherEdges(routing.Load{JoinRoom: 10, SessionRoom: 20, IsHealthy: true})
	}
	home := network["edge-1"].handler.route.Router.GetSelf()
	claims := sessiontoken.Claims{IssuedAt: network["edge-1"].now, Home: home.ID, Backup: network["edge-2"].handler.route.Router.GetSelf().ID, Zone: home.ZoneID}
	return network, "/live/final/s/" + sessiontoken.Sign(claims, "", "final", network["edge-1"].keys[0]) + "/"
}

func (f *fixture) requestPlaylist(directory, rendition string, expectedStatus int) {
	f.t.Helper()
	f.start(directory+rendition+"/index.m3u8", transport.Request{}).finishCalls(expectedStatus)
}

func (f *fixture) playRendition(directory, rendition string) {
	f.t.Helper()
	f.requestPlaylist(directory, rendition, 200)
	f.get(f.getSegmentPath(directory, rendition, 109), 200)
}

func (f *fixture) expireSessions() {
	for range 100 {
		f.now = f.now.Add(admission.TickInterval + 100*time.Millisecond)
		f.handler.Tick(f.now, admission.Usage{})
	}
	if count := f.handler.admit.Controller.GetStatus().Viewers; count != 0 {
		f.t.Fatalf("expected no viewers after the idle timeout, got %d", count)
	}
}

func TestRefusedSwitchDoesNotTakeTheBackupsReserve(t *testing.T) {
	network, directory := newNetworkWithoutSwitchRoom(t)
	home, backup := network["edge-1"], network["edge-2"]
	home.playRendition(directory, "low")
	home.requestPlaylist(directory, "high", 410)
	backup.requestPlaylist(directory, "high", 410)
	backup.requestPlaylist(directory, "low", 200)
	backup.requestPlaylist(directory, "high", 410)
}

func TestViewerKeepsItsVariantAtTheBackup(t *testing.T) {
	for name, injectFault := range map[string]func(edgeNetwork, string){
		"path to a healthy home": func(edgeNetwork, string) {},
		"unreported crash":       func(network edgeNetwork, _ string) { delete(network, "edge-1") },
		"restart":                func(network edgeNetwork, _ string) { network["edge-1"] = newFixture(t) },
		"earlier visit with a lower variant": func(network edgeNetwork, directory string) {
			network["edge-2"].playRendition(directory, "low")
			network["edge-2"].expireSessions()
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, directory := newNetworkWithoutSwitchRoom(t)
			network["edge-1"].playRendition(directory, "high")
			injectFault(network, directory)
			network["edge-2"].requestPlaylist(directory, "low", 200)
			network["edge-2"].requestPlaylist(directory, "high", 200)
		})
	}
}

// hungTransport answers no request until its context ends.
type hungTransport struct{}

func (hungTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestArrivalWaitsForAHungEdgeOnlyUntilItIsReportedDown(t *testing.T) {
	for isHealthy, expectedDuration := range map[bool]time.Duration{true: edgecall.Timeout, false: routing.ExchangeInterval / 5} {
		network, directory := newNetworkWithoutSwitchRoom(t)
		backup := network["edge-2"]
		backup.handler.route.Calls.HTTP = &http.Client{Transport: hungTransport{}}
		arrival := backup.start(directory+"high/index.m3u8", transport.Request{}).requireHeld()
		backup.reportOtherEdges(routing.Load{IsHealthy: isHealthy})
		arrival.finishAfter(expectedDuration, 200)
	}
}

func TestSessionResumesInTheReserveOnlyWithItsPreviousVariant(t *testing.T) {
	for played, expectedStatus := range map[string]int{"low": 410, "high": 200} {
		network, directory := newNetworkWithJoinedSession(t, transport.Request{}, played)
		network["edge-1"].expireSessions()
		network["edge-1"].requestPlaylist(directory, "high", expectedStatus)
		network.findBackup(directory).requestPlaylist(directory, "high", expectedStatus)
	}
}

func TestViewerWhoSwitchedOnAThirdEdgeKeepsItsVariant(t *testing.T) {
	network, directory := newNetworkWithoutSwitchRoom(t)
	home := network["edge-1"]
	home.playRendition(directory, "low")
	home.expireSessions()
	network["edge-3"].handler.route.Calls.HTTP = &http.Client{Transport: hungTransport{}}
	network["edge-3"].reportOtherEdges(routing.Load{})
	network["edge-3"].playRendition(directory, "high")
	network["edge-2"].requestPlaylist(directory, "high", 200)
}

func TestCoverageCallFollowsAForwardedSession(t *testing.T) {
	network, directory := newNetworkWithoutSwitchRoom(t)
	home, third := network["edge-1"], network["edge-3"]
	home.handler.admit.Controller.SetFixedDemand(admission.Demand{ByteRate: 10e6 / 8})
	if location := parseLocation(t, home.get(directory+"low/index.m3u8", 302)); location.Host != "edge-3.invalid" {
		t.Fatalf("expected the third edge, got %s", location)
	}
	third.playRendition(directory, "low")
	network["edge-2"].handler.route.Calls.HTTP = &http.Client{Transport: relayingNetwork{home}}
	network["edge-2"].requestPlaylist(directory, "high", 410)
}

// relayingNetwork passes requests to a fixture that calls another edge before it answers.
type relayingNetwork struct{ *fixture }

func (n relayingNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.Contains(request.URL.Path, route.FollowCall) {
		return nil, http.ErrNotSupported // No request waits for this call, so it would race with the test.
	}
	return &http.Response{StatusCode: n.start(request.URL.RequestURI(), transport.Request{}).finishCalls(0).Status(), Body: http.NoBody}, nil
}
