package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/testutil"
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

// An origin answers 404 for a stream that its cache lacks, unless IsCutOff is true.
func TestOriginBesideAPublisherDoesNotDenyAStreamOfTheOtherSideOfASplit(t *testing.T) {
	near, far := newTestReplica(0, nil), newTestReplica(0, nil)
	near.ObservePeerUpdate("far", nil, true, near.now)
	for range 15 {
		near.advanceTime(time.Second)
		near.ObservePublisher(epochA.Publisher, nil, nil, near.now)
	}
	far.uploadSegment(replicationtest.SealSegment(epochB, 100))
	far.advanceTime(time.Second)
	if listed := far.options.Cache.Rendition("final", "720p"); listed == nil || listed.Window() == nil {
		t.Fatal("expected the far origin to list the stream final")
	}
	var violation error
	if near.options.Cache.Stream("final") == nil && !near.IsCutOff(near.now) {
		violation = errors.New("the near origin lacks the stream final, which the far one lists, and IsCutOff is false")
	}
	testutil.ExpectFailure(t, "N334", violation)
}
