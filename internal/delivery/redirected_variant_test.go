package delivery

import (
	"errors"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestRedirectedViewerKeepsItsVariantWhereItsSessionIsStillActive(t *testing.T) {
	network, directory := newNetworkWithoutSwitchRoom(t)
	home := network["edge-1"]
	home.playRendition(directory, "high")
	home.handler.isDraining.Store(true)
	location := parseLocation(t, home.start(directory+"high/index.m3u8", transport.Request{}).finishCalls(302))
	target := network[strings.TrimSuffix(location.Host, ".invalid")]
	target.reportOtherEdges(routing.Load{})
	target.playRendition(directory, "low") // An earlier visit, whose reservation another of the session's playlists has kept.
	var violation error
	switch status := target.start(location.RequestURI(), transport.Request{}).finishCalls(0).Status(); status {
	case 410:
		violation = errors.New("the variant that the viewer was playing is refused as a switch")
	case 200:
	default:
		t.Fatalf("expected status 200, got %d", status)
	}
	testutil.ExpectFailure(t, "N192", violation)
}
