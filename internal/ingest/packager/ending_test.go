package packager_test

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

func TestConnectionThatJoinsAnEndedLadderRestartsTheStream(t *testing.T) {
	const endAt, reconnectAt = 4 * time.Second, 8 * time.Second
	timeline := sequencer.New("final", sequencer.Snapshot{}, startTime)
	grant := sequencer.Grant{Epoch: segment.Epoch{Counter: 1, Publisher: "own"}}
	p := packager.New(timeline.NewInput())
	p.PartDuration, p.MaxSegmentSize = 200*time.Millisecond, 64<<20
	arrivals := mergeArrivals(
		newEncoder(0, 14*time.Second).generateFrames(p.AddSource("high", "high")),
		newEncoder(0, 6*time.Second).generateFrames(p.AddSource("low", "first")),
		newEncoder(reconnectAt, 6*time.Second).generateFrames(p.AddSource("low", "second")))
	hasRequestedEnd := false
	for _, next := range arrivals {
		now := startTime.Add(next.at)
		if writeFrames([]arrival{next}); next.at >= endAt && !hasRequestedEnd {
			hasRequestedEnd = true
			timeline.RequestEnd(now)
		}
		if timeline.Tick(now); timeline.NeedsEpoch(now) {
			timeline.Seal(grant, now)
		}
		if hasRequestedEnd && next.at < reconnectAt && !timeline.IsEnded() {
			t.Fatalf("the stream resumed at %s, before the new connection", next.at)
		}
	}
	if timeline.IsEnded() {
		t.Error("the stream is still ended 6 s after a new connection")
	}
}

func TestConnectionWhoseProbeSpansAnEndDoesNotRestartTheStream(t *testing.T) {
	const connectAt, endAt = 6 * time.Second, 6200 * time.Millisecond
	timeline := sequencer.New("final", sequencer.Snapshot{}, startTime)
	grant := sequencer.Grant{Epoch: segment.Epoch{Counter: 1, Publisher: "own"}}
	p := packager.New(timeline.NewInput())
	p.PartDuration, p.MaxSegmentSize = 200*time.Millisecond, 64<<20
	arrivals := mergeArrivals(
		newEncoder(0, 3*time.Second).generateFrames(p.AddSource("", "first")),
		newEncoder(connectAt, 6*time.Second).generateFrames(p.AddSource("", "second")))
	hasRequestedEnd := false
	for _, next := range arrivals {
		now := startTime.Add(next.at)
		if writeFrames([]arrival{next}); next.at >= endAt && !hasRequestedEnd {
			hasRequestedEnd = true
			timeline.RequestEnd(now)
		}
		if timeline.Tick(now); timeline.NeedsEpoch(now) {
			timeline.Seal(grant, now)
		}
		if hasRequestedEnd && !timeline.IsEnded() {
			t.Fatalf("the stream resumed at %s, from a connection that preceded its end", next.at)
		}
	}
}
