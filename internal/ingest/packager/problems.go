package packager

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// firstTrackTimeout is how long a connection may deliver only unusable tracks.
	firstTrackTimeout = 2 * time.Second
	// reportInterval is the least time between two equal reports of one source.
	reportInterval = time.Minute
	// maxReportCount bounds the distinct reports of one source in a reportInterval, and its rejected tracks.
	maxReportCount = 2 * MaxTrackCount
	// rejectionTimeout is how long a track counts as not carried after the last evidence.
	rejectionTimeout = 10 * time.Second
	maxMessageLength = 300
)

// problemState holds what a source has told the operator. A report is an event. A standing problem lasts while its cause does.
type problemState struct {
	reportedAt      map[string]time.Time // by message
	rejections      map[string]rejection // by the name of the track
	firstRejectedAt time.Time
}

type rejection struct {
	message    string
	rejectedAt time.Time
}

// ReportProblem reports a message at most once in reportInterval.
func (s *Source) ReportProblem(now time.Time, format string, arguments ...any) {
	maps.DeleteFunc(s.reportedAt, func(_ string, reportedAt time.Time) bool { return now.Sub(reportedAt) >= reportInterval })
	if message := fmt.Sprintf(format, arguments...); s.reportedAt[message].IsZero() && len(s.reportedAt) < maxReportCount {
		s.reportedAt[message] = now
		s.packager.output.ReportProblem("%s: %s", s.description, message)
	}
}

// SkipTrack implements Sink.SkipTrack.
func (s *Source) SkipTrack(name, reason string, now time.Time) error {
	s.rejectTrack(name, reason, now)
	return s.err
}

// rejectTrack records that input of the track called name is dropped. It fails s if no track has ever been usable.
func (s *Source) rejectTrack(name, reason string, now time.Time) {
	maps.DeleteFunc(s.rejections, func(_ string, known rejection) bool { return now.Sub(known.rejectedAt) >= rejectionTimeout })
	message := fmt.Sprintf("%s is not carried: %.*s", name, maxMessageLength, reason)
	_, isKnown := s.rejections[name]
	if !isKnown {
		s.ReportProblem(now, "%s", message)
	}
	if isKnown || len(s.rejections) < maxReportCount {
		s.rejections[name] = rejection{message, now}
	}
	if s.firstRejectedAt.IsZero() {
		s.firstRejectedAt = now
	}
	if s.newestAt.IsZero() && now.Sub(s.firstRejectedAt) > firstTrackTimeout {
		s.fail(errors.New("no track is usable; " + message))
	}
}

func (s *Source) isRejected(owner *track, now time.Time) bool {
	return now.Sub(s.rejections[owner.String()].rejectedAt) < rejectionTimeout
}

// ListTrackProblems returns the standing problems: a message for each track that is not carried at present.
func (s *Source) ListTrackProblems(now time.Time) (messages []string) {
	for _, known := range s.rejections {
		if now.Sub(known.rejectedAt) < rejectionTimeout {
			messages = append(messages, s.description+": "+known.message)
		}
	}
	for _, owner := range s.tracks {
		if hasStopped := owner.pause.isDeclared || !owner.isJoined && !s.isSending(owner, now); s.isActive && hasStopped && !s.isRejected(owner, now) {
			messages = append(messages, s.description+": "+owner.describePause())
		}
	}
	slices.Sort(messages)
	return messages
}
