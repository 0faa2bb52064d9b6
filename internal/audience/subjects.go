package audience

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// sampleRetention outlasts two lost rotations.
	sampleRetention = 3 * maxRotationSeconds * time.Second
	// minOverlap is how long two sessions must both play to be concurrent. It covers a reloaded page and the error of a counterClock.
	minOverlap = 3 * time.Second
	// minSharedSessionCount concurrent sessions are more than one household has.
	minSharedSessionCount = 10
	// limitRetention is how long a rule keeps excess sessions from resuming. One that resumes later is ended again.
	limitRetention = time.Hour
	// maxClockError exceeds the difference between the errors of two counterClock estimates, which are their reports' path delays.
	maxClockError = 400 * time.Millisecond
	// deferralDuration exceeds the time by which a report may reach one origin after the other, and a rule's way back.
	deferralDuration = 3 * time.Second
	// clockDriftDivisor bounds the difference between the rates of two monotonic clocks, as a fraction of the time.
	clockDriftDivisor = 1000

	maxSubjectCount, maxPeriodsPerSubject, maxNamedSubjectCount = 4 << 20, 1000, 5
)

// SharedSubject is a subject with at least minSharedSessionCount concurrent sessions.
type SharedSubject struct {
	// Subject is empty if no single node has reported two of the sessions. SessionID names one of them.
	Subject   string `json:"subject,omitempty"`
	SessionID string `json:"session_id"`
	Sessions  int    `json:"sessions"`
}

// counterClock converts the times of one StreamReport.CounterID. Its fields count
// from the SubjectTable's start on the origin's monotonic clock, so the nodes' wall clocks need not agree.
type counterClock struct {
	createdAt, reportedAt time.Duration
	// wallCreatedAt is createdAt as the node's Unix time, which is the same for both origins.
	wallCreatedAt time.Duration
	// limit is the stream's session limit since limitChangedAt, which is 0 if this origin has known no other.
	limit          int
	limitChangedAt time.Duration
}

// playingPeriod is a time in which one session has played on one node.
type playingPeriod struct {
	sessionID uint64
	issuedAt  uint32
	// start and end count from the createdAt of clock, and joinedAt from that of joinClock.
	clock, joinClock     *counterClock
	start, end, joinedAt time.Duration
	utilization          float64
}

func (p playingPeriod) getStart() time.Duration { return p.clock.createdAt + p.start }
func (p playingPeriod) getEnd() time.Duration   { return p.clock.createdAt + p.end }

// compareJoins orders joins by the nodes' wall clocks, which both origins read alike, unless this origin's estimates show an offset between them.
func compareJoins(a, b playingPeriod) int {
	difference := a.joinClock.createdAt + a.joinedAt - b.joinClock.createdAt - b.joinedAt
	if wallDifference := a.joinClock.wallCreatedAt + a.joinedAt - b.joinClock.wallCreatedAt - b.joinedAt; (wallDifference - difference).Abs() < maxClockError {
		difference = wallDifference
	}
	return cmp.Or(cmp.Compare(difference, 0), cmp.Compare(a.sessionID, b.sessionID))
}

func compareEnds(a, b playingPeriod) int { return cmp.Compare(a.getEnd(), b.getEnd()) }

// SubjectTable holds the recent sessions of each subject in the network. It is not safe for concurrent use.
type SubjectTable struct {
	// Origins may order two close joins differently. So that they do not end both sessions, a session that Limits has ended
	// no longer counts, and every origin but one has IsDeferring, which delays its rules by deferralDuration.
	Limits      *RuleSet
	IsDeferring bool

	// deferred holds the sessions whose rules are delayed, by ID.
	deferred  map[uint64]deferral
	startedAt time.Time
	clocks    map[string]*counterClock
	// A subject that is in neither generation has had no sample for sampleRetention.
	current, previous map[uint64][]playingPeriod
	rotatedAt         time.Time
	shared            map[uint64]SharedSubject
}

// deferral is a session of stream that has exceeded the limit of the subject with subjectKey, and is evaluated again at dueAt.
type deferral struct {
	subjectKey uint64
	stream     string
	dueAt      time.Time
}

// NewSubjectTable returns an empty table.
func NewSubjectTable() *SubjectTable {
	return &SubjectTable{Limits: &RuleSet{}, deferred: map[uint64]deferral{}, clocks: map[string]*counterClock{}, shared: map[uint64]SharedSubject{}}
}

// AddReports merges the reports' samples, and returns the rules that end each subject's oldest sessions
// above its limit, or divide a byte rate. getLimit returns a stream's limit, or 0 for none.
func (t *SubjectTable) AddReports(reports []Report, getLimit func(stream string) int, now time.Time) Rules {
	t.startedAt = cmp.Or(t.startedAt, now)
	if now.Sub(t.rotatedAt) > sampleRetention {
		t.current, t.previous, t.rotatedAt = map[uint64][]playingPeriod{}, t.current, now
		maps.DeleteFunc(t.shared, func(key uint64, _ SharedSubject) bool { return t.previous[key] == nil })
		maps.DeleteFunc(t.clocks, func(_ string, clock *counterClock) bool {
			return now.Sub(t.startedAt)-clock.reportedAt > sampleRetention
		})
	}
	streams, names := map[uint64]string{}, map[uint64]string{}
	for _, deferred := range t.deferred {
		if !now.Before(deferred.dueAt) && t.current[deferred.subjectKey] != nil {
			streams[deferred.subjectKey] = deferred.stream
		}
	}
	for _, report := range reports {
		for stream, streamReport := range report.Streams {
			maps.Copy(names, streamReport.Subjects)
			clock := t.updateClock(streamReport, getLimit(stream), now.Sub(t.startedAt))
			for sample := range streamReport.decodeSamples() {
				if t.addSample(sample, clock) > 1 {
					streams[sample.keys.streamSubject] = stream
				}
			}
		}
	}
	rules := Rules{}
	for key, stream := range streams {
		for _, sessionID := range t.evaluateSubject(key, names[key], getLimit(stream)) {
			if _, exists := t.deferred[sessionID]; t.IsDeferring && !exists {
				t.deferred[sessionID] = deferral{key, stream, now.Add(deferralDuration)}
			}
			if !now.Before(t.deferred[sessionID].dueAt) {
				rules[sessionID] = Rule{Version: 1, EndsBefore: math.MaxUint64, ExpiresAt: now.Add(limitRetention).Unix()}
			}
		}
		addByteRateRules(rules, t.current[key], now)
	}
	maps.DeleteFunc(t.deferred, func(_ uint64, deferred deferral) bool { return !now.Before(deferred.dueAt) })
	return rules
}

// updateClock returns the clock of report. The report with the least delay gives the best estimate.
func (t *SubjectTable) updateClock(report StreamReport, limit int, now time.Duration) *counterClock {
	createdAt := now - time.Duration(report.CounterAgeMilliseconds)*time.Millisecond
	clock := t.clocks[report.CounterID]
	if clock == nil {
		clock = &counterClock{
			createdAt: createdAt, reportedAt: now, wallCreatedAt: time.Duration(report.CounterCreatedAtMilliseconds) * time.Millisecond,
			limit: limit,
		}
		t.clocks[report.CounterID] = clock
	}
	clock.createdAt, clock.reportedAt = min(createdAt, clock.createdAt+(now-clock.reportedAt)/clockDriftDivisor), now
	if limit != clock.limit {
		clock.limit, clock.limitChangedAt = limit, now
	}
	return clock
}

// addSample returns the number of periods of the sample's subject.
func (t *SubjectTable) addSample(sample sessionSample, clock *counterClock) int {
	key := sample.keys.streamSubject
	periods, exists := t.current[key]
	if !exists {
		if periods = t.previous[key]; len(t.current) >= maxSubjectCount {
			return 0
		}
		delete(t.previous, key)
	}
	added := playingPeriod{
		sessionID: sample.keys.id, issuedAt: sample.keys.issuedAt, clock: clock, start: sample.start, end: sample.end,
		joinClock: clock, joinedAt: sample.start - sample.ageAtStart, utilization: sample.utilization,
	}
	periods = slices.DeleteFunc(periods, func(known playingPeriod) bool {
		if known.sessionID != added.sessionID {
			return false
		}
		// The first sample is the closest to the join. Later ones may rely on another edge's issue time.
		added.joinClock, added.joinedAt = known.joinClock, known.joinedAt
		return known.clock == clock && known.start == added.start
	})
	periods = append(periods, added)
	t.current[key] = periods[max(len(periods)-maxPeriodsPerSubject, 0):]
	return len(periods)
}

// mergePeriods sorts periods by their start, and returns a copy in which those of a session that moved without a pause are one.
func mergePeriods(periods []playingPeriod) (merged []playingPeriod) {
	slices.SortFunc(periods, func(a, b playingPeriod) int { return cmp.Compare(a.getStart(), b.getStart()) })
	lastIndexes := map[uint64]int{}
	for _, period := range periods {
		if index, exists := lastIndexes[period.sessionID]; exists && period.getStart() < merged[index].getEnd()+minOverlap {
			merged[index].end += max(period.getEnd()-merged[index].getEnd(), 0)
		} else {
			lastIndexes[period.sessionID], merged = len(merged), append(merged, period)
		}
	}
	return merged
}

// evaluateSubject updates t.shared, and returns the IDs of the sessions that have exceeded limit.
func (t *SubjectTable) evaluateSubject(key uint64, name string, limit int) (excessIDs []uint64) {
	newest := slices.MaxFunc(t.current[key], compareEnds)
	t.current[key] = slices.DeleteFunc(t.current[key], func(period playingPeriod) bool { return newest.getEnd()-period.getEnd() > sampleRetention })
	// An earlier limit has judged the periods that ended before the present one.
	periods := slices.DeleteFunc(mergePeriods(t.current[key]), func(period playingPeriod) bool { return period.getEnd() < period.clock.limitChangedAt })
	if _, peakCount := findExcessSessions(periods, 0); peakCount >= minSharedSessionCount {
		t.shared[key] = SharedSubject{cmp.Or(name, t.shared[key].Subject), formatID(newest.sessionID), peakCount}
	} else {
		delete(t.shared, key)
	}
	excessIDs, _ = findExcessSessions(slices.DeleteFunc(periods, func(period playingPeriod) bool {
		return t.Limits.endsExcessSession(SessionKeys{id: period.sessionID, streamSubject: key, issuedAt: period.issuedAt})
	}), limit)
	return excessIDs
}

// findExcessSessions returns the IDs of the sessions that have exceeded limit, and the most that were concurrent. periods is sorted by start.
func findExcessSessions(periods []playingPeriod, limit int) (excessIDs []uint64, peakCount int) {
	// concurrent holds the sessions that still played minOverlap after the start of the last period, in the order of their joins.
	var concurrent []playingPeriod
	for _, started := range periods {
		index, _ := slices.BinarySearchFunc(concurrent, started, compareJoins)
		concurrent = slices.DeleteFunc(slices.Insert(concurrent, index, started), func(period playingPeriod) bool {
			return period.getEnd() < started.getStart()+minOverlap
		})
		// One more period makes at most one more session excess: its own, or the newest one above the limit.
		if peakCount = max(peakCount, len(concurrent)); limit > 0 && len(concurrent) > limit && started.end-started.start >= minOverlap {
			excessIDs = append(excessIDs, slices.MinFunc([]playingPeriod{started, concurrent[len(concurrent)-limit-1]}, compareJoins).sessionID)
		}
	}
	return excessIDs, peakCount
}

// ListShared returns the shared subjects with the most sessions.
func (t *SubjectTable) ListShared() []SharedSubject {
	shared := slices.SortedFunc(maps.Values(t.shared), func(a, b SharedSubject) int {
		return cmp.Or(cmp.Compare(b.Sessions, a.Sessions), cmp.Compare(a.Subject, b.Subject))
	})
	return shared[:min(len(shared), maxNamedSubjectCount)]
}
