package publisher

import (
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/publisher/sealing"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// tickInterval is the resolution of the policy's timeouts. Uploads do not wait for a tick.
	tickInterval = 25 * time.Millisecond
	// After activeTimeout without an upload, every short timeout has expired and idleTickInterval applies.
	activeTimeout    = 10 * time.Second
	idleTickInterval = time.Second
	// snapshotRetryInterval is the delay after a failed write of the snapshot.
	snapshotRetryInterval = time.Second
)

// stream runs one sealing.Stream: requests feed it events, and run publishes its drafts.
type stream struct {
	name      string
	publisher *Publisher
	logger    *slog.Logger
	// changed and snapshotChanged have capacity 1.
	changed, snapshotChanged chan struct{}
	// heldBytes counts the bytes that are being received, wait in the policy or are being published.
	heldBytes atomic.Int64
	// hasFailed is true from a draft that was not published until the policy is reset.
	hasFailed atomic.Bool

	// Publisher.mu guards these two fields.
	requestCount int
	releasedAt   time.Time

	mu     sync.Mutex
	policy *sealing.Stream
	// ended closes when the policy has sealed a requested end. It is nil without a request.
	ended chan struct{}

	// Only run uses the remaining fields.
	publications    sync.WaitGroup
	lastPublication map[string]chan struct{} // by rendition; closes when it has finished
	bufferedBytes   int
	revision        uint64
}

func newStream(name string, publisher *Publisher) *stream {
	policy, err := publisher.snapshots.load(name, time.Now())
	if err != nil {
		publisher.problems.reportProblem(name, err.Error())
		policy = sealing.NewStream(name)
	}
	return &stream{
		name: name, publisher: publisher, logger: publisher.logger.With("stream", name), policy: policy,
		changed: make(chan struct{}, 1), snapshotChanged: make(chan struct{}, 1), lastPublication: map[string]chan struct{}{},
	}
}

// update applies an event to the policy and wakes run.
func (s *stream) update(apply func(policy *sealing.Stream, now time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	apply(s.policy, time.Now())
	wakeup.Send(s.changed)
}

func (s *stream) addHeldBytes(byteCount int) {
	s.heldBytes.Add(int64(byteCount))
	s.publisher.heldBytes.Add(int64(byteCount))
}

// run seals and publishes until the publisher closes or the stream is idle.
func (s *stream) run() {
	var saver sync.WaitGroup
	saver.Go(s.saveSnapshots)
	defer func() {
		s.publications.Wait()
		close(s.snapshotChanged)
		saver.Wait()
		s.addHeldBytes(-s.bufferedBytes)
	}()
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	changedAt := time.Now()
	for {
		grantChanged := s.publisher.replicator.Changed()
		s.sealAndPublish()
		if timer.Reset(tickInterval); time.Since(changedAt) > activeTimeout {
			timer.Reset(idleTickInterval)
		}
		select {
		case <-s.changed:
			changedAt = time.Now()
		case <-grantChanged:
		case <-timer.C:
			if s.publisher.removeIfIdle(s, idleTimeout+s.publisher.cluster.Load().Ingest.EndGracePeriod) {
				return
			}
		case <-s.publisher.closing:
			s.sealAndPublish()
			return
		}
	}
}

func (s *stream) sealAndPublish() {
	if s.hasFailed.Load() {
		// The next grant's heads must include every record that was published.
		s.publications.Wait()
		s.hasFailed.Store(false)
		s.update(func(policy *sealing.Stream, _ time.Time) { policy.Reset() })
	}
	drafts, problems := s.advancePolicy()
	maps.DeleteFunc(s.lastPublication, func(_ string, finished chan struct{}) bool { return wakeup.IsClosed(finished) })
	for _, draft := range drafts {
		s.startPublication(draft)
	}
	for _, problem := range problems {
		s.publisher.problems.reportProblem(s.name, problem)
	}
}

func (s *stream) advancePolicy() (drafts []sealing.Draft, problems []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.policy.EndGracePeriod = s.publisher.cluster.Load().Ingest.EndGracePeriod
	s.policy.Tick(now)
	if s.policy.NeedsEpoch(now) {
		if grant, isGranted := s.publisher.replicator.Claim(s.name); isGranted {
			drafts = s.policy.Seal(sealing.Grant{Epoch: grant.Epoch, Heads: grant.Heads, MinimumMSN: grant.MinimumMSN, MinimumDiscontinuitySequence: grant.MinimumDiscontinuitySequence}, now)
			if s.ended != nil && s.policy.IsEnded() {
				close(s.ended)
				s.ended = nil
			}
		} else {
			s.policy.Suspend()
		}
	}
	bufferedBytes := s.policy.BufferedBytes()
	s.addHeldBytes(bufferedBytes - s.bufferedBytes)
	s.bufferedBytes = bufferedBytes
	if revision := s.policy.Revision(); revision != s.revision {
		s.revision = revision
		wakeup.Send(s.snapshotChanged)
	}
	return drafts, s.policy.TakeProblems()
}

// startPublication hashes and publishes draft after the previous draft of its
// rendition. Renditions run in parallel, so that their fsyncs overlap.
func (s *stream) startPublication(draft sealing.Draft) {
	previous, finished := s.lastPublication[draft.Record.Rendition], make(chan struct{})
	s.lastPublication[draft.Record.Rendition] = finished
	s.addHeldBytes(len(draft.Body))
	s.publications.Go(func() {
		defer close(finished)
		defer s.addHeldBytes(-len(draft.Body))
		sealed, err := segment.Seal(draft.Record, draft.Body)
		if previous != nil {
			<-previous
		}
		if s.hasFailed.Load() {
			return
		}
		if err == nil {
			err = s.publisher.replicator.Publish(sealed)
		}
		if err != nil {
			s.hasFailed.Store(true)
			s.publisher.problems.reportProblem(s.name, "a segment of rendition "+draft.Record.Rendition+" was not published: "+err.Error())
			return
		}
		s.observePublication(&draft.Record)
	})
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

// saveSnapshots writes the policy's snapshot after each change, off the path of the segments.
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
		s.mu.Lock()
		snapshot := s.policy.TakeSnapshot()
		s.mu.Unlock()
		retry = nil
		if err := s.publisher.snapshots.save(s.name, snapshot); err != nil {
			s.publisher.problems.reportProblem(s.name, err.Error())
			retry = time.After(snapshotRetryInterval)
		}
	}
}
