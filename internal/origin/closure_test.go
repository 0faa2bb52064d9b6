package origin

import (
	"bytes"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestOriginsCloseTheOpenSegmentWithoutSendingItToTheStandby(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	origins := []testOrigin{f.openOrigin("origin-1"), f.openOrigin("origin-2")}
	f.connectOrigins(origins[0], origins[1])
	previous := f.openClient(t.TempDir(), origins...)
	grant := f.waitForGrant(previous)
	head := f.sealSegment(grant.Epoch, grant.MinimumMSN, "body")
	testutil.Must(t, previous.Publish(head))
	f.waitForSaved(previous, head.MSN)
	record := head.Record
	record.MSN, record.PartTarget = head.MSN+1, time.Second
	part, err := segment.SealPart(segment.PartRecord{Record: record}, bytes.Repeat([]byte("x"), 1<<16))
	testutil.Must(t, err)
	testutil.Must(t, previous.PublishParts([]*segment.Part{part}, false))
	for _, target := range origins {
		f.waitUntil(target.name+" holds the part", func() bool { return len(target.replica.GetOpenSegment("final", "720p")) == 1 })
	}

	standby := f.openClient(t.TempDir(), origins...)
	testutil.Must(t, standby.Takeover(t.Context(), "final"))
	expected, err := segment.OpenSegment{part}.Assemble(f.waitForGrant(standby).Epoch)
	testutil.Must(t, err)
	for _, target := range origins {
		f.waitForHead(target, expected)
	}
	if spooled := standby.Status()["final"].Renditions; len(spooled) > 0 {
		t.Errorf("expected the standby to receive no body, but its spool has %v", spooled)
	}
}
