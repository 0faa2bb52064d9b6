package scheduler

import (
	"sync/atomic"
	"time"
)

const (
	// pacerBurst is the unused time of the link that a Pacer saves. It covers a late timer.
	pacerBurst = 5 * time.Millisecond
	// playingLead is how much earlier than any other class ClassPlaying may write. It orders the classes across loops.
	playingLead = 2 * time.Millisecond
)

// Pacer spaces the writes of all loops at the rate of their link. The queue for the link then forms in the loops, where
// it is ordered by slack, and not in the network, where TCP would give every viewer an equal share. It takes no lock,
// and the loops write to it only while it has a rate. The zero value is unlimited.
type Pacer struct {
	// bytesPerSecond is the link's rate, or 0 for no limit.
	bytesPerSecond atomic.Int64
	// idleAt is when the link will have carried the counted bytes, as an offset from pacerEpoch.
	idleAt atomic.Int64
}

// pacerEpoch carries a reading of the monotonic clock.
var pacerEpoch = time.Now()

// SetRate changes the rate at now, also for the bytes that the link has yet to carry. 0 is no limit.
func (p *Pacer) SetRate(now time.Time, bytesPerSecond int64) {
	previousRate := p.bytesPerSecond.Swap(bytesPerSecond)
	if delay := time.Duration(p.idleAt.Load()) - now.Sub(pacerEpoch); delay > 0 && bytesPerSecond > 0 {
		p.idleAt.Add(int64(float64(delay) * (float64(previousRate)/float64(bytesPerSecond) - 1)))
	}
}

// IsLimited reports whether the pacer has a rate.
func (p *Pacer) IsLimited() bool { return p.bytesPerSecond.Load() > 0 }

// MayWrite reports whether a connection of class may write at now.
func (p *Pacer) MayWrite(class Class, now time.Time) bool {
	if class == ClassPlaying {
		now = now.Add(playingLead)
	}
	return !p.IsLimited() || time.Duration(p.idleAt.Load()) <= now.Sub(pacerEpoch)
}

// CountBytes records that byteCount bytes are written at now. A negative byteCount returns bytes that were counted and not written.
func (p *Pacer) CountBytes(now time.Time, byteCount int) {
	for rate := p.bytesPerSecond.Load(); rate > 0 && byteCount != 0; {
		idleAt := p.idleAt.Load()
		startAt := max(time.Duration(idleAt), now.Sub(pacerEpoch)-pacerBurst)
		if p.idleAt.CompareAndSwap(idleAt, int64(startAt+time.Duration(byteCount)*time.Second/time.Duration(rate))) {
			return
		}
	}
}
