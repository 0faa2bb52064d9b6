package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

// endAsStandby lets the encoder of a standby end, and grants it the stream after the grace period. The other publisher's last
// media was ingested writerLead after that end.
func (f *fixture) endAsStandby(writerLead time.Duration) {
	f.EndGracePeriod = time.Minute
	f.SetEncoderEnded(true, f.now)
	f.now = f.now.Add(f.EndGracePeriod)
	f.offerTakeover(f.EndGracePeriod - writerLead)
	f.offer.ClockOffsets = map[string]time.Duration{"other": 0, f.offer.Epoch.Publisher: 0}
}

func TestStandbyThatReplacesTheWriterPublishesTheirCommonEnd(t *testing.T) {
	for writerLead, expected := range map[time.Duration]bool{-time.Second: true, time.Second: true, 20 * time.Second: false} {
		f := newFixture(t)
		f.endAsStandby(writerLead)
		if actual := slices.ContainsFunc(f.Seal(f.offer, f.now), func(draft Draft) bool { return draft.Record.Kind == segment.KindEnd }); actual != expected {
			t.Errorf("writer's last media %v after the standby's end: expected an end: %t, got %t", writerLead, expected, actual)
		}
	}
}

func TestStandbyWithoutBacklogClaimsTheEndOfALostWriter(t *testing.T) {
	// Each time is in seconds after the end of the standby's encoder. The grace period is 60 s, and 0 means never.
	for name, test := range map[string]struct {
		lastDelivery, lostAt, endedAt, expectedEndAt int
		expectsPendingEnd                            bool
	}{
		"the writer is lost in the grace period":   {lastDelivery: 1, lostAt: 10, expectedEndAt: 60},
		"the writer's loss is detected after it":   {lastDelivery: 1, lostAt: 64, expectedEndAt: 64},
		"the writer ends the stream, and exits":    {lastDelivery: 1, endedAt: 62, lostAt: 70},
		"the writer continues, and is lost":        {lastDelivery: 20, lostAt: 30},
		"the writer restarts, and delays the end":  {lastDelivery: 1, expectsPendingEnd: true},
		"the origins do not report an open stream": {lastDelivery: 1, endedAt: 1, lostAt: 10},
	} {
		f := newFixture(t)
		f.offerTakeover(0)
		f.EndGracePeriod = time.Minute
		f.SetEncoderEnded(true, f.now)
		actualEndAt := 0
		for second := 1; second <= 120 && actualEndAt == 0; second++ {
			f.now = f.now.Add(time.Second)
			isOpen := test.endedAt == 0 || second < test.endedAt
			f.ObserveOrigins(writer.OriginState{
				NewestEpoch: f.offer.Heads["a"].Epoch, NewestMSNs: map[string]uint64{"a": uint64(min(second, test.lastDelivery))},
				IsOpen: isOpen, IsWriterLost: isOpen && test.lostAt > 0 && second >= test.lostAt,
			})
			if f.Tick(f.now); !f.NeedsEpoch(f.now) {
				continue
			}
			actualEndAt, f.offer.ClockOffsets = second, nil
			if drafts := f.Seal(f.offer, f.now); len(drafts) != 1 || drafts[0].Record.Kind != segment.KindEnd {
				t.Errorf("%s: expected one end record after the claim, got %+v", name, drafts)
			}
		}
		if actualEndAt != test.expectedEndAt || actualEndAt == 0 && f.HasPendingEnd(f.now) != test.expectsPendingEnd {
			t.Errorf("%s: expected %+v, got a claim at %d s and HasPendingEnd %t", name, test, actualEndAt, f.HasPendingEnd(f.now))
		}
	}
}

func TestStandbyWhoseEncoderEndedFirstClaimsTheEndOfALostWriter(t *testing.T) {
	// Each time is in seconds after the end of the standby's encoder. The grace period is 60 s, and 0 means never.
	for name, test := range map[string]struct{ lastDelivery, writerEndedAt, lostAt, restartedAt, expectedEndAt int }{
		"the writer ends in the standby's grace period": {lastDelivery: 20, writerEndedAt: 21, lostAt: 30, expectedEndAt: 80},
		"the writer ends long after it":                 {lastDelivery: 200, writerEndedAt: 201, lostAt: 210, expectedEndAt: 260},
		"the loss is detected after the grace period":   {lastDelivery: 200, writerEndedAt: 201, lostAt: 264, expectedEndAt: 264},
		"the writer is lost with a live encoder":        {lastDelivery: 200, lostAt: 205},
		"the writer is not lost":                        {lastDelivery: 200, writerEndedAt: 201},
		"the standby's encoder has restarted":           {lastDelivery: 200, writerEndedAt: 201, lostAt: 210, restartedAt: 100},
	} {
		f := newFixture(t)
		f.offerTakeover(0)
		f.EndGracePeriod = time.Minute
		f.SetEncoderEnded(true, f.now)
		actualEndAt := 0
		for second := 1; second <= 400 && actualEndAt == 0; second++ {
			if f.now = f.now.Add(time.Second); second == test.restartedAt {
				f.SetEncoderEnded(false, f.now)
			}
			if f.NeedsOriginState(f.now) {
				f.ObserveOrigins(writer.OriginState{
					NewestEpoch: f.offer.Heads["a"].Epoch, NewestMSNs: map[string]uint64{"a": uint64(min(second, test.lastDelivery))}, IsOpen: true,
					IsWriterLost: test.lostAt > 0 && second >= test.lostAt, HasWriterEnded: test.writerEndedAt > 0 && second >= test.writerEndedAt,
				})
			}
			if f.Tick(f.now); !f.NeedsEpoch(f.now) {
				continue
			}
			actualEndAt = second
			if drafts := f.Seal(f.offer, f.now); len(drafts) != 1 || drafts[0].Record.Kind != segment.KindEnd {
				t.Errorf("%s: expected one end record after the claim, got %+v", name, drafts)
			}
		}
		if actualEndAt != test.expectedEndAt {
			t.Errorf("%s: expected %+v, got a claim at %d s", name, test, actualEndAt)
		}
	}
}

func TestPreviousBroadcastsWriterReportsNoLossAsTheNextStandby(t *testing.T) {
	f := newFixture(t)
	f.appendParts(0, 1)
	f.RequestEnd(f.now)
	if drafts := f.Seal(f.offer, f.now); !f.IsEnded() {
		t.Fatalf("expected an end, got %v", drafts)
	}
	// Both encoders start together, and the other publisher's first segment is complete 100 ms earlier.
	f.now = f.now.Add(time.Minute)
	run := f.StartRun(false, f.now)
	f.Suspend(f.now.Add(900 * time.Millisecond))
	f.now = f.now.Add(time.Second)
	f.Append(Media{Run: run, Rendition: "a", Duration: time.Second, Label: "segment 0", IngestedAt: f.now, HeldDuration: time.Second}, f.now)
	f.Suspend(f.now)
	f.Tick(f.now.Add(5 * time.Second))
	if problems := f.TakeProblems(); len(problems) > 0 || !f.hasQueuedMedia() {
		t.Fatalf("expected segment 0 in the backlog and no problem, got %q", problems)
	}
}
