package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestNextTierDecidesIfOneOfTwoShieldsLacksTheWritersSegments(t *testing.T) {
	t.Parallel()
	const heldMSN, announcedMSN = 10, 14
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	f.expireLease(target)
	target.update(func(now time.Time) {
		target.replica.ObservePosition("final", writerEpoch, *replication.Entry{MSN: announcedMSN}.GetPosition("720p"), now)
	})
	startRelay := func(name string, tierCount int, msn uint64) Neighbor {
		store := cache.NewStore(target.options.Store.Limits())
		store.Insert(f.sealSegment(writerEpoch, msn, "body"))
		server, err := peer.Listen(peer.ServerOptions{Address: "127.0.0.1:0", TLS: f.bundles["shield"].ServerTLS(), Store: store, Logger: discardLogger})
		testutil.Must(t, err)
		t.Cleanup(server.Close)
		server.Start(target)
		return Neighbor{replica.Neighbor{Name: name}, tierCount, server.Addr().String(), f.bundles[target.name].ClientTLS("shield")}
	}
	shields := []Neighbor{startRelay("shield-1", 0, announcedMSN), startRelay("shield-2", 0, heldMSN)}
	for edgeMSN, expected := range map[uint64]bool{heldMSN: true, announcedMSN: false} {
		target.SetNeighbors(append([]Neighbor{startRelay("edge-1", 1, heldMSN), startRelay("edge-2", 1, edgeMSN)}, shields...))
		if actual := target.checkWriterUnreachable(t.Context(), "final", replication.Claim{Epoch: standbyEpoch, AcceptsSkips: true}); actual != expected {
			t.Errorf("the second edge ends at MSN %d: the writer is unreachable: %t, expected %t", edgeMSN, actual, expected)
		}
	}
}
