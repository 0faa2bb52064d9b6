package durability

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

const (
	streamName  = "final"
	waitTimeout = 20 * time.Second
)

// broadcast is two origins, optionally a shield, a publisher and an encoder, each in its own process
// but the encoder.
type broadcast struct {
	t                *testing.T
	cluster          *localcluster.Cluster
	origin1, origin2 *localcluster.Node
	publisher        *localcluster.Publisher
	encoder          *encoder.Encoder
	recording        *Recording
}

func createBroadcast(t *testing.T, shieldCount int) *broadcast {
	t.Parallel()
	testCluster := cluster.Create(t, localcluster.Options{
		Sizes:     config.TierSizes{Origins: 2, Shields: shieldCount},
		Configure: func(settings *config.Cluster) { settings.Streams = []config.Stream{{Name: streamName, Prewarm: true}} },
	})
	return &broadcast{t: t, cluster: testCluster, origin1: testCluster.GetNode("origin-1"), origin2: testCluster.GetNode("origin-2"), recording: NewRecording(streamName)}
}

// startBroadcast returns once a whole window is saved and recorded.
func startBroadcast(t *testing.T, shieldCount int) *broadcast {
	b := createBroadcast(t, shieldCount)
	b.start()
	b.recordSaved(b.origin1)
	return b
}

func (b *broadcast) start() {
	testutil.Must(b.t, b.cluster.StartNodes(b.t.Context()))
	b.publisher = cluster.StartPublisher(b.t, b.cluster)
	b.encoder = b.startEncoder(b.publisher, WindowLength)
}

// startEncoder uses the reference bitrates in long mode, and a twentieth of them otherwise.
func (b *broadcast) startEncoder(publisher *localcluster.Publisher, initialSegments int) *encoder.Encoder {
	options := encoder.Options{URL: publisher.URL + "/ingest", Streams: []string{streamName}, BitrateScale: 0.05, SizeVariation: 0.3, InitialSegments: initialSegments}
	if testutil.IsLongMode() {
		options.BitrateScale = 1
	}
	return loadtest.StartEncoder(b.t, options)
}

// readProgress returns the lowest published and saved MSN among the renditions. Either is 0 while null.
func (b *broadcast) readProgress() (publishedMSN, savedMSN uint64) {
	status, err := FetchStatus(b.t.Context(), b.publisher.URL, streamName)
	testutil.Must(b.t, err)
	if len(status.Renditions) < len(encoder.ReferenceRenditions()) {
		return 0, 0
	}
	publishedMSN, savedMSN = ^uint64(0), ^uint64(0)
	for _, rendition := range status.Renditions {
		publishedMSN, savedMSN = min(publishedMSN, getMSNOrZero(rendition.PublishedMSN)), min(savedMSN, getMSNOrZero(rendition.SavedMSN))
	}
	return publishedMSN, savedMSN
}

func getMSNOrZero(msn *uint64) uint64 {
	if msn == nil {
		return 0
	}
	return *msn
}

// waitForPublished returns the published MSN once it has risen by segmentCount.
func (b *broadcast) waitForPublished(segmentCount uint64) (publishedMSN uint64) {
	b.t.Helper()
	var startMSN uint64
	testutil.WaitUntil(b.t, waitTimeout, func() error {
		if publishedMSN, _ = b.readProgress(); startMSN == 0 {
			startMSN = publishedMSN
		}
		if startMSN == 0 || publishedMSN < startMSN+segmentCount {
			return fmt.Errorf("published MSN is %d, expected %d more than %d", publishedMSN, segmentCount, startMSN)
		}
		return nil
	})
	return publishedMSN
}

// recordSaved records from node until a segment published after the call is saved, and the whole window
// that ends at each rendition's saved MSN is recorded.
func (b *broadcast) recordSaved(node *localcluster.Node) {
	b.t.Helper()
	targetMSN := b.waitForPublished(1)
	testutil.WaitUntil(b.t, waitTimeout, func() error {
		if err := errors.Join(b.recording.RecordStatus(b.t.Context(), b.publisher.URL), b.recording.RecordSegments(b.t.Context(), node.URL)); err != nil {
			return err
		}
		for name, rendition := range b.recording.Renditions {
			if _, hasWindow := rendition.Segments[rendition.SavedMSN+1-WindowLength]; !hasWindow || rendition.SavedMSN < targetMSN {
				return fmt.Errorf("%s: saved MSN is %d with %d recorded segments, expected %d with a whole window", name, rendition.SavedMSN, len(rendition.Segments), targetMSN)
			}
		}
		return nil
	})
}

// stopPublisher records the last saved MSNs and erases the spool, so that no upload can hide a loss.
func (b *broadcast) stopPublisher() {
	testutil.Must(b.t, b.recording.RecordStatus(b.t.Context(), b.publisher.URL))
	testutil.Must(b.t, b.publisher.EraseData())
	b.encoder.Stop()
}

// verifyWindow requires the whole saved window of every rendition from node, at the first attempt.
func (b *broadcast) verifyWindow(node *localcluster.Node) {
	b.t.Helper()
	actual, err := b.recording.Verify(b.t.Context(), node.URL)
	if expected := WindowLength * len(encoder.ReferenceRenditions()); err != nil || actual != expected {
		b.t.Fatalf("%s serves %d saved segments, expected %d: %v", node.Name, actual, expected, err)
	}
}

// verifyDiskAlone kills every process, and requires the saved window from node's disk alone.
func (b *broadcast) verifyDiskAlone(node *localcluster.Node) {
	b.t.Helper()
	for _, process := range b.cluster.ListProcesses() {
		process.Kill()
	}
	cluster.Restart(b.t, node.Process)
	b.verifyWindow(node)
}

// watchWithoutStall runs action while viewers play from node, and requires that they keep every promise.
func (b *broadcast) watchWithoutStall(node *localcluster.Node, action func()) {
	b.t.Helper()
	viewerCount := 10
	if testutil.IsLongMode() {
		viewerCount = 200
	}
	load := loadtest.StartPlaying(b.t, waitTimeout, viewer.Options{URLs: []string{node.GetJoinURL(streamName)}, Viewers: viewerCount})
	action()
	report := load.Stop()
	b.t.Logf("worst delivery delay from %s: %v", node.Name, report.Delay.Max())
	loadtest.RequireNoStall(b.t, report)
}

func isZero(value float64) bool     { return value == 0 }
func isPositive(value float64) bool { return value > 0 }
