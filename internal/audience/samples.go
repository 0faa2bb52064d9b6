package audience

import (
	"encoding/binary"
	"iter"
	"time"
)

const (
	// A report samples minSampleCount sessions, or as many as cover all of a node's in maxRotationSeconds.
	minSampleCount, maxRotationSeconds = 64, 20
	// sampleSize covers the subject's key (8 bytes), the session's ID (8), and the Unix times of its join (4) and last request (4).
	sampleSize = 24
	// issueTimeTolerance covers the rounding of a token's issue time, and the time to the first request on another edge.
	issueTimeTolerance = 2 * time.Second
	// utilizationScale is the encoding of a utilization of 1.
	utilizationScale = 8000
)

// sessionSample describes a time in which a session has played on one node without becoming idle.
type sessionSample struct {
	keys SessionKeys
	// start and end count from the creation of the stream's counter, on the node's monotonic clock.
	start, end time.Duration
	// ageAtStart is the time from the join to start, or 0 if that is within issueTimeTolerance.
	ageAtStart  time.Duration
	utilization float64
}

// sessionSampler collects a node's sessions for the Samples, Periods and Subjects of a StreamReport.
type sessionSampler struct {
	startedAt time.Time
	samples   []sessionSample
	subjects  []string
}

// add ignores a record without a subject unless several clients may share it. It also ignores a join that no request has followed:
// a flood of those would fill the report, and evict the subject's playing sessions from a SubjectTable. The caller holds record.mu.
func (s *sessionSampler) add(record *Record) {
	mayBeShared := record.utilization > minAnonymousUtilization || record.GetByteRateDivisor() > 1
	if record.Subject == "" && !mayBeShared || record.arrival.IsJoin && !record.lastArrivalAt.After(record.startedAt) {
		return
	}
	end := findLaterTime(record.playingSince, record.lastArrivalAt)
	sample := sessionSample{keys: record.Keys, start: record.playingSince.Sub(s.startedAt), end: end.Sub(s.startedAt), utilization: record.utilization}
	if record.Subject == "" {
		sample.keys.streamSubject = sample.keys.id
	}
	if age := record.playingSince.Sub(record.IssuedAt); age > issueTimeTolerance {
		sample.ageAtStart = age
	}
	s.samples, s.subjects = append(s.samples, sample), append(s.subjects, record.Subject)
}

// encode sets the Samples, Periods and Subjects of report.
func (s *sessionSampler) encode(report *StreamReport) {
	stride := uint64(min(len(s.samples)/minSampleCount+1, maxRotationSeconds))
	report.Subjects = map[uint64]string{}
	isSeen := map[uint64]bool{}
	for index, sample := range s.samples {
		// Selecting by subject samples all of its sessions in one report.
		key := sample.keys.streamSubject
		if key%stride != uint64(report.Second)%stride {
			continue
		}
		report.Samples = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(report.Samples, key), sample.keys.id)
		report.Samples = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(report.Samples, sample.keys.issuedAt), uint32(s.startedAt.Add(sample.end).Unix()))
		for _, value := range []int64{sample.start.Milliseconds(), sample.end.Milliseconds(), sample.ageAtStart.Milliseconds(), int64(sample.utilization * utilizationScale)} {
			report.Periods = binary.AppendVarint(report.Periods, value)
		}
		if isSeen[key] && len(report.Subjects) < maxNamedSubjectCount {
			report.Subjects[key] = s.subjects[index]
		}
		isSeen[key] = true
	}
}

// decodeSamples yields each sample of r that has a complete period.
func (r StreamReport) decodeSamples() iter.Seq[sessionSample] {
	return func(yield func(sessionSample) bool) {
		periods, isComplete := r.Periods, true
		readValue := func() int64 {
			value, size := binary.Varint(periods)
			periods, isComplete = periods[max(size, 0):], isComplete && size > 0
			return value
		}
		readDuration := func() time.Duration { return time.Duration(readValue()) * time.Millisecond }
		for encoded := r.Samples; len(encoded) >= sampleSize; encoded = encoded[sampleSize:] {
			keys := SessionKeys{streamSubject: binary.BigEndian.Uint64(encoded), id: binary.BigEndian.Uint64(encoded[8:]), issuedAt: binary.BigEndian.Uint32(encoded[16:])}
			sample := sessionSample{keys, readDuration(), readDuration(), readDuration(), float64(readValue()) / utilizationScale}
			if !isComplete || !yield(sample) {
				return
			}
		}
	}
}
