package audiencesync

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/status"
)

// An origin saves its figures every figuresSaveInterval, and copies the other origin's every figuresCopyInterval.
const figuresSaveInterval, figuresCopyInterval = 10 * time.Second, time.Minute

// figuresRetryInterval replaces figuresCopyInterval until the first complete copy.
const figuresRetryInterval = time.Second

// For peerDiscoveryTimeout, in which a running origin and its children connect, an origin without figures retries every peerDiscoveryInterval.
const peerDiscoveryTimeout, peerDiscoveryInterval = time.Second, 100 * time.Millisecond

// recentFiguresAge is the time that a copy covers. After a longer interruption, an origin copies each stream's whole history.
const recentFiguresAge = 5 * figuresCopyInterval

// Counter adds up the whole tree's audience reports on an origin.
type Counter struct {
	service    *Service
	hasChanged atomic.Bool
	shared     atomic.Pointer[[]audience.SharedSubject]
	// isFirstCopySaved is true once the result of the first attempt to copy the other origin's figures is on disk.
	isFirstCopySaved atomic.Bool
	// isIncomplete is true from a start without figures until the first complete copy, also across restarts.
	isIncomplete atomic.Bool
	// isCopyBlocked is true while isIncomplete is, and the copy fails although the other origin runs.
	isCopyBlocked atomic.Bool
	// Only the goroutine of copyFromOtherOrigins uses copiedAt, the time of its last success, and expiredAt, that of its last Figures.Expire.
	copiedAt, expiredAt time.Time
	// saveMu orders the calls of saveFigures, and guards hasIncompleteFile and unsavedSince, which is by stream.
	saveMu            sync.Mutex
	unsavedSince      map[string]time.Time
	hasIncompleteFile bool

	mu       sync.Mutex
	figures  audience.Figures
	subjects *audience.SubjectTable
	// cursor is that of peer.Server.ListAudiences.
	cursor uint64
}

func (s *Service) startCounter() *Counter {
	c := &Counter{service: s, figures: audience.Figures{}, subjects: audience.NewSubjectTable()}
	c.subjects.Limits = &s.Limits
	c.loadFigures()
	c.AddReports()
	s.options.Peers.Handle("GET "+audience.FiguresPath, []credentials.Role{credentials.RoleOperator, credentials.RoleOrigin}, func(writer http.ResponseWriter, request *http.Request) {
		c.AddReports()
		if maxAge, err := time.ParseDuration(request.FormValue("max_age")); err == nil {
			admin.WriteJSON(writer, c.copyRecentFigures(maxAge))
		} else {
			admin.WriteJSON(writer, c.CopyFigures(request.FormValue("stream")))
		}
	})
	repeat := func(interval time.Duration, work func(context.Context)) {
		s.runUntilClose(func(ctx context.Context) {
			for ; ctx.Err() == nil; protocol.Sleep(ctx, interval) {
				work(ctx)
			}
		})
	}
	repeat(audience.TickInterval, func(context.Context) { c.AddReports() })
	repeat(figuresSaveInterval, func(context.Context) { c.saveFigures() })
	s.runUntilClose(c.runCopies)
	return c
}

// runCopies saves the first copy at once, because the operator replaces the other origin's disk when this one is ready.
func (c *Counter) runCopies(ctx context.Context) {
	for startedAt := time.Now(); ctx.Err() == nil; {
		wasComplete := !c.copiedAt.IsZero()
		c.copyFromOtherOrigins(ctx)
		isComplete := !c.copiedAt.IsZero()
		if isComplete {
			c.isIncomplete.Store(false)
		}
		if c.isIncomplete.Load() && time.Since(startedAt) < peerDiscoveryTimeout {
			protocol.Sleep(ctx, peerDiscoveryInterval)
			continue
		}
		if isComplete != wasComplete || !c.isFirstCopySaved.Load() {
			c.saveFigures()
		}
		c.isCopyBlocked.Store(c.isIncomplete.Load() && c.isOtherOriginRunning())
		c.isFirstCopySaved.Store(true)
		if isComplete {
			protocol.Sleep(ctx, figuresCopyInterval)
		} else {
			protocol.Sleep(ctx, figuresRetryInterval)
		}
	}
}

// isOtherOriginRunning reports whether another enabled origin watches this one, or is the parent of a node that does.
func (c *Counter) isOtherOriginRunning() bool {
	others := c.listOtherOrigins()
	return slices.ContainsFunc(c.service.options.Peers.GetSummaries(true), func(summary peer.Summary) bool {
		var report status.Report
		_ = json.Unmarshal(summary.Status, &report) // An unreadable report names no parent.
		return slices.ContainsFunc(others, func(other config.Node) bool { return other.Name == summary.Name || other.Name == report.Parent })
	})
}

func (c *Counter) listOtherOrigins() []config.Node {
	return slices.DeleteFunc(c.service.options.GetCluster().ListEnabledNodes(config.TierOrigin), func(node config.Node) bool { return node.Name == c.service.options.Self.Name })
}

// ListSharedSubjects returns the subjects that have several sessions.
func (c *Counter) ListSharedSubjects() []audience.SharedSubject { return *c.shared.Load() }

// AddReports adds the reports that have arrived since the last call.
func (c *Counter) AddReports() {
	c.mu.Lock()
	defer c.mu.Unlock()
	reports := []audience.Report{c.service.GetReport()}
	decodeReports := func(age time.Duration, encodedReports ...json.RawMessage) {
		for _, encoded := range encodedReports {
			if report := (audience.Report{}); encoded != nil && json.Unmarshal(encoded, &report) == nil {
				report.AddAge(age)
				reports = append(reports, report)
			}
		}
	}
	decodeReports(0, c.service.options.Peers.ListFinalAudiences()...)
	var summaries []peer.Summary
	summaries, c.cursor = c.service.options.Peers.ListAudiences(c.cursor)
	for _, summary := range summaries {
		decodeReports(summary.Age, summary.FinalAudiences...)
		decodeReports(summary.Age, summary.Audience)
	}
	if c.figures.AddReports(reports, time.Now()) {
		c.hasChanged.Store(true)
	}
	c.subjects.IsDeferring = c.shouldDefer()
	c.service.Limits.Merge(c.subjects.AddReports(reports, c.getSessionLimit, time.Now()))
	c.shared.Store(new(c.subjects.ListShared()))
}

// shouldDefer returns audience.SubjectTable.IsDeferring. The first origin by name decides.
func (c *Counter) shouldDefer() bool {
	return slices.ContainsFunc(c.listOtherOrigins(), func(origin config.Node) bool { return origin.Name < c.service.options.Self.Name })
}

func (c *Counter) getSessionLimit(stream string) int {
	if jwt := c.service.options.GetCluster().GetStream(stream).JWT; jwt != nil {
		return jwt.MaxSessionsPerSubject
	}
	return 0
}

func (c *Counter) copyRecentFigures(maxAge time.Duration) audience.Figures {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.figures.CopySince(time.Now().Add(-maxAge))
}

// CopyFigures returns the figures of stream, or of all streams if it is empty.
func (c *Counter) CopyFigures(stream string) audience.Figures {
	c.mu.Lock()
	defer c.mu.Unlock()
	copied, selected := audience.Figures{}, c.figures
	if stream != "" {
		selected = audience.Figures{stream: c.figures[stream]}
	}
	copied.Merge(selected)
	return copied
}

// copyFromOtherOrigins learns the figures that this origin missed while it was down or cut off.
func (c *Counter) copyFromOtherOrigins(ctx context.Context) {
	others := c.listOtherOrigins()
	client := audience.Client{Bundle: c.service.options.Bundle, Timeout: figuresCopyInterval}
	mergeFigures := func(figures audience.Figures) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.figures.Merge(figures)
	}
	recent, failures := client.FetchRecentFigures(ctx, others, recentFiguresAge)
	if len(failures) > 0 && c.copiedAt.IsZero() && time.Since(c.expiredAt) < figuresCopyInterval {
		return // A retry that gets nothing causes no save.
	}
	mergeFigures(recent)
	if time.Since(c.copiedAt) > recentFiguresAge-figuresCopyInterval {
		for stream := range recent {
			var history audience.Figures
			if history, failures = client.FetchFigures(ctx, others, stream); len(failures) > 0 {
				break
			}
			mergeFigures(history)
		}
	}
	if len(failures) == 0 { // The status reports an origin that is down.
		c.copiedAt = time.Now()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.figures) > 0 {
		c.hasChanged.Store(true)
	}
	c.expiredAt = time.Now()
	c.figures.Expire(c.expiredAt)
}
