package origin

import (
	"errors"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRenditionKeepsItsReservationAfterASegmentAboveTheBudget(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.windowBytes = 40_000 // A rendition reserves 31 segments: 1,000 bytes for the winner, and twice 100 but not 200 and 100 for the loser.
	target := f.openOrigin("origin-1")
	winner := f.openClient(t.TempDir(), target)
	loser, err := spool.Open(spool.Options{Directory: t.TempDir(), Origins: f.listTargets(target), Logger: discardLogger, WindowBytes: f.windowBytes})
	testutil.Must(t, err)
	defer loser.Close()
	var grant spool.Grant
	f.waitUntil("stream other is granted", func() (isGranted bool) {
		grant, isGranted = loser.Claim("other")
		return isGranted
	})
	reserveSegment := func(rendition string, msn uint64, size int) *segment.Segment {
		record := f.sealSegment(grant.Epoch, msn, "").Record
		record.Stream, record.Rendition = "other", rendition
		sealed, err := segment.Seal(record, []byte(strings.Repeat("x", size)))
		testutil.Must(t, errors.Join(err, loser.ReserveBytes(budget.Describe(sealed))))
		return sealed
	}
	usual := reserveSegment("720p", grant.MinimumMSN, 100)
	for _, sealed := range []*segment.Segment{usual, reserveSegment("1080p", grant.MinimumMSN, 100)} {
		testutil.Must(t, loser.Publish(sealed))
		f.waitUntil("the segment is published", func() bool { return loser.Status()["other"].Renditions[sealed.Rendition].PublishedMSN != nil })
	}
	excess := reserveSegment("720p", grant.MinimumMSN+1, 200)
	reserveSegment("1080p", grant.MinimumMSN+1, 200)

	winnerGrant := f.waitForGrant(winner)
	testutil.Must(t, winner.Publish(f.sealSegment(winnerGrant.Epoch, winnerGrant.MinimumMSN, strings.Repeat("x", 1000))))
	f.waitUntil("the first stream is published", func() bool { return winner.Status()["final"].Renditions["720p"].PublishedMSN != nil })
	testutil.Must(t, loser.Publish(excess))

	f.waitUntil("the larger size is refused", func() bool { return errors.Is(loser.CheckBytes(budget.Describe(excess)), budget.ErrExceeded) })
	testutil.Must(t, loser.CheckBytes(budget.Describe(usual)))
}
