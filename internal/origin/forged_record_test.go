package origin

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestOriginCopiesNoRecordThatAnEdgeHasSealed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	target.update(func(now time.Time) {
		target.replica.AcceptUpload(replication.UploadHeader{Epoch: writerEpoch}, f.sealSegment(writerEpoch, 10, "body"), now)
	})
	store, forged := cache.NewStore(target.options.Store.Limits()), f.sealSegment(writerEpoch, 11, "no publisher has sent this")
	store.Insert(forged)
	edge, err := peer.Listen(peer.ServerOptions{Address: "127.0.0.1:0", TLS: f.bundles["edge"].ServerTLS(), Store: store, Logger: discardLogger})
	testutil.Must(t, err)
	t.Cleanup(edge.Close)
	edge.Start(target)
	target.SetNeighbors([]Neighbor{
		// The origin's own address fails the handshake for the name "shield".
		{Neighbor: replica.Neighbor{Name: "shield"}, Address: target.address, TLS: f.bundles[target.name].ClientTLS("shield")},
		{Neighbor: replica.Neighbor{Name: "edge"}, IntermediateTierCount: 1, Address: edge.Addr().String(), TLS: f.bundles[target.name].ClientTLS("edge")},
	})
	if refusal := target.decideClaim(t.Context(), "final", replication.Claim{Epoch: standbyEpoch, IsForced: true}).Refusal; refusal != "" {
		t.Fatalf("expected a grant, got %q", refusal)
	}
	var violation error
	if target.options.Store.Rendition("final", "720p").Find(forged.MSN, forged.FileName()) != nil {
		violation = errors.New("the origin relays a record that only an edge has vouched for")
	}
	testutil.ExpectFailure(t, "K15", violation)
}
