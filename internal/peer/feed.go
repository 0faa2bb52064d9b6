package peer

import (
	"context"
	"encoding/json"
	"reflect"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
)

const (
	// announcementDelay lets the renditions of one segment share an announcement, after their bytes have left.
	announcementDelay = 15 * time.Millisecond
	// BatchDelayPerRendition spaces out work that visits every rendition, so that its share of the CPU does not grow with the streams.
	BatchDelayPerRendition = 50 * time.Microsecond
)

// feed is one immutable version of what every watcher receives.
type feed struct {
	version      uint64
	announcement Announcement
	topics       Topics
	// lines is what a watcher with compactParameter receives if it has the previous version, encoded once.
	lines []byte
}

// getLines returns the message for a watcher that has received sent, which is nil at first.
func (f *feed) getLines(sent *feed, isCompact bool) []byte {
	if isCompact && sent != nil && sent.version+1 == f.version {
		return f.lines
	}
	return f.encodeChanges(sent, isCompact)
}

func (f *feed) encodeChanges(sent *feed, isCompact bool) []byte {
	message := watchMessage{Announcement: &f.announcement, Topics: f.topics}
	if sent != nil {
		message = describeChanges(f.announcement, sent.announcement, isCompact)
		if message.Topics = f.topics.diff(sent.topics); message.Update == nil && message.Steps == nil && message.Topics == nil {
			return []byte{'\n'}
		}
	}
	line, _ := json.Marshal(message) // The message has only types that always encode.
	return append(line, '\n')
}

// describeChanges returns the Update and the Steps that turn previous into present.
func describeChanges(present, previous Announcement, isCompact bool) (message watchMessage) {
	present.Streams = present.Streams.diff(previous.Streams)
	changes := steps{FailoverMargin: present.FailoverMargin}
	if isCompact {
		changes.Streams = present.Streams.extractSteps(previous.Streams)
		changes.ProgressBytes, present.ProgressBytes = present.ProgressBytes-previous.ProgressBytes, previous.ProgressBytes
	}
	if len(changes.Streams) > 0 || changes.ProgressBytes != 0 {
		message.Steps = &changes
	}
	// A change of FailoverMargin alone is not sent.
	previous.Streams, previous.FailoverMargin = Catalog{}, present.FailoverMargin
	if !reflect.DeepEqual(present, previous) {
		message.Update = &present
	}
	return message
}

// runFeed wakes all watchers together: shortly after a change, and after HeartbeatInterval without one.
func (s *Server) runFeed(ctx context.Context) {
	previous := &feed{}
	var advanced <-chan struct{}
	var meter schedulingMeter
	heartbeat := time.NewTimer(0)
	defer heartbeat.Stop()
	for {
		dueAt, isHeartbeat := time.Now().Add(HeartbeatInterval), false
		if heartbeat.Stop(); advanced != nil { // Without a watcher, only Refresh ends the wait.
			heartbeat.Reset(time.Until(dueAt))
		}
		select {
		case <-ctx.Done():
			return
		case <-heartbeat.C:
			isHeartbeat = true
		case <-advanced:
		case <-s.refreshDue:
		}
		if !isHeartbeat {
			dueAt = time.Now().Add(announcementDelay)
			for _, ranges := range previous.announcement.Streams {
				dueAt = dueAt.Add(time.Duration(len(ranges)) * BatchDelayPerRendition)
			}
			time.Sleep(time.Until(dueAt))
		}
		advanced = s.store.Advanced()
		select {
		case <-s.refreshDue:
		default:
		}
		s.mu.Lock()
		watcherCount := len(s.watchers)
		s.mu.Unlock()
		if watcherCount == 0 {
			advanced = nil
			continue
		}
		current := &feed{version: previous.version + 1, announcement: Announcement{
			SchedulingDelay: meter.observe(dueAt, time.Now()), ProgressBytes: s.progressBytes.Load(), FailoverMargin: time.Duration(s.failoverMargin.Load()),
			Ready: s.source.State() == cache.StateServing, Draining: s.isDraining.Load(), Streams: s.source.BuildCatalog(),
			LacksOrigin: s.lacksOrigin.Load(), ConfirmsOrigin: !s.isOriginUnconfirmed.Load(), SummaryMode: s.getSummaryMode(),
			CoversUpperTier: s.coversUpperTier.Load(),
		}}
		s.mu.Lock()
		current.topics = s.topics // They are read after the catalog, so that no stream is announced before its access rules.
		s.mu.Unlock()
		current.lines = current.encodeChanges(previous, true)
		s.feed.Store(current)
		s.feedChanged.Notify()
		previous = current
	}
}
