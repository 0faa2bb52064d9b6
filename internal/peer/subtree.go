package peer

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/credentials"
)

// A node's Summary goes to its parent, and no further. An operator's request collects the summaries from the parents.
// Only two parts travel on, as stubs without a Status: the audience, and a position that is ahead of the parent's.

const (
	summaryTimeout = 3 * time.Second
	// summarySilenceTimeout is the time without a report after which a relay is not asked for its children's summaries.
	summarySilenceTimeout = reportInterval * 3 / 2
	// maxBatchCount covers the reports of one watcher within summaryTimeout.
	maxBatchCount = 4
	// An audience report repeats its totals and its last seconds, so a parent forwards only audienceRate of its edges' reports
	// a second, but one of each edge at least every maxAudienceInterval.
	audienceRate, maxAudienceInterval = 8, 5 * time.Second
	// aheadReporterCount nodes that are ahead in a stream are forwarded. The choice is random, so one that has no proof hides no other.
	aheadReporterCount = 2
)

// SummaryMode tells which summaries a node needs from its children. The empty one is that of release cf66230, which needs all.
type SummaryMode string

// The values of SummaryMode.
const (
	SummariesMerged SummaryMode = "merged"
	// SummariesFull is the mode of a node that reports to one that needs all.
	SummariesFull SummaryMode = "full"
)

// summaryBatch is the summaries of one report. sequence counts the batches of all watchers.
type summaryBatch struct {
	summaries  []Summary
	receivedAt time.Time
	sequence   uint64
}

// recordSummaries adds a report's summaries to w. The caller holds s.mu.
func (s *Server) recordSummaries(w *watcher, summaries []Summary, now time.Time) {
	s.batchSequence++
	w.batches = append(slices.Delete(w.batches, 0, max(len(w.batches)+1-maxBatchCount, 0)), summaryBatch{summaries, now, s.batchSequence})
}

// visitSummaries calls visit for each summary of the batches after sequence, with its present Age. Only a watcher's
// newest batch keeps its Status, because the absence of a summary shows that a node is down. The caller holds s.mu.
func (s *Server) visitSummaries(sequence uint64, includeOrigins bool, visit func(*watcher, Summary)) {
	now := time.Now()
	for w := range s.watchers {
		for index, batch := range w.batches {
			age := now.Sub(batch.receivedAt)
			if batch.sequence <= sequence || age > summaryTimeout || w.identity.Role == credentials.RoleOrigin && !includeOrigins {
				continue
			}
			for _, summary := range batch.summaries {
				if summary.Age += age; index < len(w.batches)-1 {
					summary.Status, summary.Positions = nil, nil
				}
				visit(w, summary)
			}
		}
	}
}

// GetSummaries returns the summaries of the children, and the stubs with the Positions of nodes below that are ahead of
// their parents, sorted by name. With includeOrigins it adds what other origins reported, which must not be reported onwards.
func (s *Server) GetSummaries(includeOrigins bool) []Summary {
	return s.listSummaries(includeOrigins, func(summary Summary) bool { return summary.Status != nil || summary.Positions != nil })
}

func (s *Server) listStatusSummaries(includeOrigins bool) []Summary {
	summaries := s.listSummaries(includeOrigins, func(summary Summary) bool { return summary.Status != nil })
	for index := range summaries {
		summaries[index].Audience, summaries[index].FinalAudiences, summaries[index].Positions = nil, nil, nil
	}
	return summaries
}

func (s *Server) listSummaries(includeOrigins bool, isSelected func(Summary) bool) []Summary {
	newest := map[string]Summary{}
	s.mu.Lock()
	s.visitSummaries(0, includeOrigins, func(_ *watcher, summary Summary) {
		if isSelected(summary) {
			newest[summary.Name] = newest[summary.Name].Merge(summary)
		}
	})
	s.mu.Unlock()
	return slices.SortedFunc(maps.Values(newest), func(a, b Summary) int { return cmp.Compare(a.Name, b.Name) })
}

// CollectSummaries asks the relays below, and the other origins, for their children's summaries. A name may occur several times.
func (s *Server) CollectSummaries(ctx context.Context) (summaries []Summary) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for batch := range s.queries.run(ctx, newQuery(nil), answer{Summaries: s.listStatusSummaries(true)}, s.selectSummaryRelays(true)) {
		summaries = append(summaries, batch.Summaries...)
	}
	return summaries
}

// selectSummaryRelays selects the responsive children that may have children of their own.
func (s *Server) selectSummaryRelays(includeOrigins bool) func(credentials.Identity) bool {
	return func(identity credentials.Identity) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		w := s.newestWatchers[identity.Name]
		if w == nil || identity.Role == credentials.RoleEdge || time.Since(w.reportedAt) > summarySilenceTimeout {
			return false
		}
		return w.report.IsParent || includeOrigins && identity.Role == credentials.RoleOrigin
	}
}

// ListAudiences returns the summaries with an audience that have arrived since the call that returned cursor, which is 0 at first.
func (s *Server) ListAudiences(cursor uint64) (summaries []Summary, nextCursor uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.visitSummaries(cursor, true, func(_ *watcher, summary Summary) {
		if summary.hasAudience() {
			summaries = append(summaries, summary)
		}
	})
	return summaries, s.batchSequence
}

// ListFinalAudiences returns the last Summary.Audience of each child that was lost within summaryTimeout. It may not have been passed on yet.
func (s *Server) ListFinalAudiences() (audiences []json.RawMessage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lostSummaries = slices.DeleteFunc(s.lostSummaries, func(lost Summary) bool { return time.Since(lost.ReportedAt) > summaryTimeout })
	for _, lost := range s.lostSummaries {
		audiences = append(audiences, lost.Audience)
	}
	return audiences
}

// recordLostWatcher keeps the last audience of w for ListFinalAudiences. The caller holds s.mu.
func (s *Server) recordLostWatcher(w *watcher) {
	if len(w.batches) == 0 {
		return
	}
	for _, summary := range w.batches[len(w.batches)-1].summaries {
		if summary.Name == w.identity.Name && summary.Audience != nil {
			s.lostSummaries = append(s.lostSummaries, Summary{ReportedAt: time.Now(), Audience: summary.Audience})
		}
	}
}

// BuildSummaries returns the Summaries of the next report to the parent, or to the other origin, which announces mode.
// own describes this node.
func (s *Server) BuildSummaries(own Summary, mode SummaryMode) []Summary {
	// An origin of this release that announces SummariesFull only repeats this origin's mode.
	needsAll := mode == "" || mode == SummariesFull && !s.isOrigin
	if s.needsAllSummaries.Swap(needsAll) != needsAll {
		s.Refresh()
	}
	if needsAll {
		return append(s.listSummaries(false, func(summary Summary) bool { return summary.Status != nil }), own)
	}
	return slices.Concat(s.takeAudienceStubs(), listAheadStubs(s.GetSummaries(false), own.Positions), []Summary{own})
}

func (s *Server) getSummaryMode() SummaryMode {
	if s.needsAllSummaries.Load() {
		return SummariesFull
	}
	return SummariesMerged
}

// takeAudienceStubs returns the audiences that have arrived since the last call, apart from those of edges that are not due.
func (s *Server) takeAudienceStubs() (stubs []Summary) {
	interval := min(time.Duration(s.CountChildren())*time.Second/audienceRate, maxAudienceInterval)
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.visitSummaries(s.forwardedSequence, false, func(w *watcher, summary Summary) {
		// The margin is for the jitter of the calls, which are a reportInterval apart.
		isDue := summary.HasSessionSamples || interval <= reportInterval || now.Sub(w.audienceForwardedAt) > interval-reportInterval/2
		if !summary.hasAudience() || w.identity.Role == credentials.RoleEdge && !isDue {
			return
		}
		w.audienceForwardedAt = now
		stubs = append(stubs, Summary{Name: summary.Name, Age: summary.Age, Audience: summary.Audience, FinalAudiences: summary.FinalAudiences})
	})
	s.forwardedSequence = s.batchSequence
	return stubs
}

// listAheadStubs returns, for each stream, a few of the summaries that are ahead of ownPositions. A node has received its records
// through a parent, so there are any only after a restart or a failover.
func listAheadStubs(summaries []Summary, ownPositions map[string]Position) (stubs []Summary) {
	rand.Shuffle(len(summaries), func(i, j int) { summaries[i], summaries[j] = summaries[j], summaries[i] })
	reporterCounts := map[string]int{}
	for _, summary := range summaries {
		ahead := map[string]Position{}
		for stream, position := range summary.Positions {
			if own, isHeld := ownPositions[stream]; reporterCounts[stream] < aheadReporterCount && (!isHeld || position.isAheadOf(own)) {
				ahead[stream] = position
				reporterCounts[stream]++
			}
		}
		if len(ahead) > 0 {
			stubs = append(stubs, Summary{Name: summary.Name, ReportedAt: summary.ReportedAt, Age: summary.Age, Positions: ahead})
		}
	}
	return stubs
}
