package parts

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

const (
	timeout  = 30 * time.Second
	cdnToken = "token of the cache"
)

// broadcast is a cluster with one encoder, and a viewer of parts on each edge.
type broadcast struct {
	*localcluster.Cluster
	t            *testing.T
	publisher    *localcluster.Publisher
	viewers      []*viewer
	segmentNames sync.Map
}

// startTree starts a broadcast without viewers.
func startTree(t *testing.T, sizes config.TierSizes, latency config.Latency) *broadcast {
	b := &broadcast{t: t, Cluster: cluster.Start(t, localcluster.Options{Sizes: sizes, Configure: func(settings *config.Cluster) {
		settings.Streams = []config.Stream{{Name: streamName, Prewarm: true, Latency: latency}}
		settings.CDN.TokenSHA256 = []string{config.HashIngestToken(cdnToken)}
	}})}
	b.publisher = cluster.StartPublisher(t, b.Cluster)
	startEncoder(t, "primary", b.publisher.GetIngestURL(streamName))
	return b
}

func startBroadcast(t *testing.T, sizes config.TierSizes, latency config.Latency) *broadcast {
	b := startTree(t, sizes, latency)
	for _, edge := range b.ListNodes(config.TierEdge) {
		b.addViewer(joinStream(t, edge.GetJoinURL(streamName)+"?latency=low")[0])
	}
	b.waitForHints(2 * partsPerSegment)
	return b
}

func (b *broadcast) addViewer(playlistURL string) {
	b.viewers = append(b.viewers, startViewer(b.t, playlistURL, &b.segmentNames))
}

func (b *broadcast) waitUntil(description string, isDone func() bool) {
	b.t.Helper()
	testutil.WaitUntil(b.t, timeout, func() error {
		if b.t.Failed() {
			b.t.FailNow()
		}
		if !isDone() {
			return errors.New("expected " + description)
		}
		return nil
	})
}

// waitForHints waits until every viewer has received count more parts through preload hints.
func (b *broadcast) waitForHints(count int64) {
	b.t.Helper()
	var expectedCounts []int64
	for _, v := range b.viewers {
		expectedCounts = append(expectedCounts, v.hintCount.Load()+count)
	}
	for index, v := range b.viewers {
		b.waitUntil(fmt.Sprintf("%d more parts at %s", count, v.playlistURL), func() bool { return v.hintCount.Load() >= expectedCounts[index] })
	}
}

func (b *broadcast) waitForOpenSegment() {
	b.t.Helper()
	b.waitUntil("a segment with one listed part", func() bool { return b.viewers[0].openPartCount.Load() == 1 })
}

func (b *broadcast) findParent(child *localcluster.Node) *localcluster.Node {
	name, err := child.ReadParent(b.t.Context())
	testutil.Must(b.t, err)
	return b.GetNode(name)
}

func TestPartsCrossEachLinkOnceAndSurviveParentFailures(t *testing.T) {
	b := startBroadcast(t, config.TierSizes{Origins: 2, Shields: 2, Regionals: 2, Edges: 2}, config.LatencyNormal)
	edge := b.GetNode("edge-1")
	readBytesPerSegment := func() (byteCount, segmentCount float64) {
		for _, node := range b.ListNodes() {
			metrics, err := node.ReadMetrics(t.Context())
			testutil.Must(t, err)
			byteCount, segmentCount = byteCount+metrics.Sum("segrelay_peer_segment_bytes_sent_total"), segmentCount+metrics.Sum("segrelay_peer_segments_sent_total")
		}
		return byteCount, segmentCount
	}
	b.waitForHints(3 * partsPerSegment)
	// Of at least five segments on each link, one more may be open. Sending parts and segments would double the bytes.
	if byteCount, segmentCount := readBytesPerSegment(); byteCount > 1.3*segmentCount*partsPerSegment*partSize {
		t.Errorf("the nodes sent %.0f bytes for %.0f segments of %d bytes", byteCount, segmentCount, partsPerSegment*partSize)
	}

	regional := b.findParent(edge)
	shield := b.findParent(regional)
	origin := b.findParent(shield)
	b.waitForOpenSegment()
	regional.Kill()
	testutil.Must(t, shield.Pause())
	origin.Kill()
	b.waitForHints(3 * partsPerSegment)
	for _, v := range b.viewers {
		if v.shortCount.Load() > 0 || v.discontinuityCount.Load() > 0 {
			t.Errorf("expected no short segment and no discontinuity, got %d and %d", v.shortCount.Load(), v.discontinuityCount.Load())
		}
	}
}

func TestNewWriterClosesTheOpenSegment(t *testing.T) {
	b := startBroadcast(t, config.TierSizes{Origins: 2, Edges: 2}, config.LatencyNormal)
	interruptSegment := func(interrupt func()) {
		t.Helper()
		previousCount := b.viewers[0].discontinuityCount.Load()
		b.waitForOpenSegment()
		interrupt()
		b.waitUntil("a discontinuity", func() bool { return b.viewers[0].discontinuityCount.Load() > previousCount })
		b.waitForHints(partsPerSegment)
		// An edge closes a segment itself if the writer's lacks a part. The origin would then list another file.
		text, err := newClient(t).FetchBody(joinStream(t, b.GetNode("origin-1").GetJoinURL(streamName))[0])
		testutil.Must(t, err)
		listed, _, err := playlist.Parse(text)
		testutil.Must(t, err)
		for _, entry := range listed.Entries {
			if name, isPlayed := b.segmentNames.Load(entry.MSN); isPlayed && name != entry.URI {
				t.Fatalf("the origin lists %s, and the viewers played %s", entry.URI, name)
			}
		}
	}
	interruptSegment(func() { cluster.Restart(t, b.publisher.Process) })

	standby := cluster.StartPublisher(t, b.Cluster)
	startEncoder(t, "standby", standby.GetIngestURL(streamName))
	b.waitForHints(2 * partsPerSegment)
	interruptSegment(b.publisher.Kill)
	if b.viewers[0].shortCount.Load() == 0 {
		t.Error("expected a segment that was closed with its listed parts")
	}
}

func TestLatencyIsKeptOnEveryPath(t *testing.T) {
	b := startBroadcast(t, config.TierSizes{Origins: 1, Edges: 2}, config.LatencyLow)
	edge := b.GetNode("edge-1")
	for _, path := range []string{"/live/final/master.m3u8", "/join/final.m3u8", "/cdn/final/master.m3u8"} {
		for query, expectsParts := range map[string]bool{"": true, "?latency=low": true, "?latency=normal": false} {
			for _, playlistURL := range joinStream(t, edge.URL+path+query) {
				text, err := newClient(t).FetchBody(playlistURL)
				testutil.Must(t, err)
				for _, tag := range []string{"PART-HOLD-BACK=1.25\n", "PART-TARGET=0.2\n", "#EXT-X-PART:", "#EXT-X-PRELOAD-HINT:", "#EXT-X-RENDITION-REPORT:"} {
					if strings.Contains(string(text), tag) != expectsParts {
						t.Fatalf("%s%s: expected the presence of %q to be %t:\n%s", path, query, tag, expectsParts, text)
					}
				}
			}
		}
	}
	b.addViewer(joinStream(t, edge.URL+"/cdn/final/master.m3u8")[0])
	b.addViewer(joinStream(t, edge.GetJoinURL(streamName))[len(renditions)]) // The first backup variant.
	b.waitForHints(partsPerSegment)
}
