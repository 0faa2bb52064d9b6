package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

// These hold under every fault.
const (
	invariantPartsStay      invariant = "a listed part stays listed and fetchable with the same bytes until its segment leaves the playlist"
	invariantPartName       invariant = "a part's name has one body on all nodes"
	invariantSingleTransfer invariant = "a segment's transfer omits the parts that the receiver holds"
	invariantPartsFlow      invariant = "after the faults, every node lists parts before their segments"
)

const (
	plantPartsNotSent        plantedFault = "a writer sends only whole segments"
	plantPartsSentTwice      plantedFault = "a sender ignores the receiver's parts"
	plantPartsNotFenced      plantedFault = "an origin accepts parts of any epoch"
	plantPartsNotRecovered   plantedFault = "an origin grants without the parts of its neighbors"
	plantOpenSegmentsIgnored plantedFault = "a new writer reuses the MSN of the open segment"
	plantLackingPartsIgnored plantedFault = "an origin grants alone while the writer has the only copy of listed parts"
	plantNoPartDeadline      plantedFault = "only whole segments have a failover deadline"
	plantPartsWithdrawn      plantedFault = "a shield drops the parts that the new writer lacks"
	plantPartNameByPosition  plantedFault = "a part's name omits its writer"
)

func TestPartSchedules(t *testing.T) {
	if forkCount := runSchedules(t, selectWithParts, 300); forkCount == 0 && *replaySeed == 0 {
		t.Error("expected the schedules to include forks")
	}
}

func TestHungParentOfPartsSchedules(t *testing.T) { runSchedules(t, selectHungParent, 50) }

// selectHungParent pauses an origin. Its shields may then wait for one part and its jitter, the deadline, and two announcements.
func selectHungParent(uint64) scenario {
	return scenario{name: "an origin hangs within a segment", hasParts: true, schedule: func(c *cluster) {
		origin, start := drawElement(c, c.originHosts), c.drawDuration(8*time.Second, 9*time.Second)
		c.scheduleFault(start, 3*time.Second, c.newPause(origin), origin)
		for delay := time.Duration(0); delay < 2*time.Second; delay += 10 * time.Millisecond {
			c.schedule(start+delay-c.elapsed, c.checkPartFreshness)
		}
	}}
}

func TestOnlyCopyOfPartsSchedules(t *testing.T) { runSchedules(t, selectOnlyCopyOfParts, 100) }

func selectOnlyCopyOfParts(uint64) scenario {
	return scenario{name: "one origin is slow, and then the other fails", hasParts: true, schedule: scheduleSlowAndFailedOrigin}
}

func TestPlantedPartFaultsAreDetected(t *testing.T) {
	requireDetection(t, selectHungParent, map[plantedFault]invariant{plantNoPartDeadline: invariantFreshness})
	requireDetection(t, withLostShield(selectOnlyCopyOfOpenParts, true), map[plantedFault]invariant{plantLackingPartsIgnored: invariantNoFork})
	requireDetection(t, selectWithParts, map[plantedFault]invariant{
		plantPartsNotSent:        invariantPartsFlow,
		plantPartsSentTwice:      invariantSingleTransfer,
		plantPartsNotFenced:      invariantFence,
		plantPartsNotRecovered:   invariantNoFork,
		plantOpenSegmentsIgnored: invariantNoFork,
		plantPartsWithdrawn:      invariantPartsStay,
		plantPartNameByPosition:  invariantPartName,
	})
}

// selectWithParts returns a scenario of any other family, or the one below, for a stream with parts.
func selectWithParts(seed uint64) scenario {
	own := scenario{name: "the writer fails with the origin that has its newest parts", schedule: scheduleLossOfNewestParts}
	all := slices.Concat(scenarios, scenarios, slowPublisherScenarios, encoderScenarios, []scenario{selectSlowRecovery(seed), own, own, own})
	selected := all[seed%uint64(len(all))]
	selected.hasParts, selected.isDrifting = true, seed/uint64(len(all))%4 == 0
	return selected
}

// scheduleLossOfNewestParts leaves listed parts on the shields alone.
func scheduleLossOfNewestParts(c *cluster) {
	c.isEnabled[invariantNoFork] = true
	index, writer, start := c.random.IntN(2), c.findWriter().host, c.drawDuration(8*time.Second, 9*time.Second)
	failed, survivor := c.originHosts[index], c.originHosts[1-index]
	c.scheduleFault(start-c.drawDuration(0, 700*time.Millisecond), 10*time.Second, c.newLinkFault(linkCut, []*host{writer}, []*host{survivor}), survivor)
	c.scheduleFault(start, c.drawDuration(4*time.Second, 10*time.Second), c.newPowerCut(writer))
	c.scheduleFault(start, c.drawDuration(4*time.Second, 10*time.Second), c.newPowerCut(failed), failed)
}

// partChecks holds the history against which the invariants on parts are checked.
type partChecks struct {
	partBodies map[[2]string][]byte // by rendition and name
	// listedParts holds the parts that each process has listed of the segments that it still lists, or has open.
	listedParts  map[*process]map[string][]*segment.Part
	partListedAt map[*host]time.Duration
}

func newPartChecks() partChecks {
	return partChecks{map[[2]string][]byte{}, map[*process]map[string][]*segment.Part{}, map[*host]time.Duration{}}
}

func (c *cluster) checkParts(owner *host, held *cache.Rendition) {
	if c.listedParts[owner.process] == nil {
		c.listedParts[owner.process] = map[string][]*segment.Part{}
	}
	listed, parts := held.PartWindow(), c.listedParts[owner.process][held.Name]
	parts = slices.DeleteFunc(parts, func(part *segment.Part) bool { return part.MSN < listed.Window.First().MSN })
	for _, part := range listed.Open {
		if !slices.Contains(parts, part) {
			parts, c.partListedAt[owner] = append(parts, part), c.elapsed
			c.checkPartName(owner, part)
		}
	}
	// invariantAppendOnly keeps a listed segment, so a part needs no further check once it has been found in one.
	c.listedParts[owner.process][held.Name] = slices.DeleteFunc(parts, func(part *segment.Part) bool {
		isClosed, isListed := part.MSN <= listed.Window.Last().MSN, slices.Contains(listed.Open, part)
		if isClosed {
			isListed = listed.Window.Segments[part.MSN-listed.Window.First().MSN].CountPartsThrough(part.FileName()) > 0
		}
		if file, _ := held.FindPart(part.MSN, part.Index, part.FileName()); !isListed || file == nil || !bytes.Equal(file.Body, part.Body) {
			c.reportViolation(invariantPartsStay, "%s withdrew %s/%s", owner.name, held.Name, part.FileName())
		}
		return isClosed
	})
}

func (c *cluster) checkPartName(owner *host, part *segment.Part) {
	key := [2]string{part.Rendition, part.FileName()}
	if c.plantedFault == plantPartNameByPosition {
		key[1], _, _ = strings.Cut(key[1], "-")
	}
	if other := c.partBodies[key]; other != nil && !bytes.Equal(other, part.Body) {
		c.reportViolation(invariantPartName, "%s lists %v with a second body", owner.name, key)
	}
	c.partBodies[key] = part.Body
}

func (c *cluster) checkPartsFlow() {
	for _, node := range slices.Concat(c.originHosts, c.shieldHosts) {
		if age := c.elapsed - c.partListedAt[node]; age > time.Second {
			c.reportViolation(invariantPartsFlow, "%s has listed no part of an open segment for %v", node.name, age)
		}
	}
}

func (c *cluster) checkPartFreshness() {
	for _, shield := range c.shieldHosts {
		head := c.shields[shield].store.Rendition(streamName, c.audioVideoNames[0]).Head()
		if age := c.elapsed - max(c.partListedAt[shield], c.sealedAt[head]); age > time.Second {
			c.reportViolation(invariantFreshness, "%s has listed no new part for %v", shield.name, age)
		}
	}
}
