package audience

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

const (
	// A report samples minSampleCount sessions, or as many as cover all of a node's in maxRotationSeconds.
	minSampleCount, maxRotationSeconds = 64, 20
	// sampleSize covers the subject's key (8 bytes), the session's ID (8), and the times of its join (4) and last request (4).
	sampleSize = 24
	// sampleRetention outlasts two lost rotations.
	sampleRetention = 3 * maxRotationSeconds * time.Second
	// overlapSeconds is how long two sessions must both play to be concurrent. It covers a reloaded page and the edges' clocks.
	overlapSeconds = 3
	// minSharedSessionCount concurrent sessions are more than one household has.
	minSharedSessionCount = 10
	// limitRetention is how long a rule keeps excess sessions from resuming. One that resumes later is ended again.
	limitRetention = time.Hour

	maxSubjectCount, maxSessionsPerSubject, maxNamedSubjectCount = 4 << 20, 1000, 5
)

type sessionSample struct {
	keys          SessionKeys
	lastRequestAt uint32
}

// sessionSampler collects a node's sessions for the Samples and Subjects of a StreamReport.
type sessionSampler struct {
	samples  []sessionSample
	subjects []string
}

// add ignores a record without a subject, and a join that no request has followed: a flood of those would fill
// the report, and evict the subject's playing sessions from a SubjectTable. The caller holds record.mu.
func (s *sessionSampler) add(record *Record) {
	if record.Subject != "" && (!record.arrival.IsJoin || record.lastRequestAt.After(record.startedAt)) {
		s.samples = append(s.samples, sessionSample{record.Keys, uint32(record.lastRequestAt.Unix())})
		s.subjects = append(s.subjects, record.Subject)
	}
}

func (s *sessionSampler) encode(second int64) (encoded []byte, repeatedSubjects map[uint64]string) {
	stride := uint64(min(len(s.samples)/minSampleCount+1, maxRotationSeconds))
	repeatedSubjects, isSeen := map[uint64]string{}, map[uint64]bool{}
	for index, sample := range s.samples {
		// Selecting by subject samples all of its sessions in one report.
		key := sample.keys.streamSubject
		if key%stride != uint64(second)%stride {
			continue
		}
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, key), sample.keys.id)
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, sample.keys.issuedAt), sample.lastRequestAt)
		if isSeen[key] && len(repeatedSubjects) < maxNamedSubjectCount {
			repeatedSubjects[key] = s.subjects[index]
		}
		isSeen[key] = true
	}
	return encoded, repeatedSubjects
}

// SharedSubject is a subject with at least minSharedSessionCount concurrent sessions.
type SharedSubject struct {
	// Subject is empty if no single node has reported two of the sessions. SessionID names one of them.
	Subject   string `json:"subject,omitempty"`
	SessionID string `json:"session_id"`
	Sessions  int    `json:"sessions"`
}

// SubjectTable holds the recent sessions of each subject in the network. It is not safe for concurrent use.
type SubjectTable struct {
	// A subject that is in neither generation has had no sample for sampleRetention.
	current, previous map[uint64][]sessionSample
	rotatedAt         time.Time
	shared            map[uint64]SharedSubject
}

// NewSubjectTable returns an empty table.
func NewSubjectTable() *SubjectTable { return &SubjectTable{shared: map[uint64]SharedSubject{}} }

// AddReports merges the reports' samples, and returns the rules that end each subject's oldest sessions
// above its limit. getLimit returns a stream's limit, or 0 for none.
func (t *SubjectTable) AddReports(reports []Report, getLimit func(stream string) int, now time.Time) Rules {
	if now.Sub(t.rotatedAt) > sampleRetention {
		t.current, t.previous, t.rotatedAt = map[uint64][]sessionSample{}, t.current, now
		maps.DeleteFunc(t.shared, func(key uint64, _ SharedSubject) bool { return t.previous[key] == nil })
	}
	limits, names := map[uint64]int{}, map[uint64]string{}
	for _, report := range reports {
		for stream, streamReport := range report.Streams {
			maps.Copy(names, streamReport.Subjects)
			limit := getLimit(stream)
			for encoded := streamReport.Samples; len(encoded) >= sampleSize; encoded = encoded[sampleSize:] {
				keys := SessionKeys{streamSubject: binary.BigEndian.Uint64(encoded), id: binary.BigEndian.Uint64(encoded[8:]), issuedAt: binary.BigEndian.Uint32(encoded[16:])}
				if t.addSample(sessionSample{keys, binary.BigEndian.Uint32(encoded[20:])}) > 1 {
					limits[keys.streamSubject] = limit
				}
			}
		}
	}
	rules := Rules{}
	for key, limit := range limits {
		if order := t.evaluateSubject(key, names[key], limit); order > 0 {
			rules[key] = Rule{Version: order, EndsBefore: order, ExpiresAt: now.Add(limitRetention).Unix()}
		}
	}
	return rules
}

// addSample returns the number of sessions of the sample's subject, which it keeps in the order of their joins.
func (t *SubjectTable) addSample(sample sessionSample) int {
	key := sample.keys.streamSubject
	sessions, exists := t.current[key]
	if !exists {
		if sessions = t.previous[key]; len(t.current) >= maxSubjectCount {
			return 0
		}
		delete(t.previous, key)
	}
	index, found := slices.BinarySearchFunc(sessions, sample, func(a, b sessionSample) int { return cmp.Compare(a.keys.getOrder(), b.keys.getOrder()) })
	if found {
		sessions[index].lastRequestAt = max(sessions[index].lastRequestAt, sample.lastRequestAt)
	} else {
		sessions = slices.Insert(sessions, index, sample)
	}
	t.current[key] = sessions[max(len(sessions)-maxSessionsPerSubject, 0):]
	return len(sessions)
}

// evaluateSubject updates t.shared, and returns the order below which sessions exceed limit, or 0.
func (t *SubjectTable) evaluateSubject(key uint64, name string, limit int) (endsBefore uint64) {
	newest := slices.MaxFunc(t.current[key], func(a, b sessionSample) int { return cmp.Compare(a.lastRequestAt, b.lastRequestAt) })
	t.current[key] = slices.DeleteFunc(t.current[key], func(session sessionSample) bool {
		return time.Duration(newest.lastRequestAt-session.lastRequestAt)*time.Second > sampleRetention
	})
	// concurrent holds the sessions that still played overlapSeconds after the join of the last one.
	var concurrent []sessionSample
	peakCount := 0
	for _, joined := range t.current[key] {
		concurrent = slices.DeleteFunc(append(concurrent, joined), func(session sessionSample) bool {
			return session.lastRequestAt < joined.keys.issuedAt+overlapSeconds
		})
		if peakCount = max(peakCount, len(concurrent)); limit > 0 && len(concurrent) > limit {
			endsBefore = max(endsBefore, concurrent[len(concurrent)-limit-1].keys.getOrder()+1)
		}
	}
	if peakCount >= minSharedSessionCount {
		t.shared[key] = SharedSubject{cmp.Or(name, t.shared[key].Subject), formatID(newest.keys.id), peakCount}
	} else {
		delete(t.shared, key)
	}
	return endsBefore
}

// ListShared returns the shared subjects with the most sessions.
func (t *SubjectTable) ListShared() []SharedSubject {
	shared := slices.SortedFunc(maps.Values(t.shared), func(a, b SharedSubject) int {
		return cmp.Or(cmp.Compare(b.Sessions, a.Sessions), cmp.Compare(a.Subject, b.Subject))
	})
	return shared[:min(len(shared), maxNamedSubjectCount)]
}
