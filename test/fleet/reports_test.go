package fleet

import (
	"fmt"

	"github.com/segrelay/segrelay/internal/loadtable"
	"github.com/segrelay/segrelay/internal/loadtable/loadtabletest"
)

// edgesPerRegional is the fan-out of the reference network.
const edgesPerRegional = 15

// startUpperTiers starts two origins, and a shield and at least two regionals for each zone. They carry only the load reports.
// It returns the regionals of each zone.
func (f *fleet) startUpperTiers() (regionals [][]*loadtabletest.Node) {
	f.tree.Now, f.tree.LinkDelay = f.now, f.linkDelay
	startTier := func(count, height int, rankParents func(index int) []*loadtabletest.Node) (nodes []*loadtabletest.Node) {
		for index := range count {
			node := &loadtabletest.Node{Name: fmt.Sprint("relay-", len(f.tree.Nodes)), Height: height, Ranking: rankParents(index)}
			f.tree.Start(node, &loadtable.Table{})
			nodes = append(nodes, node)
		}
		return nodes
	}
	f.origins = startTier(2, 3, func(int) []*loadtabletest.Node { return nil })
	shields := startTier(max(f.zoneCount, 2), 2, func(index int) []*loadtabletest.Node { return rotate(f.origins, index) })
	for zoneIndex := range f.zoneCount {
		regionals = append(regionals, startTier(max(f.edgesPerZone/edgesPerRegional, 2), 1, func(int) []*loadtabletest.Node {
			return rotate(shields, zoneIndex)
		}))
	}
	return regionals
}

// rotate returns nodes, beginning with the one at index modulo their number.
func rotate(nodes []*loadtabletest.Node, index int) []*loadtabletest.Node {
	index %= len(nodes)
	return append(nodes[index:len(nodes):len(nodes)], nodes[:index]...)
}
