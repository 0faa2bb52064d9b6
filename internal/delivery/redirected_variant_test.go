package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// newNetworkWithJoinedSession is newNetworkWithoutSwitchRoom for a session that has sent join to edge-1 and played rendition there.
func newNetworkWithJoinedSession(t *testing.T, join transport.Request, rendition string) (network edgeNetwork, directory string) {
	network, _ = newNetworkWithoutSwitchRoom(t)
	home := network["edge-1"]
	limits := home.settings.Limits
	home.configure(func(s *Settings) { s.Limits.MaxBitsPerSecond = 10e6 })
	home.now = home.now.Add(2 * time.Second) // A join waits for the first reports.
	directory = "/live/final/s/" + home.start(joinPath, join).finish(200).HeaderValue("Segrelay-Session") + "/"
	home.playRendition(directory, rendition)
	home.configure(func(s *Settings) { s.Limits = limits })
	return network, directory
}

func (n edgeNetwork) findBackup(directory string) *fixture {
	backup, _, _ := n["edge-1"].handler.route.Router.Find(sessiontoken.ReadClaims(strings.Split(directory, "/")[4]).Backup)
	return n[backup.Name]
}

// redirectToStaleSession plays high on edge-1, which then drains. It returns the redirect's target, on which the session
// has reserved low in an earlier visit, and the redirect's URI.
func redirectToStaleSession(t *testing.T) (target *fixture, directory, uri string) {
	network, directory := newNetworkWithoutSwitchRoom(t)
	home := network["edge-1"]
	home.playRendition(directory, "high")
	home.handler.route.DrainState.HasStarted.Store(true)
	location := parseLocation(t, home.start(directory+"high/index.m3u8", transport.Request{}).finishCalls(302))
	target = network[strings.TrimSuffix(location.Host, ".invalid")]
	target.reportOtherEdges(routing.Load{})
	target.playRendition(directory, "low")
	return target, directory, location.RequestURI()
}

func TestRedirectedViewerKeepsItsVariantWhereItsSessionIsStillActive(t *testing.T) {
	target, _, uri := redirectToStaleSession(t)
	target.start(uri, transport.Request{}).finishCalls(200)
}

func TestOutdatedRedirectDoesNotAdmitASwitch(t *testing.T) {
	target, directory, uri := redirectToStaleSession(t)
	target.publish("low", 110)
	target.get(target.getSegmentPath(directory, "low", 110), 200)
	target.start(uri, transport.Request{}).finishCalls(410)
}

func TestRedirectOfASwitchDoesNotAdmitIt(t *testing.T) {
	network, directory := newNetworkWithoutSwitchRoom(t)
	home := network["edge-1"]
	home.playRendition(directory, "low")
	home.handler.route.DrainState.HasStarted.Store(true)
	location := parseLocation(t, home.start(directory+"high/index.m3u8", transport.Request{}).finishCalls(302))
	target := network[strings.TrimSuffix(location.Host, ".invalid")]
	target.playRendition(directory, "low")
	target.start(location.RequestURI(), transport.Request{}).finishCalls(410)
}

func TestViewerKeepsItsVariantWhereOnlyItsAudioHasStayed(t *testing.T) {
	for played, expectedStatus := range map[string]int{"low": 410, "high": 200} {
		network, directory := newNetworkWithoutSwitchRoom(t)
		backup := network["edge-2"]
		backup.playRendition(directory, "low")
		backup.now = backup.now.Add(5 * time.Second) // Without a tick the session stays active, as with requests for its audio.
		network["edge-1"].playRendition(directory, played)
		backup.requestPlaylist(directory, "high", expectedStatus)
	}
}

func TestPausedPlayerThatReloadsDoesNotSwitchIntoTheReserve(t *testing.T) {
	network, directory := newNetworkWithoutSwitchRoom(t)
	home := network["edge-1"]
	home.playRendition(directory, "low")
	for range 600 {
		home.now = home.now.Add(100 * time.Millisecond)
		home.handler.Tick(home.now, admission.Usage{})
		home.requestPlaylist(directory, "low", 200)
	}
	home.requestPlaylist(directory, "high", 410)
	network["edge-2"].requestPlaylist(directory, "high", 410)
}

func TestIdleSessionThatMayHavePlayedElsewhereGetsAnyVariant(t *testing.T) {
	t.Run("join under a shared name", func(t *testing.T) {
		network, directory := newNetworkWithJoinedSession(t, transport.Request{Host: "live.invalid"}, "low")
		network["edge-1"].expireSessions()
		network["edge-1"].requestPlaylist(directory, "high", 200)
	})
	t.Run("forward by the backup", func(t *testing.T) {
		network, directory := newNetworkWithJoinedSession(t, transport.Request{}, "low")
		home, backup := network["edge-1"], network.findBackup(directory)
		home.expireSessions()
		backup.handler.admit.Controller.SetFixedDemand(admission.Demand{ByteRate: 10e6 / 8})
		backup.reportLoads(func(name string) routing.Load {
			return routing.Load{JoinRoom: 10, SessionRoom: 20, IsHealthy: name != "edge-1"}
		})
		backup.get(directory+"low/index.m3u8", 302) // Its target has no record, as after a restart.
		home.handler.route.Calls.HTTP.Transport = relayingNetwork{backup}
		backup.handler.route.Calls.HTTP.Transport = network
		home.requestPlaylist(directory, "high", 200)
	})
}

func TestPlayerThatCannotSwitchIsNotRefusedAtArrival(t *testing.T) {
	network, directory := newNetworkWithoutSwitchRoom(t)
	network["edge-1"].playRendition(directory, "low") // ffmpeg loads the variants in turn.
	network["edge-2"].start(directory+"high/index.m3u8", ffmpegRequest).finishCalls(200)
}
