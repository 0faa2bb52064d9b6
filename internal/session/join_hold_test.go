package session

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestJoinsAreConfirmedWhileTheHandshakeQueueGrows(t *testing.T) {
	d := newDriver(measuredLimits)
	highest := d.describeMedia(75e4)
	highest.MeasuredRate = 75e4
	for range 10 * time.Second / admission.TickInterval {
		countAdmissions(func() bool { return !d.table.ShouldHoldJoin(highest, time.Second/2) && d.joinStream(highest) != nil })
		d.usage.HandshakeDelay += admission.TickInterval
		d.advance(admission.TickInterval)
	}
	d.usage.HandshakeDelay += time.Second
	if d.advance(time.Second); d.table.ShouldHoldJoin(highest, time.Second/2) {
		t.Errorf("expected joins that requested nothing for 1 s to hold back no other, got %+v", d.GetStatus())
	}
}

// These clients start at the newest segment of the lowest rendition, so only their reloads show a receipt.
func TestIdleEdgeAdmitsNearbyClientsThatHaveAShortTimeout(t *testing.T) {
	const clientCount, timeout = 500, time.Second
	if delay := ComputeJoinDelay(timeout); delay > 0 {
		t.Errorf("expected an answer within %v, got a further delay of %v", timeout, delay)
	}
	d := newDriver(measuredLimits)
	playedMSNs := map[*Session]uint64{}
	for start := d.now; len(playedMSNs) < clientCount; d.advance(admission.TickInterval) {
		if d.now.Sub(start) > 5*time.Second {
			t.Fatalf("expected %d sessions within 5 s, got %d", clientCount, len(playedMSNs))
		}
		highest, lowest := d.describeMedia(75e4), d.describeMedia(1e5)
		highest.MeasuredRate, lowest.MeasuredRate = 75e4, 1e5
		for len(playedMSNs) < clientCount && !d.table.ShouldHoldJoin(highest, timeout/2) {
			playedMSNs[d.joinStream(highest)] = 0
		}
		for session, msn := range playedMSNs {
			if playedMSNs[session] = lowest.MSN; msn < lowest.MSN {
				d.reload(session, 1e5)
				session.RequestSegment(lowest, 1e5, 50*time.Microsecond, d.now)
				session.RecordDelivery(Delivery{IsComplete: true, ByteCount: 1e5, ReadyAt: d.now, StartedAt: d.now, WrittenAt: d.now, EndedAt: d.now})
				session.HoldPlaylist(lowest, d.now.Add(3*time.Second), d.now.Add(timingError))
			}
		}
	}
}

func TestReservationEndsSoonAfterItsConnection(t *testing.T) {
	d := newDriver(admission.Limits{})
	left, reconnected := d.join(1e5), d.join(1e5)
	for _, session := range []*Session{left, reconnected} {
		d.play(session, 1e5)
		session.HoldPlaylist(d.describeMedia(1e5), d.now.Add(3*time.Second), d.now)
		session.ObserveDisconnection()
	}
	d.advance(time.Second)
	d.reload(reconnected, 1e5)
	if d.advance(time.Second); left.IsActive() || !reconnected.IsActive() {
		t.Errorf("expected only the reconnected session after 2 s, got %+v", d.GetStatus())
	}
}
