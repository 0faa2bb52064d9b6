package hlspush

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOvertakenFirstUploadsAreNotARestart(t *testing.T) {
	for delayedCount := 1; delayedCount <= 8; delayedCount++ {
		for _, isPlaylistFirst := range []bool{false, true} {
			e := newFixture(t).startEncoder("x", 0, "a", "b")
			e.put("master.m3u8", e.formatMultivariant())
			e.next = delayedCount
			e.run(1)
			e.advance(900 * time.Millisecond)
			for number := range delayedCount {
				for _, rendition := range e.renditions {
					if isPlaylistFirst {
						e.putPlaylist(rendition, number)
						e.putBody(rendition, number)
					} else {
						e.putBoth(rendition, number)
					}
				}
			}
			e.advance(100 * time.Millisecond)
			e.putRound()
			e.run(3)
			e.expect(formatBodies("x", delayedCount, e.next), "a", "b")
		}
	}
}

func TestDelayedAndRepeatedPartsAreNotARestart(t *testing.T) {
	t.Parallel()
	const segmentCount, delay = 12, 300 * time.Millisecond
	for seed := range uint64(200) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		uploads := []scheduledUpload{{path: "master.m3u8", content: f.startEncoder("", 0, "a").formatMultivariant()}}
		for position := range segmentCount * partsPerSegment {
			for _, upload := range generatePartUploads("a", position, seed%2 == 0) {
				if upload.arrivalTime = time.Duration(position+1) * partDuration; random.IntN(4) == 0 {
					if seed%4 < 2 {
						uploads = append(uploads, upload)
					}
					upload.arrivalTime += delay
				}
				uploads = append(uploads, upload)
			}
		}
		slices.SortStableFunc(uploads, func(a, b scheduledUpload) int { return cmp.Compare(a.arrivalTime, b.arrivalTime) })
		startedAt := f.now
		for _, upload := range uploads {
			f.advance(startedAt.Add(upload.arrivalTime).Sub(f.now))
			f.put(upload.path, upload.content)
		}
		f.advance(time.Second)
		if err := checkPartContent(f.published["a"], nil, segmentCount); err != nil || strings.Contains(f.describe("a"), "|") {
			t.Errorf("seed %d: expected every part and no discontinuity: %v\n%s\n%q", seed, err, f.describe("a"), f.problems)
		}
	}
}
