package peer

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/wakeup"
)

// watcher is one open watch. Server.mu guards its fields.
type watcher struct {
	identity   credentials.Identity
	report     Report
	reportedAt time.Time
	// batches holds the summaries of the last reports, the newest last.
	batches []summaryBatch
	// audienceForwardedAt is when takeAudienceStubs last returned one of them.
	audienceForwardedAt time.Time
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

// isParentOf reports whether the named node last reported that it follows stream through this node.
func (s *Server) isParentOf(name, stream string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.newestWatchers[name]
	if w == nil {
		return false
	}
	_, isFollowed := slices.BinarySearch(w.report.Follow, stream)
	return w.report.IsParent && isFollowed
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
	s.watchers[self], s.newestWatchers[identity.Name] = struct{}{}, self
	s.mu.Unlock()
	s.Refresh()
	defer func() {
		s.mu.Lock()
		delete(s.watchers, self)
		s.recordLostWatcher(self)
		if s.newestWatchers[identity.Name] == self {
			delete(s.newestWatchers, identity.Name)
		}
		s.mu.Unlock()
		s.Refresh()
	}()

	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() {
		defer cancel()
		_ = readReports(&countingReader{s.Control.wrapReader(r.Body), s.watchBytes}, func(report Report) { s.recordReport(self, report) })
	}()

	w.Header().Set("Content-Type", "application/jsonl")
	w.Header().Set("Accept-Encoding", reportEncoding)
	controller := http.NewResponseController(w)
	var sent *feed
	startedAt, isCompact := time.Now(), r.URL.Query().Has(compactParameter)
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		changed = s.feedChanged.Changed()
		current := s.feed.Load()
		sending := *current
		if sent == nil {
			sending.topics = current.topics.omitEqualGroups(s.topicDigester.computeDigests(), r.URL.Query())
		}
		count, err := fmt.Fprintf(w, "%s%s", formatTimestamp(time.Since(startedAt)), sending.getLines(sent, isCompact))
		sent = current
		if err != nil || controller.Flush() != nil {
			return
		}
		s.watchBytes.Add(float64(count))
		s.Control.countSent(count)
	}
}

func (s *Server) recordReport(w *watcher, report Report) {
	for _, stream := range report.Follow {
		s.source.Follow(stream)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w.report, w.reportedAt = report, time.Now()
	if len(report.Summaries) > 0 {
		s.recordSummaries(w, report.Summaries, w.reportedAt)
	}
}
