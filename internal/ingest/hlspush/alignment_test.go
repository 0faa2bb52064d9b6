package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// TestUnequalRenditionsSurviveAFault expects one discontinuity, no loss, no date that goes back except for the media
// that a takeover repeats, and no gap except for the subtitles that did not reach a restarting publisher.
func TestUnequalRenditionsSurviveAFault(t *testing.T) {
	t.Parallel()
	audio := renditionSettings{"audio", 1024.0 / 48000, 0, 1}
	for name, test := range map[string]struct {
		renditions []renditionSettings
		age        time.Duration
	}{
		"29.97 fps after 55 minutes":   {[]renditionSettings{{"a", 1.001, 0, 1}, audio}, 55 * time.Minute},
		"audio 20 segments ahead":      {[]renditionSettings{{"a", 1.001, 0, 1}, audio}, 20020 * time.Second},
		"keyframes every 2 s":          {[]renditionSettings{{"a", 2, 0, 1}, audio}, 0},
		"separate audio and subtitles": {[]renditionSettings{{"a", 1, 0, 1}, audio, {"subtitles", 1, 0, 1}}, 0},
		"subtitles in batches of five": {[]renditionSettings{{"a", 1, 0, 1}, {"subtitles", 1, 0, 5}}, 0},
	} {
		for _, fault := range []string{"publisher restart", "encoder restart", "takeover"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				for seed := range uint64(4) {
					settings := encoderSettings{test.renditions, 1, 5, "%s", "%s", seed%2 == 0, true, "entry"}
					b := runBroadcast(t, settings, []string{fault}, test.age, 0, seed)
					if err := b.checkAll(); err != nil {
						t.Fatal(err)
					}
					expectOneCleanDiscontinuity(t, b)
				}
			})
		}
	}
}

func expectOneCleanDiscontinuity(t *testing.T, b *broadcast) {
	t.Helper()
	for _, upload := range b.accepted {
		if len(upload.receiver.problems) > 0 && !b.hasTakeover {
			t.Fatalf("expected no problem, got %q", upload.receiver.problems)
		}
	}
	for name, records := range b.publishers[0].published {
		actual := b.publishers[0].describe(name)
		before, after, _ := strings.Cut(actual, "|")
		if strings.Count(actual, "|") != 1 || strings.Contains(after, "gap") || strings.Count(before, "gap") != countUnreceivedSubtitles(b, name) {
			t.Fatalf("expected one discontinuity, and %d gaps before it, got %s", countUnreceivedSubtitles(b, name), actual)
		}
		for index, sealed := range records[1:] {
			isDatedTakeover := b.hasTakeover && b.settings.hasDates && sealed.Discontinuity
			repeated := records[index].ProgramDateTime.Add(records[index].Duration).Sub(sealed.ProgramDateTime)
			// Audio that the writer published ahead of its video repeats from the start of the standby's video segment.
			if videoDuration := b.listMedia("a")[0].Duration; isDatedTakeover && name == "audio" && videoDuration > sealed.Duration*3/2 && repeated < videoDuration+sealed.Duration {
				continue
			}
			if !sealed.ProgramDateTime.After(records[index].ProgramDateTime) {
				t.Fatalf("the date of %s is not after that of %s", sealed.Body, records[index].Body)
			}
		}
	}
}

// countUnreceivedSubtitles returns how many segments of rendition, if it is subtitles, the encoder could not upload
// before the last one that precedes the discontinuity.
func countUnreceivedSubtitles(b *broadcast, rendition string) (count int) {
	records := b.listMedia(rendition)
	for index := 1; rendition == "subtitles" && records[index].DiscontinuitySequence == records[0].DiscontinuitySequence; index++ {
		count += b.segments[string(records[index].Body)].number - b.segments[string(records[index-1].Body)].number - 1
	}
	return count
}

func TestLostUploadDelaysItsSuccessorBySettleDelayOnly(t *testing.T) {
	for _, losesPlaylist := range []bool{false, true} {
		f := newFixture(t)
		e := f.startEncoder("", 0, "a", "b")
		e.run(2)
		e.runRound(func(_ string, number int) {
			if e.putBoth("b", number); !losesPlaylist {
				e.putPlaylist("a", number)
			}
		})
		e.run(1)
		f.expect("b0 b1 b2 b3", "b")
		f.advance(settleDelay)
		f.expect("a0 a1 gap a3", "a")
	}
}

func TestRoundThatSpansAPublisherRestartLosesNothing(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	e.run(2)
	e.runRound(func(rendition string, number int) {
		if e.putBoth(rendition, number); rendition == "a" {
			f.restartPublisher()
		}
	})
	e.run(2)
	f.expect("a0 a1 a2 | gap a3 a4", "a")
	f.expect("b0 b1 gap | b2 b3 b4", "b")
}

func TestRestartOfOneRenditionsProcessIsADiscontinuityInAll(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("x", 0, "a", "audio")
	e.run(3)
	for number := range 3 {
		f.advance(time.Second)
		f.startEncoder("y", 0, "a").putBoth("a", number)
		e.putBoth("audio", 3+number)
	}
	f.expect("x%0 x%1 x%2 | y%0 y%1 y%2", "a")
	f.expect("x%0 x%1 x%2 x%3 | x%4 x%5", "audio")
}

func TestRestartWithOtherPlaylistNamesResumesAnEndedStream(t *testing.T) {
	f := newFixture(t)
	f.startEncoder("x", 0, "a").run(2)
	f.timeline.RequestEnd(f.now)
	f.startEncoder("y", 0, "b").run(2)
	f.expect("xa0 xa1 end", "a")
	f.expect("yb0 yb1", "b")
}

func TestLongSubtitlesHaveTheirOwnTargetDurationAndAreReported(t *testing.T) {
	b := runBroadcast(t, encoderSettings{[]renditionSettings{{"a", 1, 0, 1}, {"subtitles", 6, 0, 1}}, 1, 5, "%s", "%s", false, false, "entry"}, nil, 0, 0, 1)
	if video, subtitles := b.listMedia("a")[30].TargetDuration, b.listMedia("subtitles")[0].TargetDuration; video != 1 || subtitles != 6 {
		t.Errorf("expected the target durations 1 and 6, got %d and %d", video, subtitles)
	}
	const expected = "rendition subtitles has segments of 6s, which raises EXT-X-TARGETDURATION to 6"
	if problems := b.accepted[0].receiver.problems; len(problems) != 1 || !strings.Contains(fmt.Sprint(problems), expected) {
		t.Errorf("expected one problem with %q, got %q", expected, problems)
	}
}

func TestFirstBatchAfterARestartWaitsForSettleDelayOnly(t *testing.T) {
	f := newFixture(t)
	f.startEncoder("x", 0, "a", "subtitles").run(3)
	e := f.startEncoder("y", 0, "a", "subtitles")
	for number := range 2 {
		f.advance(time.Second)
		e.putBoth("a", number)
	}
	e.putBody("subtitles", 0)
	e.putPlaylist("subtitles", 1)
	e.putBody("subtitles", 1)
	f.advance(settleDelay)
	f.expect("x%0 x%1 x%2 | y%0 y%1", "a", "subtitles")
}

// A publisher that starts slowly reads several rounds from its listen backlog at once, which hides the phase of the audio.
func TestBackloggedPlaylistsKeepTheDatesAlignedAfterARestart(t *testing.T) {
	const step, outageStart, backlogStart, outageEnd = 40 * time.Millisecond, 28 * time.Second, 35 * time.Second, 40 * time.Second
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "audio")
	durations := map[string]time.Duration{"a": time.Second, "audio": 960 * time.Millisecond}
	uploads := [][2]string{{"master.m3u8", e.formatMultivariant()}}
	for elapsed := step; elapsed <= 48*time.Second; elapsed += step { // Both renditions end a segment at 48 s.
		f.advance(step)
		for _, rendition := range e.renditions {
			if duration := durations[rendition]; elapsed%duration == 0 && (elapsed < outageStart || elapsed >= backlogStart) {
				number := int(elapsed/duration) - 1
				text := strings.ReplaceAll(e.formatPlaylist(rendition, number), "1.000000", fmt.Sprint(duration.Seconds()))
				uploads = append(uploads, [2]string{e.getSegmentPath(rendition, number), e.formatBody(rendition, number)}, [2]string{rendition + ".m3u8", text})
			}
		}
		if elapsed == outageEnd {
			f.restartPublisher()
		}
		for ; len(uploads) > 0 && (elapsed < outageStart || elapsed >= outageEnd); uploads = uploads[1:] {
			f.put(uploads[0][0], uploads[0][1])
		}
	}
	getEndDate := func(rendition string) time.Time {
		last := f.published[rendition][len(f.published[rendition])-1]
		return last.ProgramDateTime.Add(last.Duration)
	}
	if skew := getEndDate("audio").Sub(getEndDate("a")); skew != 0 {
		t.Errorf("expected equal end dates for the last segments, got a skew of %v", skew)
	}
}
