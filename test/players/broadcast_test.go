package players

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

const (
	// startTimeout bounds every start, with room for a machine of two busy cores.
	startTimeout = 45 * time.Second
	// minimumListedSegmentCount is what every player needs in order to start.
	minimumListedSegmentCount = 4
)

// broadcastOptions configures startBroadcast.
type broadcastOptions struct {
	// sizes defaults to one origin and two edges.
	sizes  config.TierSizes
	format streamFormat
	// sharesHostName leaves both edges on 127.0.0.1, which disables content steering.
	sharesHostName bool
	usesTLS        bool
	// hasWatchdog keeps the edges supervised. Without it a paused edge stays silent, as a lost machine does.
	hasWatchdog bool
	// joinQuery, with its question mark, is appended to every join.
	joinQuery string
	// zoneLink, if not nil, leads to the nodes of one zone.
	zoneLink *networktest.ZoneLink
	// rack, if not nil, has the edges' machines.
	rack *networktest.Rack
	// configure, if not nil, edits the cluster file.
	configure func(*config.Cluster)
	// startSource, if not nil, replaces the test encoder.
	startSource func(ingestURL string)
}

// broadcast is a running cluster with one live stream. Viewers join at home.
type broadcast struct {
	cluster      *localcluster.Cluster
	home, backup *localcluster.Node
	ingestURL    string
	joinQuery    string
	format       streamFormat
	stopEncoder  func(os.Signal)
	client       hlsclient.Client

	mutex sync.Mutex
	// publishTimes holds the time at which the origin first listed each segment.
	publishTimes map[segmentID]time.Time
}

// startBroadcast returns once the stream is playable.
func startBroadcast(t *testing.T, options broadcastOptions) *broadcast {
	t.Helper()
	if options.sizes == (config.TierSizes{}) {
		options.sizes = config.TierSizes{Origins: 1, Edges: 2}
	}
	certificate := testutil.WriteCertificate(t)
	startCluster := options.zoneLink.StartCluster
	if options.rack != nil {
		startCluster = options.rack.StartCluster
	}
	testCluster := startCluster(t, localcluster.Options{Sizes: options.sizes, Configure: func(settings *config.Cluster) {
		// The edges share their cores with the browsers and would measure that load as their own.
		settings.Viewer.MeasureSaturation = false
		scheme := "http://"
		if options.usesTLS {
			scheme = "https://"
			settings.Viewer.TLSCert, settings.Viewer.TLSKey = certificate.CertPath, certificate.KeyPath
		}
		if lastEdge := &settings.Nodes[len(settings.Nodes)-1]; !options.sharesHostName {
			lastEdge.URL = scheme + strings.Replace(lastEdge.Listen, "127.0.0.1", "localhost", 1)
		}
		if options.configure != nil {
			options.configure(settings)
		}
	}})
	for _, edge := range testCluster.ListNodes(config.TierEdge) {
		if !options.hasWatchdog {
			cluster.RestartUnsupervised(t, edge.Process)
		}
	}
	live := &broadcast{
		cluster:      testCluster,
		home:         testCluster.GetNode("edge-1"),
		backup:       testCluster.GetNode("edge-2"),
		ingestURL:    cluster.StartPublisher(t, testCluster).GetIngestURL(streamName),
		format:       options.format,
		joinQuery:    options.joinQuery,
		client:       hlsclient.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: certificate.Roots}}},
		publishTimes: map[segmentID]time.Time{},
	}
	if options.startSource != nil {
		options.startSource(live.ingestURL)
	} else {
		live.startEncoder(t)
	}

	mediaPlaylistURL := live.waitForPlaylistURL(t, testCluster.GetNode("origin-1"))
	go live.recordPublishTimes(t.Context(), mediaPlaylistURL)
	live.waitForSegments(t, minimumListedSegmentCount)
	if options.format.hasSeparateAudio {
		go live.recordPublishTimes(t.Context(), strings.Replace(mediaPlaylistURL, "/180p/", "/"+audioRendition+"/", 1))
	}
	return live
}

// waitForPlaylistURL joins at node and returns the URL of the first variant.
func (b *broadcast) waitForPlaylistURL(t *testing.T, node *localcluster.Node) string {
	t.Helper()
	var variantURLs []string
	testutil.WaitUntil(t, startTimeout, func() (err error) {
		variantURLs, err = b.client.FetchURIs(node.GetJoinURL(streamName) + b.joinQuery)
		return err
	})
	return variantURLs[0]
}

func (b *broadcast) readListing(t *testing.T, playlistURL string) *mediaListing {
	t.Helper()
	response, err := b.client.FetchResponse(playlistURL)
	testutil.Must(t, err)
	return parseMediaListing(string(response.Body), response.URL)
}

func (b *broadcast) waitForSegments(t *testing.T, expectedCount int) {
	t.Helper()
	testutil.WaitUntil(t, startTimeout, func() error {
		if count := len(b.getPublishTimes(time.Time{}, time.Now())); count < expectedCount {
			return fmt.Errorf("the origin lists %d segments, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (b *broadcast) startEncoder(t *testing.T) {
	t.Helper()
	var muxerArguments []string
	if b.format.isEncrypted {
		muxerArguments = pushEncryptionKey(t, b.ingestURL)
	}
	b.stopEncoder = startEncoder(t, buildEncoderArguments(b.format, b.ingestURL+"/%v.m3u8", muxerArguments))
}

func (b *broadcast) getJoinURL() string { return b.home.GetJoinURL(streamName) + b.joinQuery }

// recordPublishTimes polls the origin's playlist until ctx ends. A failed poll
// is repeated; requireDelivery fails if too few segments were recorded.
func (b *broadcast) recordPublishTimes(ctx context.Context, mediaPlaylistURL string) {
	for ; ctx.Err() == nil; time.Sleep(25 * time.Millisecond) {
		segmentURLs, _ := b.client.FetchURIs(mediaPlaylistURL)
		b.mutex.Lock()
		for _, segmentURL := range segmentURLs {
			if id, ok := parseSegmentID(segmentURL); ok && b.publishTimes[id].IsZero() {
				b.publishTimes[id] = time.Now()
			}
		}
		b.mutex.Unlock()
	}
}

// getPublishTimes returns the segments that were published between from and to.
func (b *broadcast) getPublishTimes(from, to time.Time) map[segmentID]time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	times := maps.Clone(b.publishTimes)
	maps.DeleteFunc(times, func(_ segmentID, published time.Time) bool { return published.Before(from) || published.After(to) })
	return times
}
