package origin

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestOnlyOneStreamGetsBytesThatTheOriginsReservedForDifferentStreams(t *testing.T) {
	t.Parallel()
	f, epoch := newFixture(t), segment.Epoch{Counter: 1, Publisher: "a.1"}
	f.windowBytes = 70_000 // Two windows of segments of 1,000 bytes fit.
	origins := []testOrigin{f.openOrigin("origin-1"), f.openOrigin("origin-2")}
	for index, names := range [][]string{{"west", "north", "south"}, {"west", "south", "north"}} {
		for _, name := range names {
			sealed := replicationtest.SealRecord(segment.Record{Stream: name, Rendition: "720p", Epoch: epoch, MSN: 1, TargetDuration: 1})
			origins[index].update(func(now time.Time) {
				origins[index].replica.AcceptUpload(replication.UploadHeader{Epoch: epoch}, sealed, now)
			})
		}
	}
	client, err := spool.Open(spool.Options{Directory: t.TempDir(), Origins: f.listTargets(origins...), WindowBytes: f.windowBytes, Logger: discardLogger})
	testutil.Must(t, err)
	t.Cleanup(client.Close)
	f.waitUntil("both origins have answered a report", func() bool { return client.Origins()[0].Reachable && client.Origins()[1].Reachable })
	for name, expected := range map[string]error{"west": nil, "north": nil, "south": budget.ErrExceeded} {
		if err := client.CheckBytes(budget.Segment{Stream: name, Rendition: "720p", Size: 1000}); !errors.Is(err, expected) {
			t.Errorf("stream %s: expected the error %v, got %v", name, expected, err)
		}
	}
}
