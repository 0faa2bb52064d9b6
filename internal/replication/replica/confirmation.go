package replica

import (
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

// A restarted origin's disk may lack the newest records, and so may every node that has got the stream from that disk. Only
// a writer, the other origin, or a relay that has held the stream since before the restart shows where the stream ended.

// confirmation is the evidence that an origin knows how far a stream has advanced.
type confirmation struct {
	isConfirmed bool
	// relayHeldSince is the earliest time from which a relay has held the stream, or zero.
	relayHeldSince time.Time
	// hasPeerSeenWriter and isPeerRestored are from the latest consent.
	hasPeerSeenWriter, isPeerRestored bool
}

// observeRelay records that a relay has held the stream for heldDuration. Zero stands for a relay that does not report it.
func (c *confirmation) observeRelay(heldDuration time.Duration, now time.Time) {
	if heldSince := now.Add(-heldDuration); heldDuration == 0 {
		c.isConfirmed = true
	} else if c.relayHeldSince.IsZero() || heldSince.Before(c.relayHeldSince) {
		c.relayHeldSince = heldSince
	}
}

// observeInventory records the inventory of any neighbor. That of an origin has no HeldDuration.
func (c *confirmation) observeInventory(inventory replication.Inventory, now time.Time) {
	if inventory.Current != nil || inventory.Earlier != nil {
		c.observeRelay(inventory.HeldDuration, now)
	}
}

func (r *Replica) isConfirmed(stream *replicaStream) bool {
	return stream.isConfirmed || r.hasEarlierRelay(stream)
}

// hasEarlierRelay reports whether a relay has held stream since before this origin's restart.
func (r *Replica) hasEarlierRelay(stream *replicaStream) bool {
	return !stream.relayHeldSince.IsZero() && stream.relayHeldSince.Before(r.surveyStartedAt)
}

// isRestored returns the replication.ClaimResponse.IsRestored of a consent.
func (r *Replica) isRestored(stream *replicaStream) bool {
	return stream.liveAt.IsZero() && !r.hasEarlierRelay(stream)
}

// areOriginsRestored returns the replication.ClaimResponse.IsRestored of a grant. A relay that started between the two origins has
// only what the earlier one restored.
func (r *Replica) areOriginsRestored(stream *replicaStream) bool {
	return stream.liveAt.IsZero() && !stream.hasPeerSeenWriter && (stream.isPeerRestored || r.isRestored(stream))
}
