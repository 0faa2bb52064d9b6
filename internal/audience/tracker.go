package audience

import (
	"cmp"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TickInterval is how often the owner of a Tracker calls Tick.
	TickInterval = 500 * time.Millisecond
	// pauseThreshold is the time between ticks above which the process was paused. Requests from that time
	// wait in its sockets, although their viewers may have moved on.
	pauseThreshold = 2 * time.Second
)

// Tracker holds the records of one node. It is safe for concurrent use.
type Tracker struct {
	// Revocations and Limits end sessions. The owner merges the parents' rules into them.
	Revocations, Limits RuleSet
	// revocationSync is nil unless Revocations may lack rules from the time before the node's start.
	revocationSync atomic.Pointer[chan struct{}]

	edge   string
	logger *slog.Logger
	// records maps a token to its *Record.
	records sync.Map

	// newest heads the list of the records that Tick has not seen. Requests share no lock with Tick or each other.
	newest atomic.Pointer[Record]
	report atomic.Pointer[Report]

	// tickMu orders the calls of Tick, which alone uses the remaining fields.
	tickMu   sync.Mutex
	counted  []*Record
	streams  map[string]*streamCounter
	tickedAt time.Time
}

// event is one line of the log.
type event struct {
	message     string
	description Description
	detail      slog.Attr
}

// NewTracker returns the tracker of the node called edge.
func NewTracker(edge string, logger *slog.Logger) *Tracker {
	t := &Tracker{edge: edge, logger: logger, streams: map[string]*streamCounter{}}
	t.report.Store(&Report{})
	return t
}

// Find returns the record of token, or nil.
func (t *Tracker) Find(token string) *Record {
	found, _ := t.records.Load(token)
	record, _ := found.(*Record)
	return record
}

// Arrival describes the first request of a session at this node, or the first after it was idle.
type Arrival struct {
	// IsJoin is true for a new session. Only those count as sessions, so one that moves counts once.
	IsJoin bool
	// Address is recorded if it is valid.
	Address       netip.Addr
	RoundTripTime time.Duration
}

// Start returns the record of identity, whose strings it keeps, and creates it if necessary.
func (t *Tracker) Start(identity Identity, arrival Arrival, now time.Time) *Record {
	record := &Record{
		Identity: identity, Keys: identity.ComputeKeys(), arrival: arrival, roundTripTime: arrival.RoundTripTime,
		startedAt: now, lastRequestAt: now, playingSince: now, watched: watchTimer{countedUntil: now}, segmentDuration: time.Second, bufferMilliseconds: -1,
	}
	if found, exists := t.records.LoadOrStore(identity.Token, record); exists {
		return found.(*Record)
	}
	for {
		if record.older = t.newest.Load(); t.newest.CompareAndSwap(record.older, record) {
			return record
		}
	}
}

// EndReason tells why a session may not continue. It is empty if the session may.
type EndReason string

// The values of EndReason.
const (
	EndRevoked      EndReason = "revoked"
	EndSessionLimit EndReason = "session-limit"
	endIdle         EndReason = "idle"
)

// BeginRevocationSync marks Revocations as incomplete until FinishRevocationSync.
func (t *Tracker) BeginRevocationSync() { t.revocationSync.Store(new(make(chan struct{}))) }

// FinishRevocationSync marks Revocations as complete, and reports whether they were incomplete.
func (t *Tracker) FinishRevocationSync() bool {
	finished := t.revocationSync.Swap(nil)
	if finished != nil {
		close(*finished)
	}
	return finished != nil
}

// GetRevocationSync returns nil if Revocations are complete, and otherwise a channel that closes when they are.
func (t *Tracker) GetRevocationSync() <-chan struct{} {
	if pending := t.revocationSync.Load(); pending != nil {
		return *pending
	}
	return nil
}

// IsRevoked reports whether subject may not join.
func (t *Tracker) IsRevoked(subject string) bool {
	return t.Revocations.endsSession(computeKey(subject), 0)
}

// FindEndReason applies the rules to the session with keys. It takes no lock.
func (t *Tracker) FindEndReason(keys SessionKeys) EndReason {
	switch {
	case t.Revocations.endsSession(keys.subject, keys.getOrder()):
		return EndRevoked
	case t.Limits.endsExcessSession(keys):
		return EndSessionLimit
	}
	return ""
}

// Search returns the sessions that play here and have the given subject or ID.
func (t *Tracker) Search(subject, id string) []Description {
	found := []Description{}
	for _, value := range t.records.Range {
		record := value.(*Record)
		if isMatch := subject != "" && record.Subject == subject || id != "" && formatID(record.Keys.id) == id; !isMatch {
			continue
		}
		record.mu.Lock()
		if record.nextEdge == "" && t.FindEndReason(record.Keys) == "" {
			found = append(found, record.describe(t.edge))
		}
		record.mu.Unlock()
	}
	return found
}

// GetReport returns the report of the last Tick, which must not be modified.
func (t *Tracker) GetReport() Report { return *t.report.Load() }

// CountNewSessions calls Tick if a session has started since the last one. The next GetReport includes every earlier Start.
func (t *Tracker) CountNewSessions(now time.Time) {
	t.tickMu.Lock()
	hasNewSessions := t.newest.Load() != nil
	if t.tickMu.Unlock(); hasNewSessions {
		t.Tick(now)
	}
}

// Tick counts the watch time, ends idle sessions, builds the report and writes the log. A slow log delays no request.
func (t *Tracker) Tick(now time.Time) {
	t.tickMu.Lock()
	defer t.tickMu.Unlock()
	now = findLaterTime(now, t.tickedAt)
	elapsed := now.Sub(cmp.Or(t.tickedAt, now))
	t.tickedAt = now
	events := t.addNewRecords(now)
	for _, counter := range t.streams {
		counter.startTick(now)
	}
	for _, record := range t.counted {
		events = t.advanceRecord(events, record, elapsed, now)
	}
	t.counted = slices.DeleteFunc(t.counted, (*Record).IsRemoved)
	report := Report{Streams: map[string]StreamReport{}}
	for name, counter := range t.streams {
		if report.Streams[name] = counter.buildReport(now); now.Sub(counter.usedAt) > counterRetention {
			delete(t.streams, name)
		}
	}
	t.report.Store(&report)
	for _, logged := range events {
		t.logger.Info(logged.message, slog.Any("", logged.description), logged.detail)
	}
}

// addNewRecords moves the list at t.newest to t.counted, and returns the events of its arrivals, oldest first.
func (t *Tracker) addNewRecords(now time.Time) (events []event) {
	for record := t.newest.Swap(nil); record != nil; record, record.older = record.older, nil {
		if t.streams[record.Stream] == nil {
			t.streams[record.Stream] = newStreamCounter(now)
		}
		started := event{message: "session resumed", description: record.describeArrival(t.edge)}
		if record.reportedStream = t.streams[record.Stream]; record.arrival.IsJoin {
			started.message = "session started"
			record.reportedStream.totals.Sessions++
		}
		t.counted, events = append(t.counted, record), append(events, started)
	}
	slices.Reverse(events)
	return events
}

// advanceRecord counts only time between two requests, so a session that has moved or ended is never on
// two nodes. It appends the record's event, if it has one, to events.
func (t *Tracker) advanceRecord(events []event, r *Record, elapsed time.Duration, now time.Time) []event {
	r.mu.Lock()
	defer r.mu.Unlock()
	counter, reason := r.reportedStream, t.FindEndReason(r.Keys)
	counter.usedAt = now
	r.updateByteRate(elapsed, t.Limits.Get(getByteRateKey(r.Keys.id)))
	isIdle := now.Sub(r.lastRequestAt) > max(idleSegmentCount*r.segmentDuration, minIdleTimeout)
	if isIdle {
		r.isRemoved.Store(true)
		t.records.Delete(r.Token)
	}
	isAbsent := reason != "" || r.nextEdge != ""
	if r.isEndLogged = r.isEndLogged && isAbsent; r.isEndLogged || elapsed > pauseThreshold {
		r.playingSince, r.watched.countedUntil = r.lastRequestAt, r.lastRequestAt
	}
	if r.isEndLogged {
		return events
	}
	if r.rendition != "" {
		r.watched.addToCounter(counter, r.lastArrivalAt, isAbsent || isIdle)
	}
	if r.stallCount > 0 && !r.isStallCounted {
		r.isStallCounted = true
		counter.totals.StalledSessions++
	}
	switch r.isEndLogged = isAbsent; {
	case reason != "":
		events = append(events, event{"session ended", r.describe(t.edge), slog.Any("reason", reason)})
	case r.nextEdge != "":
		events = append(events, event{"session moved", r.describe(t.edge), slog.String("to", r.nextEdge)})
	case isIdle:
		events = append(events, event{"session ended", r.describe(t.edge), slog.Any("reason", endIdle)})
		if r.rendition != "" {
			// On average a viewer leaves halfway between two requests.
			counter.totals.WatchSeconds += r.segmentDuration.Seconds() / 2
		}
	default:
		if counter.sampler.add(r); r.rendition != "" {
			counter.viewersByRendition[r.rendition]++
		}
	}
	return events
}
