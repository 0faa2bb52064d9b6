package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

// The window is shorter than the product's, so that faults of a few seconds outlast it.
const (
	streamName       = "final"
	listedSegments   = 6
	retainedSegments = 13
)

// cluster is one run.
type cluster struct {
	// lostShieldCount is the number of further shields in the cluster file that never answer. No survey then covers the tree.
	lostShieldCount int
	*world
	checks
	partChecks
	hasParts     bool
	plantedFault plantedFault
	ladder

	hosts                                    map[string]*host
	originHosts, shieldHosts, publisherHosts []*host
	origins                                  map[*host]*originProcess
	shields                                  map[*host]*shieldProcess
	// edgeHosts is empty unless the scenario has called addEdges.
	edgeHosts []*host
	// regionalHosts is empty unless it has called addFullTree.
	regionalHosts []*host
	edges         map[*host]*edge
	publishers    map[*host]*publisherProcess
	// encoderPauseCounts holds the number of faults in force that silence each publisher's encoder.
	encoderPauseCounts map[*host]int
	encoderDefects     map[*host]encoderDefect
	losesWholeSegments bool // An encoderDefect applies from a segment's start, so that one of 1 s does not damage two segments.
}

func newCluster(seed uint64, planted plantedFault) *cluster {
	c := &cluster{
		world:  &world{random: rand.New(rand.NewPCG(seed, 0)), links: map[[2]*host]*link{}},
		checks: newChecks(), partChecks: newPartChecks(), plantedFault: planted, hosts: map[string]*host{}, encoderPauseCounts: map[*host]int{},
		ladder: newLadder(videoGroup), encoderDefects: map[*host]encoderDefect{},
		edges: map[*host]*edge{}, origins: map[*host]*originProcess{}, shields: map[*host]*shieldProcess{}, publishers: map[*host]*publisherProcess{},
	}
	addHosts := func(tier string, count int, start func(index int)) (added []*host) {
		for index := range count {
			// No promise may depend on synchronized clocks.
			created := &host{name: fmt.Sprintf("%s-%d", tier, index+1), clockOffset: c.drawDuration(-time.Hour, time.Hour), disk: newDisk(), start: func() { start(index) }}
			c.hosts[created.name], added = created, append(added, created)
			c.newProcess(created).isDead = true
		}
		return added
	}
	c.originHosts = addHosts("origin", 2, func(index int) { c.startOrigin(c.originHosts[index], c.originHosts[1-index]) })
	c.shieldHosts = addHosts("shield", 3, func(index int) { c.startShield(c.shieldHosts[index]) })
	c.publisherHosts = addHosts("publisher", 2, func(index int) { c.startPublisher(c.publisherHosts[index]) })
	return c
}

func (c *cluster) startHosts() {
	for _, started := range c.listHosts() {
		started.start()
	}
	c.startEncoders()
}

// startEncoders starts both encoders within a second of each other, and often at the same instant.
func (c *cluster) startEncoders() {
	for _, publisher := range c.publisherHosts {
		delay := 500*time.Millisecond + time.Duration(c.random.IntN(2))*c.drawDuration(0, time.Second)
		for _, group := range c.groups {
			c.schedule(delay, func() { c.pushSegments(publisher, group, group.duration) })
		}
	}
}

func (c *cluster) listHosts() []*host {
	return slices.Concat(c.originHosts, c.shieldHosts, c.publisherHosts)
}

// findWriter returns the live publisher that holds the highest epoch, or nil.
func (c *cluster) findWriter() (writer *publisherProcess) {
	for _, candidate := range c.publisherHosts {
		if p := c.publishers[candidate]; !p.isDead && p.writer.IsActive() && (writer == nil || p.grantedEpoch.Compare(writer.grantedEpoch) > 0) {
			writer = p
		}
	}
	return writer
}

func (c *cluster) findOtherPublisher(publisher *host) *host {
	return c.publisherHosts[1-slices.Index(c.publisherHosts, publisher)]
}

// runUntil stops at the first violation.
func (c *cluster) runUntil(end time.Duration) {
	for c.violation == nil && c.events[0].at <= end {
		c.runNextEvent()
	}
}

func newStore() *cache.Store {
	return cache.NewStore(cache.Limits{ListedSegments: listedSegments, RetainedSegments: retainedSegments})
}

func findCached(store *cache.Store, renditionName string, msn uint64, fileName string) *segment.Segment {
	if held := store.Rendition(streamName, renditionName); held != nil {
		if entry := held.Find(msn, fileName); entry != nil {
			return entry.Segment
		}
	}
	return nil
}

func findNewest(held *cache.Rendition, msn uint64) *segment.Segment {
	if entry := held.GetHighestEpoch(msn); entry != nil {
		return entry.Segment
	}
	return nil
}

func describeSegment(described *segment.Segment) string {
	return fmt.Sprintf("%s MSN %d (%s, epoch %s, discontinuity sequence %d)", described.Rendition, described.MSN, described.Kind, described.Epoch, described.DiscontinuitySequence)
}
