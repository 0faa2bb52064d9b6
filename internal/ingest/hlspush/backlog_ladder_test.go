package hlspush

import (
	"strings"
	"testing"
	"time"
)

func TestLadderChangeWithinABacklogStartsARun(t *testing.T) {
	for _, settings := range []struct{ sendsEndList, hasMultivariant bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		for _, renditions := range [][]string{{"a", "b"}, {"p", "q"}} {
			f := newFixture(t)
			first, second := f.startEncoder("x", 0, "m", "n"), f.startEncoder("y", 0, renditions...)
			var resumedAt time.Time
			upload := func(path, content string, at time.Time) {
				if err := f.complete(f.adapter.ObserveQueueDelay(f.adapter.BeginUpload(path, f.now), max(0, resumedAt.Sub(at))), content); err != nil {
					t.Fatalf("upload %s: %v", path, err)
				}
			}
			uploadRounds := func(e *encoder, roundCount int, at time.Time) {
				for range roundCount {
					at = at.Add(time.Second)
					f.advance(at.Sub(f.now))
					for _, rendition := range e.renditions {
						upload(e.getSegmentPath(rendition, e.next), e.formatBody(rendition, e.next), at)
						upload(rendition+".m3u8", e.formatPlaylist(rendition, e.next), at)
					}
					if e.next++; e.next == 1 && settings.hasMultivariant {
						upload("master.m3u8", e.formatMultivariant(), at)
					}
				}
			}
			uploadRounds(first, 5, f.now)
			stoppedAt, snapshot := f.now, f.adapter.TakeSnapshot()
			resumedAt = stoppedAt.Add(8500 * time.Millisecond)
			f.now = resumedAt
			f.restoreSnapshot(snapshot)
			uploadRounds(first, 3, stoppedAt)
			for _, rendition := range first.renditions {
				if settings.sendsEndList {
					upload(rendition+".m3u8", first.formatPlaylist(rendition, 7)+"#EXT-X-ENDLIST\n", stoppedAt.Add(3*time.Second))
				}
			}
			uploadRounds(second, 9, stoppedAt.Add(3*time.Second))
			for index, name := range renditions {
				previous := first.renditions[index]
				if actual, expected := f.describe(previous), strings.ReplaceAll(formatBodies("x", 0, 5)+" | "+formatBodies("x", 5, 8), "%", previous); !strings.HasPrefix(actual, expected) {
					t.Fatalf("%+v: expected %s, got %s and %q", settings, expected, actual, f.problems)
				}
				if actual, expected := f.describe(name), strings.ReplaceAll(formatBodies("y", 0, 9), "%", name); !strings.HasSuffix(actual, expected) {
					t.Fatalf("%+v: expected %s, got %s and %q", settings, expected, actual, f.problems)
				}
				if last, next := f.findPublished(previous, "x"+previous+"7"), f.findPublished(name, "y"+name+"0"); next.MSN <= last.MSN || next.DiscontinuitySequence <= last.DiscontinuitySequence {
					t.Errorf("%+v: expected a discontinuity and an MSN above %d, got MSN %d of %s", settings, last.MSN, next.MSN, f.describe(name))
				}
			}
		}
	}
}
