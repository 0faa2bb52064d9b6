package faults

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// pathFault is one kind of failure, with the worst delivery delay allowed when it hits three tiers at once and in turn.
type pathFault struct {
	name                string
	inject              func(*broadcast, *localcluster.Node)
	together, staggered time.Duration
}

func listPathFaults() []pathFault {
	setConditions := func(outgoing, incoming networktest.Condition) func(*broadcast, *localcluster.Node) {
		return func(b *broadcast, node *localcluster.Node) { b.links.SetConditions(node.Name, outgoing, incoming) }
	}
	blocked, trickle := networktest.Condition{IsBlocked: true}, networktest.Condition{BytesPerSecond: 20_000}
	return []pathFault{
		{"killed", func(_ *broadcast, node *localcluster.Node) { node.Kill() }, 250 * time.Millisecond, 250 * time.Millisecond},
		{"paused", func(b *broadcast, node *localcluster.Node) { testutil.Must(b, node.Pause()) }, 500 * time.Millisecond, time.Second},
		{"partitioned", setConditions(blocked, blocked), time.Second, time.Second},
		{"cannot_send", setConditions(blocked, networktest.Condition{}), time.Second, time.Second},
		{"cannot_receive", setConditions(networktest.Condition{}, blocked), time.Second, time.Second},
		{"slow", setConditions(trickle, trickle), time.Second, time.Second},
		{"sends_slowly", setConditions(trickle, networktest.Condition{}), time.Second, time.Second},
		{"receives_slowly", setConditions(networktest.Condition{}, trickle), time.Second, time.Second},
	}
}

// TestOneParentPerTierFails fails the origin, shield and regional on one edge's path. Only the long
// mode asserts the delay targets.
func TestOneParentPerTierFails(t *testing.T) {
	testutil.RunInParallel(t)
	for _, fault := range listPathFaults() {
		t.Run(fault.name+"/together", func(t *testing.T) { runPathFault(t, fault.inject, 0, fault.together) })
		if fault.name == "killed" || fault.name == "slow" {
			t.Run(fault.name+"/cut_through", func(t *testing.T) { runPathFault(t, fault.inject, 0, fault.together, enableCutThrough) })
		}
		t.Run(fault.name+"/staggered", func(t *testing.T) { runPathFault(t, fault.inject, 450*time.Millisecond, fault.staggered) })
		// Each fault starts just before its node would have repaired the previous one.
		t.Run(fault.name+"/before_repair", func(t *testing.T) {
			testutil.RequireLongMode(t)
			runPathFault(t, fault.inject, 200*time.Millisecond, fault.staggered)
		})
	}
}

// TestLinksNearTheRateOfTheStream covers the rates at which a parent's deficit grows most slowly.
func TestLinksNearTheRateOfTheStream(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, percent := range []int{40, 70, 95, 130} {
		limited := networktest.Condition{BytesPerSecond: referenceByteRate * percent / 100}
		for name, incoming := range map[string]networktest.Condition{"sending": {}, "both": limited} {
			t.Run(strconv.Itoa(percent)+"/"+name, func(t *testing.T) {
				runPathFault(t, func(b *broadcast, node *localcluster.Node) {
					b.allowsSlowParent = true
					b.links.SetConditions(node.Name, limited, incoming)
				}, 0, time.Second)
			})
		}
	}
}

// TestMixedFaultsAtRandomTimes draws the kind and the time of each tier's failure.
func TestMixedFaultsAtRandomTimes(t *testing.T) {
	testutil.RequireLongMode(t)
	faults := listPathFaults()
	for seed := range uint64(12) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runPathFault(t, func(b *broadcast, node *localcluster.Node) {
				fault, delay := faults[random.IntN(len(faults))], time.Duration(random.IntN(400))*time.Millisecond
				if node.Tier == config.TierOrigin {
					delay /= 20 // During the upload and the first transfers.
				}
				time.Sleep(delay)
				fault.inject(b, node)
				t.Logf("%s: %s after %v", node.Name, fault.name, delay)
			}, 0, time.Second)
		})
	}
}

func enableCutThrough(file *config.Cluster) { file.CutThrough = true }

func runPathFault(t *testing.T, inject func(*broadcast, *localcluster.Node), interval, target time.Duration, edits ...func(*config.Cluster)) {
	testutil.RunInParallel(t)
	b := startBroadcast(t, standardSizes, encoder.Options{}, edits...)
	b.startViewers()
	regional := b.getParent(b.cluster.GetNode("edge-1"))
	shield := b.getParent(regional)
	origin := b.getParent(shield)

	<-b.uploads
	start := time.Now()
	for _, node := range []*localcluster.Node{origin, shield, regional} {
		inject(b, node)
		time.Sleep(interval)
	}
	time.Sleep(testutil.SelectByMode(5*time.Second, 15*time.Second))
	worst := b.stopViewers(start)
	t.Logf("worst delivery delay %v, target %v", worst, target)
	b.logFailovers()
	if testutil.IsLongMode() && worst > target {
		t.Errorf("worst delivery delay %v exceeds %v", worst, target)
	}
	if actual := b.getParent(b.cluster.GetNode("edge-1")); actual == regional && !b.allowsSlowParent {
		t.Errorf("edge-1 still uses %s", regional.Name)
	}
	scrapes := b.readCounters()
	for _, failed := range []*localcluster.Node{origin, shield, regional} {
		delete(scrapes, failed.Name) // Its fetches may still be in flight.
	}
	b.expectSingleFetches(scrapes)
}

func TestColdFailoverDoesNotCascade(t *testing.T) {
	for name, restartsSiblings := range map[string]bool{"warm_siblings": false, "empty_siblings": true} {
		t.Run(name, func(t *testing.T) { runColdFailover(t, restartsSiblings) })
	}
}

func runColdFailover(t *testing.T, restartsSiblings bool) {
	b := startBroadcast(t, config.TierSizes{Origins: 2, Shields: 2, Regionals: 3, Edges: 45}, encoder.Options{})
	b.startViewers()
	regionals := b.cluster.ListNodes(config.TierRegional)
	failedRegional, siblings := regionals[0], regionals[1:]
	if restartsSiblings {
		for _, sibling := range siblings {
			sibling.Kill()
		}
		time.Sleep(2 * time.Second)
	}
	affectedEdges := map[string]bool{}
	for _, edge := range b.cluster.ListNodes(config.TierEdge) {
		if b.getParent(edge) == failedRegional {
			affectedEdges[edge.Name] = true
		}
	}
	if len(affectedEdges) < 15 {
		t.Fatalf("%s has %d edges, expected at least 15", failedRegional.Name, len(affectedEdges))
	}
	before := b.scrapeBetweenUploads()

	<-b.uploads
	start := time.Now()
	if restartsSiblings {
		for _, sibling := range siblings {
			testutil.Must(t, sibling.Start())
		}
	}
	time.Sleep(testutil.SelectByMode(6*time.Millisecond, 15*time.Millisecond))
	failedRegional.Kill()
	time.Sleep(6 * time.Second)
	t.Logf("worst delivery delay %v", b.stopViewers(start))

	after := b.readCounters()
	b.expectSingleFetches(after)
	getIncrease := func(name, metric string) float64 { return after[name].Sum(metric) - before[name].Sum(metric) }
	var sentByShields, storedBySiblings float64
	for _, node := range b.cluster.ListNodes(relayTiers...) {
		if node == failedRegional {
			continue
		}
		if failovers := getIncrease(node.Name, failoversMetric); affectedEdges[node.Name] && failovers != 1 || !affectedEdges[node.Name] && failovers != 0 {
			t.Errorf("%s failed over %v times; child of %s: %v", node.Name, failovers, failedRegional.Name, affectedEdges[node.Name])
		}
		if fetches, stored := getIncrease(node.Name, fetchesMetric), getIncrease(node.Name, storedMetric); !affectedEdges[node.Name] && fetches != stored {
			t.Errorf("%s fetched %v bodies for %v segments", node.Name, fetches, stored)
		}
		switch node.Tier {
		case config.TierShield:
			sentByShields += getIncrease(node.Name, sentMetric)
		case config.TierRegional:
			storedBySiblings += getIncrease(node.Name, storedMetric)
		}
	}
	// The failed regional's last round of segments is the only one that no surviving node has counted.
	t.Logf("the shields sent %v bodies, and the siblings stored %v", sentByShields, storedBySiblings)
	if excess := sentByShields - storedBySiblings; excess < 0 || excess > float64(len(encoder.ReferenceRenditions())) {
		t.Errorf("the shields sent %v bodies more than the siblings stored", excess)
	}
}
