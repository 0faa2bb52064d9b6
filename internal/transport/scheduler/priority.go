package scheduler

import (
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// deliveryHorizon is the latest that a response is due, however full the viewer's buffer is. Among
	// viewers who are in no danger the longest path then starts first, which minimizes the worst delay.
	deliveryHorizon = time.Second
	// FirstSegmentDelay postpones a new viewer's first segment on a full link. Its playback begins with that segment, so
	// the viewers who have begun fill their buffers first. Shaka Player repeats a request after 5 s without a byte.
	FirstSegmentDelay = 4 * time.Second
	// MaxBurstDuration is the longest backlog of a node that keeps up.
	MaxBurstDuration = 850 * time.Millisecond
	// initialWindowBytes is what TCP sends in the first round trip (RFC 6928).
	initialWindowBytes = 14600
	// reconnectionRoundTripCount is what a new connection needs for its handshake and the slow start of a segment.
	reconnectionRoundTripCount = 8
)

// PrioritizeResponse returns the priority of a body of byteCount bytes that is ready at now and must
// have crossed path at dueAt. A zero dueAt is due at once. The priority does not change while the body is
// sent, so a response that has begun finishes before those that it preceded.
func PrioritizeResponse(class Class, now, dueAt time.Time, byteCount int, path transport.Path) Priority {
	if dueAt.IsZero() {
		return Priority{class, now}
	}
	return Priority{class, now.Add(min(dueAt.Sub(now), deliveryHorizon) - estimateTransferTime(byteCount, path))}
}

// ComputeSpareTime returns the slack that PrioritizeResponse ignores. In a backlog beyond MaxBurstDuration viewers are
// in danger, so the caller adds it to StartBy, and the shortest buffer is first.
// A buffer of whole segments also has a larger margin beyond dueAt than one of parts, which are due at once.
func ComputeSpareTime(now, dueAt time.Time) time.Duration {
	slack := max(dueAt.Sub(now), 0)
	return slack - min(slack, deliveryHorizon)/2
}

// PrioritizeCatchUp is PrioritizeResponse for a playing viewer who is behind the live edge. No delivery delay depends on the
// body, so it may wait for half of the slack beyond deliveryHorizon.
func PrioritizeCatchUp(now, dueAt time.Time, byteCount int, path transport.Path) Priority {
	if spareTime := max(dueAt.Sub(now), 0) - estimateTransferTime(byteCount, path) - deliveryHorizon; spareTime > 0 {
		return Priority{ClassCatchingUp, now.Add(spareTime / 2)}
	}
	return PrioritizeResponse(ClassPlaying, now, dueAt, byteCount, path)
}

func estimateTransferTime(byteCount int, path transport.Path) time.Duration {
	if path.MinRoundTripTime == 0 {
		return 0
	}
	rate := max(float64(path.PeakDeliveryRate), initialWindowBytes/path.MinRoundTripTime.Seconds())
	return path.MinRoundTripTime + time.Duration(float64(byteCount)/rate*float64(time.Second))
}

// PrioritizeHandshake returns the priority of the handshake of a connection of class, which arrives at now.
//
// A viewer who reconnects follows the responses that are ready and have a shorter path. Of the others the oldest is first, which
// lets the largest surge finish in time. In a lasting overload that would delay every client until its
// timeout, so the newest is first while the oldest has waited longer than maxDelay.
func (q *Queue) PrioritizeHandshake(class Class, now time.Time, roundTripTime, maxDelay time.Duration) Priority {
	if class.HasSession() {
		return Priority{class, now.Add(max(deliveryHorizon-reconnectionRoundTripCount*roundTripTime, 0))}
	}
	if class != ClassRefused { // A client that retries must not delay a viewer from another edge.
		class = ClassHandshake
	}
	if q.MeasureDelay(class, now) > maxDelay {
		return q.prioritizeFirst(class, now)
	}
	return Priority{class, now}
}

// PrioritizeRequest returns the priority for reading a playing viewer's request at now. Its deadline is unknown, so
// while the responses are late it precedes them.
func (q *Queue) PrioritizeRequest(now time.Time) Priority {
	if q.MeasureDelay(ClassPlaying, now) > deliveryHorizon/4 {
		return q.prioritizeFirst(ClassPlaying, now)
	}
	return Priority{ClassPlaying, now}
}

// prioritizeFirst returns a priority that precedes now and every queued task of class.
func (q *Queue) prioritizeFirst(class Class, now time.Time) Priority {
	return Priority{class, now.Add(-q.MeasureDelay(class, now) - 1)}
}

const (
	// requestInterval allows 50 requests a second. A viewer of five parts a second, with separate audio
	// and subtitles, makes 30.
	requestInterval = 20 * time.Millisecond
	requestBurst    = 100
	// maxPenalty places a connection after every response that has no penalty.
	maxPenalty = 2 * deliveryHorizon
)

// RequestMeter measures the request rate of one connection. Requests are read before bodies are sent,
// because their deadlines are unknown until then. Without a penalty, a flood of requests under a valid
// session would therefore use up the slack of every other viewer.
type RequestMeter struct {
	// conformsAt is when the requests so far would have ended at one per requestInterval.
	conformsAt time.Time
}

// CountRequest records a request at now.
func (m *RequestMeter) CountRequest(now time.Time) {
	m.conformsAt = now.Add(min(max(m.conformsAt.Sub(now), 0)+requestInterval, requestBurst*requestInterval+maxPenalty))
}

// GetPenalty returns what to add to each StartBy of the connection. It is 0 for any player.
func (m *RequestMeter) GetPenalty(now time.Time) time.Duration {
	const allowance = requestBurst * requestInterval
	return max(m.conformsAt.Sub(now), allowance) - allowance
}
