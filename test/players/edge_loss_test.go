package players

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// observationDuration is how long playback is recorded after a fault.
const observationDuration = 12 * time.Second

// edgeFault is one way in which an edge stops serving.
type edgeFault struct {
	name   string
	inject func(t *testing.T, edge *localcluster.Node)
	// maxDelay is the target for the worst delivery delay of the edge's viewers.
	maxDelay time.Duration
}

// maxHangDelay is the target in the long mode. The default mode allows 1 s more for a busy machine.
var maxHangDelay = testutil.SelectByMode(4*time.Second, 3*time.Second)

// hangDetectionTime is the timeout of the watchdog and of HAProxy, for which a player without a buffer freezes.
const hangDetectionTime = 2 * time.Second

var (
	killFault  = edgeFault{"kill", func(_ *testing.T, edge *localcluster.Node) { edge.Kill() }, 2 * time.Second}
	pauseFault = edgeFault{"pause", func(t *testing.T, edge *localcluster.Node) { testutil.Must(t, edge.Pause()) }, maxHangDelay}
	drainFault = edgeFault{"drain", func(t *testing.T, edge *localcluster.Node) { testutil.Must(t, edge.Terminate(t.Context())) }, 2 * time.Second}
)

// promisedDelay is the promised bound on how far a viewer's newest segment is behind ingest.
const promisedDelay = 6 * time.Second

// injectFault injects fault at a random phase of the segment cycle, waits for
// observationDuration, and returns the time of the fault.
func injectFault(t *testing.T, fault edgeFault, edge *localcluster.Node, viewers []viewer) time.Time {
	t.Helper()
	time.Sleep(rand.N(time.Second))
	faultTime := markEvent(viewers, fault.name+" "+edge.Name)
	fault.inject(t, edge)
	time.Sleep(observationDuration)
	return faultTime
}

// computeMaxFreeze returns the freeze that a delivery delay of maxDelay may cause.
// A player that starts three segments from the live edge has 2 s of slack.
func computeMaxFreeze(maxDelay time.Duration) time.Duration {
	return max(maxSteadyFreeze, maxDelay-2*time.Second)
}

// computeSingleHostFreeze returns the freeze that f may cause in a player that does not detect it by itself.
func (f edgeFault) computeSingleHostFreeze() time.Duration {
	if f.name == pauseFault.name {
		return hangDetectionTime
	}
	return maxSteadyFreeze
}

func TestPlayersFailOverToBackupEdge(t *testing.T) {
	t.Parallel()
	audioGroup := broadcastOptions{format: streamFormat{isFragmentedMP4: true, hasSeparateAudio: true}}
	sharedHost := broadcastOptions{sharesHostName: true}
	// Shaka waits 10 s for a hung edge unless it has the documented settings.
	steeredPlayers := []player{defaultHLSJS, defaultVideoJS}
	for _, testCase := range []struct {
		name    string
		fault   edgeFault
		options broadcastOptions
		// defaultPlayers must meet the promise without any setting.
		defaultPlayers []player
		isLong         bool
	}{
		{"steering", killFault, broadcastOptions{}, defaultPlayers, false},
		{"steering", pauseFault, broadcastOptions{}, steeredPlayers, false},
		{"steering", drainFault, broadcastOptions{}, defaultPlayers, true},
		{"one host name", killFault, sharedHost, defaultPlayers, true},
		{"one host name", pauseFault, sharedHost, nil, false},
		{"one host name", drainFault, sharedHost, defaultPlayers, true},
		{"audio group", killFault, audioGroup, defaultPlayers, true},
		{"audio group", pauseFault, audioGroup, steeredPlayers, true},
		{"audio group on one host name", killFault, broadcastOptions{format: audioGroup.format, sharesHostName: true}, defaultPlayers, true},
		{"audio group on one host name", pauseFault, broadcastOptions{format: audioGroup.format, sharesHostName: true}, nil, true},
		{"HTTP2", killFault, broadcastOptions{usesTLS: true}, defaultPlayers, true},
		{"HTTP2", pauseFault, broadcastOptions{usesTLS: true}, steeredPlayers, true},
	} {
		t.Run(testCase.name+"/"+testCase.fault.name, func(t *testing.T) {
			if testCase.isLong {
				testutil.RequireLongMode(t)
			}
			runInParallel(t)
			live := startBroadcast(t, testCase.options)
			viewers := startViewers(t, live.getJoinURL(), slices.Concat(documentedPlayers, testCase.defaultPlayers)...)
			waitUntilPlaying(t, viewers)
			faultTime := injectFault(t, testCase.fault, live.home, viewers)

			requireFailover(t, live, viewers, testCase.fault, faultTime)
			for _, observed := range viewers {
				if !slices.ContainsFunc(observed.getReceipts(), func(receipt segmentReceipt) bool {
					return receipt.isFrom(live.home.URL) && receipt.time.After(faultTime.Add(-steadyDuration))
				}) {
					t.Errorf("%s was not on its home edge before the fault", observed.player.name)
				}
				if observed.player.isWatchPage {
					saveScreenshot(t, observed.tab, "page")
				}
			}
		})
	}
}

func TestPlayersReturnToHomeEdgeWhenBackupFailsLater(t *testing.T) {
	testutil.RequireLongMode(t)
	t.Parallel()
	for _, fault := range []edgeFault{killFault, pauseFault} {
		t.Run(fault.name, func(t *testing.T) {
			runInParallel(t)
			live := startBroadcast(t, broadcastOptions{})
			viewers := startViewers(t, live.getJoinURL(), documentedPlayers...)
			waitUntilPlaying(t, viewers)
			injectFault(t, killFault, live.home, viewers)
			cluster.Restart(t, live.home.Process)
			time.Sleep(observationDuration) // players learn of the recovery with their next steering requests

			faultTime := injectFault(t, fault, live.backup, viewers)
			for _, observed := range viewers {
				requireDelivery(t, live, observed, faultTime, promisedDelay)
				requirePlayback(t, observed, faultTime, computeMaxFreeze(promisedDelay))
			}
		})
	}
}

// TestPlayersIgnoreFailedBackupEdge gives the backup edge the url of a failed
// process of another cluster. The home edge cannot detect that failure, so it
// keeps listing the backup, as it does for viewers who joined before a failure.
func TestPlayersIgnoreFailedBackupEdge(t *testing.T) {
	t.Parallel()
	for _, fault := range []edgeFault{pauseFault, killFault} {
		t.Run(fault.name, func(t *testing.T) {
			if fault.name == killFault.name {
				testutil.RequireLongMode(t)
			}
			runInParallel(t)
			decoy := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1}}).GetNode("origin-1")
			decoyURL := strings.Replace(decoy.URL, "127.0.0.1", "localhost", 1)
			live := startBroadcast(t, broadcastOptions{configure: func(settings *config.Cluster) {
				settings.Nodes[len(settings.Nodes)-1].URL = decoyURL
			}})
			fault.inject(t, decoy)
			variantURLs, err := live.client.FetchURIs(live.getJoinURL())
			testutil.Must(t, err)
			if lastURL := variantURLs[len(variantURLs)-1]; !strings.HasPrefix(lastURL, decoyURL) {
				t.Fatalf("expected a backup variant on %s, got %s", decoyURL, lastURL)
			}

			viewers := startViewers(t, live.getJoinURL(), slices.Concat(defaultPlayers, singleHostPlayers, []player{mpv, exoPlayer})...)
			waitUntilPlaying(t, viewers)
			start := time.Now()
			time.Sleep(observationDuration)
			for _, observed := range viewers {
				requirePlayback(t, observed, start, maxSteadyFreeze)
			}
		})
	}
}

func TestPlayersSurviveEdgeLossBehindHAProxy(t *testing.T) {
	t.Parallel()
	for _, fault := range []edgeFault{pauseFault, killFault} {
		t.Run(fault.name, func(t *testing.T) {
			if fault.name == killFault.name {
				testutil.RequireLongMode(t)
			}
			runInParallel(t)
			port, releasePort, err := localcluster.ReservePorts(1)
			testutil.Must(t, err)
			t.Cleanup(releasePort)
			publicAddress := fmt.Sprintf("127.0.0.1:%d", port)
			live := startBroadcast(t, broadcastOptions{configure: func(settings *config.Cluster) {
				for index, node := range settings.Nodes {
					if node.Tier == config.TierEdge {
						settings.Nodes[index].URL = "http://" + publicAddress
					}
				}
			}})

			// The second edge is added after the joins, so that every viewer is on the one that fails.
			live.backup.Kill()
			startHAProxy(t, publicAddress, live)
			viewers := startViewers(t, live.getJoinURL(), slices.Concat(singleHostPlayers, defaultPlayers)...)
			waitUntilPlaying(t, viewers)
			cluster.Restart(t, live.backup.Process)
			time.Sleep(3 * time.Second) // the configuration's health checks need 1 s
			if count := cluster.ReadMetric(t, live.backup, "segrelay_viewers"); count != 0 {
				t.Errorf("expected sessions to stay on their edge, but %v moved", count)
			}

			faultTime := injectFault(t, fault, live.home, viewers)
			for _, observed := range viewers {
				if observed.tab != nil {
					requireDelivery(t, live, observed, faultTime, promisedDelay)
				}
				requirePlayback(t, observed, faultTime, fault.computeSingleHostFreeze())
			}
		})
	}
}

// startHAProxy runs the documented configuration with the addresses of live.
func startHAProxy(t *testing.T, publicAddress string, live *broadcast) {
	t.Helper()
	configuration := readSnippet(t, "HAProxy")
	for documented, actual := range map[string]string{"bind :80": "bind " + publicAddress, "192.0.2.1:8000": live.home.Listen, "192.0.2.2:8000": live.backup.Listen} {
		if !strings.Contains(configuration, documented) {
			t.Fatalf("the documented HAProxy configuration lacks %q", documented)
		}
		configuration = strings.ReplaceAll(configuration, documented, actual)
	}
	if strings.Contains(configuration, "192.0.2.") {
		t.Fatal("the documented HAProxy configuration has an example address that the test does not replace")
	}
	configurationPath := filepath.Join(t.TempDir(), "haproxy.cfg")
	testutil.Must(t, os.WriteFile(configurationPath, []byte(configuration), 0o600))
	startProcess(t, func(line string) { t.Log("haproxy:", line) }, "haproxy", "-db", "-f", configurationPath)
	testutil.WaitUntil(t, startTimeout, func() error {
		_, err := live.client.FetchURIs(live.getJoinURL())
		return err
	})
}
