package origin

import (
	"testing"

	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestStandbyLearnsTheEndThatALostWriterHasReported(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	origin := f.openOrigin("origin-1")
	writer, err := spool.Open(spool.Options{
		Directory: t.TempDir(), Origins: f.listTargets(origin), Logger: discardLogger,
		BuildReport: func() protocol.Report { return protocol.Report{EndingStreams: []string{"final"}} },
	})
	testutil.Must(t, err)
	t.Cleanup(writer.Close)
	grant := f.waitForGrant(writer)
	testutil.Must(t, writer.Publish(f.sealSegment(grant.Epoch, grant.MinimumMSN, "body")))
	f.waitUntil("the origin has the writer's report of the end", func() bool {
		origin.mu.Lock()
		defer origin.mu.Unlock()
		return len(origin.replica.ListEndingStreams()) == 1
	})
	writer.Close()
	standby := f.openClient(t.TempDir(), origin)
	f.waitUntil("the standby knows of the end", func() bool { return standby.WatchOrigins("final").HasWriterEnded })
}
