package session

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// A reload that follows a very fast download looks like one that was sent beside it.
func TestWaitForTheNextSegmentIsNoSlowDownload(t *testing.T) {
	const byteRate, viewerCount = 500_000, 60
	d := newDriver(admission.Limits{IsMeasured: true, MaxViewers: 100, ReserveRatio: 1})
	var sessions []*Session
	for range viewerCount {
		sessions = append(sessions, d.join(byteRate))
	}
	for second := range 20 {
		media := d.describeMedia(byteRate)
		for index, session := range sessions {
			endedAt := d.now.Add(time.Millisecond)
			if index%10 == second {
				endedAt = d.now.Add(2 * timingError) // This shows that the player reloads after its downloads.
			}
			d.reload(session, byteRate)
			session.RequestSegment(media, byteRate, 100*time.Microsecond, d.now)
			session.RecordDelivery(Delivery{IsComplete: true, ByteCount: byteRate, ReadyAt: d.now, StartedAt: d.now, WrittenAt: endedAt, EndedAt: endedAt})
			session.HoldPlaylist(media, endedAt.Add(3*time.Second), endedAt)
		}
		d.advance(time.Second)
		if status := d.GetStatus(); status.JoinRoom != 100-viewerCount {
			t.Fatalf("second %d: expected room for %d joins, got %+v", second, 100-viewerCount, status)
		}
	}
}
