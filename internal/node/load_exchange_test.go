package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery"
	"github.com/segrelay/segrelay/internal/loadtable"
	"github.com/segrelay/segrelay/internal/loadtable/loadtabletest"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/testutil"
)

// exchangeEdge is the routing state of an edge.
type exchangeEdge struct {
	table  *routing.Table
	router *routing.Router
	node   *loadtabletest.Node
}

// exchangeParent is an origin that the edges report to. It needs no cluster file.
type exchangeParent struct {
	tree  loadtabletest.Tree
	node  loadtabletest.Node
	edges []exchangeEdge
}

func newExchangeParent() *exchangeParent {
	parent := &exchangeParent{tree: loadtabletest.Tree{Now: time.Now()}, node: loadtabletest.Node{Name: "origin-1", Height: 3}}
	parent.tree.Start(&parent.node, &loadtable.Table{})
	return parent
}

// newExchangeCluster lists edge-1 and edge-2 in one zone, and edge-3 in another.
func newExchangeCluster() *config.Cluster {
	cluster := &config.Cluster{Nodes: config.NewLocalNodes(config.TierSizes{Edges: 3}, 1)}
	for index := range cluster.Nodes {
		cluster.Nodes[index].URL, cluster.Nodes[index].Zone = "http://"+cluster.Nodes[index].Name+".invalid", []string{"a", "a", "b"}[index]
	}
	return cluster
}

func newExchangeEdge(t *testing.T, cluster *config.Cluster, index int) exchangeEdge {
	settings := delivery.Settings{Self: describeEdge(cluster.Nodes[index])}
	testutil.Must(t, loadRoutingSettings(cluster, &settings))
	router := routing.NewRouter(func() routing.Load { return routing.Load{JoinRoom: 100, SessionRoom: 100, IsHealthy: true} })
	router.SetNetwork(routing.NewNetwork(append(settings.OtherEdges, settings.Self)), settings.Self.Name)
	table := &routing.Table{}
	table.SetNetwork(routing.NewNetwork(listEdges(cluster)))
	return exchangeEdge{table, router, &loadtabletest.Node{Name: settings.Self.Name, ExchangeOwnLoad: func(now time.Time) {
		table.SetOwnLoad(settings.Self.Name, router.GetOwnLoad(), now)
		router.Update(table, routing.Contact{HasLiveMedia: true}, now)
	}}}
}

// runLoadExchange passes the messages between parent and edges for 4 s. Edges that it omits are silent.
func runLoadExchange(parent *exchangeParent, edges ...exchangeEdge) {
	for _, edge := range parent.edges {
		parent.tree.Hang(edge.node)
	}
	for _, edge := range edges {
		if parent.tree.Resume(edge.node); !slices.Contains(parent.edges, edge) {
			parent.edges, edge.node.Ranking = append(parent.edges, edge), []*loadtabletest.Node{&parent.node}
			parent.tree.Start(edge.node, &edge.table.Reports)
		}
	}
	parent.tree.Run(4 * time.Second)
}

func requireEdgeHealth(t *testing.T, observed exchangeEdge, expected bool, observers ...exchangeEdge) {
	t.Helper()
	for _, observer := range observers {
		if edge, actual, exists := observer.router.Find(observed.router.GetSelf().ID); actual != expected || !exists {
			t.Errorf("%s: expected %s with isHealthy %t, got %q with %t", observer.router.GetSelf().Name, observed.router.GetSelf().Name, expected, edge.Name, actual)
		}
	}
}

func TestDisabledEdgeStaysInTheLoadExchange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newExchangeCluster()
		cluster.Nodes[0].Disabled = true
		parent, disabled, sibling, foreign := newExchangeParent(), newExchangeEdge(t, cluster, 0), newExchangeEdge(t, cluster, 1), newExchangeEdge(t, cluster, 2)
		runLoadExchange(parent, disabled, sibling, foreign)
		requireEdgeHealth(t, disabled, true, sibling, foreign)
		requireEdgeHealth(t, sibling, true, disabled)
		outdated := newExchangeEdge(t, newExchangeCluster(), 2)
		runLoadExchange(parent, disabled, outdated)
		if requireEdgeHealth(t, sibling, false, disabled); outdated.router.HasSessionRoom() {
			t.Error("expected an edge with the previous file to find no room on the disabled edge")
		}
		runLoadExchange(parent, sibling, foreign)
		requireEdgeHealth(t, disabled, false, sibling, foreign)
	})
}

func TestEdgeWithThePreviousFileCountsARemovedOrMovedEdgeAsDown(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newExchangeCluster()
			parent, changed, sibling, foreign := newExchangeParent(), newExchangeEdge(t, cluster, 0), newExchangeEdge(t, cluster, 1), newExchangeEdge(t, cluster, 2)
			runLoadExchange(parent, changed, sibling, foreign)
			requireEdgeHealth(t, changed, true, sibling, foreign)
			running := []exchangeEdge{sibling, foreign}
			if cluster.Nodes[0].URL = "http://replacement.invalid"; isRemoved {
				cluster.Nodes = cluster.Nodes[1:]
			} else {
				running = append(running, newExchangeEdge(t, cluster, 0))
			}
			runLoadExchange(parent, running...)
			if requireEdgeHealth(t, changed, false, sibling, foreign); !isRemoved {
				running[0], running[1] = newExchangeEdge(t, cluster, 1), newExchangeEdge(t, cluster, 2)
				runLoadExchange(parent, running...)
				requireEdgeHealth(t, changed, true, running[:2]...)
			}
		})
	}
}
