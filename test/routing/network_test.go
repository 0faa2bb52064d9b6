package routing

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

const (
	streamName  = "final"
	waitTimeout = time.Minute
)

type networkOptions struct {
	// zones each get one regional and edgesPerZone edges.
	zones                    []string
	edgesPerZone, maxViewers int
	// hasHostNames gives each edge an address of its own, which content steering requires.
	hasHostNames bool
	zoneLink     *networktest.ZoneLink
	configure    func(*config.Cluster)
}

// network is a cluster of several zones that carries one synthetic stream.
type network struct {
	*localcluster.Cluster
	t         *testing.T
	options   networkOptions
	edges     []*localcluster.Node
	ingestURL string
}

func startNetwork(t *testing.T, options networkOptions) *network {
	t.Helper()
	zoneCount := len(options.zones)
	testCluster := options.zoneLink.StartCluster(t, localcluster.Options{
		Sizes: config.TierSizes{Origins: 1, Shields: 1, Regionals: zoneCount, Edges: zoneCount * options.edgesPerZone},
		Configure: func(settings *config.Cluster) {
			settings.Streams = []config.Stream{{Name: streamName, Prewarm: true}}
			settings.Viewer.MaxViewers, settings.Viewer.MeasureSaturation = options.maxViewers, false
			for index := range settings.Nodes[2:] {
				node := &settings.Nodes[2+index]
				if node.Zone = options.zones[index%zoneCount]; options.hasHostNames && node.Tier == config.TierEdge {
					node.Listen = strings.Replace(node.Listen, "127.0.0.1", fmt.Sprint("127.0.0.", 100+index), 1)
					node.URL = "http://" + node.Listen
				}
			}
			if options.configure != nil {
				options.configure(settings)
			}
		},
	})
	n := &network{Cluster: testCluster, t: t, options: options, edges: testCluster.ListNodes(config.TierEdge), ingestURL: cluster.StartPublisher(t, testCluster).URL + "/ingest"}
	n.startEncoder(streamName)
	for _, edge := range n.edges {
		cluster.WaitForMetric(t, waitTimeout, edge, "segrelay_segments_stored_total", func(count float64) bool { return count >= 20 })
	}
	return n
}

func (n *network) startEncoder(stream string) *encoder.Encoder {
	return loadtest.StartEncoder(n.t, encoder.Options{
		URL: n.ingestURL, Streams: []string{stream}, BitrateScale: testutil.SelectByMode(0.02, 1), SizeVariation: 0.2, InitialSegments: 4,
	})
}

func (n *network) listZoneNodes(zone string, tiers ...config.Tier) []*localcluster.Node {
	return slices.DeleteFunc(n.ListNodes(tiers...), func(node *localcluster.Node) bool { return node.Zone != zone })
}

// findZone returns the zone of the edge that listens on address, or address if there is none.
func (n *network) findZone(address string) string {
	if index := slices.IndexFunc(n.edges, func(edge *localcluster.Node) bool { return edge.Listen == address }); index >= 0 {
		return n.edges[index].Zone
	}
	return address
}

func formatEntryURL(edge *localcluster.Node) string {
	return edge.URL + "/join/" + streamName + ".m3u8"
}

// fetchURL makes a GET request without following redirects. An empty bearerToken is omitted.
func fetchURL(t *testing.T, address, bearerToken string) (*hlsclient.Response, string) {
	t.Helper()
	client := hlsclient.Client{Context: t.Context(), ReturnsRedirects: true}
	if bearerToken != "" {
		client.Header = http.Header{"Authorization": {"Bearer " + bearerToken}}
	}
	response, err := client.SendRequest(http.MethodGet, address, nil)
	testutil.Must(t, err)
	return response, string(response.Body)
}

// findJoinZone returns the zone of the edge that admits a request for entryURL or to which it is redirected, or "" for any other answer.
func (n *network) findJoinZone(entryURL string) string {
	response, _ := fetchURL(n.t, entryURL, "")
	if response.StatusCode == http.StatusOK {
		return n.GetNode(response.Header.Get("Segrelay-Edge")).Zone
	}
	location, err := url.Parse(response.Header.Get("Location"))
	testutil.Must(n.t, err)
	return n.findZone(location.Host)
}

// audience is a set of loads.
type audience []*viewer.Load

// fillEdges brings every edge to its join limit. Half of the viewers keep the target of a redirect, and half forget
// it and follow content steering.
func (n *network) fillEdges() (viewers audience) {
	var joinURLs []string
	for _, edge := range n.edges {
		joinURLs = append(joinURLs, edge.GetJoinURL(streamName))
	}
	// Nothing can close the connections to a zone that is cut off, so its viewers need the timeouts of the segrelay player.
	// test/silentedge cuts off a zone whose edges have neighbors, with default timeouts.
	var playlistTimeout, segmentTimeout time.Duration
	if n.options.zoneLink != nil {
		playlistTimeout, segmentTimeout = 2*time.Second, 1500*time.Millisecond
	}
	for _, forgetsRedirects := range []bool{false, true} {
		viewers = append(viewers, loadtest.StartPlaying(n.t, waitTimeout, viewer.Options{
			URLs: joinURLs, Viewers: len(n.edges) * n.options.maxViewers / 2, ForgetRedirects: forgetsRedirects, FollowSteering: forgetsRedirects,
			PlaylistTimeout: playlistTimeout, SegmentTimeout: segmentTimeout,
		}))
	}
	time.Sleep(2 * time.Second)
	return viewers
}

// startWaitingClients starts clients that retry every edge's join URL and /join without a pause.
func (n *network) startWaitingClients() *viewer.Load {
	var addresses []string
	for _, edge := range n.edges {
		addresses = append(addresses, edge.GetJoinURL(streamName), formatEntryURL(edge))
	}
	return loadtest.StartLoad(n.t, viewer.Options{URLs: addresses, Viewers: len(n.edges) * n.options.maxViewers, IgnoreRetryAfter: true})
}

func (a audience) listSessions() (sessions []report.Session) {
	for _, load := range a {
		sessions = append(sessions, slices.DeleteFunc(load.ListSessions(), func(session report.Session) bool { return !session.HasStarted() })...)
	}
	return sessions
}

// waitForServers waits until every viewer's latest segment came from a server that isExpected accepts.
func (a audience) waitForServers(t *testing.T, isExpected func(report.Session) bool) {
	t.Helper()
	testutil.WaitUntil(t, waitTimeout, func() error {
		if others := slices.DeleteFunc(a.listSessions(), isExpected); len(others) > 0 {
			return fmt.Errorf("%d viewers play from an unexpected server, such as %+v", len(others), others[0])
		}
		return nil
	})
}

// stopAndCheck ends the loads, and fails the test if a promise was broken or a delivery took longer than maxDelay.
func (a audience) stopAndCheck(t *testing.T, maxDelay time.Duration) (reports []*report.Report) {
	t.Helper()
	for _, load := range a {
		result := load.Stop()
		t.Logf("result: %d joins, %d refusals, %d failovers, %d stalls, delay %v", result.Joins, result.Refusals, result.Failovers, result.Stalls, result.Delay)
		for promise, findings := range result.Violations {
			if findings.Count > 0 {
				t.Errorf("%s is broken: %v", promise, findings)
			}
		}
		if result.Delay.Max() > maxDelay {
			t.Errorf("expected a delay of at most %v, got\n%v", maxDelay, result)
		}
		reports = append(reports, result)
	}
	return reports
}
