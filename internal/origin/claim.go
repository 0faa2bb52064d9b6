package origin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

// consultation is what the other origins and the tier below have said about a claim, before this origin adopts it.
type consultation struct {
	peerCount int
	consents  []replication.ClaimResponse
	// holders have answered, and unreachable names the others.
	holders          []*neighbor
	unreachable      []string
	hasRelayAnswered bool
	// isWitnessed is the result of replica.Replica.ObserveWitnesses.
	isWitnessed bool
}

func (c *consultation) hasAllConsents() bool { return len(c.consents) == c.peerCount }

// decideClaim performs the steps that package replica describes at ClaimSurveyTimeout.
func (o *Origin) decideClaim(ctx context.Context, stream string, claim replication.Claim) (response replication.ClaimResponse) {
	claim.IsWriterUnreachable = o.checkWriterUnreachable(ctx, stream, claim)
	o.update(func(now time.Time) {
		claim.Deficit = claim.Deficit.AddDelay(o.clocks.measureDelay(claim.Epoch.Publisher, claim.SentAt, now))
		response, claim = o.replica.BeginClaim(stream, claim, now), o.replica.BuildConsentRequest(stream, claim, now)
	})
	if delay, isDue := replica.GetEarlySurveyDelay(response); isDue {
		time.AfterFunc(delay, func() { o.surveyEarly(stream) })
	}
	if response.Refusal != "" {
		return response
	}
	checkContext, endCheck := context.WithCancel(ctx)
	waitForMinorityCheck := o.startMinorityCheck(checkContext, stream, claim)
	first := o.consultNeighbors(ctx, stream, claim)
	isInMinority := first.peerCount > 0 && len(first.consents) == 0 && !first.isWitnessed && waitForMinorityCheck()
	if endCheck(); ctx.Err() != nil {
		// The survey was cut short, so the neighbors' silence proves nothing.
		return replication.ClaimResponse{Refusal: "the request was cancelled"}
	}
	isUnanswered := len(o.listRelays(0)) > 0 && len(first.consents) == 0 && !first.hasRelayAnswered
	hasChildren := o.options.Server.CountChildren() > 0
	o.update(func(now time.Time) {
		if isUnanswered && !first.isWitnessed {
			response = o.replica.CheckUnansweredClaim(stream, claim, hasChildren, now)
		} else if isInMinority {
			response = o.replica.RefuseMinorityClaim(stream, claim, now)
		}
		if response.Refusal == "" {
			response = o.replica.ConcludeClaim(stream, claim, first.consents, first.isWitnessed, now)
		}
		if response.Refusal == "" {
			o.replica.BeginGrant(stream)
		}
	})
	if response.Refusal != "" {
		return response
	}
	defer o.update(func(now time.Time) { o.replica.EndGrant(stream, claim, now) })
	return o.completeGrant(ctx, stream, claim, first)
}

// surveyEarly finds the hung nodes that a takeover of stream would otherwise wait for.
func (o *Origin) surveyEarly(stream string) {
	o.mu.Lock()
	isNeeded := o.replica.NeedsEarlySurvey(stream, time.Now())
	o.mu.Unlock()
	if isNeeded {
		o.surveyHeads(o.ctx, stream, nil, func(tiers []replica.TierHeads) bool { return len(tiers[0].Answers) == tiers[0].NodeCount })
	}
}

// consultNeighbors asks the other origins for their consent, and the tier below for its inventories. While a consent is missing, it
// surveys the tree, and awaits no node that has missed that survey.
func (o *Origin) consultNeighbors(ctx context.Context, stream string, claim replication.Claim) (result consultation) {
	peers := slices.DeleteFunc(o.listNeighbors(0), func(other *neighbor) bool { return !other.IsOrigin })
	relays := o.listRelays(0)
	relays, result.peerCount = relays[:min(len(relays), maxDirectCount)], len(peers)
	ctx, endAll := context.WithCancel(ctx)
	defer endAll()
	var group sync.WaitGroup // o.mu guards result until the group has finished.
	ask := func(ctx context.Context, asked *neighbor, request func(context.Context, *neighbor) error) {
		unreachable := o.surveyNeighbors(ctx, []*neighbor{asked}, replica.ClaimSurveyTimeout, request)
		o.mu.Lock()
		defer o.mu.Unlock()
		if result.unreachable = append(result.unreachable, unreachable...); unreachable == nil {
			result.holders = append(result.holders, asked)
		}
	}
	endRequests := map[string]context.CancelFunc{}
	for _, relay := range relays {
		requestContext, endRequest := context.WithCancel(ctx)
		endRequests[relay.Name] = endRequest
		group.Go(func() {
			ask(requestContext, relay, func(ctx context.Context, asked *neighbor) error {
				err := o.askInventory(ctx, asked, stream)
				o.mu.Lock()
				defer o.mu.Unlock()
				result.hasRelayAnswered = result.hasRelayAnswered || err == nil || errors.Is(err, errUnprovenRecords)
				return err
			})
		})
	}
	var isSufficient bool
	peerContext, endConsents := context.WithCancel(ctx)
	group.Go(func() {
		defer endConsents()
		var peerGroup sync.WaitGroup
		for _, other := range peers {
			peerGroup.Go(func() {
				ask(peerContext, other, func(ctx context.Context, asked *neighbor) error {
					return o.askConsent(ctx, asked, stream, claim, func(consent replication.ClaimResponse) {
						if result.consents = append(result.consents, consent); o.replica.AreConsentsSufficient(stream, result.consents, len(peers)) {
							isSufficient = true
							endAll()
						}
					})
				})
			})
		}
		peerGroup.Wait()
	})
	for isLast := len(relays) == 0; !isLast; {
		protocol.Sleep(peerContext, replica.WitnessDelay)
		var needsSurvey bool
		o.update(func(time.Time) { needsSurvey = o.replica.NeedsTreeSurvey(stream, result.consents, len(peers)) })
		if !needsSurvey || ctx.Err() != nil {
			break
		}
		tiers := o.surveyHeads(ctx, stream, nil, func(tiers []replica.TierHeads) bool { return tiers[0].AwaitedCount == 0 })
		for name, endRequest := range endRequests {
			if len(tiers) > 0 && tiers[0].Answers[name].Uptime == 0 {
				endRequest()
			}
		}
		o.update(func(now time.Time) {
			if result.isWitnessed = len(result.consents) == 0 && o.replica.ObserveWitnesses(stream, claim, tiers, now); result.isWitnessed {
				endConsents()
			}
		})
		isLast = peerContext.Err() != nil
	}
	if group.Wait(); isSufficient {
		result.holders, result.unreachable = peers, nil
	}
	return result
}

// askConsent calls onConsent, with o.mu held, if the origin asked answers in time.
func (o *Origin) askConsent(ctx context.Context, asked *neighbor, stream string, claim replication.Claim, onConsent func(replication.ClaimResponse)) error {
	o.mu.Lock()
	ctx, cancel := context.WithTimeout(ctx, o.replica.GetConsentTimeout(asked.Name, time.Now()))
	o.mu.Unlock()
	defer cancel()
	var consent replication.ClaimResponse
	if err := asked.connection.PostJSON(ctx, peerConsentPath+stream, claim, &consent); err != nil {
		return err
	}
	o.update(func(now time.Time) {
		o.replica.ObserveInventory(asked.Neighbor.Neighbor, stream, consent.Inventory, 0, now)
		onConsent(consent)
	})
	return nil
}

// completeGrant collects the previous writer's newest media for claim, which this origin has adopted.
func (o *Origin) completeGrant(ctx context.Context, stream string, claim replication.Claim, first consultation) (response replication.ClaimResponse) {
	holders, isFenced := o.surveyTree(ctx, stream, claim, first)
	holders = append(slices.DeleteFunc(holders, func(holder *neighbor) bool { return slices.Contains(first.holders, holder) }), first.holders...)
	o.disk.WaitForState(statePersistenceTimeout)
	var copyTimeout time.Duration
	o.update(func(time.Time) { copyTimeout = o.replica.GetCopyTimeout(stream) })
	o.waitUntil(ctx, &o.changed, copyTimeout, func() bool { return o.replica.SkipsRecords(stream) || o.replica.HasNewestRecords(stream) })
	o.update(func(time.Time) { o.replica.SettleSkip(stream, isFenced) })
	// Parts can be stored only after their preceding segment, so a grant that must wait for it ends here.
	if o.update(func(now time.Time) { response = o.replica.BuildGrant(stream, claim, now) }); response.Refusal != "" {
		return response
	}
	if response.Skipped == nil && !o.recoverOpenSegments(ctx, stream, holders) && ctx.Err() == nil {
		// That origin may list a part of the next MSN.
		o.update(func(time.Time) { o.replica.ObserveUnreachablePath(stream, claim, true) })
	}
	o.update(func(now time.Time) {
		response = o.replica.BuildGrant(stream, claim, now)
		response.OmitPartBodies(claim, first.hasAllConsents())
		response.ClockOffsets, response.IsTreeFenced = o.clocks.listOffsets(), isFenced
	})
	if response.Refusal == "" {
		o.metrics.grants.Inc()
		o.options.Logger.Info("epoch granted", "stream", stream, "epoch", claim.Epoch, "forced", claim.IsForced,
			"replaces_late_writer", response.LateEpoch != segment.Epoch{}, "skips_msns", response.Skipped != nil, "unreachable_neighbors", first.unreachable)
	}
	return response
}
