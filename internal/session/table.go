// Package session knows who is watching on a node: it finds sessions by their tokens, keeps each
// one's reservation in step with the rendition that it plays, models its buffer, and ends it when
// it stops fetching. It does no I/O and reads no clock: callers pass events and the time.
package session

import (
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// minPauseDuration is the time between two ticks from which the process counts as having been paused.
const minPauseDuration = 500 * time.Millisecond

// Table holds the sessions of one node. It is safe for concurrent use.
type Table struct {
	controller *admission.Controller
	sessions   sessionIndex
	// tickedAt is the time of the latest Tick, and resumedAt the end of the latest pause of the process before it. Both start as nil.
	tickedAt, resumedAt atomic.Pointer[time.Time]
	// pauseDuration is the length of that pause, in nanoseconds.
	pauseDuration atomic.Int64
	// A session that has been silent since before interruptedUntil may be retrying, because it has no other edge,
	// or may still be downloading from a full proxy. Only Tick uses it.
	interruptedUntil time.Time
	// pathRate is the sum of what the sessions take of the path, in bytes a second. Starting ones take startingRate of it.
	pathRate, startingRate atomic.Int64
	// probe is nil between two probes. needsProof asks the next Tick for one.
	probe      atomic.Pointer[probe]
	needsProof atomic.Bool
	// timedAt is the latest Tick that measured the path, and uncontendedAt the latest that found no limit.
	timedAt, uncontendedAt time.Time
	// marked holds the sessions that the latest of markCount calls of markExcess has selected.
	marked    []*Session
	markCount uint64
	// redirectCount counts the redirects of sessions that had already moved, since the latest Tick. redirectRate is their mean a second.
	redirectCount atomic.Int64
	redirectRate  float64
}

// NewTable returns a table whose sessions reserve their demand with controller.
func NewTable(controller *admission.Controller) *Table {
	return &Table{controller: controller}
}

// Find returns the session of token, or nil. It does not allocate or lock.
func (t *Table) Find(token string) *Session { return t.sessions.find(token) }

// Join decides on a new viewer of stream, whose variant with the highest demand is highest. If the viewer fits, Join
// creates an active session under the token that issueToken returns.
func (t *Table) Join(stream string, highest *Media, now time.Time, issueToken func() string) (isAdmitted bool) {
	claim := admission.Claim{Demand: highest.Demand, IsJoining: true}
	if t.sessions.isFull() || !t.controller.AdmitJoin(claim) {
		return false
	}
	session := &Session{table: t, token: issueToken(), stream: stream}
	session.activate(highest, claim, now)
	session.pathShare.highestRate = highest.getMeasuredRate()
	session.updatePathShare(now)
	t.sessions.add(session)
	return true
}

// Adopt returns the session of a verified token that Find does not know, or nil if the table is
// full. The session is inactive until a request of it is admitted.
func (t *Table) Adopt(token, stream string, now time.Time) *Session {
	if t.sessions.isFull() {
		return nil
	}
	return t.sessions.add(&Session{table: t, token: token, stream: stream, lastActiveAt: now})
}

// findResumeTime returns the end of the latest pause of the process, also before Tick has noticed it, or zero.
func (t *Table) findResumeTime(now time.Time) time.Time {
	switch tickedAt := t.tickedAt.Load(); {
	case tickedAt == nil:
		return time.Time{}
	case now.Sub(*tickedAt) >= minPauseDuration:
		return now
	}
	return *t.resumedAt.Load()
}

// GetPauseBacklog returns how far behind the live edge the latest pause of the process may have left a viewer at now.
func (t *Table) GetPauseBacklog(now time.Time) time.Duration {
	const catchUpDivisor = 10 // A full node has a tenth of its capacity to spare.
	resumedAt, pauseDuration := t.findResumeTime(now), time.Duration(t.pauseDuration.Load())
	if resumedAt.Equal(now) {
		pauseDuration = max(pauseDuration, now.Sub(*t.tickedAt.Load()))
	}
	return max(pauseDuration-now.Sub(resumedAt)/catchUpDivisor, 0)
}

// Tick ends idle sessions, passes usage to admission.Controller.Tick, whose send rate it returns, and marks the sessions
// that a late node must lose. It calls observeDelay about once per viewer and second, with the time from the ingest
// of a segment at the live edge to its last byte. It holds one session's lock at a time, and no other. Calls must not overlap.
func (t *Table) Tick(now time.Time, usage admission.Usage, observeDelay func(time.Duration)) (sendRate int64) {
	resumedAt := t.findResumeTime(now)
	if resumedAt.Equal(now) {
		t.pauseDuration.Store(int64(now.Sub(*t.tickedAt.Load())))
		if !t.controller.HasOtherEdges() {
			t.interruptedUntil = now.Add(minIdleTimeout)
		}
	}
	t.resumedAt.Store(&resumedAt)
	t.tickedAt.Store(&now)
	var sample audienceSample
	t.sessions.visitSome(func(session *Session) {
		session.mu.Lock()
		defer session.mu.Unlock()
		// A viewer who reconnects may be waiting for its handshake.
		if session.applyTimeouts(now.Add(-usage.HandshakeDelay)); session.isActive {
			session.updatePathShare(now)
			sample.addSession(session, now)
			session.transfers.reportDelay(observeDelay)
		}
	})
	audience := sample.getAudience()
	t.measurePath(&sample, &audience.Downloads, now)
	if audience.Downloads.ReceivedShare > 0 {
		t.interruptedUntil = now.Add(minIdleTimeout)
	}
	t.redirectRate += float64(t.redirectCount.Swap(0)) - t.redirectRate*admission.TickInterval.Seconds()
	audience.RedirectRate = t.redirectRate
	sendRate, shedding := t.controller.Tick(now, usage, audience)
	t.markExcess(shedding)
	return sendRate
}
