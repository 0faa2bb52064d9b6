package replica

import (
	"testing"
	"time"
)

func TestOriginIsCutOffUntilItHearsItsPeerAgain(t *testing.T) {
	r := newTestReplica(0, nil)
	hearNothing := func() {}
	hearPublisher := func() { r.ObservePublisher(epochA.Publisher, nil, nil, r.now) }
	hearPeer := func() { r.ObservePeerUpdate("peer", nil, true, r.now) }
	for _, step := range []struct {
		name        string
		hear        func()
		secondCount int
		expected    bool
	}{
		{"no peer has ever answered", hearNothing, 60, false},
		{"the peer answers", hearPeer, 1, false},
		{"only the peer fails", hearPublisher, 5, false},
		{"the publisher is lost too", hearNothing, 2, true},
		{"the publisher returns first", hearPublisher, 2, true},
		{"the peer returns", hearPeer, 1, false},
		{"both are lost again", hearNothing, 60, true},
		{"only the publisher returns", hearPublisher, int(silentPeerTimeout/time.Second) + 1, false},
	} {
		for range step.secondCount {
			r.advanceTime(time.Second)
			step.hear()
		}
		if actual := r.IsCutOff(r.now); actual != step.expected {
			t.Errorf("%s: expected IsCutOff %t, got %t", step.name, step.expected, actual)
		}
	}
}
