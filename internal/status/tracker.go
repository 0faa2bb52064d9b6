package status

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/origin"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// delayRetention keeps the last delay between two segments of the longest supported duration.
	delayRetention = 15 * time.Second
	// refusalRetention spans the Retry-After of refused viewers, between whose attempts nothing is refused.
	refusalRetention = 10 * time.Second
	// maxIdleTargetDurations is the hold-back of a player, after which its buffer is empty.
	maxIdleTargetDurations = 3
)

// Totals are a node's counters since it started.
type Totals struct {
	BytesSent, DelaySeconds, DelayCount, JoinsRefused, Failovers float64
}

// RateTracker derives the rates of a Report from successive Totals. The zero value is ready for use.
type RateTracker struct {
	// Report has its egress, delay, refusal and failover count fields set.
	Report Report

	previous                        Totals
	observedAt, delayAt, refusalsAt time.Time
}

// Observe updates t.Report with the totals at now.
func (t *RateTracker) Observe(now time.Time, totals Totals) {
	if !t.observedAt.IsZero() && now.After(t.observedAt) {
		t.Report.EgressKbps = int64((totals.BytesSent - t.previous.BytesSent) * 8 / 1000 / now.Sub(t.observedAt).Seconds())
	}
	if count := totals.DelayCount - t.previous.DelayCount; count > 0 {
		t.Report.DelayMilliseconds, t.delayAt = new(int64(math.Round(1000*(totals.DelaySeconds-t.previous.DelaySeconds)/count))), now
	} else if now.Sub(t.delayAt) > delayRetention {
		t.Report.DelayMilliseconds = nil
	}
	if totals.JoinsRefused > t.previous.JoinsRefused {
		t.refusalsAt = now
	}
	t.Report.RefusesJoins = now.Sub(t.refusalsAt) < refusalRetention
	t.Report.FailoverCount = int(totals.Failovers)
	t.previous, t.observedAt = totals, now
}

// ListHeads returns the newest record of each rendition in store, by stream.
func ListHeads(store *cache.Store) map[string][]*segment.Record {
	heads := map[string][]*segment.Record{}
	for name, stream := range store.Streams() {
		for _, rendition := range stream.Renditions {
			heads[name] = append(heads[name], &rendition.Head().Record)
		}
	}
	return heads
}

// IngestTracker derives an origin's Ingest from successive observations, without using the
// publisher's clock. The zero value is ready for use.
type IngestTracker struct {
	progress        map[string]streamProgress
	rejectedUploads uint64
	rejectedAt      time.Time
}

type streamProgress struct {
	// msnSum changes with every new record, whichever rendition has the highest MSN.
	msnSum     uint64
	advancedAt time.Time
}

// Observe returns the streams and rejections at now. heads is the result of ListHeads, and
// rejectedUploads counts only the origin's own rejections.
func (t *IngestTracker) Observe(now time.Time, heads map[string][]*segment.Record, rejectedUploads uint64) *Ingest {
	if rejectedUploads > t.rejectedUploads {
		t.rejectedAt = now
	}
	t.rejectedUploads = rejectedUploads
	ingest := &Ingest{Streams: []Stream{}, RejectedUploads: rejectedUploads, HasRecentRejections: now.Sub(t.rejectedAt) < RecentPeriod}
	previous := t.progress
	t.progress = make(map[string]streamProgress, len(heads))
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		newest := slices.MaxFunc(heads[name], func(a, b *segment.Record) int {
			return cmp.Or(a.Epoch.Compare(b.Epoch), a.IngestedAt.Compare(b.IngestedAt), cmp.Compare(a.MSN, b.MSN))
		})
		var msnSum, newestMSN uint64
		targetDuration := newest.TargetDuration
		for _, head := range heads[name] {
			msnSum, newestMSN = msnSum+head.MSN, max(newestMSN, head.MSN)
			// Subtitles may have a longer target duration, and a removed rendition an outdated one.
			if head.Epoch == newest.Epoch && head.DiscontinuitySequence == newest.DiscontinuitySequence {
				targetDuration = min(targetDuration, head.TargetDuration)
			}
		}
		progress, found := previous[name]
		if !found || progress.msnSum != msnSum {
			progress = streamProgress{msnSum: msnSum, advancedAt: now}
		}
		t.progress[name] = progress
		idleTime := now.Sub(progress.advancedAt)
		stream := Stream{
			Name: name, State: StreamLive, RenditionCount: len(heads[name]), NewestMSN: newestMSN,
			Publisher: newest.Epoch.Publisher, IdleSeconds: int(idleTime.Seconds()),
		}
		if newest.Kind == segment.KindEnd {
			stream.State = StreamEnded
		} else if idleTime > maxIdleTargetDurations*time.Duration(targetDuration)*time.Second {
			stream.State = StreamStalled
		}
		ingest.Streams = append(ingest.Streams, stream)
	}
	return ingest
}

// AddPublisherRejections adds the publishers' counts in reported. Only a publisher knows whether its rejections
// are recent: an origin also sees the sum rise after its own restart or a reconnection.
func (i *Ingest) AddPublisherRejections(reported origin.Status) {
	i.RejectedUploads += reported.PublisherRejections
	i.HasRecentRejections = i.HasRecentRejections || reported.HasRecentPublisherRejections
}

// CountStalledStreams returns the number of streams whose State is StreamStalled.
func (i *Ingest) CountStalledStreams() int {
	count := 0
	for _, stream := range i.Streams {
		if stream.State == StreamStalled {
			count++
		}
	}
	return count
}
