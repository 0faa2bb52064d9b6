package simulation

import (
	"testing"
	"time"
)

const (
	plantNoWitnesses  plantedFault = "an origin waits for its hung peer although no shield gets anything from it"
	plantNoRelayFence plantedFault = "a shield lists what the replaced writer delivers through the other origin"
)

func TestHungWriterAndOriginSchedules(t *testing.T) { runSchedules(t, selectHungWriterAndOrigin, 100) }

func TestBriefLossOfTheWritersSiteSchedules(t *testing.T) {
	runSchedules(t, selectBriefLossOfSite, 300)
}

func TestPlantedWitnessFaultsAreDetected(t *testing.T) {
	requireDetection(t, selectHungWriterAndOrigin, map[plantedFault]invariant{plantNoWitnesses: invariantTakeover})
	requireDetection(t, selectBriefLossOfSite, map[plantedFault]invariant{plantNoRelayFence: invariantNoFork})
}

// selectHungWriterAndOrigin allows for two parts of 333 ms with their jitter, and for the claim.
func selectHungWriterAndOrigin(uint64) scenario {
	return scenario{name: "the writer of parts hangs with an origin", hasParts: true, schedule: func(c *cluster) {
		c.isEnabled[invariantNoFork] = true
		start, origin := c.drawDuration(10*time.Second, 11*time.Second), drawElement(c, c.originHosts)
		c.scheduleFault(start, faultsEnd-start, c.newPause(c.findWriter().host))
		c.scheduleFault(start, c.drawDuration(time.Second, 5*time.Second), c.newPause(origin), origin)
		c.requireTakeover(start, start+1400*time.Millisecond)
	}}
}

// selectBriefLossOfSite cuts off the writer and one origin, which both run on. They reach the shields again at about the time of
// the takeover, and the other origin later.
func selectBriefLossOfSite(uint64) scenario {
	return scenario{name: "the site of the writer and an origin is cut off briefly", hasParts: true, schedule: func(c *cluster) {
		c.isEnabled[invariantNoFork] = true
		start, index := c.drawDuration(10*time.Second, 11*time.Second), c.random.IntN(2)
		site, duration := []*host{c.findWriter().host, c.originHosts[index]}, c.drawDuration(500*time.Millisecond, 1300*time.Millisecond)
		c.scheduleFault(start, duration, c.newLinkFault(linkCut, site, c.shieldHosts), c.originHosts...)
		c.scheduleFault(start, duration+time.Second, c.newLinkFault(linkCut, site, c.listOtherHosts(append(site, c.shieldHosts...)...)), c.originHosts...)
	}}
}

// withLostShield returns the scenarios of selectScenario for a tree in which no origin has witnesses.
func withLostShield(selectScenario func(uint64) scenario, maySkip bool) func(uint64) scenario {
	return func(seed uint64) scenario {
		selected := selectScenario(seed)
		schedule := selected.schedule
		selected.schedule = func(c *cluster) {
			c.lostShieldCount, c.maySpoolOverflow = 1, maySkip
			schedule(c)
		}
		return selected
	}
}

func TestLostShieldSchedules(t *testing.T) {
	t.Run("slow link", func(t *testing.T) { runSchedules(t, withLostShield(selectOriginLossBesideSlowLink, true), 40) })
	t.Run("hang", func(t *testing.T) { runSchedules(t, withLostShield(selectHangDuringTakeover, false), 40) })
	t.Run("parts", func(t *testing.T) { runSchedules(t, withLostShield(selectOnlyCopyOfOpenParts, true), 40) })
}

// selectOnlyCopyOfOpenParts fails an origin that alone has listed parts of the open segment, while the writer runs on.
func selectOnlyCopyOfOpenParts(uint64) scenario {
	return scenario{name: "the writer's link to one origin stalls, and the other fails within a segment", hasParts: true, schedule: func(c *cluster) {
		c.isEnabled[invariantNoFork], c.comparesOrigins = true, true
		index, start := c.random.IntN(2), c.drawDuration(10*time.Second, 11*time.Second)
		slow, failed := c.originHosts[index], c.originHosts[1-index]
		c.scheduleFault(start, 10*time.Second, c.newSlowUploads(c.findWriter().host, []*host{slow}, 20*time.Second, 20*time.Second), slow)
		c.scheduleFault(start, 10*time.Second, c.newLinkFault(linkCut, []*host{failed}, c.shieldHosts), failed)
		c.scheduleFault(start+c.drawDuration(300*time.Millisecond, 700*time.Millisecond), 10*time.Second, c.newPowerCut(failed), failed)
	}}
}
