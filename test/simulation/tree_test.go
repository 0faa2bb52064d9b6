package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
)

const (
	plantNoTreeSurvey  plantedFault = "an origin asks only the tier below"
	plantUptimeIgnored plantedFault = "a shield that has restarted counts as covering its edge"
)

func TestLossOfTheUpperTiersSchedules(t *testing.T) { runSchedules(t, selectLossOfUpperTiers, 200) }

func TestPlantedTreeFaultsAreDetected(t *testing.T) {
	requireDetection(t, selectLossOfUpperTiers, map[plantedFault]invariant{plantNoTreeSurvey: invariantNoFork, plantUptimeIgnored: invariantNoFork})
}

// selectLossOfUpperTiers leaves the only copy of the newest listed media on the edges.
func selectLossOfUpperTiers(seed uint64) scenario {
	if seed%2 == 0 {
		return scenario{name: "every tier above the edges loses power", schedule: schedulePowerCutAboveTheEdges, hasParts: seed%4 == 0}
	}
	return scenario{name: "the writer fails with the origin and shields that have its newest media", schedule: scheduleLossOfNewestPath, hasParts: seed%4 == 1}
}

func schedulePowerCutAboveTheEdges(c *cluster) {
	c.addEdges()
	start := c.drawDuration(10*time.Second, 11*time.Second)
	for _, failed := range c.listHosts() {
		if c.random.IntN(4) > 0 { // A slow disk loses whole segments too.
			c.scheduleFault(start-c.drawDuration(0, 2*time.Second), 3*time.Second, c.newSlowDisk(failed), failed)
		}
		c.scheduleFault(start, c.drawDuration(100*time.Millisecond, 6*time.Second), c.newPowerCut(failed), failed)
	}
}

func scheduleLossOfNewestPath(c *cluster) {
	c.addEdges()
	index, writer, start := c.random.IntN(2), c.findWriter().host, c.drawDuration(8*time.Second, 9*time.Second)
	failed, survivor := c.originHosts[index], c.originHosts[1-index]
	c.scheduleFault(start-c.drawDuration(0, 700*time.Millisecond), 10*time.Second, c.newLinkFault(linkCut, []*host{writer}, []*host{survivor}), survivor)
	c.scheduleFault(start, c.drawDuration(4*time.Second, 10*time.Second), c.newPowerCut(writer))
	c.scheduleFault(start, c.drawDuration(4*time.Second, 10*time.Second), c.newPowerCut(failed), failed)
	for _, shield := range c.shieldHosts {
		c.scheduleFault(start, c.drawDuration(100*time.Millisecond, 2*time.Second), c.newPowerCut(shield), shield)
	}
}

// edge never fails, and holds what its shield holds from the same instant.
type edge struct {
	store     *cache.Store
	playlists playlistChecker
}

// addEdges puts one edge below each shield, and requires one record per MSN on both tiers.
func (c *cluster) addEdges() {
	c.isEnabled[invariantNoFork] = true
	for _, shield := range c.shieldHosts {
		created := &host{name: "edge of " + shield.name}
		c.newProcess(created)
		c.hosts[created.name], c.edges[created], c.edgeHosts = created, &edge{store: newStore()}, append(c.edgeHosts, created)
	}
}

// relayToEdge copies what s holds to its edge, if it has one.
func (s *shieldProcess) relayToEdge() {
	c := s.cluster
	if len(c.edgeHosts) == 0 {
		return
	}
	owner := c.edgeHosts[slices.Index(c.shieldHosts, s.host)]
	target := c.edges[owner]
	for _, name := range c.renditionNames {
		if held := s.store.Rendition(streamName, name); held != nil {
			for _, entry := range held.Entries() {
				target.store.Insert(entry.Segment)
			}
			// A real edge would fetch the records below a restarted shield's first one.
			target.store.Rendition(streamName, name).SkipTo(held.Head().MSN)
			target.store.Rendition(streamName, name).StartListing()
			insertParts(target.store, held.OpenSegment())
		}
	}
	target.playlists.check(c, owner, target.store)
}

// askWitnesses tells finish whether the shields replace the consent of the other origin.
func (o *originProcess) askWitnesses(claim replication.Claim, finish func(isWitnessed bool)) {
	c := o.cluster
	o.askHeads(c.shieldHosts, nil, func(answers map[string]peer.Heads) {
		tiers := []replica.TierHeads{{Answers: answers, NodeCount: len(c.shieldHosts) + c.lostShieldCount}}
		finish(c.plantedFault != plantNoWitnesses && o.replica.ObserveWitnesses(streamName, claim, tiers, o.now()))
	})
}

// treeSurvey is the state of one surveyTree.
type treeSurvey struct {
	fence *cache.Fence
	// holders are ahead of the origin.
	holders               []*host
	hasAnswer, isCovering bool
}

// surveyTree does what the method of package origin does, and passes the edges to copy from to finish. It asks one tier after the other.
func (o *originProcess) surveyTree(claim replication.Claim, consents []replication.ClaimResponse, finish func(holders []*host, isFenced bool)) {
	c, survey := o.cluster, &treeSurvey{}
	if c.plantedFault == plantNoTreeSurvey || o.replica.SkipsRecords(streamName) || !o.replica.NeedsTreeSurvey(streamName, consents, 1) {
		finish(nil, false)
		return
	}
	if len(consents) == 0 {
		survey.fence = o.replica.BuildFence(streamName, claim.Epoch)
	}
	if survey.fence != nil {
		o.raiseFence(*survey.fence, o.elapsed+cache.FenceDuration)
	}
	o.surveyTiers(c.listTiers(), survey, func(isComplete bool) {
		// Without edges, the shields' viewers are not modelled, and a shield that does not answer hides none.
		if !isComplete && survey.hasAnswer && len(c.edgeHosts) > 0 && c.plantedFault != plantUnreachablePathIgnored {
			o.replica.ObserveUnreachablePath(streamName, claim, len(consents) > 0)
		}
		askAll(survey.holders, func(holder *host, done func()) {
			o.askShield(holder, replica.ClaimSurveyTimeout, func(replica.Contact) { done() })
		}, func() { finish(survey.holders, survey.isCovering && survey.fence != nil) })
	})
}

func (c *cluster) listTiers() [][]*host {
	return slices.DeleteFunc([][]*host{c.shieldHosts, c.regionalHosts, c.edgeHosts}, func(tier []*host) bool { return len(tier) == 0 })
}

// raiseFence does what the method of package origin does.
func (o *originProcess) raiseFence(sent cache.Fence, until time.Duration) {
	o.runAfter(replication.TickInterval, func() {
		if current := o.replica.BuildFence(streamName, sent.Epoch); current != nil && current.Exceeds(sent) {
			sent = *current
			o.askHeads(o.cluster.shieldHosts, current, func(map[string]peer.Heads) {})
		}
		if o.elapsed < until {
			o.raiseFence(sent, until)
		}
	})
}

// surveyTiers tells finish whether every node of the last tier that it asked has answered.
func (o *originProcess) surveyTiers(tiers [][]*host, survey *treeSurvey, finish func(isComplete bool)) {
	tier := tiers[0]
	o.askHeads(tier, survey.fence, func(answers map[string]peer.Heads) {
		var names []string
		names, survey.isCovering = o.replica.EvaluateTier(streamName, answers, len(tier)+o.cluster.lostShieldCount, o.now())
		for _, asked := range tier {
			if slices.Contains(names, asked.name) {
				survey.holders = append(survey.holders, asked)
			}
		}
		if survey.hasAnswer = survey.hasAnswer || len(answers) > 0; survey.isCovering || len(tiers) == 1 {
			finish(len(answers) == len(tier))
		} else {
			o.surveyTiers(tiers[1:], survey, finish)
		}
	})
}

// askHeads gives the shields of tier fence, unless that is nil. An edge holds only what its shield does.
func (o *originProcess) askHeads(tier []*host, fence *cache.Fence, finish func(answers map[string]peer.Heads)) {
	c, answers := o.cluster, map[string]peer.Heads{}
	askAll(tier, func(asked *host, done func()) {
		sendRequest(o.process, asked, replica.ClaimSurveyTimeout, func(reply func(*peer.Heads)) {
			if shield := c.shields[asked]; shield != nil && fence != nil && c.plantedFault != plantNoRelayFence {
				shield.fence, shield.fencedUntil = *fence, c.elapsed+cache.FenceDuration
			}
			heads := peer.Heads{Uptime: c.elapsed - asked.process.startedAt, Renditions: peer.DescribeStream(c.getStore(asked).Stream(streamName))}
			if c.plantedFault == plantUptimeIgnored {
				heads.Uptime = time.Hour
			}
			reply(&heads)
		}, func(heads *peer.Heads) {
			if heads != nil {
				answers[asked.name] = *heads
			}
			done()
		})
	}, func() { finish(answers) })
}

// askAll calls ask for each of hosts, and finish when each has called done.
func askAll(hosts []*host, ask func(asked *host, done func()), finish func()) {
	remaining := len(hosts) + 1
	done := func() {
		if remaining--; remaining == 0 {
			finish()
		}
	}
	for _, asked := range hosts {
		ask(asked, done)
	}
	done()
}
