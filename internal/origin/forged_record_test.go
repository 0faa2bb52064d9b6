package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// signSegment returns a segment that the bundle signerName has signed, or an unsigned one if signerName is empty.
func (f *fixture) signSegment(signerName string, epoch segment.Epoch, msn uint64) *segment.Segment {
	sealed := f.sealSegment(epoch, msn, "body from "+signerName)
	if signerName == "" {
		return sealed
	}
	signed, err := sealed.Sign(f.bundles[signerName])
	testutil.Must(f.t, err)
	return signed
}

// startOriginAboveEdge returns an origin that holds head, below which are a failed shield and an edge with the returned store.
func (f *fixture) startOriginAboveEdge(head *segment.Segment) (testOrigin, *cache.Store) {
	target := f.startOrigin("origin-1")
	target.update(func(now time.Time) {
		target.replica.AcceptUpload(replication.UploadHeader{Epoch: head.Epoch}, head, now)
	})
	store := cache.NewStore(target.options.Store.Limits())
	edge, err := peer.Listen(peer.ServerOptions{Address: "127.0.0.1:0", TLS: f.bundles["edge"].ServerTLS(), Store: store, Logger: discardLogger})
	testutil.Must(f.t, err)
	f.t.Cleanup(edge.Close)
	edge.Start(target)
	target.SetNeighbors([]Neighbor{
		// The origin's own address fails the handshake for the name "shield".
		{Neighbor: replica.Neighbor{Name: "shield"}, Address: target.address, TLS: f.bundles[target.name].ClientTLS("shield")},
		{Neighbor: replica.Neighbor{Name: "edge"}, IntermediateTierCount: 1, Address: edge.Addr().String(), TLS: f.bundles[target.name].ClientTLS("edge")},
	})
	return target, store
}

func (f *fixture) forceGrant(target testOrigin) replication.ClaimResponse {
	grant := target.decideClaim(f.t.Context(), "final", replication.Claim{Epoch: standbyEpoch, IsForced: true})
	if grant.Refusal != "" {
		f.t.Fatalf("expected a grant, got %q", grant.Refusal)
	}
	return grant
}

func TestOriginCopiesNoRecordThatAnEdgeHasSealed(t *testing.T) {
	t.Parallel()
	for name, signerNames := range map[string][]string{
		"unsigned": {""}, "signed by the edge": {"edge"}, "signed by the publisher": {"publisher"}, "below a genuine record": {"edge", "publisher"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			target, store := f.startOriginAboveEdge(f.signSegment("publisher", writerEpoch, 10))
			var offered []*segment.Segment
			for index, signerName := range signerNames {
				offered = append(offered, f.signSegment(signerName, writerEpoch, 11+uint64(index)))
				store.Insert(offered[index])
			}
			f.forceGrant(target)
			for index, record := range offered {
				isCopied := target.options.Store.Rendition("final", "720p").Find(record.MSN, record.FileName()) != nil
				if expected := signerNames[index] == "publisher"; isCopied != expected {
					t.Errorf("MSN %d, signed by %q: copied is %t, expected %t", record.MSN, signerNames[index], isCopied, expected)
				}
			}
		})
	}
}

func TestOriginCopiesNoPartThatAnEdgeHasSealed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	record := f.sealSegment(writerEpoch, 10, "").Record
	record.PartTarget = time.Second
	head, err := segment.Seal(record, nil)
	testutil.Must(t, err)
	target, store := f.startOriginAboveEdge(head)
	store.Insert(head)
	record.MSN++
	for index, signerName := range []string{"publisher", "edge"} {
		part, err := segment.SealPart(segment.PartRecord{Record: record, Index: index}, []byte("part"))
		testutil.Must(t, err)
		part, err = part.Sign(f.bundles[signerName])
		testutil.Must(t, err)
		store.InsertPart(part)
	}
	if actual := len(f.forceGrant(target).OpenSegments["720p"]); actual != 1 {
		t.Errorf("the grant has %d open parts, expected only the one that the publisher signed", actual)
	}
}

func TestOnlyAProvenPositionOfAnEdgeRaisesTheProgress(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	target, store := f.startOriginAboveEdge(f.signSegment("publisher", writerEpoch, 10))
	// The proof of MSN 20 is genuine. The newest record, which the summary reports, is not.
	store.Insert(f.signSegment("publisher", writerEpoch, 20))
	store.Insert(f.signSegment("edge", standbyEpoch, 30))
	store.Rendition("final", "720p").SkipTo(30)
	link := peer.OpenLink(peer.LinkOptions{Address: target.address, TLS: f.bundles["edge"].ClientTLS(target.name), BuildReport: func() peer.Report {
		return peer.Report{Summaries: []peer.Summary{{Name: "edge", ReportedAt: time.Now(), Positions: peer.BuildPositions(store)}}}
	}})
	defer link.Close()
	var progress replication.Progress
	f.waitUntil("the progress has risen", func() bool {
		target.update(func(time.Time) { progress = target.replica.BuildInventory("final").Progress })
		return progress.Current.MSN > 10
	})
	if target.askProofs(target.listNeighbors(1)[0], "final") == nil {
		t.Error("expected an error for the edge's own signature")
	}
	target.update(func(time.Time) { progress = target.replica.BuildInventory("final").Progress })
	if progress.Epoch != writerEpoch || progress.Current.MSN != 20 {
		t.Errorf("the progress is MSN %d of epoch %s, expected MSN 20 of epoch %s", progress.Current.MSN, progress.Epoch, writerEpoch)
	}
}
