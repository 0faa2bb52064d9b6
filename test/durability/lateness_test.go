package durability

import (
	"errors"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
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

var skippingGrantPattern = regexp.MustCompile(`epoch granted.* epoch=(\S+) .* skips_msns=true`)

// requireGrantedSkip requires that origin-1 has granted an epoch that skips MSNs, and that no playlist in after starts
// further above the last MSN of previousWriter than such epochs skip.
func (b *broadcast) requireGrantedSkip(previousWriter *localcluster.Publisher, after map[string]Playlist) {
	b.t.Helper()
	epochs := map[string]bool{}
	testutil.WaitUntil(b.t, waitTimeout, func() error {
		for _, match := range skippingGrantPattern.FindAllStringSubmatch(b.origin1.ReadLog(), -1) {
			epochs[match[1]] = true
		}
		if len(epochs) == 0 {
			return errors.New("the playlists skip MSNs, but the log of origin-1 has no grant with skips_msns=true")
		}
		return nil
	})
	status, err := FetchStatus(b.t.Context(), previousWriter.URL, streamName)
	testutil.Must(b.t, err)
	var sealedMSN uint64
	for _, rendition := range status.Renditions {
		sealedMSN = max(sealedMSN, getMSNOrZero(rendition.SealedMSN))
	}
	for name, playlist := range after {
		if maxMSN := sealedMSN + uint64(len(epochs))*(WindowLength+cache.MinListedSegments+1); playlist.FirstMSN > maxMSN {
			b.t.Errorf("%s starts at MSN %d, expected at most %d after the previous writer's MSN %d", name, playlist.FirstMSN, maxMSN, sealedMSN)
		}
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
	if injectFault == nil {
		b.waitForDiscontinuities(before, 1)
	} else {
		after := b.waitForUnchangedEntries(before, 1)
		testutil.ExpectIntermittentFailure(t, "N282", findSkip(before, after), func() error {
			b.requireGrantedSkip(slow, after)
			return nil
		})
	}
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
