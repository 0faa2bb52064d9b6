package scheduler

import "time"

// pacerBurst is the unused time of the link that a Pacer saves. It covers a late timer.
const pacerBurst = 10 * time.Millisecond

// Pacer starts responses at the rate of a link. The queue for the link then forms where it is ordered by
// slack, and not in the network, where TCP would give every viewer an equal share. The zero value is unlimited.
type Pacer struct {
	// BytesPerSecond is the link's rate, or 0 for no limit.
	BytesPerSecond int64
	// idleAt is when the link will have carried the responses that have started.
	idleAt time.Time
}

// GetDelay returns how long after now the next response may start.
func (p *Pacer) GetDelay(now time.Time) time.Duration {
	if p.BytesPerSecond == 0 {
		return 0
	}
	return max(p.idleAt.Sub(now), 0)
}

// CountResponse records that a response of byteCount bytes starts at now.
func (p *Pacer) CountResponse(now time.Time, byteCount int) {
	if p.BytesPerSecond > 0 {
		p.idleAt = now.Add(max(p.idleAt.Sub(now), -pacerBurst) + time.Duration(byteCount)*time.Second/time.Duration(p.BytesPerSecond))
	}
}
