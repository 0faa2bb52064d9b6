package peer

import (
	"context"
	"encoding/json"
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
	// lines is what a watcher that has the previous version receives, encoded once.
	lines []byte
}

// getLines returns the message for a watcher that has received sent, which is nil at first.
func (f *feed) getLines(sent *feed) []byte {
	if sent != nil && sent.version+1 == f.version {
		return f.lines
	}
	return f.encodeChanges(sent)
}

func (f *feed) encodeChanges(sent *feed) []byte {
	message := watchMessage{Announcement: &f.announcement, Topics: f.topics}
	if sent != nil {
		message.Announcement, message.Topics = nil, f.topics.diff(sent.topics)
		update, previous := f.announcement, sent.announcement
		update.Streams = update.Streams.diff(previous.Streams)
		message.Advances = update.Streams.extractAdvances(previous.Streams)
		if len(update.Streams)+len(message.Advances) > 0 || update.Ready != previous.Ready || update.Draining != previous.Draining ||
			update.LacksOrigin != previous.LacksOrigin || update.ConfirmsOrigin != previous.ConfirmsOrigin || update.SummaryMode != previous.SummaryMode ||
			update.SchedulingDelay != previous.SchedulingDelay || update.ProgressBytes != previous.ProgressBytes {
			message.Update = &update
		}
		if message.Update == nil && message.Topics == nil {
			return []byte{'\n'}
		}
	}
	line, _ := json.Marshal(message) // The message has only types that always encode.
	return append(line, '\n')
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
		watcherCount, topics := len(s.watchers), s.topics
		s.mu.Unlock()
		if watcherCount == 0 {
			advanced = nil
			continue
		}
		current := &feed{version: previous.version + 1, topics: topics, announcement: Announcement{
			SchedulingDelay: meter.observe(dueAt, time.Now()), ProgressBytes: s.progressBytes.Load(), FailoverMargin: time.Duration(s.failoverMargin.Load()),
			Ready: s.source.State() == cache.StateServing, Draining: s.isDraining.Load(), Streams: s.source.BuildCatalog(),
			LacksOrigin: s.lacksOrigin.Load(), ConfirmsOrigin: !s.isOriginUnconfirmed.Load(), SummaryMode: s.getSummaryMode(),
		}}
		current.lines = current.encodeChanges(previous)
		s.feed.Store(current)
		s.feedChanged.Notify()
		previous = current
	}
}
