package routing

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const linkKbps, streamViewerCount = 1_000_000, 50

// describeStreamLoad returns the load of an edge with a link of capacityKbps whose viewers play viewerKbps.
func describeStreamLoad(capacityKbps, viewerKbps int) Load {
	capacity := capacityKbps / viewerKbps
	return Load{Viewers: streamViewerCount, JoinRoom: capacity*45/100 - streamViewerCount, SessionRoom: capacity*90/100 - streamViewerCount, IsHealthy: true}
}

// computeJoinRoom returns the room of an edge with linkKbps, beside one with otherLinkKbps.
func computeJoinRoom(viewerKbps, otherLinkKbps, otherViewerKbps int) int {
	otherLoad := describeStreamLoad(otherLinkKbps, otherViewerKbps)
	n := newUnequalNetwork(otherLoad, describeLinkReserve(0.45*125*float64(otherLinkKbps)/testByteRate), true, "a", "a")
	n.routers["0"].SetViewerDemand(admission.Resources{ViewerCount: 1, ByteRate: 125 * float64(viewerKbps)})
	n.setLoad(describeStreamLoad(linkKbps, viewerKbps), "0")
	n.repeatLoad(time.Second, otherLoad, "1")
	return n.routers["0"].GetOwnLoad().JoinRoom
}

func TestEdgeAdmitsLightViewersBesideAnEqualEdgeWithHeavyOnes(t *testing.T) {
	if actual, expected := computeJoinRoom(300, linkKbps, 6000), describeStreamLoad(linkKbps, 300).JoinRoom; actual != expected {
		t.Errorf("expected room for %d joins, got %d", expected, actual)
	}
}

func TestEdgeLimitsHeavyViewersBesideASmallEdgeWithLightOnes(t *testing.T) {
	if actual := computeJoinRoom(6000, linkKbps/2, 300); actual != 0 {
		t.Errorf("expected no room beyond %d viewers, got %d", streamViewerCount, actual)
	}
}
