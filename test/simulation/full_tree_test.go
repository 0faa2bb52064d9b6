package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestFullTreeSchedules(t *testing.T) { runSchedules(t, selectFullTree, 24) }

// selectFullTree replaces the writer while one node in every tier of the reference topology has failed.
func selectFullTree(seed uint64) scenario {
	return scenario{name: "a takeover among 974 nodes with one failed node per tier", hasParts: seed%2 == 0, schedule: func(c *cluster) {
		c.addFullTree()
		c.maySpoolOverflow = true // The takeover may skip MSNs.
		start := c.drawDuration(10*time.Second, 11*time.Second)
		for _, tier := range [][]*host{c.originHosts, c.shieldHosts, c.regionalHosts, c.edgeHosts} {
			failed := tier[c.random.IntN(min(len(tier), len(c.shieldHosts)))]
			c.scheduleFault(start-c.drawDuration(0, 3*time.Second), 15*time.Second, c.newPause(failed), failed)
		}
		c.scheduleFault(start, faultsEnd-start, c.newPowerCut(c.findWriter().host))
		c.requireTakeover(start, start+maxViewerLag)
	}}
}

// addFullTree adds 60 regionals and 900 edges. One regional and one edge below
// each shield hold what it holds. The others have no viewers, and only answer the origins.
func (c *cluster) addFullTree() {
	c.addEdges()
	addNode := func(tier *[]*host, tierName string, held *edge) {
		created := &host{name: fmt.Sprint(tierName, "-", len(*tier)+1)}
		c.newProcess(created)
		c.hosts[created.name], c.edges[created], *tier = created, held, append(*tier, created)
	}
	for _, below := range c.edgeHosts {
		addNode(&c.regionalHosts, "regional", c.edges[below])
	}
	idle := &edge{store: newStore()}
	for len(c.regionalHosts) < 60 {
		addNode(&c.regionalHosts, "regional", idle)
	}
	for len(c.edgeHosts) < 900 {
		addNode(&c.edgeHosts, "edge", idle)
	}
}
