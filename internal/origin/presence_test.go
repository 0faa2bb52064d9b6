package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestAddedOriginLearnsThatTheWriterHasLeft(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	replaced, added := f.openOrigin("origin-1"), f.openOrigin("origin-2")
	client := f.openClient(t.TempDir(), replaced)
	client.BeginPresence("final")
	grant := f.waitForGrant(client)
	client.SetOrigins(f.listTargets(added))
	sealed := f.sealSegment(grant.Epoch, grant.MinimumMSN, "body")
	testutil.Must(t, client.Publish(sealed))
	f.waitForHead(added, sealed)
	releasableAt := time.Now().Add(2 * time.Second) // See lease.Lease.Release.
	f.waitUntil("a report has followed the presence on their connection", func() bool {
		added.mu.Lock()
		defer added.mu.Unlock()
		return added.publishers.reports[grant.Epoch.GetPublisherID()].SentAt.After(releasableAt)
	})
	client.SetOrigins(f.listTargets(replaced))
	f.waitUntil("the added origin has released the lease", func() bool {
		added.mu.Lock()
		defer added.mu.Unlock()
		return added.replica.BuildInventory("final").IsReleased
	})
}
