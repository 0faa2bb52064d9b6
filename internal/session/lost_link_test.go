package session

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	partsViewerCount, lateViewerCount = 30, 10
	// partsViewerRate is the declared bytes a second. A part of twice admission.TickInterval has partByteCount.
	partsViewerRate, partByteCount = 1e6, 180_000
)

// partsDriver plays parts on an edge whose viewers can move. The first lateViewerCount of sessions are the oldest.
type partsDriver struct {
	*driver
	sessions []*Session
	// requestedAt holds the start of each session's open transfer, or zero.
	requestedAt [partsViewerCount]time.Time
}

// linkCondition describes what the transport measures.
type linkCondition struct {
	// byteRate is the acknowledged bytes a second. With 0, no transfer ends.
	byteRate      float64
	queueingDelay time.Duration
	// The first lateViewerCount sessions need lateTransferTime for a part, and see lateQueueingDelay. The others need one tick.
	lateTransferTime, lateQueueingDelay time.Duration
}

// reducedLink delivers a quarter of the reserved rate. Only a third of the viewers are slow.
var reducedLink = linkCondition{byteRate: 7.5e6, queueingDelay: 80 * time.Millisecond, lateTransferTime: time.Second, lateQueueingDelay: 80 * time.Millisecond}

func newPartsDriver() *partsDriver {
	d := &partsDriver{driver: newDriver(admission.Limits{IsMeasured: true, ReserveRatio: 0.25})}
	for range partsViewerCount {
		d.sessions = append(d.sessions, d.adopt())
		d.reload(d.sessions[len(d.sessions)-1], partsViewerRate)
	}
	d.playParts(5*time.Second, linkCondition{byteRate: 4 * partByteCount * partsViewerCount})
	return d
}

func (d *partsDriver) requestPart(session *Session) Schedule {
	const partDuration = 2 * admission.TickInterval
	part := d.describeMedia(partsViewerRate).DescribePart(d.now.Nanosecond()/int(partDuration), partDuration)
	return session.RequestSegment(&part, partByteCount, 30*time.Millisecond, d.now, d.now)
}

// playParts makes no playlist request, like players that are behind.
func (d *partsDriver) playParts(duration time.Duration, link linkCondition) {
	for range duration / admission.TickInterval {
		for index, session := range d.sessions {
			transferTime, queueingDelay := admission.TickInterval, link.queueingDelay
			if index < lateViewerCount {
				transferTime, queueingDelay = link.lateTransferTime, link.lateQueueingDelay
			}
			if requestedAt := d.requestedAt[index]; requestedAt.IsZero() {
				d.requestPart(session)
				d.requestedAt[index] = d.now
			} else if link.byteRate > 0 && d.now.Sub(requestedAt) >= transferTime {
				session.RecordDelivery(Delivery{IsComplete: true, ByteCount: partByteCount, ReadyAt: requestedAt, StartedAt: requestedAt, EndedAt: d.now, QueueingDelay: queueingDelay})
				d.requestedAt[index] = time.Time{}
			}
		}
		d.usage.BytesAcknowledged += int64(link.byteRate * admission.TickInterval.Seconds())
		d.advance(admission.TickInterval)
	}
}

func (d *partsDriver) hasMovingSession() bool {
	return slices.ContainsFunc(d.sessions, func(session *Session) bool { return session.ShouldMove(d.now) })
}

func TestStandingQueueShedsAlthoughMostViewersAreFast(t *testing.T) {
	d := newPartsDriver()
	if d.playParts(1500*time.Millisecond, reducedLink); !d.hasMovingSession() {
		t.Error("expected sessions to move 1.5 s after the link's rate fell, got none")
	}
}

func TestSlowViewerLinesShedNobody(t *testing.T) {
	d, link := newPartsDriver(), reducedLink
	link.queueingDelay = 0
	for range 10 {
		if d.playParts(time.Second, link); d.hasMovingSession() {
			t.Fatal("expected no move while only the late viewers see a queue")
		}
	}
}

func TestShortInterruptionOfAQueuedLinkShedsNobody(t *testing.T) {
	d, link := newPartsDriver(), reducedLink
	link.byteRate, link.lateTransferTime = 4*partByteCount*partsViewerCount, 0
	d.playParts(2*admission.TickInterval, link)
	if d.playParts(1500*time.Millisecond, linkCondition{}); d.hasMovingSession() {
		t.Error("expected no move after an interruption of 1.5 s")
	}
}

func TestShedSessionCanMoveUntilItsNextReload(t *testing.T) {
	d := newPartsDriver()
	d.playParts(6*time.Second, reducedLink)
	newest := d.sessions[partsViewerCount-1]
	if shouldMove, schedule := newest.ShouldMove(d.now), d.requestPart(newest); !shouldMove || schedule.IsLowPriority {
		t.Errorf("expected a move and normal priority before the first reload, got ShouldMove %t and %+v", shouldMove, schedule)
	}
	if verdict := d.reload(newest, partsViewerRate); verdict != admission.StepDown || newest.ShouldMove(d.now) {
		t.Errorf("expected StepDown and no move after a reload without a redirect, got verdict %d and ShouldMove %t", verdict, newest.ShouldMove(d.now))
	}
}
