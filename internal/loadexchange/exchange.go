// Package loadexchange carries the messages of a loadtable.Table between nodes, on a channel beside each watch.
package loadexchange

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/loadtable"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	channelPath = "/v1/loads"
	// A change of health waits for urgentDelay, so that the edges of one failed zone share a message. Further changes
	// follow minUrgentInterval apart, which bounds the messages while thousands of edges start.
	urgentDelay, minUrgentInterval = 10 * time.Millisecond, 100 * time.Millisecond
)

// Options configure an Exchange.
type Options struct {
	Table  *loadtable.Table
	Server *peer.Server
	// Height is 0 for an edge and 3 for an origin.
	Height int
	// ExchangeOwnLoad writes an edge's load to Table and reads the others'. It is nil on other tiers.
	ExchangeOwnLoad func(now time.Time)
	// ReportTopics replaces the topics of the node's watches, which only parents of an earlier release read.
	ReportTopics func(peer.Topics)
	// IsDraining is true while the node closes its children's connections itself.
	IsDraining func() bool
	Logger     *slog.Logger
}

// Exchange is safe for concurrent use.
type Exchange struct {
	options Options
	// urgentDue signals that something has arrived that should not wait for its interval.
	urgentDue chan struct{}

	// mu guards the links, and orders the calls of update.
	mu                sync.Mutex
	parents, children map[link]chan struct{}
	hasLegacyTopics   bool
}

// link is a loadtable.Parent or loadtable.Child. Its value in the maps of an Exchange wakes its sender.
type link interface{ HasUrgentMessage() bool }

// New mounts the exchange's route on options.Server.
func New(options Options) *Exchange {
	e := &Exchange{options: options, urgentDue: make(chan struct{}, 1), parents: map[link]chan struct{}{}, children: map[link]chan struct{}{}}
	options.Server.HandleChannel(channelPath, e.serveChild)
	return e
}

// Run sends the table's messages until ctx ends.
func (e *Exchange) Run(ctx context.Context) {
	reportPhase, digestPhase := loadtable.ComputePhases(e.options.Height)
	if e.options.Height == 0 {
		digestPhase = reportPhase // An edge has no children.
	}
	newTimer := func(phase time.Duration) *time.Timer { return time.NewTimer(computeTimeUntil(phase)) }
	reportTimer, digestTimer, urgentTimer := newTimer(reportPhase), newTimer(digestPhase), time.NewTimer(0)
	if digestPhase == reportPhase {
		digestTimer.Stop()
	}
	var urgentAt time.Time
	var urgentDue <-chan struct{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-reportTimer.C:
			e.update(true, digestPhase == reportPhase)
			reportTimer.Reset(computeTimeUntil(reportPhase))
		case <-digestTimer.C:
			e.update(false, true)
			digestTimer.Reset(computeTimeUntil(digestPhase))
		case <-urgentDue:
			urgentDue = nil
			urgentTimer.Reset(max(urgentDelay, minUrgentInterval-time.Since(urgentAt)))
		case <-urgentTimer.C:
			urgentAt, urgentDue = time.Now(), e.urgentDue
			e.Update()
		}
	}
}

// computeTimeUntil returns the time to the next instant at phase in a loadtable.ExchangeInterval. It is positive.
func computeTimeUntil(phase time.Duration) time.Duration {
	return (tick.Until(loadtable.ExchangeInterval)+phase-1)%loadtable.ExchangeInterval + 1
}

// Update brings the table and an edge's router up to date, and sends the changes of health.
func (e *Exchange) Update() { e.update(false, false) }

func (e *Exchange) update(isReportDue, isDigestDue bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if now := time.Now(); e.options.ExchangeOwnLoad != nil {
		e.options.ExchangeOwnLoad(now)
	} else {
		e.options.Table.Update(now)
	}
	wakeSenders(e.parents, isReportDue)
	wakeSenders(e.children, isDigestDue)
	if e.options.Table.HasLegacyParent() {
		e.hasLegacyTopics = true
		e.options.ReportTopics(e.options.Table.BuildLegacyTopics())
	} else if e.hasLegacyTopics {
		e.hasLegacyTopics = false
		e.options.ReportTopics(nil)
	}
}

func wakeSenders(links map[link]chan struct{}, isDue bool) {
	for woken, due := range links {
		if isDue || woken.HasUrgentMessage() {
			wakeup.Send(due)
		}
	}
}

func (e *Exchange) scheduleUpdateIf(isUrgent bool) {
	if isUrgent {
		wakeup.Send(e.urgentDue)
	}
}

// SetParents names the healthy watched nodes, the present parent first. It does not block.
func (e *Exchange) SetParents(names []string) {
	e.options.Table.SetParents(names)
	e.scheduleUpdateIf(true)
}

// ReceiveTopic takes each topic of a watched node.
func (e *Exchange) ReceiveTopic(topic string, value json.RawMessage) {
	e.scheduleUpdateIf(e.options.Table.ReceiveLegacyTopic(topic, value, time.Now()))
}

// ConnectParent exchanges loads with the node called name, until ctx or conn ends.
func (e *Exchange) ConnectParent(ctx context.Context, name string, conn *peer.Conn) {
	channel, err := conn.OpenChannel(ctx, channelPath, e.options.Server.Control)
	isLegacy := errors.Is(err, peer.ErrUnknownChannel)
	if err != nil && !isLegacy {
		conn.Close() // The watch reconnects.
		return
	}
	parent := e.options.Table.AddParent(name, isLegacy)
	defer parent.Close()
	if e.scheduleUpdateIf(true); isLegacy {
		<-ctx.Done()
		return
	}
	defer conn.Close()
	e.runLink(ctx, name, channel, e.parents, parent, parent.BuildReport, parent.ReceiveDigest)
}

func (e *Exchange) serveChild(ctx context.Context, caller credentials.Identity, channel *peer.Channel) {
	child := e.options.Table.AddChild(caller.Name, caller.Role == credentials.RoleEdge)
	e.runLink(ctx, caller.Name, channel, e.children, child, child.BuildDigest, child.ReceiveReport)
	e.scheduleUpdateIf(child.Close(!e.options.IsDraining(), time.Now()))
}

// runLink sends and receives the messages of one connection. A message is built only when the previous one has left, so a
// slow link has no queue.
func (e *Exchange) runLink(ctx context.Context, name string, channel *peer.Channel, links map[link]chan struct{}, self link,
	build func(time.Time) []byte, receive func([]byte, time.Time) (bool, error),
) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer channel.Close()
	due := make(chan struct{}, 1)
	e.mu.Lock()
	links[self] = due
	e.mu.Unlock()
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(links, self)
	}()
	go func() {
		defer cancel()
		for message, err := channel.Receive(); err == nil; message, err = channel.Receive() {
			isUrgent, err := receive(message, time.Now())
			if e.scheduleUpdateIf(isUrgent); err != nil {
				e.options.Logger.Warn("invalid load message", "peer", name, "error", err)
				return
			}
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case <-due:
		}
		if message := build(time.Now()); message != nil && channel.Send(message) != nil {
			return
		}
	}
}
