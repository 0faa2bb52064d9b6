package delivery

import (
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

var loadWithRoom = routing.Load{JoinRoom: 10, SessionRoom: 20, IsHealthy: true}

// reportOtherEdges tells the handler that every other edge has the given load.
func (f *fixture) reportOtherEdges(load routing.Load) *routing.Table {
	return f.reportLoads(func(string) routing.Load { return load })
}

// reportLoads tells the handler the load of each other edge.
func (f *fixture) reportLoads(getLoad func(name string) routing.Load) *routing.Table {
	var table routing.Table
	table.SetNetwork(routing.NewNetwork(append([]routing.Edge{f.settings.Self}, f.settings.OtherEdges...)))
	for _, edge := range f.settings.OtherEdges {
		table.SetOwnLoad(edge.Name, getLoad(edge.Name), f.now)
	}
	f.handler.ExchangeLoads(&table, f.now)
	return &table
}

func parseLocation(t *testing.T, response *transport.Response) *url.URL {
	t.Helper()
	location, err := url.Parse(response.HeaderValue("Location"))
	if err != nil {
		t.Fatal(err)
	}
	return location
}

func TestOptionsOnAHealthPathIsAHealthCheck(t *testing.T) {
	f := newFixture(t)
	options := transport.Request{Method: "OPTIONS"}
	f.start("/livez", options).finish(204)
	f.source.state = cache.StateIsolated
	f.start("/livez", options).finish(503)
	f.start("/healthz", options).finish(503)
	f.start(joinPath, options).finish(204)
}

// sharedHost is a name that leads to any edge.
const sharedHost = "live.invalid"

func TestJoinFindsTheViewersZone(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) {
		s.Self.Zone, s.OtherEdges[0].Zone, s.OtherEdges[1].Zone = "eu/paris", "us/east", "asia/tokyo"
		rules := []routing.ZoneRule{{Zone: "us/east", Networks: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}}
		s.Locator, _ = routing.NewLocator(rules, nil, []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")})
	})
	f.reportOtherEdges(routing.Load{JoinRoom: 10, SessionRoom: 20, IsHealthy: true})
	for _, test := range []struct{ query, peer, forwardedFor, expectedEdge string }{
		{"", "198.51.100.1", "", "edge-1"},
		{"", "192.0.2.1", "", "edge-2"},
		{"?zone=asia%2Ftokyo", "192.0.2.1", "", "edge-3"},
		{"?zone=asia/seoul", "192.0.2.1", "", "edge-3"},
		{"?zone=unknown", "192.0.2.1", "", "edge-2"},
		{"?zone=%zz", "198.51.100.1", "", "edge-1"},
		{"", "10.0.0.1", "192.0.2.1", "edge-2"},
		{"", "10.0.0.1", "192.0.2.1, 198.51.100.1", "edge-1"},
		{"", "198.51.100.1", "192.0.2.1", "edge-1"},
	} {
		request := transport.Request{Host: sharedHost, PeerAddress: netip.MustParseAddr(test.peer), ForwardedFor: test.forwardedFor}
		if location := parseLocation(t, f.start("/join/final.m3u8"+test.query, request).finish(302)); location.Host != test.expectedEdge+".invalid" || location.Path != joinPath {
			t.Errorf("expected %+v, got %s", test, location)
		}
	}
}

func TestEntryEdgeAnswersWithoutARedirectUnderItsOwnName(t *testing.T) {
	f := newFixture(t)
	f.reportOtherEdges(loadWithRoom)
	joined := f.get("/join/final.m3u8", 200)
	path := "/live/final/s/" + joined.HeaderValue("Segrelay-Session") + "/low/index.m3u8"
	requireContains(t, joined, "\n"+path+"\n")
	f.get(path, 200)
	f.start("/join/final.m3u8", transport.Request{Host: sharedHost}).finish(302)
}

func TestZonesWhoseNamesShareAHashAreDistinct(t *testing.T) {
	var zones []routing.ZoneID
	for _, names := range [][2]string{{"zone-246", "zone-428"}, {"zone-428", "zone-246"}} {
		f := newFixture(t)
		f.configure(func(s *Settings) { s.Self.Zone, s.OtherEdges[0].Zone = names[0], names[1] })
		zones = append(zones, sessiontoken.ReadClaims(strings.Split(f.join(""), "/")[4]).Zone)
	}
	if zones[0] == zones[1] {
		t.Errorf("expected two zone IDs in the session tokens, got %v", zones)
	}
}

func TestFullNetworkAdmitsJoinsAfterBothOriginsFail(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) { s.Self.Zone, s.Limits.MaxViewers = "a", 1 })
	f.join("")
	f.source.hasTimelyStream = true
	table := f.reportOtherEdges(routing.Load{IsHealthy: true})
	f.get(joinPath, 503)
	for _, edge := range f.settings.OtherEdges {
		f.setProbe(edge.URL, edgecall.Probe{IsUp: true})
	}
	f.source.hasTimelyStream = false
	for range time.Minute / admission.TickInterval { // The viewer's session expires.
		f.now = f.now.Add(admission.TickInterval)
		f.handler.Tick(f.now, admission.Usage{})
		f.handler.ExchangeLoads(table, f.now)
	}
	f.join("")
}

// An edge of an older version may still ask this one to hold a slot.
func TestEditedViaNeverAdmitsAJoin(t *testing.T) {
	for _, otherJoinRoom := range []int{0, -1} {
		for length := 1; length <= 4; length++ {
			f := newFixture(t)
			f.configure(func(s *Settings) { s.Limits.MaxViewers = 1 })
			f.reportOtherEdges(routing.Load{JoinRoom: otherJoinRoom, IsHealthy: true})
			f.get(edgecall.Directory+sessiontoken.Sign(sessiontoken.Claims{IssuedAt: f.now}, "", edgecall.Directory+"hold/join", f.keys[0])+"/hold/join", 0)
			if f.get(joinPath, 0).Status() == 200 {
				f.get(joinPath, 503)
			}
			f.get(joinPath+"?"+inbound.ViaParameter+"="+routing.Via{1, 2, 3, 4}[:length].String(), 503)
		}
	}
}

func TestFullEdgeForwardsOnlyJoinsThatWereRoutedToIt(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) { s.Limits.MaxViewers = 1 })
	routed := parseLocation(t, f.start("/join/final.m3u8?a=b", transport.Request{Host: sharedHost}).finish(302))
	f.join("")
	f.get(routed.RequestURI(), 503)
	f.reportOtherEdges(routing.Load{JoinRoom: 10, SessionRoom: 20, IsHealthy: true})
	f.get(joinPath, 503)
	if forwarded := parseLocation(t, f.get(routed.RequestURI(), 302)); forwarded.Host == routed.Host || !strings.HasPrefix(forwarded.RawQuery, routed.RawQuery) {
		t.Errorf("expected another edge and the query of %s, got %s", routed, forwarded)
	}
}

func TestEmptyEdgeRefusesJoinsWhileItsZoneUsesTheReserve(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) { s.Limits.MaxViewers = 10 })
	f.reportOtherEdges(routing.Load{JoinRoom: -5, IsHealthy: true})
	for _, path := range []string{joinPath, "/join/final.m3u8", "/healthz"} {
		f.get(path, 503)
	}
	f.reportOtherEdges(routing.Load{JoinRoom: -4, IsHealthy: true})
	f.join("")
	f.join("")
	f.get(joinPath, 503)
}

func TestLaggingEdgeForwardsSessionsIfAnotherEdgeHasRoom(t *testing.T) {
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8"
	f.source.laggingStream = "final"
	f.reportOtherEdges(routing.Load{IsHealthy: true})
	f.get(path, 200)
	if room := f.handler.route.GetLoad().SessionRoom; room != 0 {
		t.Errorf("expected a lagging edge to report SessionRoom 0, got %d", room)
	}

	f.source.laggingStream = "other"
	f.reportOtherEdges(loadWithRoom)
	blocked := f.start(path+"?_HLS_msn=110", transport.Request{}).requireHeld()
	f.source.laggingStream = "final"
	f.store.Notify()
	if location := parseLocation(t, blocked.finishAfter(0, 302)); location.Host == "edge-1.invalid" || location.Path != path {
		t.Errorf("expected %s on another edge, got %s", path, location)
	}
}

func TestEdgeThatIsBehindOnAStreamRedirectsItsJoinsIfItCan(t *testing.T) {
	f := newFixture(t)
	f.source.laggingStream = "final"
	f.get("/join/final.m3u8", 200)
	f.reportOtherEdges(loadWithRoom)
	f.get("/join/final.m3u8", 302)
	f.source.isolatedStream = "final"
	f.get("/join/final.m3u8", 302)
}

func TestSessionThatFitsNowhereReturnsToTheSlowEdgeThatMovedIt(t *testing.T) {
	primary, f := newFixture(t), newFixture(t)
	primary.configure(func(s *Settings) { s.Self, s.OtherEdges[0] = s.OtherEdges[0], s.Self })
	f.configure(func(s *Settings) { s.Limits.MaxViewers = 1 })
	f.reportOtherEdges(routing.Load{IsHealthy: true})
	path := primary.join("") + "low/index.m3u8"
	for f.get(path, 0).Status() == 200 {
		path = primary.join("") + "low/index.m3u8"
	}
	f.get(path, 503)
	f.reportOtherEdges(routing.Load{IsHealthy: true, IsSlow: true})
	if location := parseLocation(t, f.get(path, 302)); location.Host != "edge-2.invalid" {
		t.Errorf("expected a redirect to edge-2, got %s", location)
	}
}

func TestShorterLagForwardsOnlyViewersOfParts(t *testing.T) {
	f := newPartFixture(t)
	f.reportOtherEdges(loadWithRoom)
	segmentViewer, partViewer := f.join(""), f.join("?latency=low")
	reload := f.start(partViewer+"low/parts.m3u8?_HLS_msn=111&_HLS_part=0", transport.Request{}).requireHeld()
	hint := f.start(partViewer+"low/"+f.sealPart("low", 111, 0).FileName(), transport.Request{}).requireHeld()
	f.source.state = cache.StateLaggingForParts
	f.recordLocalLag("low")
	f.store.Notify()
	hint.finishAfter(0, 503)
	reload.finishAfter(0, 302)
	f.get(segmentViewer+"low/index.m3u8", 200)
}

func TestLaggingEdgeEndsTheWaitForMediaThatItLacks(t *testing.T) {
	f := newFixture(t)
	f.reportOtherEdges(loadWithRoom)
	session := f.join("")
	f.source.laggingStream, f.source.mayArrive = "final", true
	f.recordLocalLag("low")
	f.get(f.getSegmentPath(session, "low", 109), 200)
	f.get(f.getSegmentPath(session, "low", 110), 503)
	f.reportOtherEdges(routing.Load{IsHealthy: true})
	f.start(f.getSegmentPath(session, "low", 110), transport.Request{}).finishAfter(reply.MissTimeout, 503)
}

func TestEdgeThatWasCutOffSteersNoPlayerToItself(t *testing.T) {
	for hadLiveMedia, expected := range map[bool]string{false: `"PATHWAY-PRIORITY":["backup"`, true: `"PATHWAY-PRIORITY":["home"`} {
		path, backup := joinWithBackup(t)
		backup.configure(func(s *Settings) { s.Self.Zone = "a" })
		for _, edge := range backup.settings.OtherEdges {
			backup.setProbe(edge.URL, edgecall.Probe{IsDown: true})
		}
		backup.source.hasTimelyStream = hadLiveMedia
		backup.reportOtherEdges(loadWithRoom)
		backup.now, backup.source.hasTimelyStream = backup.now.Add(5*time.Second), false
		backup.reportOtherEdges(routing.Load{})
		requireContains(t, backup.get(path, 200), expected)
	}
}
