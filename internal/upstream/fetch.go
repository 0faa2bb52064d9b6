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
	purposeLive      purpose = iota // the next segment after the head
	purposeStart                    // the first segment, or the one after a hole
	purposeRequested                // below the head, with a waiter
	purposeBackfill                 // below the head, without a waiter
	purposeCount
)

// fetch is one running upstream request.
type fetch struct {
	rendition   *rendition
	parent      string
	purpose     purpose
	cancel      context.CancelFunc
	abortReason failover.Reason
	hasBegun    atomic.Bool // the body began to arrive
	// isAtFormerParent is true if a planned switch away from parent let the fetch continue.
	isAtFormerParent bool
}

func (f *fetch) abort(reason failover.Reason) {
	if f.abortReason == "" {
		f.abortReason = reason
	}
	f.cancel()
}

type fetchResult struct {
	key fetchKey
	err error
}

func (r fetchResult) hasFailed() bool { return r.err != nil && !errors.Is(r.err, peer.ErrNotYet) }

// failure is the last failed attempt for a segment.
type failure struct {
	parent     string
	retryDelay time.Duration
	retryAt    time.Time
	isAbsent   bool
}

func (f failure) isDenied(now time.Time) bool { return f.isAbsent && now.Before(f.retryAt) }

// startFetch starts the only fetch of a segment, and reports whether it did. u.fetches keeps the key
// until a later pass, which is after the insertion, so there is no instant at which the segment is
// neither held nor being fetched.
func (u *Upstream) startFetch(ctx context.Context, followed *rendition, msn uint64, purpose purpose, now time.Time) bool {
	key, held := fetchKey{followed.key, msn}, followed.held
	if u.fetches[key] != nil || held != nil && held.Get(msn) != nil {
		return false
	}
	parent := u.chooseSource(followed, msn)
	if failed := u.failures[key]; parent == "" || failed.parent == parent && now.Before(failed.retryAt) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, peer.FetchTimeout)
	started := &fetch{rendition: followed, parent: parent, purpose: purpose, cancel: cancel}
	u.fetches[key] = started
	followed.runningCounts[purpose]++
	conn := u.links[parent].state.Conn
	onProgress := func([]byte) {}
	if u.settings.CutThrough && purpose == purposeLive && msn == held.Head().MSN+1 {
		arrival := u.options.Arrivals.Open(key.Stream, key.Rendition)
		onProgress = func(prefix []byte) { arrival.Publish(msn, prefix) }
	}
	go func() {
		defer cancel()
		result := fetchResult{key: key}
		fetched, err := conn.Fetch(ctx, key.Stream, key.Rendition, msn, func() {
			started.hasBegun.Store(true)
			u.options.Fetches.Inc()
		}, onProgress)
		if result.err = err; err == nil {
			result.err = u.insert(fetched, purpose)
		}
		u.post(func() { u.results = append(u.results, result) })
	}()
	return true
}

// insert stores a fetched segment at once, without waiting for a pass.
func (u *Upstream) insert(fetched *segment.Segment, purpose purpose) error {
	store := u.options.Store
	held := store.Rendition(fetched.Stream, fetched.Rendition)
	if held == nil && purpose != purposeStart {
		return nil // The node no longer follows the rendition.
	}
	if held != nil {
		if head := held.Head(); fetched.MSN > head.MSN && fetched.Epoch.Compare(head.Epoch) < 0 {
			return fmt.Errorf("%w: %s, head has %s", errSuperseded, fetched.Epoch, head.Epoch)
		}
	}
	store.Insert(fetched)
	if held != nil && purpose == purposeStart && held.SkipTo(fetched.MSN) {
		u.options.Logger.Warn("skipped unavailable or outdated segments", "stream", fetched.Stream, "rendition", fetched.Rendition, "to_msn", fetched.MSN)
	}
	if purpose == purposeLive && !fetched.IngestedAt.IsZero() {
		u.metrics.ingestDelay.Observe(time.Since(fetched.IngestedAt).Seconds())
	}
	return nil
}

// chooseSource returns the parent, unless its range starts above msn and a fallback's contains it. It
// returns "" while the parent does not announce the rendition, as after the encoder has dropped it.
func (u *Upstream) chooseSource(followed *rendition, msn uint64) string {
	if !slices.Contains(u.decision.Healthy, u.decision.Parent) {
		return ""
	}
	atParent, isAtParent := u.links[u.decision.Parent].state.Announcement.Streams[followed.key.Stream][followed.key.Rendition]
	if !isAtParent {
		return ""
	}
	if msn < atParent.First {
		for _, name := range u.decision.Healthy {
			if announced, ok := u.getRange(name, followed); ok && announced.First <= msn && msn <= announced.Newest {
				return name
			}
		}
	}
	if _, isCurrent := u.getRange(u.decision.Parent, followed); !isCurrent && msn <= atParent.Last {
		return "" // The parent's record would be from a superseded epoch.
	}
	return u.decision.Parent
}

func (u *Upstream) finishFetch(result fetchResult, now time.Time) {
	finished, previous := u.fetches[result.key], u.failures[result.key]
	finished.rendition.runningCounts[finished.purpose]--
	delete(u.fetches, result.key)
	delete(u.failures, result.key)
	if result.err == nil {
		finished.rendition.isCorrupt = false
	}
	if !result.hasFailed() {
		return
	}
	retryDelay := min(max(2*previous.retryDelay, minRetryDelay), maxRetryDelay)
	failed := failure{parent: finished.parent, retryDelay: retryDelay, retryAt: now.Add(retryDelay)}
	reason := failover.ReasonConnection
	switch {
	case errors.Is(result.err, peer.ErrNotFound):
		if finished.purpose == purposeRequested || finished.purpose == purposeBackfill {
			failed.isAbsent, failed.retryAt = true, now.Add(denialDuration)
		}
		u.failures[result.key] = failed
		return
	case finished.abortReason != "":
		reason = finished.abortReason
	case errors.Is(result.err, context.DeadlineExceeded):
		reason = reasonTimeout
	case errors.Is(result.err, errSuperseded):
		reason = failover.ReasonLag
	case errors.Is(result.err, segment.ErrCorrupt):
		reason = failover.ReasonCorrupt
		// If the next parent sends wrong bytes too, the fault is the stream's. The lag rule then decides, and backs off.
		if !finished.rendition.isCorrupt {
			u.policy.ReportCorruption(finished.parent)
		}
		finished.rendition.isCorrupt = true
	}
	u.failures[result.key] = failed
	u.metrics.retries.WithLabelValues(string(reason)).Inc()
	if finished.hasBegun.Load() || reason == reasonTimeout {
		u.options.Logger.Warn("fetch failed and will be retried", "stream", result.key.Stream, "rendition", result.key.Rendition,
			"msn", result.key.msn, "parent", finished.parent, "reason", reason, "error", result.err)
	}
}
