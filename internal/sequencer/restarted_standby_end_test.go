package sequencer

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestStandbyThatRestartsAfterItsGracePeriodClaimsTheEndOfALostWriter(t *testing.T) {
	// Each time is in seconds after the end of the standby's encoder.
	const lastDelivery, lostAt = 200, 210
	claimsEnd := func(restartedAt int) bool {
		f := newFixture(t)
		f.offerTakeover(0)
		f.SetEncoderEnded(true, f.now)
		for second := 1; second <= 400; second++ {
			if f.now = f.now.Add(time.Second); second == restartedAt {
				f.Sequencer = New("final", f.TakeSnapshot(), f.now)
			}
			if f.EndGracePeriod = time.Minute; f.NeedsOriginState(f.now) {
				f.ObserveOrigins(writer.OriginState{
					NewestEpoch: f.offer.Heads["a"].Epoch, NewestMSNs: map[string]uint64{"a": uint64(min(second, lastDelivery))}, IsOpen: true,
					IsWriterLost: second >= lostAt, HasWriterEnded: second > lastDelivery,
				})
			}
			if f.Tick(f.now); f.NeedsEpoch(f.now) {
				return true
			}
		}
		return false
	}
	if !claimsEnd(30) {
		t.Fatal("expected a claim from a standby that restarted within its grace period, got none")
	}
	var violation error
	if !claimsEnd(100) {
		violation = errors.New("expected a claim from a standby that restarted after its grace period, got none")
	}
	testutil.ExpectFailure(t, "N269", violation)
}
