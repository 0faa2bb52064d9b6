package publisher

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/writer"
)

// reason classifies a rejected upload. It is a metric label.
type reason string

const (
	reasonInvalidName  reason = "invalid_name"
	reasonUnauthorized reason = "unauthorized"
	reasonTooLarge     reason = "too_large"
	reasonTruncated    reason = "truncated"
	reasonMalformed    reason = "malformed"
	reasonUnsupported  reason = "unsupported"
	reasonOverload     reason = "overload"
	reasonOverBudget   reason = "over_budget"
	// reasonUnusable marks input that was accepted and later could not be published.
	reasonUnusable reason = "unusable"
)

// refusal is an error with its HTTP status.
type refusal struct {
	status int
	reason reason
	error
}

func asRefusal(err error) *refusal {
	if refused, ok := errors.AsType[*refusal](err); ok {
		return refused
	}
	if errors.Is(err, budget.ErrExceeded) || errors.Is(err, writer.ErrStreamLimit) {
		return &refusal{http.StatusInsufficientStorage, reasonOverBudget, err}
	}
	return &refusal{http.StatusBadRequest, reasonMalformed, err}
}

const (
	// maxProblemCount bounds the problems kept per reason, so that a flood of one kind hides no other.
	maxProblemCount = 10
	// maxLoggedPerSecond bounds the log lines per reason of a rejection. maxLossesPerSecond covers the parts of a whole backlog.
	maxLoggedPerSecond = 20
	maxLossesPerSecond = 1000
	maxProblemPathSize = 200
	// maxTrackProblemCount bounds the standing problems of one stream, which keeps a report below the origins' limit on requests.
	maxTrackProblemCount = 8
)

// Problem is a rejected upload, or accepted input that could not be published.
type Problem struct {
	Time   time.Time `json:"time"`
	Stream string    `json:"stream,omitempty"`
	Path   string    `json:"path,omitempty"`
	// Status is the HTTP status of a rejected upload.
	Status  int    `json:"status,omitempty"`
	Reason  string `json:"reason"`
	Message string `json:"message"`
}

// problemLog logs problems and keeps the newest for the status, because encoders ignore responses.
type problemLog struct {
	logger *slog.Logger
	// redactor removes the secrets from a path or a message. It is nil until the publisher exists, while the spool may already report.
	redactor atomic.Pointer[func(text string) string]

	mu       sync.Mutex
	byReason map[reason]*problemHistory
	// reloadError is empty unless the last reload failed.
	reloadError string
	// trackProblems holds the standing problems of each open connection that has any.
	trackProblems map[*connection][]string
	// outdatedConnections holds the open connections to which a reloaded part_duration does not apply.
	outdatedConnections map[*connection]bool
	// renditionsWithoutMap is protocol.Report.RenditionsWithoutMap. Its slices are never modified.
	renditionsWithoutMap map[string][]string
}

type problemHistory struct {
	newest      []Problem
	totalCount  uint64
	loggedCount int // since loggedSince
	loggedSince time.Time
}

func newProblemLog(logger *slog.Logger) *problemLog {
	return &problemLog{
		logger: logger, byReason: map[reason]*problemHistory{},
		trackProblems: map[*connection][]string{}, outdatedConnections: map[*connection]bool{}, renditionsWithoutMap: map[string][]string{},
	}
}

func (l *problemLog) redactText(text string) string {
	if redact := l.redactor.Load(); redact != nil {
		return (*redact)(text)
	}
	return text
}

// reportRejection records a refused request for path. stream is empty if its name is invalid.
func (l *problemLog) reportRejection(stream, path string, refused *refusal) {
	path, message := l.redactText(path), l.redactText(refused.Error())
	path = path[:min(len(path), maxProblemPathSize)]
	if l.add(Problem{Stream: stream, Path: path, Status: refused.status, Reason: string(refused.reason), Message: message}) {
		l.logger.Warn("upload rejected", "stream", stream, "path", path, "status", refused.status, "error", message)
	}
}

func (l *problemLog) reportProblem(stream, message string) {
	message = l.redactText(message)
	if l.add(Problem{Stream: stream, Reason: string(reasonUnusable), Message: message}) {
		l.logger.Warn("input problem", "stream", stream, "problem", message)
	}
}

// add stores problem and reports whether the rate limit permits a log line.
func (l *problemLog) add(problem Problem) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	problem.Time = time.Now()
	history := l.byReason[reason(problem.Reason)]
	if history == nil {
		history = &problemHistory{}
		l.byReason[reason(problem.Reason)] = history
	}
	history.totalCount++
	history.newest = append(history.newest[max(0, len(history.newest)+1-maxProblemCount):], problem)
	if problem.Time.Sub(history.loggedSince) >= time.Second {
		history.loggedSince, history.loggedCount = problem.Time, 0
	}
	history.loggedCount++
	return history.loggedCount <= maxLoggedPerSecond || reason(problem.Reason) == reasonUnusable && history.loggedCount <= maxLossesPerSecond
}

// recordReload keeps the first line of err, which is nil after a successful reload.
func (l *problemLog) recordReload(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reloadError = ""; err != nil {
		// The bound keeps a report below the origins' limit on requests.
		l.reloadError, _, _ = strings.Cut(fmt.Sprintf("%.400s", err), "\n")
	}
}

// setTrackProblems replaces the standing problems of owner.
func (l *problemLog) setTrackProblems(owner *connection, messages []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.trackProblems[owner] = messages; len(messages) == 0 {
		delete(l.trackProblems, owner)
	}
}

func (l *problemLog) setOutdatedPartDuration(owner *connection, isOutdated bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.outdatedConnections[owner] = true; !isOutdated {
		delete(l.outdatedConnections, owner)
	}
}

// listRestartKeys returns the reloaded keys that connected encoders keep from applying.
func (l *problemLog) listRestartKeys() (keys []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for owner := range l.outdatedConnections {
		keys = append(keys, "part_duration of stream "+owner.streamName)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), maxTrackProblemCount)]
}

// setRenditionsWithoutMap replaces those of a stream in the report.
func (l *problemLog) setRenditionsWithoutMap(streamName string, names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.renditionsWithoutMap[streamName] = names[:min(len(names), maxTrackProblemCount)]; len(names) == 0 {
		delete(l.renditionsWithoutMap, streamName)
	}
}

// buildReport returns the number of rejected uploads since the start, the error of the last reload, and the standing problems.
func (l *problemLog) buildReport() protocol.Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	report := protocol.Report{ReloadError: l.reloadError, TrackProblems: map[string][]string{}, RenditionsWithoutMap: maps.Clone(l.renditionsWithoutMap)}
	for owner, messages := range l.trackProblems {
		merged := slices.Concat(report.TrackProblems[owner.streamName], messages)
		slices.Sort(merged)
		report.TrackProblems[owner.streamName] = merged[:min(len(merged), maxTrackProblemCount)]
	}
	for kind, history := range l.byReason {
		if kind != reasonUnusable {
			report.RejectedUploads += history.totalCount
			isRecent := time.Since(history.newest[len(history.newest)-1].Time) < protocol.RecentRejectionPeriod
			report.HasRecentRejections = report.HasRecentRejections || isRecent
		}
	}
	return report
}

// listProblems returns the kept problems, newest first.
func (l *problemLog) listProblems() []Problem {
	l.mu.Lock()
	defer l.mu.Unlock()
	problems := []Problem{}
	for _, history := range l.byReason {
		problems = append(problems, history.newest...)
	}
	slices.SortFunc(problems, func(a, b Problem) int { return b.Time.Compare(a.Time) })
	return problems
}
