package players

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// hangFault is pauseFault with the target for the loss of an edge or a zone.
var hangFault = edgeFault{"hang", pauseFault.inject, 3 * time.Second}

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
	if fault.name != hangFault.name {
		players = append(players, defaultShaka)
	}
	return players
}

func TestPlayersSurviveLossOfTheirZone(t *testing.T) {
	testutil.RequireLongMode(t)
	t.Parallel()
	for _, fault := range []edgeFault{killFault, hangFault} {
		t.Run(fault.name, func(t *testing.T) {
			runInParallel(t)
			var homeZoneNodes []string
			live := startBroadcast(t, broadcastOptions{sizes: config.TierSizes{Origins: 1, Regionals: 3, Edges: 6}, configure: func(settings *config.Cluster) {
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
				for _, name := range homeZoneNodes {
					fault.inject(t, live.cluster.GetNode(name))
				}
			}}
			requireFailover(t, live, viewers, fault, injectFault(t, zoneFault, live.home, viewers))
		})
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
		"kill":  {killFault, listScriptPlayers(hangFault), 6 * time.Second, streamFormat{}},
		"hang":  {hangFault, listScriptPlayers(hangFault), 6 * time.Second, streamFormat{}},
		"drain": {drainFault, listScriptPlayers(hangFault), 6 * time.Second, streamFormat{}},
		// Default Shaka Player bans a failed host for 60 s.
		"kill once a minute":    {killFault, []player{defaultHLSJS, defaultShaka}, time.Minute, streamFormat{}},
		"kill with audio group": {killFault, listScriptPlayers(hangFault), 6 * time.Second, streamFormat{isFragmentedMP4: true, hasSeparateAudio: true}},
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
