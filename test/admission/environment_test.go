package admission

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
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
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

const (
	streamName      = "final"
	audioStreamName = "radio"
	metricTimeout   = 30 * time.Second
	playbackTimeout = time.Minute
	// referenceBitsPerSecond is the mean rate of a viewer at the reference load.
	referenceBitsPerSecond = 3.7e6
)

type environmentOptions struct {
	// sizes defaults to one origin and one edge.
	sizes config.TierSizes
	// path, if not nil, holds the edges.
	path                          *network.Path
	bitrateScale, bitrateFraction float64
	partDuration                  time.Duration
	// sizeVariation defaults to 0.2, or to 0 with isConstantBitrate.
	sizeVariation     float64
	isConstantBitrate bool
	// isUnsupervised runs edge-1 without its watchdog, so that it survives a pause.
	isUnsupervised bool
	configure      func(*config.Cluster)
	// prepare runs before the nodes start.
	prepare func(*localcluster.Cluster)
}

// environment is a cluster that carries one synthetic stream.
type environment struct {
	*localcluster.Cluster
	edges     []*localcluster.Node
	encoder   *encoder.Encoder
	ingestURL string
}

func startEnvironment(t *testing.T, options environmentOptions) *environment {
	t.Helper()
	clusterOptions := localcluster.Options{
		Sizes: cmp.Or(options.sizes, config.TierSizes{Origins: 1, Edges: 1}),
		Configure: func(settings *config.Cluster) {
			settings.Streams = []config.Stream{{Name: streamName, Prewarm: true}, {Name: audioStreamName, Prewarm: true}}
			if options.configure != nil {
				options.configure(settings)
			}
		},
	}
	var testCluster *localcluster.Cluster
	if options.path == nil {
		testCluster = cluster.Create(t, clusterOptions)
	} else {
		testCluster = networktest.CreateCluster(t, options.path, clusterOptions)
	}
	testCluster.GetNode("edge-1").IsSupervised = !options.isUnsupervised
	if options.prepare != nil {
		options.prepare(testCluster)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testutil.Must(t, testCluster.StartNodes(ctx))
	e := &environment{Cluster: testCluster, edges: testCluster.ListNodes(config.TierEdge), ingestURL: cluster.StartPublisher(t, testCluster).URL + "/ingest"}
	encoderOptions := encoder.Options{
		URL: e.ingestURL, Streams: []string{streamName}, BitrateScale: options.bitrateScale, BitrateFraction: options.bitrateFraction, InitialSegments: 4,
		PartDuration: options.partDuration, SizeVariation: options.sizeVariation,
	}
	if !options.isConstantBitrate {
		encoderOptions.SizeVariation = cmp.Or(options.sizeVariation, 0.2)
	}
	e.encoder = loadtest.StartEncoder(t, encoderOptions)
	for _, enabled := range testCluster.Config().ListEnabledNodes(config.TierEdge) {
		edge := testCluster.GetNode(enabled.Name)
		cluster.WaitForMetric(t, metricTimeout, edge, "segrelay_segments_stored_total", func(count float64) bool { return count >= 16 })
	}
	return e
}

// requireUndisturbed stops load and fails the test if a viewer was refused, stalled or saw a broken promise.
func requireUndisturbed(t *testing.T, load *viewer.Load) *report.Report {
	t.Helper()
	report := load.Stop()
	t.Logf("%d joins, startup %v, delay %v", report.Joins, report.Startup, report.Delay)
	loadtest.RequireNoStall(t, report)
	if report.Refusals != 0 {
		t.Errorf("expected no refusal, got:\n%v", report)
	}
	return report
}

var httpClient = hlsclient.Client{Timeout: 10 * time.Second, ReturnsRedirects: true}

func fetchURL(t *testing.T, address string) *hlsclient.Response {
	t.Helper()
	response, err := httpClient.SendRequest(http.MethodGet, address, nil)
	testutil.Must(t, err)
	return response
}

func requireStatus(t *testing.T, address string, expected int) *hlsclient.Response {
	t.Helper()
	actual := fetchURL(t, address)
	if actual.StatusCode != expected {
		t.Fatalf("GET %s: expected status %d, got %d: %.200s", address, expected, actual.StatusCode, actual.Body)
	}
	return actual
}

// listURIs fetches a playlist and returns its URI lines as absolute URLs.
func listURIs(t *testing.T, playlistURL string) []string {
	t.Helper()
	addresses, err := httpClient.FetchURIs(playlistURL)
	testutil.Must(t, err)
	return addresses
}

// moveURL returns address with the scheme and host of node.
func moveURL(t *testing.T, address string, node *localcluster.Node) string {
	t.Helper()
	parsed, err := url.Parse(address)
	testutil.Must(t, err)
	return node.URL + parsed.RequestURI()
}
