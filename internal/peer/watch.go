package peer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// announcementDelay lets the renditions of one segment share an announcement, after their bytes have left.
	announcementDelay = 15 * time.Millisecond
	// An announcement holds the whole catalog, so its size and its rate both grow with the streams. One
	// above maxPromptAnnouncementBytes, about 35 streams of four renditions, waits for the heartbeat.
	maxPromptAnnouncementBytes = 16 << 10

	siblingInterval = 500 * time.Millisecond
	siblingTimeout  = 1250 * time.Millisecond
	summaryTimeout  = 3 * time.Second
)

// feed holds the two lines that every watcher receives, encoded once.
type feed struct {
	announcement, siblings []byte
	topics                 Topics
}

// watcher is one open watch. Server.mu guards its fields.
type watcher struct {
	identity    credentials.Identity
	report      Report
	reportedAt  time.Time
	summaries   []Summary
	summariesAt time.Time
}

// Refresh announces a change that did not come through the store.
func (s *Server) Refresh() { wakeup.Send(s.refreshDue) }

// CountChildren returns the number of responsive nodes that use this one as their parent.
func (s *Server) CountChildren() int {
	count := 0
	s.forEachWatcher(func(w *watcher) {
		if w.report.IsParent && time.Since(w.reportedAt) < summaryTimeout {
			count++
		}
	})
	return count
}

// GetSummaries returns the newest summary of each node below this one, sorted by name. With
// includeOrigins it adds what other origins reported, which must not be reported onwards.
func (s *Server) GetSummaries(includeOrigins bool) []Summary {
	newest := map[string]Summary{}
	s.forEachWatcher(func(w *watcher) {
		if time.Since(w.summariesAt) > summaryTimeout || w.identity.Role == credentials.RoleOrigin && !includeOrigins {
			return
		}
		for _, summary := range w.summaries {
			if !summary.ReportedAt.Before(newest[summary.Name].ReportedAt) {
				newest[summary.Name] = summary
			}
		}
	})
	return slices.SortedFunc(maps.Values(newest), func(a, b Summary) int { return cmp.Compare(a.Name, b.Name) })
}

func (s *Server) forEachWatcher(visit func(*watcher)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := range s.watchers {
		visit(w)
	}
}

func (s *Server) serveWatch(w http.ResponseWriter, r *http.Request) {
	identity, _ := credentials.IdentifyPeer(r.TLS)
	self := &watcher{identity: identity}
	changed := s.feedChanged.Changed()
	s.mu.Lock()
	s.watchers[self] = struct{}{}
	s.mu.Unlock()
	s.Refresh()
	defer func() {
		s.mu.Lock()
		delete(s.watchers, self)
		s.mu.Unlock()
		s.Refresh()
	}()

	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() {
		defer cancel()
		_ = readLines(&countingReader{r.Body, s.controlBytes}, func(report Report) { s.recordReport(self, report) })
	}()

	w.Header().Set("Content-Type", "application/jsonl")
	controller := http.NewResponseController(w)
	var sent feed
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		changed = s.feedChanged.Changed()
		current := *s.feed.Load()
		var lines []byte
		if !bytes.Equal(current.announcement, sent.announcement) {
			lines = append(lines, current.announcement...)
		}
		if !bytes.Equal(current.siblings, sent.siblings) {
			lines = append(lines, current.siblings...)
		}
		if changes := current.topics.diff(sent.topics); changes != nil {
			lines = append(lines, encodeLine(watchMessage{Topics: changes})...)
		}
		sent = current
		count, err := w.Write(append(lines, '\n'))
		if err != nil || controller.Flush() != nil {
			return
		}
		s.controlBytes.Add(float64(count))
	}
}

func (s *Server) recordReport(w *watcher, report Report) {
	for _, stream := range report.Follow {
		s.source.Follow(stream)
	}
	defer report.Topics.notify(s.onReported)
	if report.Load != nil {
		report.Load.Name = w.identity.Name
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	report.Topics = w.report.Topics.apply(report.Topics)
	w.report, w.reportedAt = report, time.Now()
	if len(report.Summaries) > 0 {
		w.summaries, w.summariesAt = report.Summaries, w.reportedAt
	}
}

// runFeed wakes all watchers together: shortly after a change, and otherwise at each heartbeat.
func (s *Server) runFeed(ctx context.Context) {
	var current feed
	var siblings []Load
	var siblingsAt time.Time
	var advanced <-chan struct{}
	refreshDue := s.refreshDue
	var meter schedulingMeter
	heartbeat, dueAt := time.NewTimer(HeartbeatInterval), time.Now().Add(HeartbeatInterval)
	defer heartbeat.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-heartbeat.C:
		case <-advanced:
			time.Sleep(announcementDelay)
		case <-refreshDue:
			time.Sleep(announcementDelay)
		}
		advanced, refreshDue = s.store.Advanced(), s.refreshDue
		loads, watcherCount := s.collectLoads()
		if watcherCount == 0 {
			advanced, dueAt = nil, time.Time{}
			continue
		}
		now := time.Now()
		current.announcement = encodeLine(watchMessage{Announcement: &Announcement{
			Ready: s.source.State() == cache.StateServing, Draining: s.isDraining.Load(), Streams: s.source.BuildCatalog(),
			SchedulingDelay: meter.observe(cmp.Or(dueAt, now), now),
		}})
		if len(current.announcement) > maxPromptAnnouncementBytes {
			advanced, refreshDue = nil, nil
		}
		// Counts may wait for the interval. A change of membership or health may not.
		hasSameHealth := func(a, b Load) bool { return a.Name == b.Name && a.Healthy == b.Healthy }
		if time.Since(siblingsAt) >= siblingInterval-HeartbeatInterval/2 || !slices.EqualFunc(loads, siblings, hasSameHealth) {
			siblings, siblingsAt = loads, time.Now()
			current.siblings = encodeLine(watchMessage{Siblings: &loads})
		}
		s.mu.Lock()
		current.topics = s.topics
		s.mu.Unlock()
		s.feed.Store(new(current))
		s.feedChanged.Notify()
		dueAt = time.Now().Add(tick.Until(HeartbeatInterval))
		heartbeat.Reset(time.Until(dueAt))
	}
}

// collectLoads returns the loads of the responsive watchers, sorted by name, and the number of all watchers.
func (s *Server) collectLoads() (loads []Load, watcherCount int) {
	loads = []Load{}
	s.forEachWatcher(func(w *watcher) {
		watcherCount++
		if w.report.Load != nil && time.Since(w.reportedAt) < siblingTimeout {
			loads = append(loads, *w.report.Load)
		}
	})
	slices.SortFunc(loads, func(a, b Load) int { return cmp.Compare(a.Name, b.Name) })
	return slices.CompactFunc(loads, func(a, b Load) bool { return a.Name == b.Name }), watcherCount
}

func encodeLine(message watchMessage) []byte {
	line, _ := json.Marshal(message) // The message has only types that always encode.
	return append(line, '\n')
}

type countingReader struct {
	reader  io.Reader
	counter prometheus.Counter
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	r.counter.Add(float64(count))
	return count, err
}
