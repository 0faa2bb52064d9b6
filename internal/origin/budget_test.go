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

func TestPublisherThatLosesTheRaceForTheBudgetPublishesOneSegmentAndThenRefuses(t *testing.T) {
	f, body := newFixture(t), strings.Repeat("x", 1000)
	f.windowBytes = 40 * int64(len(body)) // One stream reserves 31 segments.
	target, losses := f.openOrigin("origin-1"), make(chan string, 10)
	winner := f.openClient(t.TempDir(), target)
	loser, err := spool.Open(spool.Options{
		Directory: t.TempDir(), Origins: f.listTargets(target), Logger: discardLogger, WindowBytes: f.windowBytes,
		ReportLoss: func(_, message string) { losses <- message },
	})
	testutil.Must(t, err)
	defer loser.Close()
	var grant spool.Grant
	f.waitUntil("stream other is granted", func() (isGranted bool) {
		grant, isGranted = loser.Claim("other")
		return isGranted
	})
	record := f.sealSegment(grant.Epoch, grant.MinimumMSN, "").Record
	record.Stream = "other"
	excess, err := segment.Seal(record, []byte(body))
	testutil.Must(t, errors.Join(err, loser.ReserveBytes(budget.Describe(excess))))

	winnerGrant := f.waitForGrant(winner)
	stored := f.sealSegment(winnerGrant.Epoch, winnerGrant.MinimumMSN, body)
	testutil.Must(t, winner.Publish(stored))
	f.waitUntil("the first stream is published", func() bool { return winner.Status()["final"].Renditions["720p"].PublishedMSN != nil })
	testutil.Must(t, loser.Publish(excess))

	f.waitUntil("the second stream is published", func() bool { return loser.Status()["other"].Renditions["720p"].PublishedMSN != nil })
	if len(losses) > 0 {
		t.Errorf("expected no loss, got %q", <-losses)
	}
	f.waitUntil("the next segment is refused", func() bool { return errors.Is(loser.CheckBytes(budget.Describe(excess)), budget.ErrExceeded) })
}
