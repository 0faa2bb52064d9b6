package routing

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestEdgeAdmitsLightViewersBesideAnEqualEdgeWithHeavyOnes(t *testing.T) {
	const capacityKbps, viewerCount = 1_000_000, 50
	describeLoad := func(viewerKbps int) Load {
		capacity := capacityKbps / viewerKbps
		return Load{Viewers: viewerCount, JoinRoom: capacity*45/100 - viewerCount, SessionRoom: capacity*90/100 - viewerCount, IsHealthy: true}
	}
	heavy, light := describeLoad(6000), describeLoad(300)
	n := newUnequalNetwork(heavy, true, "a", "a")
	n.setLoad(light, "0")
	n.repeatLoad(time.Second, heavy, "1")
	var violation error
	if actual := n.routers["0"].GetOwnLoad().JoinRoom; actual <= 0 {
		t.Fatalf("expected room for some joins, got %d", actual)
	} else if actual < light.JoinRoom {
		violation = fmt.Errorf("expected room for %d joins, got %d", light.JoinRoom, actual)
	}
	testutil.ExpectFailure(t, "N188", violation)
}
