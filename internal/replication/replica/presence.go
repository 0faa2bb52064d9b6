package replica

import "time"

// A publisher keeps one presence request open for each connected encoder, and one for a stream's uploads. When the writer's last one ends, its encoder
// or its process has stopped, and the standby need not wait for the lease to expire. See journal/design/players/latency-recovery.md.

// Presence identifies the presence requests of one publisher process for one stream.
type Presence struct{ Stream, Publisher string }

// BeginPresence records the start of a presence request.
func (r *Replica) BeginPresence(presence Presence) {
	if r.presenceCounts == nil {
		r.presenceCounts = map[Presence]int{}
	}
	r.presenceCounts[presence]++
	if stream := r.findWrittenStream(presence); stream != nil {
		stream.lease.CancelRelease()
	}
}

// EndPresence records the end of a request that was passed to BeginPresence.
func (r *Replica) EndPresence(presence Presence, now time.Time) {
	if r.presenceCounts[presence]--; r.presenceCounts[presence] > 0 {
		return
	}
	delete(r.presenceCounts, presence)
	r.detectPause(now)
	r.detectIsolation(now)
	if stream := r.findWrittenStream(presence); stream != nil {
		stream.lease.Release(now)
		r.markChanged(presence.Stream)
	}
}

// findWrittenStream returns the stream of presence if its publisher is the writer, or nil.
func (r *Replica) findWrittenStream(presence Presence) *replicaStream {
	if stream := r.streams[presence.Stream]; stream != nil && stream.progress.Epoch.Publisher == presence.Publisher {
		return stream
	}
	return nil
}
