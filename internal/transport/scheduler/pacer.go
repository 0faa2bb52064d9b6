package scheduler

import "time"

// pacerBurst is the unused time of the link that a Pacer saves. It covers a late timer.
const pacerBurst = 10 * time.Millisecond

// Pacer starts responses at the rate of a link. The queue for the link then forms where it is ordered by
// slack, and not in the network, where TCP would give every viewer an equal share. The zero value is unlimited.
type Pacer struct {
	// bytesPerSecond is the link's rate, or 0 for no limit.
	bytesPerSecond int64
	// idleAt is when the link will have carried the responses that have started.
	idleAt time.Time
}

// SetRate changes the rate at now, also for the bytes that the link has yet to carry. 0 is no limit.
func (p *Pacer) SetRate(now time.Time, bytesPerSecond int64) {
	if delay := p.GetDelay(now); delay > 0 && bytesPerSecond > 0 {
		p.idleAt = now.Add(time.Duration(float64(delay) * float64(p.bytesPerSecond) / float64(bytesPerSecond)))
	}
	p.bytesPerSecond = bytesPerSecond
}

// GetDelay returns how long after now the next response may start.
func (p *Pacer) GetDelay(now time.Time) time.Duration {
	if p.bytesPerSecond == 0 {
		return 0
	}
	return max(p.idleAt.Sub(now), 0)
}

// CountResponse records that a response of byteCount bytes starts at now.
func (p *Pacer) CountResponse(now time.Time, byteCount int) {
	if p.bytesPerSecond > 0 {
		p.idleAt = now.Add(max(p.idleAt.Sub(now), -pacerBurst) + time.Duration(byteCount)*time.Second/time.Duration(p.bytesPerSecond))
	}
}
