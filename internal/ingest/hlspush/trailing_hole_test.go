package hlspush

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestTrailingAudioWithAHoleSharesTheDiscontinuityOfARestart(t *testing.T) {
	const lag, outageStart, outageEnd = 3, 8, 10
	e := newFixture(t).startEncoder("", 0, "a", "audio")
	for e.next < outageEnd+8 {
		if e.next == outageEnd {
			e.restartPublisher()
		}
		e.runRound(func(rendition string, number int) {
			if rendition == "audio" {
				number -= lag
			}
			if number >= 0 && (e.next < outageStart || e.next >= outageEnd) {
				e.putBoth(rendition, number)
			}
		})
	}
	video, audio := e.findPublished("a", "a7"), e.findPublished("audio", "audio7")
	if skew := audio.ProgramDateTime.Sub(video.ProgramDateTime); skew.Abs() > 100*time.Millisecond {
		t.Fatalf("expected equal dates for segment 7, got a skew of %v", skew)
	}
	var violation error
	if audio.DiscontinuitySequence != video.DiscontinuitySequence {
		violation = fmt.Errorf("segment 7 precedes the discontinuity in %q, and follows it in %q", e.describe("a"), e.describe("audio"))
	}
	testutil.ExpectFailure(t, "K7", violation)
}
