package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// TestRandomFaultsKeepTheInvariants runs encoder processes that reorder, lose
// and truncate uploads and die at any point, with publisher restarts in between.
// Each entry's title is its body, which shows every wrong pair.
func TestRandomFaultsKeepTheInvariants(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		renditions := []string{"a", "b", "c"}[:rapid.IntRange(1, 3).Draw(t, "renditionCount")]
		hasTime, usesEpochNumbers := rapid.Bool().Draw(t, "hasTime"), rapid.Bool().Draw(t, "usesEpochNumbers")
		var e *encoder
		for process := range rapid.IntRange(1, 4).Draw(t, "processCount") {
			first := 0
			if usesEpochNumbers && e != nil {
				first = e.next + rapid.IntRange(-1, 2).Draw(t, "numberJump")
			}
			e = f.startEncoder(fmt.Sprintf("%d-", process), first, renditions...)
			if hasTime {
				e.startTime = f.now
			}
			// Without a complete first round and some history, a restart cannot be told from a hole.
			runFaultyRounds(t, e, 3, false)
			runFaultyRounds(t, e, rapid.IntRange(0, 8).Draw(t, "roundCount"), true)
			if rapid.Bool().Draw(t, "endsCleanly") {
				for _, rendition := range renditions {
					f.put(rendition+".m3u8", formatTitledPlaylist(e, rendition, e.next-1)+"#EXT-X-ENDLIST\n")
				}
			}
			f.advance(time.Duration(rapid.IntRange(0, 3000).Draw(t, "downtime")) * time.Millisecond)
		}
		e = f.startEncoder("9-", 0, renditions...)
		runFaultyRounds(t, e, 6, false)

		f.expect("")
		if err := checkContent(f.published); err != nil {
			t.Fatalf("%v\n%s\n%s\n%s", err, f.describe("a"), f.describe("b"), f.describe("c"))
		}
		for _, name := range renditions {
			if expected := strings.ReplaceAll("| 9-%0 9-%1 9-%2 9-%3 9-%4 9-%5", "%", name); !strings.HasSuffix(f.describe(name), expected) {
				t.Fatalf("expected the healthy process in full, got %s", f.describe(name))
			}
		}
	})
}

func formatTitledPlaylist(e *encoder, rendition string, last int) string {
	text := e.formatPlaylist(rendition, last)
	for number := max(e.first, last-4); number <= last; number++ {
		text = strings.Replace(text, ",\n", ","+e.formatBody(rendition, number)+"\n", 1)
	}
	return text
}

func runFaultyRounds(t *rapid.T, e *encoder, roundCount int, hasFaults bool) {
	for range roundCount {
		e.advance(time.Second)
		var uploads [][2]string
		for _, rendition := range e.renditions {
			uploads = append(uploads,
				[2]string{e.getSegmentPath(rendition, e.next), e.formatBody(rendition, e.next)},
				[2]string{rendition + ".m3u8", formatTitledPlaylist(e, rendition, e.next)})
		}
		if e.next == e.first {
			uploads = append(uploads, [2]string{"master.m3u8", e.formatMultivariant()})
		}
		isRoundLost := hasFaults && rapid.IntRange(0, 9).Draw(t, "roundFault") == 9
		for _, index := range rapid.Permutation([]int{0, 1, 2, 3, 4, 5, 6}[:len(uploads)]).Draw(t, "order") {
			upload := uploads[index]
			fault := 0
			if hasFaults {
				fault = rapid.IntRange(0, 30).Draw(t, "fault")
			}
			t.Logf("%s: %s, fault %d", e.formatBody("", e.next), upload[0], fault)
			switch {
			case isRoundLost || fault >= 28:
			case fault >= 26:
				e.adapter.FailUpload(e.adapter.BeginUpload(upload[0], e.now), e.now)
			case fault == 25:
				e.restartPublisher()
			default:
				e.put(upload[0], upload[1])
			}
			e.advance(5 * time.Millisecond)
		}
		e.next++
	}
}

// checkContent verifies that each body belongs to its entry, that content neither repeats nor
// jumps without a discontinuity, and that one MSN holds the same content in every rendition.
func checkContent(published map[string][]*segment.Segment) error {
	type position struct{ process, number int }
	positions := map[uint64]position{}
	for name, segments := range published {
		var previous *segment.Segment
		for _, sealed := range segments {
			if sealed.Kind != segment.KindMedia {
				continue
			}
			var actual position
			if _, err := fmt.Sscanf(string(sealed.Body), "%d-"+name+"%d", &actual.process, &actual.number); err != nil || sealed.Title != string(sealed.Body) {
				return fmt.Errorf("rendition %s: the entry %s has the body %s", name, sealed.Title, sealed.Body)
			}
			if other, found := positions[sealed.MSN]; found && other != actual {
				return fmt.Errorf("MSN %d holds both %v and %v", sealed.MSN, other, actual)
			}
			positions[sealed.MSN] = actual
			if previous != nil {
				before := positions[previous.MSN]
				isContinuous := actual == position{before.process, before.number + int(sealed.MSN-previous.MSN)}
				isLater := actual.process > before.process || actual.process == before.process && actual.number > before.number
				if !isLater || !isContinuous && sealed.DiscontinuitySequence == previous.DiscontinuitySequence {
					return fmt.Errorf("rendition %s: %s follows %s", name, sealed.Body, previous.Body)
				}
			}
			previous = sealed
		}
	}
	return nil
}

func TestCheckersFindPlantedFaults(t *testing.T) {
	for name, plantFault := range map[string]func(*segment.Segment){
		"wrong pair":             func(planted *segment.Segment) { planted.Title = "1-a1" },
		"misaligned content":     func(planted *segment.Segment) { planted.Title, planted.Body = "0-a2", []byte("0-a2") },
		"skipped MSN":            func(planted *segment.Segment) { planted.MSN++ },
		"unshared discontinuity": func(planted *segment.Segment) { planted.DiscontinuitySequence++ },
	} {
		f := newFixture(t)
		e := f.startEncoder("0-", 0, "a", "b")
		for range 2 {
			e.runRound(func(rendition string, number int) {
				e.putBody(rendition, number)
				f.put(rendition+".m3u8", formatTitledPlaylist(e, rendition, number))
			})
		}
		if checkAlignment(f.published) != nil || checkContent(f.published) != nil {
			t.Fatal("the checkers refuse a healthy stream")
		}
		if plantFault(f.published["a"][1]); checkAlignment(f.published) == nil && checkContent(f.published) == nil {
			t.Errorf("no checker finds the fault: %s", name)
		}
	}
}

// FuzzUploads applies two arbitrary playlists. Whatever is accepted must seal, and render as a playlist that parses.
func FuzzUploads(f *testing.F) {
	e := &encoder{renditions: []string{"a"}, startTime: time.Unix(1e9, 0), header: "#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"}
	e.tags = map[int]string{1: "#EXT-X-DATERANGE:ID=\"a\",START-DATE=\"2030-05-18T15:00:02Z\",DURATION=3\n#EXT-X-GAP\n", 2: "#EXT-X-DISCONTINUITY\n"}
	f.Add(e.formatPlaylist("a", 2), e.formatPlaylist("a", 5)+"#EXT-X-ENDLIST\n")
	f.Add(e.formatMultivariant(), e.formatPlaylist("a", 0))
	f.Fuzz(func(t *testing.T, firstPlaylist, secondPlaylist string) {
		f := newFixture(t)
		for index, text := range []string{firstPlaylist, secondPlaylist, firstPlaylist, secondPlaylist} {
			for _, path := range []string{"init.mp4", "key", "a_0.ts", "a_2.ts", "a_3.ts", "a_5.ts"} {
				f.put(path, fmt.Sprint(path, index))
			}
			f.complete(f.adapter.BeginUpload([]string{"a.m3u8", "b.m3u8"}[index/3], f.now), text)
			f.advance(1600 * time.Millisecond)
		}
		for name, segments := range f.published {
			if _, err := playlist.ParseMedia(playlist.RenderMedia(segments, playlist.MediaOptions{})); err != nil {
				t.Fatalf("rendition %s: %v", name, err)
			}
		}
	})
}
