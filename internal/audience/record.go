package audience

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A session is idle after idleSegmentCount segment durations without a request, which exceeds the
	// hold of a blocking reload, and after no less than minIdleTimeout.
	idleSegmentCount, minIdleTimeout = 4, 4 * time.Second
	// bufferedSegmentCount is the least that a player holds when it requests the newest segment.
	bufferedSegmentCount = 2
)

// Record is the history of one session on one node. It is safe for concurrent use.
type Record struct {
	Identity
	Keys    SessionKeys
	arrival Arrival
	// Only Tracker.Tick uses older, the link in Tracker.newest, and reportedStream.
	older          *Record
	reportedStream *streamCounter
	isRemoved      atomic.Bool
	// byteRateUse sums the arguments of ObserveByteRateUse since the last tick.
	byteRateUse     atomic.Int64
	byteRateDivisor atomic.Int32

	mu                       sync.Mutex
	startedAt, lastRequestAt time.Time
	// lastArrivalAt excludes the time for which a request was held, in which its client may have left.
	lastArrivalAt time.Time
	// playingSince is the start of the time in which the session has played here without an interruption.
	playingSince time.Time
	watched      watchTimer
	// nextEdge is set while the last answer was a redirect to that edge.
	nextEdge string
	// isEndLogged is true from the log line of a move or an end until the session plays here again.
	isEndLogged bool

	rendition                      string
	renditions                     []string
	segmentDuration, roundTripTime time.Duration
	byteCount                      int64
	lateCount, stallCount          int
	stalledAt                      time.Time
	isStallCounted                 bool
	// utilization is the recent share of its undivided byte rate that the session has used here.
	utilization float64
	// bufferMilliseconds is -1 unless the player sends CMCD.
	bufferMilliseconds int
}

// ObserveRequest notes that a request has arrived. cmcdLists are its CMCD values.
func (r *Record) ObserveRequest(now time.Time, roundTripTime time.Duration, cmcdLists ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watched.mayHaveLeft = r.watched.mayHaveLeft || now.Sub(r.lastRequestAt) > max(r.segmentDuration*3/2, minAbsence)
	r.lastRequestAt, r.lastArrivalAt, r.roundTripTime = now, now, roundTripTime
	for _, list := range cmcdLists {
		if list == "" {
			continue
		}
		bufferMilliseconds, hasStarved := parseCMCD(list)
		if bufferMilliseconds >= 0 {
			r.bufferMilliseconds = bufferMilliseconds
		}
		if hasStarved {
			r.countStall(now)
		}
	}
}

// ObserveWait notes that a request is still waiting.
func (r *Record) ObserveWait(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastRequestAt = now
}

// IsRemoved reports whether the Tracker no longer holds r.
func (r *Record) IsRemoved() bool { return r.isRemoved.Load() }

// countStall merges the signs of one stall, which audio and video give separately. The caller holds r.mu.
func (r *Record) countStall(now time.Time) {
	if now.Sub(r.stalledAt) > bufferedSegmentCount*r.segmentDuration {
		r.stallCount++
	}
	r.stalledAt = now
}

// ObserveVariant notes a request for media of a variant. It follows that request's ObserveRequest.
func (r *Record) ObserveVariant(rendition string, segmentDuration time.Duration, position MediaPosition) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if rendition != r.rendition && !slices.Contains(r.renditions, rendition) {
		r.renditions = append(r.renditions, rendition)
	}
	switch isFirst := r.rendition == ""; {
	case isFirst && !r.arrival.IsJoin:
		r.watched.resume(cmp.Or(position.PartDuration, segmentDuration), r.lastRequestAt)
	case !isFirst && position.skipsAfter(r.watched.position):
		r.watched.interrupt(cmp.Or(r.watched.position.PartDuration, r.segmentDuration), r.lastRequestAt)
	}
	r.watched.position, r.watched.requestedAt, r.watched.mayHaveLeft = position, r.lastRequestAt, false
	r.rendition, r.segmentDuration, r.nextEdge = rendition, segmentDuration, ""
}

// ObserveDelivery notes the end of a response with media.
func (r *Record) ObserveDelivery(byteCount int, readyAt, endedAt time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byteCount += int64(byteCount)
	if endedAt.Sub(readyAt) > r.segmentDuration {
		r.lateCount++
	}
	if r.bufferMilliseconds < 0 && endedAt.Sub(readyAt) > bufferedSegmentCount*r.segmentDuration {
		r.countStall(endedAt)
	}
}

// ObserveMove notes a redirect to the edge called name. Most players keep asking the first edge for that
// redirect, so until the next ObserveVariant the requests are no watch time.
func (r *Record) ObserveMove(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nextEdge = name
}

// Description is a Record as operators see it.
type Description struct {
	ID      string `json:"id"`
	Subject string `json:"subject,omitempty"`
	Stream  string `json:"stream"`
	Edge    string `json:"edge"`
	// Address is empty unless the cluster file asks for it.
	Address   string    `json:"address,omitempty"`
	StartedAt time.Time `json:"started_at"`
	// Rendition is the present one of Renditions, the variants that the session has requested.
	Rendition             string   `json:"rendition"`
	Renditions            []string `json:"renditions"`
	Seconds               int      `json:"seconds"`
	Bytes                 int64    `json:"bytes"`
	RoundTripMilliseconds int64    `json:"round_trip_ms"`
	LateResponses         int      `json:"late_responses"`
	Stalls                int      `json:"stalls"`
	// BufferMilliseconds is nil unless the player sends CMCD.
	BufferMilliseconds *int `json:"buffer_ms"`
}

// describeArrival returns the Description that the record had when it began.
func (r *Record) describeArrival(edge string) Description {
	description := Description{
		ID: formatID(r.Keys.id), Subject: r.Subject, Stream: r.Stream, Edge: edge, StartedAt: r.startedAt,
		RoundTripMilliseconds: r.arrival.RoundTripTime.Milliseconds(),
	}
	if r.arrival.Address.IsValid() {
		description.Address = r.arrival.Address.String()
	}
	return description
}

// describe returns the record's Description. The caller holds r.mu.
func (r *Record) describe(edge string) Description {
	description := r.describeArrival(edge)
	description.Rendition, description.Renditions = r.rendition, slices.Clone(r.renditions)
	description.Seconds, description.Bytes = int(r.lastRequestAt.Sub(r.startedAt).Seconds()), r.byteCount
	description.RoundTripMilliseconds, description.LateResponses, description.Stalls = r.roundTripTime.Milliseconds(), r.lateCount, r.stallCount
	if r.bufferMilliseconds >= 0 {
		description.BufferMilliseconds = new(r.bufferMilliseconds)
	}
	return description
}

// LogValue implements slog.LogValuer.
func (d Description) LogValue() slog.Value {
	attributes := []slog.Attr{
		slog.String("id", d.ID), slog.String("subject", d.Subject), slog.String("stream", d.Stream), slog.String("edge", d.Edge),
		slog.Int64("round_trip_ms", d.RoundTripMilliseconds),
	}
	if d.Address != "" {
		attributes = append(attributes, slog.String("address", d.Address))
	}
	if len(d.Renditions) > 0 {
		attributes = append(attributes, slog.String("renditions", strings.Join(d.Renditions, ",")), slog.Int("seconds", d.Seconds),
			slog.Int64("bytes", d.Bytes), slog.Int("late_responses", d.LateResponses), slog.Int("stalls", d.Stalls))
	}
	if d.BufferMilliseconds != nil {
		attributes = append(attributes, slog.Int("buffer_ms", *d.BufferMilliseconds))
	}
	return slog.GroupValue(attributes...)
}
