package players

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	loadviewer "github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// assignHostNames moves each edge to a loopback address of its own, which content steering requires.
func assignHostNames(settings *config.Cluster) {
	for index := range settings.Nodes {
		if node := &settings.Nodes[index]; node.Tier == config.TierEdge {
			node.Listen = strings.Replace(node.Listen, "127.0.0.1", fmt.Sprint("127.0.0.", 100+index), 1)
			node.URL = "http://" + node.Listen
		}
	}
}

// requireFailover checks fault's target for players with the documented settings, and the promise for the others.
func requireFailover(t *testing.T, live *broadcast, viewers []viewer, fault edgeFault, faultTime time.Time) {
	t.Helper()
	for _, observed := range viewers {
		maxDelay := promisedDelay
		if observed.player.snippetHeading != "" || observed.player.isWatchPage {
			maxDelay = fault.maxDelay
		}
		requireDelivery(t, live, observed, faultTime, maxDelay)
		requirePlayback(t, observed, faultTime, computeMaxFreeze(maxDelay))
	}
}

// listScriptPlayers omits default Shaka Player for a hang, because it waits 10 s for a response.
func listScriptPlayers(fault edgeFault) []player {
	players := []player{embeddedPlayer, documentedShaka, documentedVideoJS, defaultHLSJS, defaultVideoJS}
	if fault.name != pauseFault.name {
		players = append(players, defaultShaka)
	}
	return players
}

func TestPlayersSurviveLossOfTheirZone(t *testing.T) {
	testutil.RequireLongMode(t)
	t.Parallel()
	for _, fault := range []edgeFault{killFault, pauseFault} {
		t.Run(fault.name, func(t *testing.T) {
			runInParallel(t)
			checkZoneLoss(t, fault, nil)
		})
	}
	t.Run("partition", func(t *testing.T) {
		runInParallel(t)
		networktest.RunWithZoneLink(t, "zone-0", func(link *networktest.ZoneLink) { checkZoneLoss(t, pauseFault, link) })
	})
}

// checkZoneLoss injects fault into every node of the players' zone. If link is not nil, it cuts that instead.
func checkZoneLoss(t *testing.T, fault edgeFault, link *networktest.ZoneLink) {
	var homeZoneNodes []string
	live := startBroadcast(t, broadcastOptions{sizes: config.TierSizes{Origins: 1, Regionals: 3, Edges: 6}, zoneLink: link, configure: func(settings *config.Cluster) {
		assignHostNames(settings)
		settings.Routing.Reserve = config.ReserveZone
		for index := range settings.Nodes[1:] {
			node := &settings.Nodes[1+index]
			if node.Zone = fmt.Sprint("zone-", index%3); index%3 == 0 {
				homeZoneNodes = append(homeZoneNodes, node.Name)
			}
		}
	}})
	viewers := startViewers(t, live.getJoinURL(), listScriptPlayers(fault)...)
	waitUntilPlaying(t, viewers)
	zoneFault := edgeFault{name: fault.name + " the zone of", inject: func(t *testing.T, _ *localcluster.Node) {
		if link != nil {
			link.SetCut(true)
			return
		}
		for _, name := range homeZoneNodes {
			fault.inject(t, live.cluster.GetNode(name))
		}
	}}
	requireFailover(t, live, viewers, fault, injectFault(t, zoneFault, live.home, viewers))
	if link != nil {
		link.SetCut(false)
		healedAt := markEvent(viewers, "heal the partition")
		waitForEdge(t, viewers, live.home)
		t.Logf("result: every player was back after %v", time.Since(healedAt).Round(100*time.Millisecond))
		for _, observed := range viewers {
			requirePlayback(t, observed, healedAt, maxSteadyFreeze)
		}
	}
}

// TestPlayersSurviveRepeatedEdgeFailures fails the edge of each player in turn, and restarts it before the next failure.
func TestPlayersSurviveRepeatedEdgeFailures(t *testing.T) {
	testutil.RequireLongMode(t)
	t.Parallel()
	for name, testCase := range map[string]struct {
		fault   edgeFault
		players []player
		// interval is the time from an edge's restart to the next failure.
		interval time.Duration
		format   streamFormat
	}{
		"kill":  {killFault, listScriptPlayers(pauseFault), 6 * time.Second, streamFormat{}},
		"hang":  {pauseFault, listScriptPlayers(pauseFault), 6 * time.Second, streamFormat{}},
		"drain": {drainFault, listScriptPlayers(pauseFault), 6 * time.Second, streamFormat{}},
		// Default Shaka Player bans a failed host for 60 s.
		"kill once a minute":    {killFault, []player{defaultHLSJS, defaultShaka}, time.Minute, streamFormat{}},
		"kill with audio group": {killFault, listScriptPlayers(pauseFault), 6 * time.Second, streamFormat{isFragmentedMP4: true, hasSeparateAudio: true}},
	} {
		t.Run(name, func(t *testing.T) {
			fault := testCase.fault
			runInParallel(t)
			live := startBroadcast(t, broadcastOptions{sizes: config.TierSizes{Origins: 1, Edges: 3}, format: testCase.format, configure: assignHostNames})
			viewers := startViewers(t, live.getJoinURL(), testCase.players...)
			for _, observed := range viewers {
				waitUntilPlaying(t, viewers)
				receipts := observed.getReceipts()
				for _, name := range []string{"edge-1", "edge-2", "edge-3"} {
					if edge := live.cluster.GetNode(name); receipts[len(receipts)-1].isFrom(edge.URL) {
						t.Logf("%s %s, the edge of %s", fault.name, name, observed.player.name)
						requireFailover(t, live, viewers, fault, injectFault(t, fault, edge, viewers))
						cluster.Restart(t, edge.Process)
						time.Sleep(testCase.interval) // Players learn of the recovery with their next steering requests.
					}
				}
			}
		})
	}
}

func TestSteeringMovesForwardedPlayersOffAHungThirdEdge(t *testing.T) {
	testutil.RequireLongMode(t)
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{sizes: config.TierSizes{Origins: 1, Edges: 3}, configure: func(settings *config.Cluster) {
		assignHostNames(settings)
		settings.Nodes[2].MaxViewers = new(1)
	}})
	third := live.cluster.GetNode("edge-3")
	third.Kill()
	time.Sleep(2 * time.Second)
	var backupURLs []string
	for range 2 { // They fill the backup's join limit and its reserve.
		variantURLs, err := live.client.FetchURIs(live.getJoinURL())
		testutil.Must(t, err)
		backupURLs = append(backupURLs, variantURLs[len(variantURLs)-1])
	}
	loadtest.StartPlaying(t, startTimeout, loadviewer.Options{URLs: backupURLs, Viewers: len(backupURLs)})
	viewers := startViewers(t, live.getJoinURL(), listScriptPlayers(pauseFault)...)
	waitUntilPlaying(t, viewers)
	cluster.Restart(t, third.Process)
	time.Sleep(2 * time.Second)
	requireFailover(t, live, viewers, killFault, injectFault(t, killFault, live.home, viewers))
	cluster.Restart(t, live.home.Process)
	time.Sleep(7 * time.Second) // Players learn of the recovery with their next steering requests.
	waitForEdge(t, viewers, third)
	requireFailover(t, live, viewers, pauseFault, injectFault(t, pauseFault, third, viewers))
}

// waitForEdge waits until the latest segment of each of viewers came from edge.
func waitForEdge(t *testing.T, viewers []viewer, edge *localcluster.Node) {
	t.Helper()
	testutil.WaitUntil(t, 2*startTimeout, func() error {
		for _, observed := range viewers {
			if receipts := observed.getReceipts(); !receipts[len(receipts)-1].isFrom(edge.URL) {
				return fmt.Errorf("expected %s to play from %s; its log ends:\n%s", observed.player.name, edge.Name, observed.formatLog(failureLogLineCount))
			}
		}
		return nil
	})
}

func TestDocumentedPlayersWaitForStreamToStart(t *testing.T) {
	runInParallel(t)
	testCluster := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1, Edges: 1}, Configure: func(settings *config.Cluster) {
		settings.Viewer.MeasureSaturation = false
	}})
	viewers := startViewers(t, testCluster.GetNode("edge-1").GetJoinURL(streamName), embeddedPlayer, documentedShaka, documentedVideoJS)
	time.Sleep(5 * time.Second)
	(&broadcast{ingestURL: cluster.StartPublisher(t, testCluster).GetIngestURL(streamName)}).startEncoder(t)
	waitUntilPlaying(t, viewers)
}
