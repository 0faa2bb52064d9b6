package durability

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// The writer's links carry 75% of the stream, so its highest MSN never stands still for the silence timeout.
func TestStandbyReplacesAWriterWhoseLinkIsSlow(t *testing.T) {
	t.Parallel()
	t.Run("healthy origins", func(t *testing.T) { checkSlowLinkTakeover(t, nil) })
	for name, injectFault := range originFaults {
		t.Run(name, func(t *testing.T) { checkSlowLinkTakeover(t, injectFault) })
	}
}

// checkSlowLinkTakeover applies injectFault, unless nil, to origin-2 as the link becomes slow.
func checkSlowLinkTakeover(t *testing.T, injectFault func(*localcluster.Process) error) {
	const referenceBytesPerSecond = 11_400_000 / 8
	b := createBroadcast(t, 1)
	testutil.Must(t, b.cluster.StartNodes(t.Context()))
	var bytesPerSecond atomic.Int64
	getCondition := func() networktest.Condition { return networktest.Condition{BytesPerSecond: int(bytesPerSecond.Load())} }
	slow := b.cluster.AddPublisher()
	testutil.Must(t, b.cluster.OverrideConfig(slow.Process, func(settings *config.Cluster) {
		for index, node := range settings.Nodes {
			settings.Nodes[index].PeerAddress = networktest.Proxy{Target: node.PeerListen, GetRequestCondition: getCondition}.Start(t)
		}
	}))
	cluster.Restart(t, slow.Process)
	b.publisher = slow
	b.startEncoder(slow, 3)
	b.waitForPublished(1)
	standby, before := b.startStandby(), b.fetchPlaylists()

	bytesPerSecond.Store(testutil.SelectByMode[int64](referenceBytesPerSecond/20, referenceBytesPerSecond) * 3 / 4)
	if injectFault != nil {
		testutil.Must(t, injectFault(b.origin2.Process))
	}
	slowedAt := time.Now()
	b.waitForDiscontinuities(before, 1)
	t.Logf("the standby's first segment was listed %v after the link became slow", time.Since(slowedAt).Round(time.Millisecond))
	b.waitForRole(slow, "standby")
	b.publisher = standby
	if b.waitForPublished(2); injectFault != nil {
		return
	}

	other, err := FetchPlaylists(t.Context(), b.origin2.URL, streamName)
	testutil.Must(t, err)
	for name, playlist := range b.fetchPlaylists() {
		for msn, expected := range playlist.FileNames {
			if actual, isListed := other[name].FileNames[msn]; isListed && actual != expected {
				t.Errorf("%s MSN %d: origin-1 lists %q and origin-2 lists %q", name, msn, expected, actual)
			}
		}
	}
}
