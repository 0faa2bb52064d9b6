package origin

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/replica"
)

// A survey asks the tier below directly, and the others through the tree, which merges their answers. It dials only nodes that the tree
// does not reach: those whose parents have all failed, and those of an earlier release. It does not await a node that has just
// missed another survey. See journal/design/storage/takeover-beside-hung-nodes.md.

const (
	// maxDirectCount bounds the nodes of one tier that a survey or a claim contacts. A tier may have thousands.
	maxDirectCount = 64
	// treeQueryDelay is the time in which the tier below usually makes the query of the tree unnecessary.
	treeQueryDelay = 50 * time.Millisecond
	// dialDelay is the time after the start of a survey at which the nodes that have not answered are dialed.
	dialDelay = 200 * time.Millisecond
	// answerPause is the time without an answer that ends a survey after replica.ClaimSurveyTimeout. A distant tier answers late, but together.
	answerPause = 300 * time.Millisecond
	// silenceRetention is how long a node that has missed a survey is not awaited. It covers the claims of one takeover.
	silenceRetention   = 3 * time.Second
	surveyPollInterval = 10 * time.Millisecond
)

// headsSurvey is one request for the heads of stream. Only its run method uses it.
type headsSurvey struct {
	origin *Origin
	stream string
	fence  *cache.Fence
	// tiers is indexed by Neighbor.IntermediateTierCount.
	tiers []replica.TierHeads
	// relays holds every relay by name, awaited those that may yet answer, and isDialed those that got a request of their own.
	relays, awaited map[string]*neighbor
	isDialed        map[string]bool
	results         chan headsResult
}

// headsResult is the answer of the nodes names, or the error of one. Without names, it is the end of the query of the tree.
type headsResult struct {
	names []string
	heads peer.Heads
	err   error
}

// surveyHeads returns the heads of stream by tier, as soon as isEnough is true of them or no further answer is expected. Each node
// that answers has set fence before, unless that is nil.
func (o *Origin) surveyHeads(ctx context.Context, stream string, fence *cache.Fence, isEnough func([]replica.TierHeads) bool) []replica.TierHeads {
	s := &headsSurvey{
		origin: o, stream: stream, fence: fence, results: make(chan headsResult),
		relays: map[string]*neighbor{}, awaited: map[string]*neighbor{}, isDialed: map[string]bool{},
	}
	for tier := o.listRelays(0); len(tier) > 0; tier = o.listRelays(len(s.tiers)) {
		s.tiers = append(s.tiers, replica.TierHeads{Answers: map[string]peer.Heads{}, NodeCount: len(tier), AwaitedCount: len(tier), UnreachableCount: len(tier)})
		for _, relay := range tier {
			s.relays[relay.Name], s.awaited[relay.Name] = relay, relay
		}
	}
	if len(s.tiers) > 0 {
		s.run(ctx, isEnough)
	}
	return s.tiers
}

func (s *headsSurvey) run(ctx context.Context, isEnough func([]replica.TierHeads) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt, answeredAt := time.Now(), time.Now()
	s.dialAwaited(ctx, 0, replica.ClaimSurveyTimeout)
	poll := time.NewTicker(surveyPollInterval)
	defer poll.Stop()
	var hasQueried, hasQueryEnded, hasDialed bool
	for s.dropSilent(false); len(s.awaited) > 0 && !isEnough(s.tiers); {
		elapsed := time.Since(startedAt)
		if below := s.tiers[0]; !hasQueried && (elapsed >= treeQueryDelay || below.AwaitedCount == 0 || below.NodeCount > maxDirectCount) {
			hasQueried = true
			go s.queryTree(ctx)
		}
		if !hasDialed && (hasQueryEnded || elapsed >= dialDelay) {
			hasDialed = true
			for index := range s.tiers {
				s.dialAwaited(ctx, index, replica.ClaimSurveyTimeout-min(elapsed, dialDelay))
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-poll.C:
			s.dropSilent(elapsed >= replica.ClaimSurveyTimeout && time.Since(answeredAt) >= answerPause)
		case result := <-s.results:
			hasQueryEnded = hasQueryEnded || result.names == nil
			if s.addResult(result); result.err == nil {
				answeredAt = time.Now()
			}
		}
	}
}

func (s *headsSurvey) sendResult(ctx context.Context, result headsResult) {
	select {
	case s.results <- result:
	case <-ctx.Done():
	}
}

func (s *headsSurvey) queryTree(ctx context.Context) {
	for group := range s.origin.options.Server.SurveyHeads(ctx, s.stream, s.fence, credentials.RoleEdge) {
		s.sendResult(ctx, headsResult{names: group.Names, heads: group.Heads})
	}
	s.sendResult(ctx, headsResult{})
}

// dialAwaited asks up to maxDirectCount awaited nodes of one tier directly.
func (s *headsSurvey) dialAwaited(ctx context.Context, tierIndex int, timeout time.Duration) {
	dialedCount := 0
	for name, asked := range s.awaited {
		if asked.IntermediateTierCount != tierIndex || s.isDialed[name] || dialedCount == maxDirectCount {
			continue
		}
		s.isDialed[name], dialedCount = true, dialedCount+1
		go func() {
			requestContext, cancel := newSurveyContext(ctx, timeout)
			defer cancel()
			result := headsResult{names: []string{name}}
			conn, err := asked.connection.Connect(requestContext)
			if result.err = err; err == nil {
				result.heads, result.err = conn.GetHeads(requestContext, s.stream, s.fence)
			}
			if result.err != nil && requestContext.Err() != nil && ctx.Err() == nil {
				asked.silentAt.Store(new(time.Now()))
			}
			s.sendResult(ctx, result)
		}()
	}
}

func (s *headsSurvey) addResult(result headsResult) {
	for _, name := range result.names {
		relay := s.relays[name]
		if relay == nil {
			continue
		}
		tier := &s.tiers[relay.IntermediateTierCount]
		_, hasAnswered := tier.Answers[name]
		if s.stopAwaiting(relay); !hasAnswered && (result.err == nil || errors.Is(result.err, syscall.ECONNREFUSED)) {
			tier.UnreachableCount = max(tier.UnreachableCount-1, 0)
		}
		if result.err == nil {
			tier.Answers[name] = result.heads
			relay.silentAt.Store(nil)
		}
	}
}

func (s *headsSurvey) stopAwaiting(relay *neighbor) {
	if s.awaited[relay.Name] != nil {
		delete(s.awaited, relay.Name)
		s.tiers[relay.IntermediateTierCount].AwaitedCount--
	}
}

// dropSilent stops awaiting the nodes that have missed a recent survey. With isOverdue, all that were not dialed have missed this one.
func (s *headsSurvey) dropSilent(isOverdue bool) {
	now := time.Now()
	for name, relay := range s.awaited {
		if isOverdue && !s.isDialed[name] {
			relay.silentAt.Store(&now)
		}
		if silentAt := relay.silentAt.Load(); silentAt != nil && now.Sub(*silentAt) < silenceRetention {
			s.stopAwaiting(relay)
		}
	}
}
