package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/sequencer"
)

func TestRegularUploadsAreSealedWithoutDelay(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	e.run(1)
	f.expect("%0", "a", "b")
	f.advance(time.Second)
	e.putBoth("a", 1)
	f.expect("a0 a1", "a")
	e.putPlaylist("b", 1)
	f.expect("b0", "b")
	e.putBody("b", 1)
	f.expect("b0 b1", "b")
	if first := f.published["a"][0]; first.MSN != firstMSN || first.Discontinuity || first.Extension != "ts" {
		t.Fatalf("unexpected first record %+v", first.Record)
	}
}

func TestReorderedUploadsKeepTheEncoderOrder(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.run(2)
	f.advance(10 * time.Second) // The publisher was paused, and the kernel queued the uploads.
	for number := 12; number >= 2; number-- {
		e.putBoth("a", number)
		f.advance(10 * time.Millisecond)
	}
	f.expect("a0 a1 a2 a3 a4 a5 a6 a7 a8 a9 a10 a11 a12", "a")
}

func TestRetriedUploadsAreNotARestart(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.run(4)
	e.putBoth("a", 3)
	e.putBoth("a", 2)
	e.putPlaylist("a", 0)
	f.put("a_1.ts", "a1")
	e.run(2)
	f.expect("a0 a1 a2 a3 a4 a5", "a")
}

func TestRewrittenBodyOfAPublishedSegmentIsIgnored(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.run(4)
	f.put("a_3.ts", "other")
	e.putPlaylist("a", 3)
	e.run(1)
	f.expect("a0 a1 a2 a3 a4", "a")
}

func TestPlaylistsWithoutSegmentsDoNotDisturbTheStream(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 100, "a")
	e.run(2)
	f.put("stray.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:60\n#EXTINF:60,\nstray.ts\n")
	for _, first := range []int{0, 9000} {
		f.startEncoder("", first, "a").putPlaylist("a", first)
		e.run(1)
	}
	f.expect("a100 a101 a102 a103", "a")
	if actual := f.published["a"][3].TargetDuration; actual != 1 {
		t.Fatalf("expected the target duration 1, got %d", actual)
	}
}

func TestNamesThatRepeatWithinARunArePairedInTurn(t *testing.T) {
	f := newFixture(t)
	for number := range 8 {
		f.advance(time.Second)
		text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n", max(0, number-2))
		for listed := max(0, number-2); listed <= number; listed++ {
			text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", listed%3)
		}
		f.put(fmt.Sprintf("%d.ts", number%3), fmt.Sprint(number))
		f.put("a.m3u8", text)
	}
	f.expect("0 1 2 3 4 5 6 7", "a")
}

func TestEncoderRestartGivesOneDiscontinuity(t *testing.T) {
	for _, oldCount := range []int{1, 2, 7, maxHistoryCount + 10} {
		for _, newFirst := range []int{0, oldCount - 1, oldCount, oldCount + 3, 5000} {
			for options := range 16 {
				hasTime, hasEndList, isPlaylistFirst, hasStartTag := options&1 != 0, options&2 != 0, options&4 != 0, options&8 != 0
				if oldCount == 1 && newFirst == 1 && !hasEndList || oldCount > maxHistoryCount && options > 0 {
					continue // The first case has the uploads of an encoder that did not restart.
				}
				t.Run(fmt.Sprintf("old=%d,first=%d,options=%04b", oldCount, newFirst, options), func(t *testing.T) {
					f := newFixture(t)
					before, after := f.startEncoder("x", 0, "a", "b"), f.startEncoder("y", newFirst, "a", "b")
					if hasTime {
						before.startTime, after.startTime = f.now, f.now.Add(time.Duration(oldCount)*time.Second)
					}
					if hasStartTag {
						after.tags = map[int]string{newFirst: "#EXT-X-DISCONTINUITY\n"}
					}
					before.run(oldCount)
					if hasEndList {
						before.putEndList()
					}
					if isPlaylistFirst {
						after.runPlaylistFirst(3)
					} else {
						after.run(3)
					}
					var expected strings.Builder
					for number := range oldCount {
						fmt.Fprintf(&expected, "x%%%d ", number)
					}
					fmt.Fprintf(&expected, "| y%%%d y%%%d y%%%d", newFirst, newFirst+1, newFirst+2)
					f.expect(expected.String(), "a", "b")
				})
			}
		}
	}
}

func TestRestartWithIdenticalBytesIsDetected(t *testing.T) {
	f := newFixture(t)
	f.startEncoder("", 0, "a").run(3)
	f.startEncoder("", 0, "a").runPlaylistFirst(2)
	f.expect("a0 a1 a2 | a0 a1", "a")
}

func TestUnlistedBodyOfTheOldProcessIsNeverPaired(t *testing.T) {
	for _, newFirst := range []int{0, 3} {
		f := newFixture(t)
		before := f.startEncoder("x", 0, "a")
		before.run(3)
		before.runRound(before.putBody) // The process dies between the segment and its playlist.
		after := f.startEncoder("y", newFirst, "a")
		for range 4 {
			after.runRound(func(rendition string, number int) {
				after.putPlaylist(rendition, number)
				f.advance(400 * time.Millisecond)
				after.putBody(rendition, number)
			})
		}
		f.expect(fmt.Sprintf("xa0 xa1 xa2 | ya%d ya%d ya%d ya%d", newFirst, newFirst+1, newFirst+2, newFirst+3), "a")
	}
}

func TestNewBodyIsNeverPairedWithAnOldEntry(t *testing.T) {
	f := newFixture(t)
	before := f.startEncoder("x", 0, "a")
	before.run(3)
	before.runRound(before.putPlaylist) // The process dies before its segment arrives.
	f.startEncoder("y", 3, "a").run(2)
	f.expect("xa0 xa1 xa2 | ya3 ya4", "a")
}

func TestRestartWaitsForTheNewInitializationSection(t *testing.T) {
	f := newFixture(t)
	before, after := f.startEncoder("x", 0, "a"), f.startEncoder("y", 0, "a")
	before.header, after.header = "#EXT-X-MAP:URI=\"init.mp4\"\n", "#EXT-X-MAP:URI=\"init.mp4\"\n"
	f.put("init.mp4", "old")
	before.run(2)
	after.run(1)
	f.advance(time.Second)
	f.put("init.mp4", "new")
	f.expect("xa0 xa1 | ya0", "a")
	for index, expected := range []string{"old", "old", "new"} {
		if actual := string(f.published["a"][index].Init.Data); actual != expected {
			t.Errorf("segment %d: expected the initialization section %q, got %q", index, expected, actual)
		}
	}
}

func TestKeyOfTheOldProcessIsAwaitedOnceAtItsFirstUse(t *testing.T) {
	f := newFixture(t)
	f.put("old.key", "kept from before")
	f.put("new.key", "replaced later..")
	f.startEncoder("x", 0, "a").run(2)
	after := f.startEncoder("y", 0, "a")
	after.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"old.key\"\n"
	after.run(4)
	f.expect("xa0 xa1 | ya0 ya1 ya2 ya3", "a")
	after.tags = map[int]string{4: "#EXT-X-KEY:METHOD=AES-128,URI=\"new.key\"\n"}
	after.run(1)
	f.put("new.key", "the replacement.")
	if actual := string(f.published["a"][6].Keys[0].Resource.Data); actual != "the replacement." {
		t.Fatalf("the segment has the key %q", actual)
	}
}

func TestMissingInitializationSectionIsReported(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.header = "#EXT-X-MAP:URI=\"init.mp4\"\n"
	e.run(5)
	f.expect("", "a")
	f.expectProblem("initialization section init.mp4 was not uploaded")
	f.put("init.mp4", "init")
	f.expect("", "a") // A restarted encoder would send the same upload.
	e.run(1)
	f.expect("a0 a1 a2 a3 a4 a5", "a")
}

func TestBufferedBytesAreBounded(t *testing.T) {
	f := newFixture(t)
	f.isStandby = true
	e := f.startEncoder("", 0, "a")
	e.header = "#EXT-X-MAP:URI=\"init.mp4\"\n"
	f.put("init.mp4", "init")
	const maxBytes = maxStoredBytes + maxPairedBytes + sequencer.MaxBacklogBytes
	body := make([]byte, 16<<20)
	for range 20 {
		e.runRound(func(rendition string, number int) {
			for _, path := range []string{fmt.Sprint("unlisted", number), e.getSegmentPath(rendition, number)} {
				f.adapter.CompleteFile(f.adapter.BeginUpload(path, f.now), body, f.now)
			}
			e.putPlaylist(rendition, number)
		})
	}
	if actual := f.adapter.CountBufferedBytes() + f.timeline.CountQueuedBytes(); actual > maxBytes || actual < maxBytes/2 {
		t.Fatalf("expected between half and all of %d buffered bytes, got %d", maxBytes, actual)
	}
	for index := range maxFileCount + 100 {
		f.adapter.CompleteFile(f.adapter.BeginUpload(fmt.Sprint("small", index), f.now), []byte("x"), f.now)
	}
	f.step()
	f.now = f.now.Add(2 * unlistedTimeout)
	f.step()
	if len(f.adapter.files.files) > maxFileCount || f.adapter.files.byteCount+f.timeline.CountQueuedBytes() > maxFileCount+4 || f.adapter.files.files["init.mp4"] == nil {
		t.Fatalf("expected only init.mp4 and at most %d small files, got %d files and %d bytes", maxFileCount, len(f.adapter.files.files), f.adapter.files.byteCount+f.timeline.CountQueuedBytes())
	}
}

func TestUnlistedBodyOfTheOldEncoderReplacesNoLostUpload(t *testing.T) {
	f := newFixture(t)
	first := f.startEncoder("x", 0, "a")
	first.putBody("a", 1)
	first.next = 10
	first.run(5)
	second := f.startEncoder("y", 0, "a")
	f.advance(3 * time.Second)
	second.putBody("a", 0)
	second.putBoth("a", 2)
	second.next = 3
	second.run(4)
	f.expect("xa10 xa11 xa12 xa13 xa14 | ya0 | ya2 ya3 ya4 ya5 ya6", "a")
}
