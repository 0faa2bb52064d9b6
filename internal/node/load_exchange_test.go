package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/testutil"
)

// exchangeEdge is the routing state of an edge.
type exchangeEdge struct {
	*loadExchange
	router *routing.Router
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
	return exchangeEdge{newLoadExchange(cluster), router}
}

// runLoadExchange passes the messages between parent and edges for 4 s. Edges that it omits are silent.
func runLoadExchange(parent *loadExchange, edges ...exchangeEdge) {
	for range 4 * time.Second / routing.ExchangeInterval {
		time.Sleep(routing.ExchangeInterval)
		parent.table.ExpireSilentEdges(time.Now())
		digests := parent.table.BuildDigests(time.Now())
		for _, edge := range edges {
			edge.table.SetOwnLoad(edge.router.GetSelf().Name, edge.router.GetOwnLoad(), time.Now())
			report, zones := edge.table.BuildReport(time.Now())
			parent.receiveReport(loadTopic, encodeTopic(report))
			parent.receiveReport(urlTopic, encodeTopic(edge.table.BuildURLReport(time.Now())))
			edge.receiveDigest(zoneListTopic, encodeTopic(parent.table.BuildZoneList(time.Now())))
			for zone, message := range parent.table.BuildURLDigests() {
				edge.receiveDigest(formatURLTopic(zone), encodeTopic(message))
			}
			for _, digest := range digests {
				if edge.receiveDigest(summaryTopic+"/"+digest.Zone, encodeTopic(digest.Summary)); slices.Contains(zones, digest.Zone) {
					edge.receiveDigest(loadTopic+"/"+digest.Zone, encodeTopic(digest.Records))
				}
			}
			edge.router.Update(&edge.table, routing.Contact{HasLiveMedia: true}, time.Now())
		}
	}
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
		parent, disabled, sibling, foreign := newLoadExchange(cluster), newExchangeEdge(t, cluster, 0), newExchangeEdge(t, cluster, 1), newExchangeEdge(t, cluster, 2)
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
		for _, isParentReloaded := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				cluster := newExchangeCluster()
				parent, changed, sibling, foreign := newLoadExchange(cluster), newExchangeEdge(t, cluster, 0), newExchangeEdge(t, cluster, 1), newExchangeEdge(t, cluster, 2)
				runLoadExchange(parent, changed, sibling, foreign)
				requireEdgeHealth(t, changed, true, sibling, foreign)
				running := []exchangeEdge{sibling, foreign}
				if cluster.Nodes[0].URL = "http://replacement.invalid"; isRemoved {
					cluster.Nodes = cluster.Nodes[1:]
				} else {
					running = append(running, newExchangeEdge(t, cluster, 0))
				}
				if isParentReloaded {
					parent.table.SetNetwork(routing.NewNetwork(listEdges(cluster)))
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
}
