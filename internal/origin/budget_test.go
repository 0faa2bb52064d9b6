package origin

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPublisherThatLosesTheRaceForTheBudgetReportsAndRefuses(t *testing.T) {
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
	refused, err := segment.Seal(record, []byte(body))
	testutil.Must(t, errors.Join(err, loser.ReserveBytes(budget.Describe(refused))))

	winnerGrant := f.waitForGrant(winner)
	stored := f.sealSegment(winnerGrant.Epoch, winnerGrant.MinimumMSN, body)
	testutil.Must(t, winner.Publish(stored))
	f.waitUntil("the first stream is published", func() bool { return winner.Status()["final"].Renditions["720p"].PublishedMSN != nil })
	testutil.Must(t, loser.Publish(refused))

	f.waitUntil("the loss is reported", func() bool { return len(losses) > 0 })
	if actual := <-losses; !strings.Contains(actual, fmt.Sprint("MSN ", refused.MSN, " of rendition 720p")) || !strings.Contains(actual, "window.max_bytes") {
		t.Errorf("expected a report with MSN %d and window.max_bytes, got %q", refused.MSN, actual)
	}
	f.waitUntil("the next segment is refused", func() bool { return errors.Is(loser.CheckBytes(budget.Describe(refused)), budget.ErrExceeded) })
}
