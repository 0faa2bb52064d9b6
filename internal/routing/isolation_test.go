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

// newSilentNetwork returns a network whose full edges 0 and 1 have stayed healthy, and have had no media and no report of
// edges 2 and 3 for duration. They lost 10 viewers each after the first 2 s.
func newSilentNetwork(otherJoinRoom int, duration time.Duration, isPartitioned bool) *testNetwork {
	n := newTestNetwork(newHealthyLoad(0, 10), "a", "a", "b", "c")
	n.repeatLoad(time.Second, newHealthyLoad(otherJoinRoom, 10), "2", "3")
	n.contact = Contact{IsUnreachable: func(Edge) bool { return isPartitioned }}
	n.repeatLoad(2*time.Second, newHealthyLoad(0, 10), "0", "1")
	n.repeatLoad(duration-2*time.Second, newHealthyLoad(10, 20), "0", "1")
	return n
}

func (n *testNetwork) requireJoinAdmission(t *testing.T, expected bool) {
	t.Helper()
	isAdmitted, isRouted := !n.routers["0"].IsRestoringReserve(), n.routeJoin("0", "a").Name != ""
	if isAdmitted != expected || isRouted != expected {
		t.Fatalf("expected isAdmitted and isRouted to be %t, got %t and %t", expected, isAdmitted, isRouted)
	}
}

func TestPartitionedZoneKeepsItsRoomForDisplacedViewers(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, time.Minute} {
		n := newSilentNetwork(0, duration, true)
		n.requireJoinAdmission(t, false)
		if !n.routers["0"].ShouldSteerHere(hashZoneName("a"), hashEdgeName("2")) {
			t.Error("expected the room to be open to returning sessions")
		}
		n.contact.IsUnreachable = func(Edge) bool { return false }
		n.repeatLoad(5*time.Second, newHealthyLoad(10, 20), "0", "1") // The watches have not reconnected yet.
		n.requireJoinAdmission(t, false)
		n.repeatLoad(time.Second, newHealthyLoad(0, 10), "2", "3") // These reports were queued during the partition.
		n.requireJoinAdmission(t, false)
		n.repeatLoad(2*time.Second, newHealthyLoad(-10, 0), "2", "3")
		n.requireJoinAdmission(t, false)
		n.repeatLoad(ExchangeInterval, newHealthyLoad(-9, 1), "2", "3")
		n.requireJoinAdmission(t, true)
	}
}

func TestFullNetworkAdmitsJoinsAfterBothOriginsFail(t *testing.T) {
	for _, otherJoinRoom := range []int{0, -50} {
		newSilentNetwork(otherJoinRoom, 4*time.Second, false).requireJoinAdmission(t, true)
	}
}

func TestJoinsContinueWithoutReportsFromOtherZones(t *testing.T) {
	newSilentNetwork(1, time.Minute, true).requireJoinAdmission(t, true)

	n := newSilentNetwork(0, time.Minute, true)
	n.requireJoinAdmission(t, false)
	n.contact.HasLiveMedia = true
	n.repeatLoad(2*time.Second+ExchangeInterval, newHealthyLoad(10, 20), "0", "1")
	n.requireJoinAdmission(t, true)
}
