package admission

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

func TestBandwidthLimitHoldsThroughAStillPictureAnOutageAndAPause(t *testing.T) {
	testutil.RunInParallel(t)
	networktest.Run(t, network.Options{}, func(path *network.Path) {
		const maxBandwidth = 10_000_000
		m := startMatch(t, path, environmentOptions{
			bitrateScale: 0.1, bitrateFraction: 0.4, isUnsupervised: true,
			configure: func(settings *config.Cluster) { settings.Viewer.MaxBandwidth = maxBandwidth },
		})
		m.addAudioViewers(testutil.SelectByMode(30, 100))
		m.addViewers(viewer.Options{Viewers: 60, JoinRate: 100, IgnoreRetryAfter: true})
		time.Sleep(3 * time.Second)
		m.encoder.SetBitrateFraction(1)
		m.encoder.Pause()
		time.Sleep(7 * time.Second)
		m.encoder.Resume()
		time.Sleep(3 * time.Second)
		m.pauseEdge(5 * time.Second)
		time.Sleep(5 * time.Second)
		if result := m.summarize(); result.unanswered+result.stalled+result.steppedDown+result.failed > 0 || result.bitsPerSecond > maxBandwidth || result.bitsPerSecond < 0.9*maxBandwidth {
			t.Errorf("expected a demand of 9 to 10 Mbps and no effect but refused joins, got %v", result)
		}
	})
}

func TestEdgeFindsTheLimitOfItsLink(t *testing.T) {
	testutil.RunInParallel(t)
	const viewerCapacity, bitrateScale = 100, 0.1
	const linkRate = viewerCapacity * referenceBitsPerSecond * bitrateScale
	networktest.Run(t, network.Options{Edges: []network.EdgeOptions{{LinkBitsPerSecond: linkRate}}}, func(path *network.Path) {
		m := startMatch(t, path, environmentOptions{bitrateScale: bitrateScale})
		m.addViewers(viewer.Options{Viewers: 3 * viewerCapacity, JoinRate: viewerCapacity / 1.3})
		time.Sleep(12 * time.Second)
		result := m.summarize()
		if t.Logf("result: %v", result); !result.isPromiseKept() || result.bitsPerSecond < 0.65*linkRate {
			t.Error("expected at least 65% of the link in use, and no effect but refused joins")
		}
	})
}
