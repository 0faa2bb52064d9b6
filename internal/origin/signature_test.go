package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestWholeAssembledAndClosedSegmentsAreSigned(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	target := f.openOrigin("origin-1")
	openSigningClient := func() *spool.Client {
		client, err := spool.Open(spool.Options{Directory: t.TempDir(), Origins: f.listTargets(target), Signer: f.bundles["publisher"], Logger: discardLogger})
		testutil.Must(t, err)
		t.Cleanup(client.Close)
		return client
	}
	previous := openSigningClient()
	grant := f.waitForGrant(previous)
	whole := f.sealSegment(grant.Epoch, grant.MinimumMSN, "body")
	testutil.Must(t, previous.Publish(whole))
	record := whole.Record
	for _, isLast := range []bool{true, false} {
		record.MSN, record.PartTarget = record.MSN+1, time.Second
		part, err := segment.SealPart(segment.PartRecord{Record: record}, []byte("part"))
		testutil.Must(t, err)
		testutil.Must(t, previous.PublishParts([]*segment.Part{part}, isLast))
	}
	f.waitUntil("the origin holds the open part", func() bool { return len(target.replica.GetOpenSegment("final", "720p")) == 1 })
	testutil.Must(t, target.replica.GetOpenSegment("final", "720p")[0].VerifySignature(target.options.Verifier))

	standby := openSigningClient()
	testutil.Must(t, standby.Takeover(t.Context(), "final"))
	f.waitForGrant(standby)
	entries := target.options.Store.Rendition("final", "720p").Entries()
	if len(entries) != 3 || len(standby.Status()["final"].Renditions) > 0 {
		t.Fatalf("the origin holds %d segments, expected 3, the last of them closed by the origin", len(entries))
	}
	for _, entry := range entries {
		testutil.Must(t, entry.VerifySignature(target.options.Verifier))
	}
}
