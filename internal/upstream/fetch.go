package upstream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// A delay separates two attempts for one segment at the same parent. It doubles with each failure.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = time.Second
	// denialDuration is how long a parent's 404 for a segment below the head answers all requests for it.
	denialDuration   = time.Second
	failureRetention = 10 * time.Second
	// maxForwardingPause is the time without a byte after which a forwarded body no longer counts as arriving.
	maxForwardingPause = 2 * peer.ProgressInterval

	reasonTimeout failover.Reason = "timeout"
)

// errSuperseded marks a record from an epoch that this node has already left.
var errSuperseded = errors.New("record belongs to a superseded epoch")

type fetchKey struct {
	failover.Key
	msn uint64
}

type purpose int

const (
	purposeLive     purpose = iota // the next segment after the head
	purposeStart                   // the first segment, or the one after a hole
	purposeBackfill                // below the head
)

// fetch is one running upstream request for consecutive records.
type fetch struct {
	peer.Span
	rendition   *rendition
	parent      string
	purpose     purpose
	cancel      context.CancelFunc
	abortReason failover.Reason
	startedAt   time.Time
	// linkByteCount is the ByteCount of the link to parent at startedAt.
	linkByteCount uint64

	// The fetch's goroutine writes the remaining fields.
	isReceiving atomic.Bool // a body is arriving
	storedCount atomic.Uint64
	storedBytes atomic.Int64
	lastPart    atomic.Pointer[segment.Part]
	activeAt    atomic.Int64 // the time from startedAt until bytes last arrived
}

func (f *fetch) getIdleTime(now time.Time) time.Duration {
	return now.Sub(f.startedAt) - time.Duration(f.activeAt.Load())
}

func (f *fetch) abort(reason failover.Reason) {
	if f.abortReason == "" {
		f.abortReason = reason
	}
	f.cancel()
}

type fetchResult struct {
	fetch *fetch
	err   error
}

func (r fetchResult) hasFailed() bool { return r.err != nil && !errors.Is(r.err, peer.ErrNotYet) }

// failure is the last failed attempt for a segment.
type failure struct {
	parent     string
	retryDelay time.Duration
	retryAt    time.Time
	isAbsent   bool
	isCorrupt  bool
	// isSuperseded is true if the parent sent a record that got errSuperseded.
	isSuperseded bool
}

func (f failure) isDenied(now time.Time) bool { return f.isAbsent && now.Before(f.retryAt) }

// findFetch returns the running fetch whose span contains key, or nil.
func (u *Upstream) findFetch(key fetchKey) *fetch {
	for _, running := range u.fetches[key.Key] {
		if running.MSN <= key.msn && key.msn < running.MSN+running.Count {
			return running
		}
	}
	return nil
}

func (u *Upstream) findStartFetch(key failover.Key) *fetch {
	for _, running := range u.fetches[key] {
		if running.purpose == purposeStart {
			return running
		}
	}
	return nil
}

// startFetch starts the only fetch of msn and of the missing records after it, at most maxCount in all. It returns
// nil if msn cannot be fetched now. u.fetches keeps the span until a later pass, which is after the insertions,
// so there is no instant at which a record is neither held nor being fetched.
func (u *Upstream) startFetch(ctx context.Context, followed *rendition, msn, maxCount uint64, purpose purpose, now time.Time) *fetch {
	key := followed.key
	span := peer.Span{Stream: key.Stream, Rendition: key.Rendition, MSN: msn}
	for span.Count < maxCount && u.isMissing(followed, msn+span.Count) {
		span.Count++
	}
	if span.Count == 0 {
		return nil
	}
	parent := u.chooseSource(followed, msn)
	if purpose == purposeBackfill {
		parent = u.avoidRecoveringOrigin(parent, followed, msn)
	}
	if failed := u.failures[fetchKey{key, msn}]; parent == "" || failed.parent == parent && now.Before(failed.retryAt) {
		return nil
	}
	if parent != u.decision.Parent {
		span.Count = 1
	}
	ctx, cancel := context.WithCancel(ctx)
	started := &fetch{Span: span, rendition: followed, parent: parent, purpose: purpose, cancel: cancel, startedAt: time.Now()}
	started.linkByteCount = u.links[parent].state.ByteCount
	u.fetches[key] = append(u.fetches[key], started)
	var arrival *peer.Arrival
	if u.settings.CutThrough && purpose == purposeLive {
		arrival = u.options.Arrivals.Open(key.Stream, key.Rendition)
	}
	conn, receiver := u.links[parent].state.Conn, u.newReceiver(started, arrival)
	go func() {
		defer cancel()
		result := fetchResult{started, conn.Fetch(ctx, span, receiver)}
		if arrival != nil {
			arrival.Clear()
		}
		u.post(func() { u.results = append(u.results, result) })
	}()
	return started
}

// awaitsForwardedBytes reports whether the body of msn has stalled because the source of running forwards it without holding it.
func (u *Upstream) awaitsForwardedBytes(running *fetch, msn uint64) bool {
	source := u.links[running.parent]
	if !u.settings.CutThrough || source == nil || running.getIdleTime(time.Now()) < maxForwardingPause {
		return false
	}
	announced := source.state.Announcement.Streams[running.Stream][running.Rendition]
	return announced.Last < msn
}

// isMissing reports whether msn is neither held nor being fetched.
func (u *Upstream) isMissing(followed *rendition, msn uint64) bool {
	return u.findFetch(fetchKey{followed.key, msn}) == nil && (followed.cachedRendition == nil || followed.cachedRendition.Get(msn) == nil)
}

// newReceiver returns the receiver of running. It forwards the frames to arrival unless that is nil.
func (u *Upstream) newReceiver(running *fetch, arrival *peer.Arrival) peer.Receiver {
	cachedRendition := running.rendition.cachedRendition
	receiver := peer.Receiver{
		OnBody: func() {
			running.isReceiving.Store(true)
			running.activeAt.Store(int64(time.Since(running.startedAt)))
			u.options.Fetches.Inc()
		},
		OnProgress: func(prefix []byte) {
			running.activeAt.Store(int64(time.Since(running.startedAt)))
			if msn := running.MSN + running.storedCount.Load(); arrival != nil && msn == cachedRendition.Head().MSN+1 {
				arrival.Publish(msn, prefix)
			}
		},
		OnRecord: func(fetched *segment.Segment) error {
			if err := u.insert(fetched, running.purpose); err != nil {
				return err
			}
			running.isReceiving.Store(false)
			running.storedCount.Add(1)
			running.storedBytes.Add(fetched.FrameSize())
			return nil
		},
	}
	if running.purpose == purposeLive {
		receiver.HeldParts = cachedRendition.OpenSegment()
		receiver.OnPart = func(part *segment.Part) error {
			u.options.Store.InsertPart(part) // A part that cannot be listed still saves its bytes in the segment's transfer.
			running.lastPart.Store(part)
			u.metrics.partDelay.Observe(time.Since(part.IngestedAt).Seconds())
			return nil
		}
	}
	return receiver
}

// insert stores a fetched segment at once, without waiting for a pass.
func (u *Upstream) insert(fetched *segment.Segment, purpose purpose) error {
	store := u.options.Store
	cachedRendition := store.Rendition(fetched.Stream, fetched.Rendition)
	if cachedRendition == nil && purpose != purposeStart {
		return nil // The node no longer follows the rendition.
	}
	if cachedRendition != nil {
		if epoch := cachedRendition.GetNewestEpoch(); fetched.MSN > cachedRendition.Head().MSN && fetched.Epoch.Compare(epoch) < 0 {
			return fmt.Errorf("%w: %s, head has %s", errSuperseded, fetched.Epoch, epoch)
		}
	}
	if !store.Insert(fetched) && store.IsFenced(&fetched.Record) {
		return fmt.Errorf("%w: an origin has fenced %s", errSuperseded, fetched.Epoch)
	}
	if cachedRendition != nil && purpose == purposeStart && cachedRendition.SkipTo(fetched.MSN) {
		u.options.Logger.Warn("skipped unavailable or outdated segments", "stream", fetched.Stream, "rendition", fetched.Rendition, "to_msn", fetched.MSN)
	}
	if purpose == purposeLive && !fetched.IngestedAt.IsZero() {
		u.metrics.ingestDelay.Observe(time.Since(fetched.IngestedAt).Seconds())
	}
	return nil
}

// chooseSource returns the parent, unless its range starts above msn and a fallback is more likely to have it. It
// returns "" while the parent does not announce the rendition, as after the encoder has dropped it.
func (u *Upstream) chooseSource(followed *rendition, msn uint64) string {
	if !slices.Contains(u.decision.Healthy, u.decision.Parent) {
		return ""
	}
	if u.keepsLiveSource(followed, msn) {
		return followed.liveSource
	}
	atParent, isAtParent := u.links[u.decision.Parent].state.Announcement.Streams[followed.key.Stream][followed.key.Rendition]
	if !isAtParent {
		return ""
	}
	// A range without a hole is certain to contain msn, so it is preferred to the records below one.
	for _, isBelowHole := range []bool{false, true} {
		for _, name := range u.decision.Healthy {
			announced, ok := u.getRange(name, followed)
			if msn < atParent.First && ok && msn <= announced.Newest && (announced.First <= msn || isBelowHole && announced.GetOldest() <= msn) {
				return name
			}
		}
	}
	if _, isCurrent := u.getRange(u.decision.Parent, followed); !isCurrent && msn <= atParent.Last {
		return "" // The parent's record would be from a superseded epoch.
	}
	return u.decision.Parent
}

// keepsLiveSource reports whether msn is fetched from followed.liveSource, because the parent has not heard of what that node
// has already delivered. A node has one parent, but no parent may have every stream, as when the origins are cut off from each other.
func (u *Upstream) keepsLiveSource(followed *rendition, msn uint64) bool {
	name := followed.liveSource
	if followed.cachedRendition == nil || name == u.decision.Parent || !slices.Contains(u.decision.Healthy, name) || u.links[name].state.Announcement.Draining {
		return false
	}
	if atSource, isAtSource := u.getRange(name, followed); !isAtSource || msn < atSource.First || followed.isCorrupt {
		return false
	}
	parentRanges, hasStream := u.links[u.decision.Parent].state.Announcement.Streams[followed.key.Stream]
	atParent, isAnnounced := parentRanges[followed.key.Rendition]
	head := followed.cachedRendition.Head()
	return !hasStream || isAnnounced && (atParent.Epoch.Compare(head.Epoch) < 0 || atParent.Epoch == head.Epoch && atParent.Newest < head.MSN)
}

func (u *Upstream) finishFetch(result fetchResult, now time.Time) {
	finished := result.fetch
	key := fetchKey{finished.rendition.key, finished.MSN + finished.storedCount.Load()}
	u.fetches[key.Key] = slices.DeleteFunc(u.fetches[key.Key], func(running *fetch) bool { return running == finished })
	if len(u.fetches[key.Key]) == 0 {
		delete(u.fetches, key.Key)
	}
	u.backfill.finish(finished, u.getBackfillInterval(), time.Now())
	previous := u.failures[key]
	delete(u.failures, key)
	if key.msn > finished.MSN {
		if finished.rendition.isCorrupt = false; finished.purpose != purposeBackfill {
			finished.rendition.liveSource = finished.parent
		}
		delete(u.failures, fetchKey{key.Key, finished.MSN})
	}
	if !result.hasFailed() {
		return
	}
	retryDelay := min(max(2*previous.retryDelay, minRetryDelay), maxRetryDelay)
	failed := failure{parent: finished.parent, retryDelay: retryDelay, retryAt: now.Add(retryDelay), isSuperseded: errors.Is(result.err, errSuperseded)}
	reason := failover.ReasonConnection
	switch {
	case errors.Is(result.err, peer.ErrNotFound):
		if finished.purpose == purposeBackfill {
			failed.isAbsent, failed.retryAt = true, now.Add(denialDuration)
		}
		u.failures[key] = failed
		return
	case finished.abortReason != "":
		reason = finished.abortReason
	case errors.Is(result.err, errSuperseded), errors.Is(result.err, peer.ErrWithdrawn):
		reason = failover.ReasonLag
	case errors.Is(result.err, segment.ErrCorrupt):
		reason = failover.ReasonCorrupt
		// If the next parent sends wrong bytes too, the fault is the stream's. The deadline then decides, and backs off.
		if !finished.rendition.isCorrupt && !previous.isCorrupt {
			u.policy.ReportCorruption(finished.parent)
		}
		finished.rendition.isCorrupt, failed.isCorrupt = true, true
	}
	u.failures[key] = failed
	u.metrics.retries.WithLabelValues(string(reason)).Inc()
	if finished.isReceiving.Load() || reason == reasonTimeout || reason == failover.ReasonCorrupt {
		u.options.Logger.Warn("fetch failed and will be retried", "stream", key.Stream, "rendition", key.Rendition,
			"msn", key.msn, "parent", finished.parent, "reason", reason, "error", result.err)
	}
}
