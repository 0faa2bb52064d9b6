package replica

import (
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

// A restarted origin's disk may lack the newest records, and so may every node that has got the stream from that disk. Only
// a writer, a confirmed peer, or a relay that has held the stream since before the restart shows where the stream ended.

// confirmationMargin covers the delay of a message with a duration, and the age of Replica.tickedAt.
const confirmationMargin = 500 * time.Millisecond

// confirmation is the evidence that an origin knows how far a stream has advanced.
type confirmation struct {
	isConfirmed bool
	// relayHeldSince is the earliest time from which a relay has held the stream, or zero.
	relayHeldSince time.Time
	// peerRestartedAt is the earliest restart of a peer that reported the stream as unconfirmed, or zero.
	peerRestartedAt time.Time
}

// observeRelay records that a relay has held the stream for heldDuration. Zero stands for a relay that does not report it.
func (c *confirmation) observeRelay(heldDuration time.Duration, now time.Time) {
	if heldSince := now.Add(-heldDuration); heldDuration == 0 {
		c.isConfirmed = true
	} else if c.relayHeldSince.IsZero() || heldSince.Before(c.relayHeldSince) {
		c.relayHeldSince = heldSince
	}
}

// observeInventory records the inventory of any neighbor.
func (c *confirmation) observeInventory(inventory replication.Inventory, now time.Time) {
	switch restartedAt := now.Add(-inventory.UnconfirmedDuration); {
	case inventory.Current == nil && inventory.Earlier == nil:
	case inventory.UnconfirmedDuration == 0:
		c.observeRelay(inventory.HeldDuration, now)
	case c.peerRestartedAt.IsZero() || restartedAt.Before(c.peerRestartedAt):
		c.peerRestartedAt = restartedAt
	}
}

func (r *Replica) isConfirmed(stream *replicaStream) bool {
	heldSince := stream.relayHeldSince
	return stream.isConfirmed || !heldSince.IsZero() && heldSince.Before(r.surveyStartedAt) && (stream.peerRestartedAt.IsZero() || heldSince.Before(stream.peerRestartedAt))
}

// describeStream returns a stream's inventory without its renditions.
func (r *Replica) describeStream(stream *replicaStream) replication.Inventory {
	inventory := replication.Inventory{Progress: stream.progress}
	if !r.isConfirmed(stream) {
		inventory.UnconfirmedDuration = confirmationMargin
		if r.IsRecovered() { // Until then, no relay gets anything from this origin.
			inventory.UnconfirmedDuration += r.tickedAt.Sub(r.surveyStartedAt)
		}
	}
	return inventory
}
