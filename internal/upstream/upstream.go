// Package upstream fills a relay's cache from its parents.
//
// One goroutine owns all decisions. In a pass it compares what the node should hold with what it holds,
// and starts the fetches that are missing. After a request or a successful fetch it does so for that
// stream alone, so the cost of a segment does not grow with the streams. Requests only leave a note for
// that goroutine, so no number of waiters, and no waiter's timeout, can start a second fetch.
package upstream

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// pauseThreshold is the time without a pass after which the node's playlists may be stale.
	pauseThreshold = time.Second
	// After a pause, the node reads the announcements that have queued for settleDuration, and then
	// fills forward for at most maxCatchUpDuration before it answers playlists.
	settleDuration     = 150 * time.Millisecond
	maxCatchUpDuration = 1500 * time.Millisecond
	// minLoggedMargin is the overload margin from which a hang would be noticed by viewers.
	minLoggedMargin   = time.Second
	maxFailbackJitter = 2 * time.Second
)

// Parent is one node of the tier above.
type Parent struct{ Name, Address string }

// Settings are the options that a reload can change.
type Settings struct {
	// Parents is the whole tier above, best first.
	Parents []Parent
	// Depth is the number of tiers above this node.
	Depth int
	// Prewarm lists the streams to follow without demand.
	Prewarm []string
	// CutThrough forwards the live edge to the children while it arrives.
	CutThrough bool
}

// Options configure an Upstream.
type Options struct {
	Settings
	Store               *cache.Store
	Arrivals            *peer.Arrivals
	ClientTLS           func(parentName string) *tls.Config
	ComputeTopicDigests peer.TopicDigester
	// Fetches counts the segment bodies that the node began to receive.
	Fetches prometheus.Counter
	// Failovers counts the switches away from a failed parent.
	Failovers  prometheus.Counter
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	// OnPublished receives each changed topic of a watched node. It is called concurrently, must not block, and may be nil.
	OnPublished func(topic string, value json.RawMessage)
	// BuildSummaries is that of peer.LinkOptions, for the parent.
	BuildSummaries func(peer.SummaryMode) []peer.Summary
	// OnConnect is that of peer.LinkOptions, for the watched node called name.
	OnConnect func(ctx context.Context, name string, conn *peer.Conn)
	// OnWatchesChange receives each new result of Watches. It must not block.
	OnWatchesChange func(names []string)
	Control         *peer.ControlCounters
	// OnProgress receives failover.Decision.ProgressBytes. It must not block.
	OnProgress func(byteCount int64)
	// OnMargin receives failover.Decision.FailoverMargin. It must not block.
	OnMargin func(margin time.Duration)
	// OnOriginContact receives failover.Decision.LacksOrigin and IsOriginUnconfirmed. It must not block.
	OnOriginContact func(lacksOrigin, isUnconfirmed bool)
	// OnCoverage receives failover.Decision.CoversUpperTier. It must not block.
	OnCoverage func(coversUpperTier bool)
	// OnCatalogChange is called when the result of BuildCatalog or State changes for a reason other than
	// an insertion into Store. It must not block.
	OnCatalogChange func()
}

// Upstream implements peer.Source for shields, regionals and edges.
type Upstream struct {
	options   Options
	metrics   *metrics
	startedAt time.Time

	view                 atomic.Pointer[view]
	passedAt             atomic.Int64 // the time from startedAt to the last pass
	contact              contactCheck
	passDue, messagesDue chan struct{}
	stop                 context.CancelFunc
	stopped              chan struct{}

	mu           sync.Mutex // guards the messages to the goroutine
	requested    map[fetchKey]struct{}
	results      []fetchResult
	newSettings  *Settings
	topics       peer.Topics
	hasNewTopics bool
	localFault   cache.Fault

	// Only the goroutine uses the remaining fields.
	settings     Settings
	policy       *failover.Policy
	decision     failover.Decision
	links        map[string]*link
	streams      map[string]*stream
	fetches      map[failover.Key][]*fetch
	backfill     backfillWindow
	kept         map[failover.Key]struct{} // see view.kept
	loading      []*stream                 // the streams that are not loaded, in their order of arrival
	passDueAt    time.Time
	answeredAt   *time.Time // see view.answeredAt
	failures     map[fetchKey]failure
	state        cache.State
	resumedAt    time.Time // zero unless the node is filling forward after a pause
	hasServed    bool
	lastFailover failoverEvent
}

// New returns an Upstream that holds every request until Start.
func New(options Options) *Upstream {
	u := &Upstream{
		options: options, metrics: newMetrics(options.Registerer, options.Failovers), startedAt: time.Now(),
		passDue: make(chan struct{}, 1), messagesDue: make(chan struct{}, 1), stopped: make(chan struct{}),
		requested: map[fetchKey]struct{}{}, newSettings: &options.Settings,
		policy: failover.New(failover.Options{FailbackJitter: rand.N(maxFailbackJitter)}),
		links:  map[string]*link{}, streams: map[string]*stream{}, kept: map[failover.Key]struct{}{},
		fetches: map[failover.Key][]*fetch{}, failures: map[fetchKey]failure{},
	}
	u.view.Store(&view{isCatchingUp: true})
	return u
}

// Start connects to the parents.
func (u *Upstream) Start() {
	ctx, stop := context.WithCancel(context.Background())
	u.stop = stop
	go u.run(ctx)
}

// Reconfigure applies a reloaded cluster file.
func (u *Upstream) Reconfigure(settings Settings) {
	u.post(func() { u.newSettings = &settings })
}

// Report replaces the topics for every watched node, and sends them at once.
func (u *Upstream) Report(topics peer.Topics) {
	u.post(func() { u.topics, u.hasNewTopics = topics, true })
}

// SetLocalFault records a cache.LiveStatus.Fault that another edge does not have, or one with IsCommon. The zero value withdraws it.
func (u *Upstream) SetLocalFault(fault cache.Fault) {
	u.post(func() { u.localFault = fault })
	u.schedulePass()
}

// Close ends all watches and fetches of a started Upstream.
func (u *Upstream) Close() {
	u.stop()
	<-u.stopped
}

// post runs write under u.mu and wakes the goroutine.
func (u *Upstream) post(write func()) {
	u.mu.Lock()
	write()
	u.mu.Unlock()
	wakeup.Send(u.messagesDue)
}

func (u *Upstream) schedulePass() { wakeup.Send(u.passDue) }

func (u *Upstream) run(ctx context.Context) {
	defer close(u.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var earliestPassAt time.Time
	for {
		select {
		case <-ctx.Done():
			for _, open := range u.links {
				open.Close()
			}
			return
		case <-u.messagesDue:
			if u.continueStreams(ctx, time.Now()) {
				continue
			}
		case <-u.passDue:
		case <-timer.C:
		}
		if time.Now().Before(earliestPassAt) {
			u.passDueAt = earliestPassAt
			timer.Reset(time.Until(earliestPassAt))
			continue
		}
		u.runPass(ctx, time.Now())
		earliestPassAt = time.Now().Add(time.Duration(len(u.view.Load().offers)) * peer.BatchDelayPerRendition)
		delay := u.computePassDelay()
		u.passDueAt = time.Now().Add(delay)
		timer.Reset(delay)
	}
}

// computePassDelay returns the time until the next pass if nothing happens. An idle node has one per heartbeat.
func (u *Upstream) computePassDelay() time.Duration {
	delay := min(u.decision.NextUpdate, tick.Until(peer.HeartbeatInterval))
	if len(u.loading) > 0 || len(u.failures) > 0 || !u.resumedAt.IsZero() {
		delay = min(delay, failover.UpdateInterval)
	}
	return delay
}

// takeMessages applies what post has written. It returns the streams that this concerns, and whether
// anything but their fetches may have to change.
func (u *Upstream) takeMessages(now time.Time) (concerned map[*stream]struct{}, needsPass bool) {
	u.mu.Lock()
	results, requested, settings := u.results, u.requested, u.newSettings
	u.results, u.requested, u.newSettings = nil, map[fetchKey]struct{}{}, nil
	hasNewTopics := u.hasNewTopics
	u.hasNewTopics = false
	u.mu.Unlock()

	if hasNewTopics {
		u.sendReports()
	}
	if settings != nil {
		u.applySettings(*settings)
		needsPass = true
	}
	concerned = map[*stream]struct{}{}
	for _, result := range results {
		u.finishFetch(result, now)
		needsPass = needsPass || result.hasFailed()
		if followedStream := u.streams[result.fetch.Stream]; followedStream != nil {
			concerned[followedStream] = struct{}{}
		}
	}
	for key := range requested {
		if followedStream := u.streams[key.Stream]; followedStream != nil {
			followedStream.requested[key], concerned[followedStream] = struct{}{}, struct{}{}
		}
	}
	return concerned, needsPass
}

// continueStreams plans only the streams that the messages concern. It returns false if a pass is needed instead.
func (u *Upstream) continueStreams(ctx context.Context, now time.Time) bool {
	concerned, needsPass := u.takeMessages(now)
	if needsPass || u.isCatchingUp() || u.hasMissedPasses(now) {
		return false
	}
	for followedStream := range concerned {
		u.planStream(ctx, followedStream, now)
	}
	u.planBackfill(ctx, now)
	return true
}

func (u *Upstream) runPass(ctx context.Context, now time.Time) {
	u.takeMessages(now)
	if u.hasMissedPasses(now) {
		u.resumedAt = now
	}
	u.mu.Lock()
	localFault := u.localFault
	u.mu.Unlock()
	u.answeredAt = u.contact.answeredAt.Load() // The links that are observed next are at least as recent.
	input := failover.Input{Watches: u.observeLinks(), LocalFault: localFault}
	if !u.passDueAt.IsZero() {
		input.Lateness = now.Sub(u.passDueAt)
	}
	u.updateStreams(now)
	input.Heads = u.collectHeads()
	wasOverloaded := u.decision.OverloadMargin > minLoggedMargin
	u.decision = u.policy.Update(now, input)
	if isOverloaded := u.decision.OverloadMargin > minLoggedMargin; isOverloaded != wasOverloaded {
		u.options.Logger.Warn("overload of the parents changed", "is_overloaded", isOverloaded, "timeout_margin", u.decision.OverloadMargin)
	}
	u.options.OnMargin(u.decision.FailoverMargin)
	u.options.OnOriginContact(u.decision.LacksOrigin, u.decision.IsOriginUnconfirmed)
	u.options.OnCoverage(u.decision.CoversUpperTier)
	if u.decision.ProgressBytes > 0 {
		u.options.OnProgress(u.decision.ProgressBytes)
	}
	u.applyDecision()
	u.sendPings(ctx)
	u.planFetches(ctx, now)
	u.updateState(now)
	u.publishView(now)
}

func (u *Upstream) hasMissedPasses(now time.Time) bool {
	return now.Sub(u.startedAt)-time.Duration(u.passedAt.Load()) > pauseThreshold
}

func (u *Upstream) updateState(now time.Time) {
	if sinceResume := now.Sub(u.resumedAt); sinceResume > maxCatchUpDuration || sinceResume > settleDuration && u.isCaughtUp() {
		u.resumedAt = time.Time{}
	}
	if parent := u.links[u.decision.Parent]; parent != nil && !u.hasServed {
		// A parent that is not ready may still hold a frozen window, as when both origins are down.
		u.hasServed = parent.state.Announcement.Ready || len(parent.state.Announcement.Streams) > 0
	}
	state := cache.StateServing
	switch {
	case u.decision.Isolated:
		state = cache.StateIsolated
	case u.isCatchingUp():
		state = cache.StateCatchingUp
	}
	if state != u.state {
		u.options.Logger.Info("state changed", "from", u.state.String(), "to", state.String())
		u.state = state
	}
}

func (u *Upstream) isCatchingUp() bool { return !u.hasServed || !u.resumedAt.IsZero() }
