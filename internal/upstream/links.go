package upstream

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
)

// distantReconnectDelay applies below the two best-ranked parents, and bounds the connection attempts
// when a whole tier is down.
const distantReconnectDelay = 3 * time.Second

// link is a watch on one parent, with its state at the start of this pass.
type link struct {
	*peer.Link
	address  string
	openedAt time.Time
	state    peer.LinkState
	// recoveringAt is when awaitsRecovery was last true for a fetch on this link.
	recoveringAt time.Time
}

func (u *Upstream) applySettings(settings Settings) {
	u.settings = settings
	names := make([]string, len(settings.Parents))
	for rank, parent := range settings.Parents {
		names[rank] = parent.Name
		if open := u.links[parent.Name]; open != nil && open.address != parent.Address {
			open.Close()
			u.openLink(parent.Name)
		}
	}
	u.policy.SetRanking(names, settings.Depth)
}

func (u *Upstream) observeLinks() map[string]failover.Observation {
	observations := make(map[string]failover.Observation, len(u.links))
	for name, open := range u.links {
		previous := open.state
		open.state = open.State()
		if open.state.Err != nil && previous.Err == nil {
			u.options.Logger.Warn("watch failed", "parent", name, "error", open.state.Err)
		}
		observations[name] = failover.Observation{
			Connected: open.state.Conn != nil, Broken: open.state.Err != nil, Reconnecting: open.state.IsReconnecting,
			ByteCount: open.state.ByteCount, IdleTime: open.state.IdleTime, RoundTripTime: open.state.RoundTripTime, UsesUDP: open.state.UsesUDP,
			Announcement: open.state.Announcement, AnnouncementAge: open.state.AnnouncementAge,
		}
	}
	return observations
}

// applyDecision opens and closes watches and aborts the fetches that the decision gives up on. After a
// planned switch, the old parent's link stays open until its fetches have finished.
func (u *Upstream) applyDecision() {
	change := u.decision.Switch
	if change != nil {
		u.metrics.countSwitch(change.Reason)
		if change.Reason.IsFailure() {
			u.lastFailover = failoverEvent{change.Reason, time.Now()}
			logger := u.options.Logger
			if miss := u.decision.Miss; miss.Deadline > 0 {
				logger = logger.With("stream", miss.Stream, "rendition", miss.Rendition, "msn", miss.MSN,
					"due_for", miss.DueAge.Round(time.Millisecond), "deadline", miss.Deadline.Round(time.Millisecond))
			}
			logger.Warn("failover", "from", change.From, "to", change.To, "reason", change.Reason)
		} else {
			u.options.Logger.Info("parent changed", "from", change.From, "to", change.To, "reason", change.Reason)
		}
	}
	isFetchingFrom := map[string]bool{}
	now := time.Now()
	for _, running := range slices.Concat(slices.Collect(maps.Values(u.fetches))...) {
		isFetchingFrom[running.parent] = true
		switch {
		case running.getIdleTime(now) > peer.FetchTimeout && !u.isCatchingUp():
			running.abort(reasonTimeout)
		case u.awaitsRecovery(running, now):
			u.links[running.parent].recoveringAt = now
			running.abort(failover.ReasonLag)
		case running.parent == u.decision.Parent:
		case change != nil && change.Reason.IsFailure() && change.Reason != failover.ReasonCorrupt:
			running.abort(change.Reason)
		case slices.Contains(u.decision.Watches, running.parent) && !slices.Contains(u.decision.Healthy, running.parent):
			running.abort(failover.ReasonSilent)
		case running.purpose != purposeBackfill && slices.Contains(u.decision.Abandoned, running.rendition.key):
			running.abort(failover.ReasonLag)
		}
	}
	for name, open := range u.links {
		if !slices.Contains(u.decision.Watches, name) && !isFetchingFrom[name] {
			open.Close()
			delete(u.links, name)
		}
	}
	for _, name := range u.decision.Watches {
		if u.links[name] == nil {
			u.openLink(name)
		}
	}
}

func (u *Upstream) sendReports() {
	for _, open := range u.links {
		open.SendReport()
	}
}

func (u *Upstream) openLink(name string) {
	rank := slices.IndexFunc(u.settings.Parents, func(parent Parent) bool { return parent.Name == name })
	options := peer.LinkOptions{
		Address: u.settings.Parents[rank].Address, TLS: u.options.ClientTLS(name), OnChange: u.schedulePass, OnPublished: u.options.OnPublished,
		ComputeTopicDigests: u.options.ComputeTopicDigests,
		Control:             u.options.Control,
		BuildReport: func() peer.Report {
			current := u.view.Load()
			u.mu.Lock()
			defer u.mu.Unlock()
			return peer.Report{IsParent: current.parent == name, Follow: current.followed, Topics: u.topics}
		},
		BuildSummaries: func(mode peer.SummaryMode) []peer.Summary {
			if u.Parent() != name {
				return nil
			}
			return u.options.BuildSummaries(mode)
		},
		OnConnect: func(ctx context.Context, conn *peer.Conn) { u.options.OnConnect(ctx, name, conn) },
	}
	if rank >= 2 {
		options.MaxReconnectDelay = distantReconnectDelay
	}
	u.links[name] = &link{Link: peer.OpenLink(options), address: options.Address, openedAt: time.Now()}
}
