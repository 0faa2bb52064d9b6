package origin

import (
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// reportExpiry is the silence after which a publisher counts as dead. It covers one report that timed out.
	reportExpiry = 5 * time.Second
	// sourceRetention is how long a stream's sources are remembered after the last of them stopped.
	sourceRetention = time.Minute
	maxReportCount  = 1024
	// maxSourceCount bounds the sources of one stream.
	maxSourceCount = 8
)

// Source is an encoder and its publisher that supply a stream, or did so beside another pair.
type Source struct {
	// Publisher is the ID that survives restarts.
	Publisher string `json:"publisher"`
	Host      string `json:"host,omitempty"`
	// IsReporting is false if the publisher is dead or cut off. IsSupplying is false if it or its encoder is.
	IsReporting bool `json:"reporting"`
	IsSupplying bool `json:"supplying"`
	lease.Condition
	// TrackProblems describes each track of the encoder that is not carried at present.
	TrackProblems []string `json:"track_problems,omitempty"`
	// RenditionsWithoutMap names the encoder's audio and video renditions without an initialization section, if the
	// stream is listed with one. HLS cannot cancel an EXT-X-MAP, so players could not decode them after a takeover.
	RenditionsWithoutMap []string `json:"renditions_without_map,omitempty"`
}

type receivedReport struct {
	protocol.Report
	receivedAt time.Time
}

type knownSource struct {
	publisherID, host string
	suppliedAt        time.Time
	// hasOverlapped is true if another source has supplied the stream at the same time.
	hasOverlapped bool
	// isAwaited is true for reportExpiry after restoreSources, in which the source may not have reconnected yet.
	isAwaited bool
}

// publisherTable holds the publishers' reports and the sources of each stream.
type publisherTable struct {
	reports    map[string]receivedReport // by publisher ID
	sources    map[string][]*knownSource // by stream
	rejections *rejectionCounter
}

func newPublisherTable() publisherTable {
	return publisherTable{reports: map[string]receivedReport{}, sources: map[string][]*knownSource{}, rejections: &rejectionCounter{latest: map[string]reportedCount{}}}
}

func (t publisherTable) addReport(report protocol.Report, now time.Time) {
	publisherID := segment.Epoch{Publisher: report.Publisher}.GetPublisherID()
	t.removeExpired(now)
	if _, isKnown := t.reports[publisherID]; !isKnown && len(t.reports) >= maxReportCount {
		return
	}
	t.rejections.addReport(report, now)
	t.reports[publisherID] = receivedReport{report, now}
	for _, stream := range slices.Concat(slices.Collect(maps.Keys(report.Encoders)), slices.Collect(maps.Keys(report.TrackProblems))) {
		if isKnown := t.sources[stream] != nil; isKnown || len(t.sources) < replica.MaxStreams {
			t.sources[stream] = updateSources(t.sources[stream], knownSource{publisherID: publisherID, host: report.Host, suppliedAt: now})
			if !isKnown {
				t.restoreSources(stream, report.RedundantSources, now)
			}
		}
	}
}

// restoreSources adds the sources that the first source of stream has learned from other origin processes.
func (t publisherTable) restoreSources(stream string, redundant []protocol.RedundantSource, now time.Time) {
	for _, restored := range redundant {
		if sources := t.sources[stream]; restored.Stream == stream && len(sources) < maxSourceCount && findSource(sources, restored.PublisherID) < 0 {
			sources[0].hasOverlapped = true
			t.sources[stream] = append(sources, &knownSource{publisherID: restored.PublisherID, host: restored.Host, suppliedAt: now, hasOverlapped: true, isAwaited: true})
		}
	}
}

// listRedundantSources returns protocol.ReportResponse.RedundantSources for publisher.
func (t publisherTable) listRedundantSources(publisher string) (redundant []protocol.RedundantSource) {
	for stream, sources := range t.sources {
		ownIndex := findSource(sources, segment.Epoch{Publisher: publisher}.GetPublisherID())
		for index, source := range sources {
			if ownIndex >= 0 && index != ownIndex && source.hasOverlapped {
				redundant = append(redundant, protocol.RedundantSource{Stream: stream, PublisherID: source.publisherID, Host: source.host})
			}
		}
	}
	return redundant
}

// findSource returns the index of publisherID in sources, or -1.
func findSource(sources []*knownSource, publisherID string) int {
	return slices.IndexFunc(sources, func(source *knownSource) bool { return source.publisherID == publisherID })
}

// listOtherEncoderStreams returns protocol.ReportResponse.OtherEncoderStreams for publisher. The caller has called removeExpired.
func (t publisherTable) listOtherEncoderStreams(publisher string) (names []string) {
	for publisherID, report := range t.reports {
		if publisherID != (segment.Epoch{Publisher: publisher}).GetPublisherID() {
			names = slices.AppendSeq(names, maps.Keys(report.Encoders))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listOpenStreams returns protocol.ReportResponse.OpenStreams for publisher. epochs is the result of
// replica.Replica.ListOpenStreams. The caller has called removeExpired.
func (t publisherTable) listOpenStreams(publisher string, epochs map[string]segment.Epoch) map[string]bool {
	streams := map[string]bool{}
	for name, epoch := range epochs {
		if writerID := epoch.GetPublisherID(); writerID != (segment.Epoch{Publisher: publisher}).GetPublisherID() {
			_, streams[name] = t.reports[writerID]
		}
	}
	return streams
}

// updateSources adds reported to sources. A new source replaces those that have stopped.
func updateSources(sources []*knownSource, reported knownSource) []*knownSource {
	index := findSource(sources, reported.publisherID)
	if index < 0 {
		sources = slices.DeleteFunc(sources, func(source *knownSource) bool { return reported.suppliedAt.Sub(source.suppliedAt) >= reportExpiry })
		return append(sources[max(0, len(sources)+1-maxSourceCount):], &reported)
	}
	own := sources[index]
	for _, other := range sources {
		if other.suppliedAt.After(own.suppliedAt) {
			own.hasOverlapped, other.hasOverlapped = true, true
		}
	}
	own.host, own.suppliedAt = reported.host, reported.suppliedAt
	return sources
}

func (t publisherTable) removeExpired(now time.Time) {
	maps.DeleteFunc(t.reports, func(_ string, report receivedReport) bool { return now.Sub(report.receivedAt) >= reportExpiry })
	maps.DeleteFunc(t.sources, func(_ string, sources []*knownSource) bool {
		for _, source := range sources {
			source.isAwaited = source.isAwaited && now.Sub(source.suppliedAt) < reportExpiry
		}
		return !slices.ContainsFunc(sources, func(source *knownSource) bool { return now.Sub(source.suppliedAt) < sourceRetention })
	})
}

// listSources returns the sources of each stream. The caller has called removeExpired.
func (t publisherTable) listSources() map[string][]Source {
	listed := map[string][]Source{}
	for stream, sources := range t.sources {
		for _, source := range sources {
			report, isReporting := t.reports[source.publisherID]
			if condition, isSupplying := report.Encoders[stream]; isSupplying || source.hasOverlapped && (isReporting || !source.isAwaited) || len(report.TrackProblems[stream]) > 0 {
				listed[stream] = append(listed[stream], Source{source.publisherID, source.host, isReporting, isSupplying, condition, report.TrackProblems[stream], report.RenditionsWithoutMap[stream]})
			}
		}
	}
	return listed
}
