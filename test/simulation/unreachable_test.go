package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

const (
	plantReachabilityIgnored    plantedFault = "announcements keep the lease of a writer whose segments reach no shield"
	plantUnreachablePathIgnored plantedFault = "a new writer uses the MSNs that only unreachable nodes hold"
	plantFailedOriginIgnored    plantedFault = "a new writer uses the MSNs that a failed origin may have listed"
	plantSlowCopiesAwaited      plantedFault = "an origin waits for the slow writer to upload what a failed origin may have listed"

	// maxViewerLag is the promised bound with one failed node per tier.
	maxViewerLag = 6 * time.Second
)

func TestSlowSiteSchedules(t *testing.T) { runSchedules(t, selectSlowSite, 40) }

func TestUnreachablePathSchedules(t *testing.T) { runSchedules(t, selectUnreachablePath, 60) }

func TestOriginLossBesideASlowLinkSchedules(t *testing.T) {
	runSchedules(t, selectOriginLossBesideSlowLink, 40)
}

func TestPlantedReachabilityFaultsAreDetected(t *testing.T) {
	requireDetection(t, selectSlowSite, map[plantedFault]invariant{plantReachabilityIgnored: invariantFreshness})
	requireDetection(t, selectUnreachablePath, map[plantedFault]invariant{plantUnreachablePathIgnored: invariantNoFork})
}

// Without witnesses and without the skip of MSNs, the remaining origin can only continue at its own head or wait for the writer.
func TestBothAlternativesToASkipBesideAFailedOriginBreakAPromise(t *testing.T) {
	requireDetection(t, selectPathLossBesideSlowLink, map[plantedFault]invariant{plantFailedOriginIgnored: invariantNoFork})
	requireDetection(t, withLostShield(selectOriginLossBesideSlowLink, true), map[plantedFault]invariant{plantSlowCopiesAwaited: invariantFreshness})
}

func TestPathLossBesideASlowLinkSchedules(t *testing.T) {
	runSchedules(t, selectPathLossBesideSlowLink, 40)
}

// selectPathLossBesideSlowLink is selectOriginLossBesideSlowLink with a shield that fails too, and alone has that origin's last segments.
func selectPathLossBesideSlowLink(uint64) scenario {
	return scenario{name: "the writer's link to one origin is slow, and the other origin fails with a shield", schedule: func(c *cluster) {
		index, start := c.random.IntN(2), c.drawDuration(10*time.Second, 11*time.Second)
		slow, path := c.originHosts[index], []*host{c.originHosts[1-index], c.shieldHosts[1-index]}
		c.scheduleFault(start-1200*time.Millisecond, faultsEnd-start, c.newSlowUploads(c.findWriter().host, []*host{slow}, 15*time.Second, 15*time.Second), slow)
		c.scheduleFault(start-1200*time.Millisecond, 10*time.Second, c.newLinkFault(linkCut, path, append([]*host{slow, c.shieldHosts[index]}, c.shieldHosts[2:]...)), path...)
		for _, failed := range path {
			c.scheduleFault(start, faultsEnd-start, c.newPowerCut(failed), failed)
		}
		c.maySpoolOverflow = true // The takeover skips MSNs.
		c.requireTakeover(start-1200*time.Millisecond, start+maxViewerLag)
	}}
}

// selectSlowSite limits the uplink of the writer and one origin, so that messages pass it and segments fall behind.
func selectSlowSite(seed uint64) scenario {
	return scenario{name: "the uplink of the writer's site is slow", isDrifting: seed%2 == 0, schedule: func(c *cluster) {
		index, active, start := c.random.IntN(2), c.findWriter().host, c.drawDuration(8*time.Second, 12*time.Second)
		local, remote, duration := c.originHosts[index], c.originHosts[1-index], c.drawDuration(3*time.Second, 10*time.Second)
		c.scheduleFault(start, faultsEnd-start, c.newSlowUploads(active, []*host{remote}, duration, duration), c.originHosts...)
		c.scheduleFault(start, faultsEnd-start, func() (string, func()) {
			local.sendDuration = duration
			return "slow transfers from " + local.name, func() { local.sendDuration = 0 }
		})
		c.comparesOrigins, c.maySpoolOverflow = true, true // The takeover skips MSNs.
		c.requireFreshness(maxViewerLag)
		c.requireTakeover(start, start+maxViewerLag)
	}}
}

// selectUnreachablePath fails the writer with one origin, shield and edge, which alone hold its newest media.
func selectUnreachablePath(seed uint64) scenario {
	return scenario{name: "the writer fails with one node per tier", hasParts: seed%2 == 0, schedule: func(c *cluster) {
		c.addEdges()
		c.comparesOrigins, c.maySpoolOverflow = true, true // The takeover skips MSNs.
		index, active, start := c.random.IntN(2), c.findWriter().host, c.drawDuration(10*time.Second, 11*time.Second)
		path, lead := []*host{c.originHosts[index], c.shieldHosts[index], c.edgeHosts[index]}, c.drawDuration(0, 1200*time.Millisecond)
		site := append(slices.Clone(path), active)
		c.scheduleFault(start-lead, 8*time.Second, c.newLinkFault(linkCut, site, c.listOtherHosts(site...)), c.originHosts...)
		c.scheduleFault(start, 10*time.Second, c.newPowerCut(active))
		for _, paused := range path {
			c.scheduleFault(start, 8*time.Second, c.newPause(paused), paused)
		}
		c.requireTakeover(start, start+5*time.Second)
	}}
}

// selectOriginLossBesideSlowLink fails the only origin to which the writer has a fast link.
func selectOriginLossBesideSlowLink(uint64) scenario {
	return scenario{name: "the writer's link to one origin is slow, and the other origin fails", schedule: func(c *cluster) {
		index, start := c.random.IntN(2), c.drawDuration(10*time.Second, 11*time.Second)
		slow, failed, lead := c.originHosts[index], c.originHosts[1-index], c.drawDuration(0, 1200*time.Millisecond)
		c.scheduleFault(start-2*time.Second, faultsEnd-start, c.newSlowUploads(c.findWriter().host, []*host{slow}, 15*time.Second, 15*time.Second), slow)
		c.scheduleFault(start-lead, 10*time.Second, c.newLinkFault(linkCut, []*host{failed}, append([]*host{slow}, c.shieldHosts...)), failed)
		c.scheduleFault(start, faultsEnd-start, drawElement(c, []fault{c.newPause(failed), c.newPowerCut(failed)}), failed)
		c.requireFreshness(maxViewerLag)
		c.requireTakeover(start, start+maxViewerLag)
	}}
}

func TestRestartedPathSchedules(t *testing.T) { runSchedules(t, selectRestartedPath, 40) }

// selectRestartedPath is selectUnreachablePath with an origin that returns before the takeover, without the newest media.
func selectRestartedPath(seed uint64) scenario {
	return scenario{name: "the writer fails with one node per tier, and that origin restarts", hasParts: seed%2 == 0, schedule: func(c *cluster) {
		c.addEdges()
		c.maySpoolOverflow = true // The takeover skips MSNs.
		index, active, start := c.random.IntN(2), c.findWriter().host, c.drawDuration(10*time.Second, 11*time.Second)
		origin, relays, lead := c.originHosts[index], []*host{c.shieldHosts[index], c.edgeHosts[index]}, c.drawDuration(0, 1200*time.Millisecond)
		site := append([]*host{origin, active}, relays...)
		c.scheduleFault(start-lead, lead, c.newLinkFault(linkCut, site, c.listOtherHosts(site...)), c.originHosts...)
		c.scheduleFault(start-lead, lead, c.newFullDisk(origin), origin)
		c.scheduleFault(start-time.Millisecond, 100*time.Millisecond, c.newPowerCut(origin), origin)
		c.scheduleFault(start-time.Millisecond, 10*time.Second, c.newPowerCut(active))
		for _, paused := range relays {
			c.scheduleFault(start-time.Millisecond, 8*time.Second, c.newPause(paused), paused)
		}
		c.requireTakeover(start, start+5*time.Second)
	}}
}

func TestTakeoverBesideASilentPathSkipsNoNumber(t *testing.T) {
	selected := selectUnreachablePath(1)
	schedule := selected.schedule
	selected.schedule = func(c *cluster) {
		schedule(c)
		c.maySpoolOverflow = false
	}
	c := newCluster(1, "")
	var violation error
	if c.runScenario(selected); c.violation != nil {
		if violation = errors.New(c.violation.detail); !strings.Contains(c.violation.detail, "skipped from") {
			t.Fatal(violation)
		}
	}
	testutil.ExpectFailure(t, "N282", violation)
}
