package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestStandbyLearnsWhetherTheStreamIsOpenAndItsWriterLost(t *testing.T) {
	t.Parallel()
	for _, kind := range []segment.Kind{segment.KindMedia, segment.KindEnd} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			origin := f.openOrigin("origin-1")
			writer := f.openClient(t.TempDir(), origin)
			grant := f.waitForGrant(writer)
			sealed := f.sealSegment(grant.Epoch, grant.MinimumMSN, "body")
			testutil.Must(t, writer.Publish(sealed))
			f.waitForHead(origin, sealed)
			standby := f.openClient(t.TempDir(), origin)
			waitForState := func(description string, isOpen, isWriterLost bool) {
				f.waitUntil(description, func() bool {
					state := standby.WatchOrigins("final")
					return state.IsOpen == isOpen && state.IsWriterLost == isWriterLost
				})
			}
			waitForState("the stream is open, and its writer reports", true, false)
			if kind == segment.KindEnd {
				end, err := segment.Seal(segment.Record{Stream: "final", Rendition: "720p", MSN: sealed.MSN + 1, Epoch: grant.Epoch, Kind: kind, TargetDuration: 1}, nil)
				testutil.Must(t, err)
				testutil.Must(t, writer.Publish(end))
				waitForState("the stream has ended", false, false)
				return
			}
			writer.Close()
			f.waitUntil("the writer is lost", func() bool {
				origin.mu.Lock()
				origin.publishers.removeExpired(time.Now().Add(reportExpiry))
				origin.mu.Unlock()
				return standby.WatchOrigins("final").IsWriterLost
			})
		})
	}
}
