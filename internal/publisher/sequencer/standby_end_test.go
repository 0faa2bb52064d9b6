package sequencer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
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
	f := newFixture(t)
	f.endAsStandby(0)
	f.ObserveOrigins(writer.OriginState{NewestEpoch: f.offer.Heads["a"].Epoch})
	violation := errors.New("the standby did not ask for the epoch within a minute after the grace period")
	for range 60 {
		f.now = f.now.Add(time.Second)
		if f.Tick(f.now); f.NeedsEpoch(f.now) {
			violation = nil
		}
	}
	testutil.ExpectFailure(t, "N269", violation)
}
