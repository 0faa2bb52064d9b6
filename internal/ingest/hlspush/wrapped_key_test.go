package hlspush

import (
	"fmt"
	"testing"
	"time"
)

// checkWrappedKeys pushes 20 segments whose wrapped key gets a new path at every fifth. It calls uploadKey before the first
// segment of each key, and fails t unless each segment is published within settleDelay.
func checkWrappedKeys(t *testing.T, uploadKey func(f *fixture, number int, path, key string)) {
	f := newFixture(t)
	e := f.startEncoder("x", 0, "a")
	e.tags = map[int]string{}
	for number := range 20 {
		path := fmt.Sprintf("%d.key", number/5)
		if number%5 == 0 {
			uploadKey(f, number, path, fmt.Sprintf("wrapped key %4d", number))
		}
		e.tags[number] = fmt.Sprintf("#EXT-X-KEY:METHOD=AES-128,URI=%q\n", path)
		e.runRound(func(rendition string, _ int) {
			f.put(e.getSegmentPath(rendition, number), encryptSegment(t, "key            0", fmt.Sprintf("%40d", number)))
			e.putPlaylist(rendition, number)
		})
		if f.advance(settleDelay); len(f.published["a"]) != number+1 {
			t.Fatalf("expected %d segments, got %d; problems: %q", number+1, len(f.published["a"]), f.problems)
		}
	}
}

func TestWrappedKeyUnderANewPathDoesNotWaitAfterARestart(t *testing.T) {
	checkWrappedKeys(t, func(f *fixture, number int, path, key string) {
		if number == 5 {
			f.restartPublisher()
		}
		f.put(path, key)
	})
}

func TestRetriedWrappedKeyIsUsedAtOnce(t *testing.T) {
	for _, failsFirstAttempt := range []bool{false, true} { // The first attempt otherwise stays in flight.
		checkWrappedKeys(t, func(f *fixture, _ int, path, key string) {
			firstAttempt := f.adapter.BeginUpload(path, f.now)
			f.advance(100 * time.Millisecond)
			if f.put(path, key); failsFirstAttempt {
				f.adapter.FailUpload(firstAttempt, f.now)
			}
		})
	}
}
