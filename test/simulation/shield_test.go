package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	blockingFetchTimeout = 3 * time.Second
	announcementInterval = 125 * time.Millisecond
	summaryInterval      = time.Second
)

// shieldProcess follows the stream through the parent that a failover.Policy chooses. It is a reduced
// package upstream: one fetch at a time for each rendition, and no backfill.
type shieldProcess struct {
	*process
	cluster   *cluster
	store     *cache.Store
	policy    *failover.Policy
	decision  failover.Decision
	watches   map[string]failover.Observation
	fetches   map[string]*shieldFetch // by rendition
	playlists playlistChecker
	// supersededMSNs holds, by rendition, the last MSN for which the parent sent a record of too low an epoch.
	supersededMSNs map[string]uint64
	// fence stands for that of store, which would expire by the real clock.
	fence       cache.Fence
	fencedUntil time.Duration
}

func (s *shieldProcess) isFenced(record *segment.Record, partCount int) bool {
	return s.elapsed < s.fencedUntil && s.fence.Refuses(record, partCount)
}

type shieldFetch struct {
	parent    string
	msn       uint64
	partCount int
}

func (c *cluster) startShield(self *host) {
	ranking := []string{c.originHosts[0].name, c.originHosts[1].name}
	if slices.Index(c.shieldHosts, self)%2 == 1 {
		slices.Reverse(ranking)
	}
	if c.plantedFault == plantNoFallback {
		ranking = ranking[:1]
	}
	s := &shieldProcess{
		process: c.newProcess(self), cluster: c, store: newStore(), watches: map[string]failover.Observation{}, fetches: map[string]*shieldFetch{}, supersededMSNs: map[string]uint64{},
		policy: failover.New(failover.Options{Ranking: ranking, Depth: 1, FailbackJitter: c.drawDuration(0, 2*time.Second)}),
	}
	c.shields[self] = s
	for _, name := range ranking {
		s.watchOrigin(c.hosts[name], 0)
	}
	s.runEvery(announcementInterval, s.update)
}

// watchOrigin models the watch as one request per announcementInterval.
func (s *shieldProcess) watchOrigin(origin *host, reportedAt time.Duration) {
	var positions map[string]peer.Position
	if s.decision.Parent == origin.name && s.elapsed-reportedAt >= summaryInterval {
		positions, reportedAt = peer.BuildPositions(s.store), s.elapsed
	}
	sendRequest(s.process, origin, connectionTimeout, func(reply func(*peer.Announcement)) {
		reply(s.cluster.origins[origin].serveWatch(positions))
	}, func(announcement *peer.Announcement) {
		observation := failover.Observation{Broken: true}
		if announcement != nil {
			observation = failover.Observation{Connected: true, ByteCount: s.eventCount, Announcement: *announcement}
		}
		s.watches[origin.name] = observation
		interval := announcementInterval
		if s.cluster.plantedFault == plantRareHeartbeats {
			interval = s.drawDuration(0, 2*failover.SilenceTimeout)
		}
		s.runAfter(interval, func() { s.watchOrigin(origin, reportedAt) })
	})
}

func (s *shieldProcess) update() {
	input := failover.Input{Watches: s.watches, Heads: map[failover.Key]failover.Head{}}
	for _, name := range s.cluster.renditionNames {
		var position failover.Head
		if held := s.store.Rendition(streamName, name); held != nil {
			position = failover.Head{NextMSN: held.Head().MSN + 1, Epoch: held.Head().Epoch, TargetDuration: max(s.cluster.getSegmentDuration().Round(time.Second), time.Second), Ended: held.Head().Kind == segment.KindEnd}
			for held.Get(position.NextMSN) != nil {
				position.NextMSN++
			}
			position.PartCount = s.countReceivedParts(held, position.NextMSN)
		}
		input.Heads[failover.Key{Stream: streamName, Rendition: name}] = position
	}
	s.decision = s.policy.Update(s.now(), input)
	if change := s.decision.Switch; change != nil {
		s.log("%s switches from %q to %s: %s", s.host.name, change.From, change.To, change.Reason)
		if change.Reason.IsFailure() {
			s.cluster.checkFailover(s, change)
			clear(s.fetches)
			if s.cluster.plantedFault == plantCacheReset {
				s.store = newStore()
			}
		}
	}
	for _, name := range s.cluster.renditionNames {
		s.planFetch(name, input.Heads[failover.Key{Stream: streamName, Rendition: name}])
	}
}

func (s *shieldProcess) planFetch(renditionName string, position failover.Head) {
	offered, isOffered := s.watches[s.decision.Parent].Announcement.Streams[streamName][renditionName]
	if !isOffered || offered.Epoch.Compare(position.Epoch) < 0 || !slices.Contains(s.decision.Healthy, s.decision.Parent) {
		return
	}
	fetch, isSkip := &shieldFetch{parent: s.decision.Parent, msn: position.NextMSN}, position.NextMSN < offered.First
	// No writer replaces what a cut-off one has numbered beyond an end.
	isSkip = isSkip || position.Ended && s.supersededMSNs[renditionName] == position.NextMSN && offered.Last > position.NextMSN && s.cluster.plantedFault != plantSupersededRunAwaited
	if isSkip {
		fetch.msn = offered.Last
		if s.cluster.plantedFault == plantCacheReset {
			fetch.msn = offered.First
		}
	}
	if running := s.fetches[renditionName]; running != nil && (!isSkip || running.msn >= offered.First) {
		return
	}
	s.fetches[renditionName] = fetch
	s.continueFetch(renditionName, fetch, isSkip, position.Epoch, getOpenSegment(s.store, renditionName))
}

// continueFetch receives the next frames of fetch, which has heldParts so far.
func (s *shieldProcess) continueFetch(renditionName string, fetch *shieldFetch, isSkip bool, minEpoch segment.Epoch, heldParts segment.OpenSegment) {
	origin := s.cluster.hosts[fetch.parent]
	sendRequest(s.process, origin, connectionTimeout, func(reply func(*fetchResponse)) {
		s.cluster.origins[origin].serveFetch(renditionName, fetch.msn, heldParts.GetLastName(), reply)
	}, func(response *fetchResponse) {
		if s.fetches[renditionName] != fetch {
			return
		}
		if response = cmp.Or(response, &fetchResponse{}); len(response.parts) > 0 {
			insertParts(s.store, slices.DeleteFunc(slices.Clone(response.parts), func(part *segment.Part) bool { return s.isFenced(&part.Record, part.Index+1) }))
			fetch.partCount = response.parts[0].Index + len(response.parts)
			s.playlists.check(s.cluster, s.host, s.store)
			s.relayToEdge()
			s.continueFetch(renditionName, fetch, isSkip, minEpoch, slices.Concat(heldParts[:response.parts[0].Index], response.parts))
			return
		}
		delete(s.fetches, renditionName)
		fetched := response.segment
		if fetched != nil && s.isFenced(&fetched.Record, 0) {
			return
		}
		if fetched != nil && fetched.Epoch.Compare(minEpoch) < 0 {
			s.supersededMSNs[renditionName] = fetched.MSN
		}
		if fetched == nil || fetched.Epoch.Compare(minEpoch) < 0 || !s.cluster.receiveRemainder(s.host, fetched, heldParts.GetLastName(), heldParts, true) {
			return
		}
		if s.cluster.plantedFault == plantPartsWithdrawn {
			s.forgetOpenSegments(fetched)
		}
		s.store.Insert(fetched)
		held := s.store.Rendition(streamName, renditionName)
		if isSkip {
			held.SkipTo(fetched.MSN)
		}
		held.StartListing()
		s.playlists.check(s.cluster, s.host, s.store)
		s.relayToEdge()
		s.update()
	})
}
