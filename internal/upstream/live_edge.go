package upstream

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
)

// A node that has just been cut off, and its children, take their last announcements for current. That matters when a viewer
// may have seen more: on another edge, or before a restart.

// contactCheck pings the watched nodes on demand. An answer follows all announcements that its node sent before.
type contactCheck struct {
	isRequested atomic.Bool
	// answeredAt is when the newest answered ping was sent, or nil. changed signals that a view has a new value of it.
	answeredAt atomic.Pointer[time.Time]
	changed    cache.Notifier
	// Only the goroutine uses sentAt.
	sentAt time.Time
}

// FindLiveEdge returns the live edge of a followed rendition as of since or later. If no parent has answered since then, it
// returns a channel instead, which closes when one has. It does not block, and concurrent calls share one ping.
func (u *Upstream) FindLiveEdge(stream, rendition string, since time.Time) (cache.LiveEdge, <-chan struct{}) {
	changed, current := u.contact.changed.Changed(), u.view.Load()
	if current.answeredAt == nil || current.answeredAt.Before(since) {
		if !u.contact.isRequested.Swap(true) {
			u.schedulePass()
		}
		return cache.LiveEdge{}, changed
	}
	offer := current.offers[failover.Key{Stream: stream, Rendition: rendition}]
	return cache.LiveEdge{MSN: offer.Newest, PartCount: offer.NewestPartCount}, nil
}

// sendPings serves FindLiveEdge, unless the previous pings may still be answered.
func (u *Upstream) sendPings(ctx context.Context) {
	sentAt, answeredAt := time.Now(), u.contact.answeredAt.Load()
	isPending := (answeredAt == nil || answeredAt.Before(u.contact.sentAt)) && sentAt.Sub(u.contact.sentAt) < peer.HeartbeatInterval
	if isPending || !u.contact.isRequested.Swap(false) {
		return
	}
	u.contact.sentAt = sentAt
	for _, name := range u.decision.Healthy {
		conn := u.links[name].state.Conn
		go func() {
			ctx, cancel := context.WithTimeout(ctx, failover.SilenceTimeout)
			defer cancel()
			if conn.Ping(ctx) != nil {
				return
			}
			if previous := u.contact.answeredAt.Load(); (previous == nil || previous.Before(sentAt)) && u.contact.answeredAt.CompareAndSwap(previous, &sentAt) {
				u.schedulePass()
			}
		}()
	}
}

// mayPrecedeRestart reports whether followed's offer may be older than what this node listed before it restarted. One of the two
// nodes that it watched then has failed, and the others may not have noticed yet that they are cut off.
func (u *Upstream) mayPrecedeRestart(followed *rendition, now time.Time) bool {
	hasFailed := func(parent Parent) bool { return !slices.Contains(u.decision.Healthy, parent.Name) }
	if u.settings.Depth < 2 || !slices.ContainsFunc(u.settings.Parents[:min(len(u.settings.Parents), 2)], hasFailed) {
		return false
	}
	if followed.offer.Newest > followed.firstOffer.Newest || followed.offer.NewestPartCount > followed.firstOffer.NewestPartCount {
		return false // The watched nodes still get news from above.
	}
	timeout := failover.MaxCutOffDelay
	if u.decision.LacksOrigin {
		timeout *= 2 // An edge then learns whether it is isolated.
	}
	return now.Sub(u.startedAt) < timeout
}
