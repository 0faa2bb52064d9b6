package players

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

// configureFleet gives the edges their own addresses and one port, as in a real network, because a pathway clone changes only the
// host name. The fallback name has the addresses of the last two edges.
func configureFleet(settings *config.Cluster) {
	_, port, _ := net.SplitHostPort(settings.Nodes[len(settings.Nodes)-1].Listen)
	for index, host := range []string{"127.0.1.1", "127.0.1.2", "127.0.1.3", "::1", "127.0.0.1"} {
		node := &settings.Nodes[1+index]
		node.Listen = net.JoinHostPort(host, port)
		node.URL = "http://" + node.Listen
	}
	settings.Routing.FallbackURL = "http://" + net.JoinHostPort(sharedHostName, port)
}

// setEnabledEdges disables the other edges in the cluster file, and reloads the nodes that run.
func (b *broadcast) setEnabledEdges(t *testing.T, names ...string) {
	testutil.Must(t, b.cluster.EditConfig(func(settings *config.Cluster) {
		for index, node := range settings.Nodes {
			settings.Nodes[index].Disabled = node.Tier == config.TierEdge && !slices.Contains(names, node.Name)
		}
	}))
	for _, node := range b.cluster.ListNodes() {
		if node.GetState() == localcluster.StateRunning {
			testutil.Must(t, node.Reload())
		}
	}
	time.Sleep(time.Second) // The edges exchange their loads.
}

// drainEdges drains the named edges at the same time, and returns when all have exited.
func (b *broadcast) drainEdges(t *testing.T, viewers []viewer, names ...string) {
	markEvent(viewers, fmt.Sprint("drain ", names))
	results := make(chan error, len(names))
	for _, name := range names {
		go func() { results <- b.cluster.GetNode(name).Terminate(t.Context()) }()
	}
	for range names {
		testutil.Must(t, <-results)
	}
}

// TestPlayersOutliveTheEdgesOfTheirJoin joins on edge-1 with the backup edge-2, and drains every edge but the last. Each step
// enables only the edges that the next one drains, so those are the players' edges by then.
func TestPlayersOutliveTheEdgesOfTheirJoin(t *testing.T) {
	t.Parallel()
	audioGroup := streamFormat{isFragmentedMP4: true, hasSeparateAudio: true}
	for name, testCase := range map[string]struct {
		joinEdges           []string
		steps               [][]string
		format              streamFormat
		isLong, hasFallback bool
	}{
		"home first":   {steps: [][]string{{"edge-1"}, {"edge-2"}, {"edge-3"}, {"edge-4"}}, hasFallback: true, isLong: true},
		"backup first": {steps: [][]string{{"edge-2"}, {"edge-1"}, {"edge-4"}, {"edge-3"}}, isLong: true},
		"both at once": {steps: [][]string{{"edge-1", "edge-2"}, {"edge-3", "edge-4"}}, hasFallback: true},
		"audio group":  {steps: [][]string{{"edge-2"}, {"edge-1"}, {"edge-3", "edge-4"}}, format: audioGroup, hasFallback: true, isLong: true},
		"no backup":    {joinEdges: []string{"edge-1"}, steps: [][]string{{"edge-1"}, {"edge-2", "edge-3", "edge-4"}}, isLong: true},
	} {
		t.Run(name, func(t *testing.T) {
			if testCase.isLong {
				testutil.RequireLongMode(t)
			}
			runInParallel(t)
			live := startBroadcast(t, broadcastOptions{sizes: config.TierSizes{Origins: 1, Edges: 5}, format: testCase.format, configure: func(settings *config.Cluster) {
				if configureFleet(settings); !testCase.hasFallback {
					settings.Routing.FallbackURL = ""
				}
			}})
			if testCase.joinEdges == nil {
				testCase.joinEdges = []string{"edge-1", "edge-2"}
			}
			live.setEnabledEdges(t, testCase.joinEdges...)
			players := []player{defaultHLSJS, defaultVideoJS, embeddedPlayer}
			if testCase.hasFallback || len(testCase.joinEdges) == 1 { // Shaka Player ignores clones, but keeps the redirect of a single URI.
				players = append(players, defaultShaka)
			}
			if testCase.isLong && testCase.hasFallback {
				players = append(players, documentedShaka, documentedVideoJS)
			}
			viewers := startViewers(t, live.getJoinURL(), players...)
			waitUntilPlaying(t, viewers)
			start := time.Now()
			for index, names := range testCase.steps {
				remaining := append(slices.Concat(testCase.steps[index+1:]...), "edge-5")
				remaining = slices.DeleteFunc(remaining, func(name string) bool { return slices.Contains(testCase.joinEdges, name) })
				live.setEnabledEdges(t, remaining[:min(len(remaining), 2)]...)
				live.drainEdges(t, viewers, names...)
			}
			time.Sleep(2 * steadyDuration)
			for _, observed := range viewers {
				requirePlayback(t, observed, start, maxSteadyFreeze)
			}
		})
	}
}
