package hlspush

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// TestRetriedUploadsArePublishedOnceAfterARestart restarts the publisher under an encoder that then repeats its recent uploads.
func TestRetriedUploadsArePublishedOnceAfterARestart(t *testing.T) {
	t.Parallel()
	const segmentCount = 20
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		renditions := rapid.SampledFrom([][]string{{"a"}, {"a", "b", "audio"}}).Draw(t, "renditions")
		omitsSegments := rapid.Bool().Draw(t, "omitsSegments")
		crashPosition := rapid.IntRange(10*partsPerSegment, 11*partsPerSegment).Draw(t, "crashPosition")
		retryPosition := crashPosition - rapid.IntRange(crashPosition%partsPerSegment, 3*partsPerSegment).Draw(t, "retriedCount")
		resumePosition := crashPosition + rapid.IntRange(0, 3*partsPerSegment).Draw(t, "outageCount")
		pushParts := func(start, end int, interval time.Duration) {
			for position := start; position < end; position++ {
				f.advance(interval)
				for _, rendition := range renditions {
					for _, upload := range generatePartUploads(rendition, position, omitsSegments) {
						f.put(upload.path, upload.content)
					}
				}
			}
		}
		f.put("master.m3u8", f.startEncoder("", 0, renditions...).formatMultivariant())
		// The last parts before the crash reach only the first rendition.
		all, skewPosition := renditions, crashPosition-rapid.IntRange(0, partsPerSegment).Draw(t, "skewCount")
		pushParts(0, skewPosition, partDuration)
		renditions = all[:1]
		pushParts(skewPosition, crashPosition, partDuration)
		renditions, retryPosition = all, min(retryPosition, skewPosition/partsPerSegment*partsPerSegment)
		f.now = f.now.Add(time.Duration(resumePosition-crashPosition) * partDuration)
		f.restartPublisher()
		pushParts(retryPosition, resumePosition, time.Millisecond)
		pushParts(resumePosition, segmentCount*partsPerSegment, partDuration)
		for _, rendition := range renditions {
			mediaCount := len(f.published[rendition]) - strings.Count(f.describe(rendition), "gap")
			if err := checkPartContent(f.published[rendition], f.problems, segmentCount); err != nil || mediaCount != segmentCount {
				t.Fatalf("expected %d media records: %v\n%s\n%q", segmentCount, err, f.describe(rendition), f.problems)
			}
		}
		f.expect("")
	})
}

func TestRetriedSegmentsArePublishedOnceAfterARestart(t *testing.T) {
	for retriedCount := 1; retriedCount <= 3; retriedCount++ {
		e := newFixture(t).startEncoder("", 0, "a", "b")
		e.run(6)
		e.restartPublisher()
		for number := 6 - retriedCount; number < 6; number++ {
			e.putBoth("a", number)
			e.putBoth("b", number)
		}
		e.run(2)
		e.expect("%0 %1 %2 %3 %4 %5 | %6 %7", "a", "b")
		e.expectEveryUploadUsed()
	}
}

func TestRestartedEncoderMayRepeatItsBytes(t *testing.T) {
	e := newFixture(t).startEncoder("", 0, "a")
	e.run(6)
	e.advance(3 * time.Second)
	e.restartPublisher()
	e.next = 2
	e.run(2)
	e.expect("a0 a1 a2 a3 a4 a5 | a2 a3", "a")
}

func TestBatchedSubtitlesShareTheDiscontinuityOfARestart(t *testing.T) {
	expectBatchedSubtitlesAfterRestart(newFixture(t), (*fixture).restartPublisher)
}

func TestBatchedSubtitlesShareTheDiscontinuityOfARestartWithAnOldDisk(t *testing.T) {
	f := newFixture(t)
	f.put("master.m3u8", (&encoder{renditions: []string{"a", "subtitles"}}).formatMultivariant())
	outdated := f.adapter.TakeSnapshot()
	expectBatchedSubtitlesAfterRestart(f, func(f *fixture) { f.restoreSnapshot(outdated) })
}

func expectBatchedSubtitlesAfterRestart(f *fixture, restartPublisher func(*fixture)) {
	const batchSize, restartNumber = 4, 7
	e := f.startEncoder("", 0, "a", "subtitles")
	for range 3 * batchSize {
		if e.next == restartNumber {
			restartPublisher(f)
		}
		e.runRound(func(rendition string, number int) {
			if rendition == "a" {
				e.putBoth(rendition, number)
			} else if (number+1)%batchSize == 0 {
				for batched := number + 1 - batchSize; batched <= number; batched++ {
					e.putBody(rendition, batched)
				}
				e.putPlaylist(rendition, number)
			}
		})
	}
	e.expect("%0 %1 %2 %3 %4 %5 %6 | %7 %8 %9 %10 %11", "a", "subtitles")
}
