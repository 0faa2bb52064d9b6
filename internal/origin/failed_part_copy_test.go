package origin

import (
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestGrantCoversThePartsOfAHolderThatFailsAfterTheSurvey(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	target, record := f.startOrigin("origin-1"), f.sealSegment(writerEpoch, 10, "").Record
	record.PartTarget = time.Second
	head, err := segment.Seal(record, nil)
	testutil.Must(t, err)
	record.MSN++
	part, err := segment.SealPart(segment.PartRecord{Record: record}, []byte("part"))
	testutil.Must(t, err)
	target.update(func(now time.Time) {
		target.replica.AcceptUpload(replication.UploadHeader{Epoch: writerEpoch}, head, now)
	})

	store := cache.NewStore(target.options.Store.Limits())
	if store.Insert(head); !store.InsertPart(part) {
		t.Fatal("expected the peer to hold the part")
	}
	holder, err := peer.Listen(peer.ServerOptions{Address: "127.0.0.1:0", TLS: f.bundles["origin-2"].ServerTLS(), Store: store, Logger: discardLogger})
	testutil.Must(t, err)
	t.Cleanup(holder.Close)
	origins := []credentials.Role{credentials.RoleOrigin}
	holder.Handle("POST "+peerConsentPath+"{stream}", origins, func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, replication.ClaimResponse{HasSeenLiveWriter: true})
	})
	for _, path := range []string{"/v1/heads/final", "/v1/parts/final"} {
		holder.Handle("GET "+path, origins, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	}
	holder.Start(target)
	target.SetNeighbors([]Neighbor{{replica.Neighbor{Name: "origin-2", IsOrigin: true}, 0, holder.Addr().String(), f.bundles[target.name].ClientTLS("origin-2")}})

	grant := target.decideClaim(t.Context(), "final", replication.Claim{Epoch: standbyEpoch, IsForced: true, AcceptsSkips: true})
	if grant.Refusal != "" || grant.Skipped == nil || grant.Skipped.MSNs[record.Rendition] < record.MSN {
		t.Errorf("expected a grant above MSN 11, of which the other origin lists a part, got the refusal %q and the skip %v", grant.Refusal, grant.Skipped)
	}
}
