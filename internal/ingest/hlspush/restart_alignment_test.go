package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestBackloggedPlaylistsKeepTheDatesAlignedAfterALongOutage(t *testing.T) {
	const step, outageStart, backlogStart, outageEnd = 40 * time.Millisecond, 6 * time.Second, 35 * time.Second, 40 * time.Second
	e := newFixture(t).startEncoder("", 0, "a", "audio")
	durations := map[string]time.Duration{"a": time.Second, "audio": 960 * time.Millisecond}
	uploads := [][2]string{{"master.m3u8", e.formatMultivariant()}}
	for elapsed := step; elapsed <= 48*time.Second; elapsed += step { // Both renditions end a segment at 48 s.
		if e.advance(step); elapsed == outageEnd {
			e.restartPublisher()
		}
		for _, rendition := range e.renditions {
			if number := int(elapsed/durations[rendition]) - 1; elapsed%durations[rendition] == 0 && (elapsed < outageStart || elapsed >= backlogStart) {
				uploads = append(uploads, [2]string{e.getSegmentPath(rendition, number), e.formatBody(rendition, number)},
					[2]string{rendition + ".m3u8", strings.ReplaceAll(e.formatPlaylist(rendition, number), "1.000000", fmt.Sprint(durations[rendition].Seconds()))})
			}
		}
		for ; len(uploads) > 0 && (elapsed < outageStart || elapsed >= outageEnd); uploads = uploads[1:] {
			e.put(uploads[0][0], uploads[0][1])
		}
	}
	video, audio := e.findPublished("a", "a47"), e.findPublished("audio", "audio49")
	if skew := audio.ProgramDateTime.Add(audio.Duration - video.Duration).Sub(video.ProgramDateTime); skew != 0 {
		t.Errorf("expected equal end dates for the last segments, got a skew of %v", skew)
	}
}

func (f *fixture) findPublished(rendition, body string) *segment.Segment {
	for _, sealed := range f.published[rendition] {
		if string(sealed.Body) == body {
			return sealed
		}
	}
	f.t.Fatalf("%s is not among %s", body, f.describe(rendition))
	return nil
}

func TestSubtitlesAfterALostBatchShareTheDiscontinuityOfARestart(t *testing.T) {
	const batchSize, restartNumber = 4, 10
	e := newFixture(t).startEncoder("", 0, "a", "subtitles")
	for e.next < 4*batchSize {
		if e.next == restartNumber {
			e.restartPublisher()
		}
		e.runRound(func(rendition string, number int) {
			switch {
			case rendition == "a":
				e.putBoth(rendition, number)
			case (number+1)%batchSize == 0 && number/batchSize != 1:
				for offset := range batchSize {
					e.putBody(rendition, number+1-batchSize+offset)
				}
				e.putPlaylist(rendition, number)
			}
		})
	}
	e.expect("%0 %1 %2 %3 gap gap gap gap %8 %9 | %10 %11 %12 %13 %14 %15", "subtitles")
	e.expect(formatBodies("", 0, restartNumber)+" | "+formatBodies("", restartNumber, e.next), "a")
}

func TestTrailingRenditionSharesTheDiscontinuityOfARestart(t *testing.T) {
	const lag, outageStart = 3, 8
	for _, test := range []struct {
		trailing                          string
		outageLength                      int
		expectedLeading, expectedTrailing string
	}{
		{"b", 0, "%5 %6 %7 | %8 %9 %10 %11 %12 %13 %14 %15", "%4 %5 %6 %7 | %8 %9 %10 %11 %12"},
		{"audio", 0, "%5 %6 %7 | %8 %9 %10 %11 %12 %13 %14 %15", "%4 %5 %6 %7 | %8 %9 %10 %11 %12"},
		{"b", 2, "%5 %6 %7 gap gap | %10 %11 %12 %13 %14 %15", "%4 gap gap %7 %8 %9 | %10 %11 %12"},
	} {
		e := newFixture(t).startEncoder("", 0, "a", test.trailing)
		for e.next < 16 {
			if e.next == outageStart+test.outageLength {
				e.restartPublisher()
			}
			e.runRound(func(rendition string, number int) {
				if rendition == test.trailing {
					number -= lag
				}
				if number >= 0 && (e.next < outageStart || e.next >= outageStart+test.outageLength) {
					e.putBoth(rendition, number)
				}
			})
		}
		e.expect("%0 %1 %2 %3 %4 "+test.expectedLeading, "a")
		e.expect("%0 %1 %2 %3 "+test.expectedTrailing, test.trailing)
	}
}
