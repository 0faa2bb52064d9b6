package durability

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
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
	slow := b.cluster.AddPublisher()
	testutil.Must(t, b.cluster.OverrideConfig(slow.Process, func(settings *config.Cluster) {
		for index, node := range settings.Nodes {
			settings.Nodes[index].PeerAddress = startThrottlingProxy(t, node.PeerListen, &bytesPerSecond)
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

// startThrottlingProxy returns an address that forwards to target. bytesPerSecond, unless 0, limits what each
// connection sends to target.
func startThrottlingProxy(t *testing.T, target string, bytesPerSecond *atomic.Int64) string {
	return testutil.StartProxy(t, target, func(client, server net.Conn) {
		defer client.Close()
		defer server.Close()
		go func() {
			defer client.Close()
			_, _ = io.Copy(client, server)
		}()
		buffer := make([]byte, 16<<10)
		for {
			byteCount, err := client.Read(buffer)
			if rate := bytesPerSecond.Load(); rate > 0 {
				time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(rate))
			}
			if _, writeErr := server.Write(buffer[:byteCount]); err != nil || writeErr != nil {
				return
			}
		}
	})
}
