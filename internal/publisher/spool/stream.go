package spool

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/writer"
)

// expiryInterval is the resolution of spoolIdleTimeout.
const expiryInterval = 5 * time.Second

// stream holds a Writer. It has its own lock and timer, so no stream waits for another's work.
type stream struct {
	name   string
	client *Client
	// spooledBytes is Writer.CountSpooledBytes as of the last unlock.
	spooledBytes atomic.Int64

	// mu guards the remaining fields. Its holder may take Client.mu.
	mu     sync.Mutex
	writer *writer.Writer
	// links holds one for each origin that writer knows.
	links []*streamLink
	// timer calls runTimer at timerDueAt, which is zero once it has fired.
	timer      *time.Timer
	timerDueAt time.Time
	// isDiscarded ends the stream's inventory requests.
	isDiscarded bool
	// notified is the grant of which the waiters on Client.Changed were last told, without its heads.
	notified Grant
	// presenceCancellations end the presence requests of encoders that have disconnected.
	presenceCancellations []context.CancelFunc
	// takeover belongs to the latest calls of Client.Takeover. It is nil before the first.
	takeover *takeover
}

// lockStream returns the named stream, which it creates if necessary. The caller calls unlock.
func (c *Client) lockStream(name string) *stream {
	for {
		c.mu.Lock()
		s := c.streams[name]
		if s == nil {
			s = c.newStream(name)
			c.streams[name] = s
		}
		c.mu.Unlock()
		if s.lock() {
			return s
		}
	}
}

// newStream starts the inventory requests of a stream. The caller holds c.mu.
func (c *Client) newStream(name string) *stream {
	created := &stream{name: name, client: c, writer: writer.New(writer.Options{
		Publisher: c.publisher, Disk: c.spool, Signer: c.options.Signer,
		ListedSegments: c.options.ListedSegments, RetainedSegments: c.options.RetainedSegments,
		ReportLoss: func(message string) {
			if c.options.ReportLoss != nil {
				c.options.ReportLoss(name, message)
			}
		},
	})}
	created.mu.Lock() // Only the requests that start here can wait for it.
	defer created.mu.Unlock()
	created.attachOrigins(c.origins)
	return created
}

// visitStream calls visit with the named stream locked, if it exists.
func (c *Client) visitStream(name string, visit func(*stream)) {
	c.mu.Lock()
	s := c.streams[name]
	c.mu.Unlock()
	if s != nil {
		s.update(visit)
	}
}

// forEachStream calls visit for one locked stream after the other.
func (c *Client) forEachStream(visit func(*stream)) {
	for _, s := range c.listStreams() {
		s.update(visit)
	}
}

func (c *Client) listStreams() []*stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.AppendSeq(make([]*stream, 0, len(c.streams)), maps.Values(c.streams))
}

// update calls apply with s locked, unless it has been discarded.
func (s *stream) update(apply func(*stream)) {
	if s.lock() {
		defer s.unlock()
		apply(s)
	}
}

// lock returns false, without the lock, if s has been discarded.
func (s *stream) lock() bool {
	if s.mu.Lock(); s.isDiscarded {
		s.mu.Unlock()
		return false
	}
	return true
}

// unlock accounts for the spool's size and sets the timer, so that no event can omit either.
func (s *stream) unlock() {
	defer s.mu.Unlock()
	byteCount := s.writer.CountSpooledBytes()
	s.client.spooledBytes.Add(byteCount - s.spooledBytes.Swap(byteCount))
	if s.isDiscarded || s.client.ctx.Err() != nil {
		if s.timer != nil {
			s.timer.Stop()
		}
		return
	}
	now, delay := time.Now(), expiryInterval
	if s.writer.NeedsTick(now) {
		delay = replication.TickInterval
	}
	if dueAt := now.Add(delay); s.timer == nil {
		s.timer, s.timerDueAt = time.AfterFunc(delay, func() { s.update((*stream).runTimer) }), dueAt
	} else if s.timerDueAt.IsZero() || dueAt.Before(s.timerDueAt) {
		s.timer.Reset(delay)
		s.timerDueAt = dueAt
	}
}

// runTimer starts the retries that have become due, or discards the stream if it is idle. The caller holds s.mu.
func (s *stream) runTimer() {
	c := s.client
	if s.timerDueAt = (time.Time{}); c.ctx.Err() != nil {
		return
	}
	if s.isDiscarded = s.writer.ExpireSpool(time.Now().Add(-spoolIdleTimeout)); !s.isDiscarded {
		c.dispatch(s)
		return
	}
	s.attachOrigins(nil)
	c.mu.Lock()
	delete(c.streams, s.name)
	c.mu.Unlock()
	c.getNotifier(s.name).Notify()
}

// attachOrigins makes the stream replicate to exactly origins. The caller holds s.mu.
func (s *stream) attachOrigins(origins []*originLink) {
	s.links = slices.DeleteFunc(s.links, func(link *streamLink) bool {
		if slices.Contains(origins, link.originLink) {
			return false
		}
		s.writer.RemoveOrigin(link.Name)
		link.release()
		return true
	})
	for _, origin := range origins {
		if s.findLink(origin.Name) != nil {
			continue
		}
		added := &streamLink{originLink: origin}
		added.Connection, added.release = origin.connections.acquire()
		s.links = append(s.links, added)
		if s.writer.AddOrigin(origin.Name); origin.ctx.Err() == nil {
			s.client.group.Go(func() { s.client.watchInventory(s, added) })
		}
	}
}

// findLink returns the link to the named origin, or nil. The caller holds s.mu.
func (s *stream) findLink(originName string) *streamLink {
	for _, link := range s.links {
		if link.Name == originName {
			return link
		}
	}
	return nil
}

// CountSpooledBytes implements writer.Spool.
func (s *stream) CountSpooledBytes() int64 { return s.spooledBytes.Load() }

// DropOldestSegment implements writer.Spool.
func (s *stream) DropOldestSegment(reason string) {
	s.update(func(s *stream) { s.writer.DropOldestSegment(reason) })
}
