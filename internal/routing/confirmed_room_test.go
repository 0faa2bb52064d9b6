package routing

import (
	"testing"
	"time"
)

// repeatLoad reports load for the named edges in every ExchangeInterval of duration.
func (n *testNetwork) repeatLoad(duration time.Duration, load Load, names ...string) {
	for range duration / ExchangeInterval {
		n.now = n.now.Add(ExchangeInterval)
		n.setLoad(load, names...)
	}
}

// newPartitionedNetwork returns a network whose full edges 0 and 1 have stayed healthy, lost 10 viewers each,
// and had no report of edges 2 and 3 for duration.
func newPartitionedNetwork(otherJoinRoom int, duration time.Duration) *testNetwork {
	n := newTestNetwork(newHealthyLoad(0, 10), "a", "a", "b", "c")
	n.repeatLoad(time.Second, newHealthyLoad(otherJoinRoom, 10), "2", "3")
	n.repeatLoad(duration, newHealthyLoad(10, 20), "0", "1")
	return n
}

func requireJoinAdmission(t *testing.T, router *Router, expected bool) {
	t.Helper()
	isAdmitted, isRouted := !router.IsRoomTaken(JoinSlot, nil), router.ChooseForJoin("a", nil, 0) != JoinRoute{}
	if isAdmitted != expected || isRouted != expected {
		t.Fatalf("expected isAdmitted and isRouted to be %t, got %t and %t", expected, isAdmitted, isRouted)
	}
}

func TestPartitionedZoneKeepsItsRoomForDisplacedViewers(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, time.Minute} {
		n := newPartitionedNetwork(0, duration)
		router := n.routers["0"]
		requireJoinAdmission(t, router, false)
		if !router.ShouldSteerHere(ComputeZoneID("a"), ComputeEdgeID("2")) {
			t.Error("expected the room to be open to returning sessions")
		}
		n.repeatLoad(time.Second, newHealthyLoad(0, 10), "2", "3") // These reports were queued during the partition.
		requireJoinAdmission(t, router, false)
		n.repeatLoad(resyncDuration, newHealthyLoad(-10, 0), "2", "3")
		requireJoinAdmission(t, router, false)
		n.repeatLoad(ExchangeInterval, newHealthyLoad(-9, 1), "2", "3")
		requireJoinAdmission(t, router, true)
	}
}

func TestJoinsContinueWithoutReportsFromOtherZones(t *testing.T) {
	requireJoinAdmission(t, newPartitionedNetwork(1, time.Minute).routers["0"], true)

	n := newPartitionedNetwork(0, time.Minute)
	requireJoinAdmission(t, n.routers["0"], false)
	n.routers["0"].SetLiveMedia(true)
	n.repeatLoad(resyncDuration+ExchangeInterval, newHealthyLoad(10, 20), "0", "1")
	requireJoinAdmission(t, n.routers["0"], true)
}

func TestHealthChecksInsideAPartitionDoNotReleaseItsRoom(t *testing.T) {
	n := newPartitionedNetwork(0, 3*time.Second)
	for range 60 {
		n.routers["0"].IsRestoringReserve()
		n.repeatLoad(time.Second, newHealthyLoad(10, 20), "0", "1")
	}
	requireJoinAdmission(t, n.routers["0"], false)
}
