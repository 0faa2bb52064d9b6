package publisher

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// tickInterval is the resolution of the timeouts of ingest. Uploads do not wait for a tick.
	tickInterval = 25 * time.Millisecond
	// settledTickInterval applies between two segments, when no media waits for a timeout.
	settledTickInterval = 250 * time.Millisecond
	// After activeTimeout without an upload, every short timeout has expired and idleTickInterval applies.
	activeTimeout    = 10 * time.Second
	idleTickInterval = time.Second
	// maxCloseDelay bounds waitUntilClosable. It covers the download and the append of a part on a household line.
	maxCloseDelay = 120 * time.Millisecond
	// snapshotRetryInterval is the delay after a failed write of the snapshot.
	snapshotRetryInterval = time.Second
)

// stream runs one sequencer: inputs append media to it, and run publishes its drafts.
type stream struct {
	name      string
	publisher *Publisher
	logger    *slog.Logger
	// changed, snapshotChanged and receiptsChanged have capacity 1.
	changed, snapshotChanged, receiptsChanged chan struct{}
	// heldBytes counts the bytes that are being received, wait for a position or are being published.
	heldBytes atomic.Int64
	// hasFailed is true from a draft that was not published until the sequencer is reset.
	hasFailed atomic.Bool
	// hasPanicked is true once recoverPanic has invalidated the fields that mu guards.
	hasPanicked atomic.Bool
	// hasEncoderEnded is true while the timeline withholds an encoder's end.
	hasEncoderEnded atomic.Bool
	// hasInput is true once the stream holds something. Until then it may be evicted, which closes evicted.
	hasInput atomic.Bool
	evicted  chan struct{}

	// Publisher.mu guards these two fields.
	requestCount int
	releasedAt   time.Time

	mu       sync.Mutex
	timeline *sequencer.Sequencer
	// uploads is the HLS push adapter. Unlike a connection's adapter, it outlives its requests.
	uploads *hlspush.Adapter
	// packager is shared by the RTMP, SRT and fMP4 connections.
	packager *packager.Packager
	// publishingReceipts holds the whole segments that have left the timeline and not reached the spool.
	publishingReceipts map[sequencer.Receipt]struct{}
	// nextReceiptWrite is nil unless a write has been requested and has not begun.
	nextReceiptWrite *receiptWrite
	// presenceEnds holds the endPresence of each connection that has closed since the last sealAndPublish.
	presenceEnds []func()
	// partTarget is the PART-TARGET of the encoder's last part, which arrived at partSuppliedAt.
	partTarget     time.Duration
	partSuppliedAt time.Time
	// closableAt is the earliest time for the last part of a connection. See waitUntilClosable.
	closableAt time.Time
	// endUploadPresence is nil unless the stream has had a playlist within activeTimeout, or isSupplied.
	endUploadPresence func()

	// Only run uses the remaining fields.
	publications    sync.WaitGroup
	lastPublication map[string]chan struct{} // by rendition; closes when it has finished
	bufferedBytes   int
	hasPendingMedia bool
	hasPendingEnd   bool
	// savedRevision and savedTimeline describe the last snapshot that was requested.
	savedRevision uint64
	savedTimeline sequencer.Snapshot
}

func newStream(name string, publisher *Publisher) *stream {
	timeline, uploads, err := publisher.snapshots.load(name, time.Now())
	if err != nil {
		publisher.problems.reportProblem(name, err.Error())
	}
	created := &stream{
		name: name, publisher: publisher, logger: publisher.logger.With("stream", name),
		timeline: timeline, uploads: uploads, packager: packager.New(timeline.NewInput()), savedTimeline: timeline.TakeSnapshot(), evicted: make(chan struct{}),
		changed: make(chan struct{}, 1), snapshotChanged: make(chan struct{}, 1), lastPublication: map[string]chan struct{}{},
		receiptsChanged: make(chan struct{}, 1), publishingReceipts: map[sequencer.Receipt]struct{}{},
	}
	created.hasInput.Store(!timeline.GetEndTime().IsZero())
	timeline.AdmitMedia, timeline.CompleteSegment = created.admitMedia, created.completeSegment
	return created
}

// update calls apply with s.mu held and wakes run. It does nothing after a panic.
func (s *stream) update(apply func(now time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.recoverPanic()
	if !s.hasPanicked.Load() {
		apply(time.Now())
	}
	wakeup.Send(s.changed)
}

func (s *stream) addHeldBytes(byteCount int) {
	s.heldBytes.Add(int64(byteCount))
	s.publisher.heldBytes.Add(int64(byteCount))
}

// run seals and publishes until the publisher closes or the stream is idle.
func (s *stream) run() {
	var saver sync.WaitGroup
	stopped := make(chan struct{})
	saver.Go(s.saveSnapshots)
	saver.Go(func() { s.saveReceipts(stopped) })
	defer func() {
		s.publications.Wait()
		close(s.snapshotChanged)
		close(stopped)
		saver.Wait()
		s.addHeldBytes(-s.bufferedBytes)
	}()
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	changedAt := time.Now()
	for {
		grantChanged := s.publisher.replicator.Changed(s.name)
		if s.sealAndPublish(); s.hasPanicked.Load() {
			s.finishUploadPresence()
			s.sealAndPublish()
			s.publications.Wait() // The successor's grant must include every record that was published.
			s.publisher.removeStream(s)
			return
		}
		if timer.Reset(tickInterval); time.Since(changedAt) > activeTimeout {
			timer.Reset(idleTickInterval)
			s.requestReceipts() // The file must not name a segment after its spool has expired.
			if !s.isSupplied() {
				s.finishUploadPresence()
			}
		} else if !s.hasPendingMedia {
			timer.Reset(settledTickInterval)
		}
		select {
		case <-s.changed:
			changedAt = time.Now()
		case <-grantChanged:
		case <-timer.C:
			if !s.hasPendingEnd && s.publisher.removeIfIdle(s, idleTimeout+s.publisher.cluster.Load().Ingest.EndGracePeriod) {
				return
			}
		case <-s.evicted:
			return
		case <-s.publisher.closing:
			s.drain()
			return
		}
	}
}

// beginUploadPresence lets the origins notice the end of this process at once, although uploads have no connection that
// lasts. The caller holds s.mu.
func (s *stream) beginUploadPresence() {
	if s.endUploadPresence == nil {
		s.endUploadPresence = s.publisher.replicator.BeginPresence(s.name)
	}
}

// isSupplied reports whether the encoder's next segment is still expected. That outlasts the lease's silence timeout.
func (s *stream) isSupplied() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.timeline.IsSupplied(time.Now())
}

func (s *stream) finishUploadPresence() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.endUploadPresence != nil {
		s.presenceEnds, s.endUploadPresence = append(s.presenceEnds, s.endUploadPresence), nil
	}
}

// waitUntilClosable delays the last part of a closed connection until players have appended the previous one. hls.js
// stops loading for over 2 s if a segment ends while it appends the part before the last. See journal/design/players/takeover.md.
func (s *stream) waitUntilClosable() {
	s.mu.Lock()
	closableAt := s.closableAt
	s.mu.Unlock()
	time.Sleep(time.Until(closableAt))
}

// drain publishes every complete segment without further waiting, and reports what remains.
func (s *stream) drain() {
	s.update(func(now time.Time) {
		s.uploads.Drain(now)
		s.timeline.Drain()
	})
	s.sealAndPublish()
}

func (s *stream) sealAndPublish() {
	if s.hasFailed.Load() {
		// The next grant's heads must include every record that was published.
		s.publications.Wait()
		s.hasFailed.Store(false)
		s.update(func(time.Time) { s.timeline.Reset() })
	}
	s.mu.Lock()
	presenceEnds := s.presenceEnds
	s.presenceEnds = nil
	s.mu.Unlock()
	drafts, problems := s.advanceTimeline()
	maps.DeleteFunc(s.lastPublication, func(_ string, finished chan struct{}) bool { return wakeup.IsClosed(finished) })
	for _, group := range groupBySegment(drafts) {
		s.startPublication(group)
	}
	for _, endPresence := range presenceEnds {
		s.runAfterPublications(endPresence)
	}
	for _, problem := range problems {
		s.publisher.problems.reportProblem(s.name, problem)
	}
}

// runAfterPublications calls callback in the background once the publications that have started are finished.
func (s *stream) runAfterPublications(callback func()) {
	pending := slices.Collect(maps.Values(s.lastPublication))
	s.publications.Go(func() {
		for _, finished := range pending {
			<-finished
		}
		callback()
	})
}

func (s *stream) advanceTimeline() (drafts []sequencer.Draft, problems []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.recoverPanic()
	if s.hasPanicked.Load() {
		return nil, nil
	}
	now := time.Now()
	s.timeline.EndGracePeriod = s.publisher.cluster.Load().Ingest.EndGracePeriod
	s.uploads.Tick(now)
	if s.timeline.NeedsOriginState(now) {
		s.timeline.ObserveOrigins(s.publisher.replicator.WatchOrigins(s.name))
	}
	s.timeline.IsMemoryScarce = s.publisher.heldBytes.Load() > maxHeldBytes/4*3
	s.timeline.Tick(now)
	switch {
	case s.timeline.NeedsEpoch(now) || s.uploads.NeedsHeads(now):
		if grant, isGranted := s.publisher.replicator.Claim(s.name); isGranted {
			s.uploads.ObserveGrant(grant, now)
			s.packager.ObserveGrant(grant, now)
			drafts = s.timeline.Seal(grant, now)
			for _, draft := range drafts {
				if draft.Record.Kind == segment.KindMedia && !draft.IsPart() {
					s.publishingReceipts[draft.GetReceipt()] = struct{}{}
				}
			}
		} else {
			s.timeline.Suspend(now)
		}
	case s.timeline.IsWriter() && !s.publisher.replicator.HasGrant(s.name):
		s.timeline.Suspend(now) // A writer without media makes no claim, whose refusal would show its fence.
	}
	bufferedBytes := s.uploads.CountBufferedBytes() + s.timeline.CountQueuedBytes()
	s.addHeldBytes(bufferedBytes - s.bufferedBytes)
	s.bufferedBytes, s.hasPendingMedia = bufferedBytes, s.uploads.HasPendingEntries() || s.timeline.NeedsEpoch(now)
	s.hasPendingEnd = s.timeline.HasPendingEnd(now) || s.timeline.AwaitsWriterEnd()
	s.hasEncoderEnded.Store(!s.timeline.GetEndTime().IsZero())
	if revision, timeline := s.uploads.GetRevision(), s.timeline.TakeSnapshot(); revision != s.savedRevision || timeline != s.savedTimeline {
		s.savedRevision, s.savedTimeline = revision, timeline
		wakeup.Send(s.snapshotChanged)
	}
	return drafts, s.timeline.TakeProblems()
}

// groupBySegment groups the parts of each segment, and keeps the order within a rendition. A segment that is complete at
// a takeover is then listed at once. hls.js loads parts out of order if their segment ends while it appends an early one.
func groupBySegment(drafts []sequencer.Draft) (groups [][]sequencer.Draft) {
	lastIndexes := map[string]int{}
	for _, draft := range drafts {
		if index, hasGroup := lastIndexes[draft.Record.Rendition]; hasGroup && draft.Position.Part > 0 {
			groups[index] = append(groups[index], draft)
		} else {
			lastIndexes[draft.Record.Rendition] = len(groups)
			groups = append(groups, []sequencer.Draft{draft})
		}
	}
	return groups
}

// startPublication hashes and publishes drafts, a group of groupBySegment, after the previous group of its
// rendition. Renditions run in parallel, so that their fsyncs overlap.
func (s *stream) startPublication(drafts []sequencer.Draft) {
	draft, byteCount := drafts[0], 0
	for index := range drafts {
		byteCount += len(drafts[index].Body)
	}
	previous, finished := s.lastPublication[draft.Record.Rendition], make(chan struct{})
	s.lastPublication[draft.Record.Rendition] = finished
	s.addHeldBytes(byteCount)
	s.publications.Go(func() {
		defer close(finished)
		defer s.addHeldBytes(-byteCount)
		publish, err := s.sealDrafts(drafts)
		if previous != nil {
			<-previous
		}
		if s.hasFailed.Load() {
			err = errors.New(cmp.Or(draft.Label, "it") + " follows a segment whose publication failed")
		}
		if err == nil {
			err = publish()
		}
		s.mu.Lock()
		delete(s.publishingReceipts, draft.GetReceipt())
		s.mu.Unlock()
		if err != nil {
			s.hasFailed.Store(true)
			s.publisher.problems.reportProblem(s.name, "a segment of rendition "+draft.Record.Rendition+" was not published: "+err.Error())
			return
		}
		if draft.Position.Part == 0 {
			s.observePublication(&draft.Record)
		}
	})
}

// sealDrafts hashes the argument of startPublication, and returns the function that publishes it.
func (s *stream) sealDrafts(drafts []sequencer.Draft) (publish func() error, err error) {
	last := &drafts[len(drafts)-1]
	if last.IsPart() {
		parts := make([]*segment.Part, len(drafts))
		for index := range drafts {
			if parts[index], err = drafts[index].SealPart(); err != nil {
				return nil, err
			}
		}
		return func() error { return s.publisher.replicator.PublishParts(parts, !last.HasMoreParts) }, nil
	}
	sealed, err := segment.Seal(last.Record, last.Body)
	return func() error { return s.publisher.replicator.Publish(sealed) }, err
}

func (s *stream) observePublication(record *segment.Record) {
	s.publisher.metrics.observeRecord(record)
	switch {
	case record.Kind == segment.KindEnd:
		s.logger.Info("rendition ended", "rendition", record.Rendition, "msn", record.MSN)
	case record.Discontinuity:
		s.logger.Info("discontinuity", "rendition", record.Rendition, "msn", record.MSN, "epoch", record.Epoch.String())
	}
}

// saveSnapshots writes the stream's snapshot after each change, off the path of the segments.
func (s *stream) saveSnapshots() {
	var retry <-chan time.Time
	for {
		select {
		case _, isOpen := <-s.snapshotChanged:
			if !isOpen {
				return
			}
		case <-retry:
		}
		s.publisher.snapshotSlots <- struct{}{}
		s.mu.Lock()
		current := snapshot{s.uploads.TakeSnapshot(), s.timeline.TakeSnapshot()}
		s.mu.Unlock()
		retry = nil
		err := s.publisher.snapshots.save(s.name, current)
		if <-s.publisher.snapshotSlots; err != nil {
			s.publisher.problems.reportProblem(s.name, err.Error())
			retry = time.After(snapshotRetryInterval)
		}
	}
}
