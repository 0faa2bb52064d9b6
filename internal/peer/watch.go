package peer

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const summaryTimeout = 3 * time.Second

// watcher is one open watch. Server.mu guards its fields.
type watcher struct {
	identity    credentials.Identity
	report      Report
	reportedAt  time.Time
	summaries   []Summary
	summariesAt time.Time
	// subscriptions is the value of SubscriptionTopic, and sentTopics holds what the watcher has received of those topics.
	subscriptions []string
	sentTopics    Topics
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

// GetSummaries returns the newest summary of each node below this one, sorted by name. With
// includeOrigins it adds what other origins reported, which must not be reported onwards.
func (s *Server) GetSummaries(includeOrigins bool) []Summary {
	newest := map[string]Summary{}
	s.forEachWatcher(func(w *watcher) {
		if time.Since(w.summariesAt) > summaryTimeout || w.identity.Role == credentials.RoleOrigin && !includeOrigins {
			return
		}
		for _, summary := range w.summaries {
			summary.Age += time.Since(w.summariesAt)
			newest[summary.Name] = newest[summary.Name].Merge(summary)
		}
	})
	return slices.SortedFunc(maps.Values(newest), func(a, b Summary) int { return cmp.Compare(a.Name, b.Name) })
}

// ListFinalAudiences returns the last Summary.Audience of each child that was lost within summaryTimeout. It may not have
// been passed on yet, and GetSummaries omits it, because the absence of a summary shows that a node is down.
func (s *Server) ListFinalAudiences() (audiences []json.RawMessage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lostSummaries = slices.DeleteFunc(s.lostSummaries, func(lost Summary) bool { return time.Since(lost.ReportedAt) > summaryTimeout })
	for _, lost := range s.lostSummaries {
		audiences = append(audiences, lost.Audience)
	}
	return audiences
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
		for _, summary := range self.summaries {
			if summary.Name == identity.Name && summary.Audience != nil {
				s.lostSummaries = append(s.lostSummaries, Summary{ReportedAt: time.Now(), Audience: summary.Audience})
			}
		}
		isNewest, wasChild := s.newestWatchers[identity.Name] == self, self.report.IsParent
		if isNewest {
			delete(s.newestWatchers, identity.Name)
		}
		s.mu.Unlock()
		if isNewest && wasChild && s.onChildLost != nil {
			s.onChildLost(identity.Name)
		}
		s.Refresh()
	}()

	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() {
		defer cancel()
		_ = readReports(&countingReader{r.Body, s.controlBytes}, func(report Report) { s.recordReport(self, report) })
	}()

	w.Header().Set("Content-Type", "application/jsonl")
	w.Header().Set("Accept-Encoding", reportEncoding)
	controller := http.NewResponseController(w)
	var sent *feed
	startedAt := time.Now()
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
		count, err := fmt.Fprintf(w, "%s%s%s", formatTimestamp(time.Since(startedAt)), sending.getLines(sent), s.encodeSubscribedTopics(self))
		sent = current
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
	s.mu.Lock()
	defer s.mu.Unlock()
	w.report, w.reportedAt = report, time.Now()
	if value := report.Topics[SubscriptionTopic]; value != nil && json.Unmarshal(value, &w.subscriptions) == nil {
		s.Refresh()
	}
	if len(report.Summaries) > 0 {
		w.summaries, w.summariesAt = report.Summaries, w.reportedAt
	}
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
