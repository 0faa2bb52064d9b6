package hlspush

import (
	"fmt"
	"testing"
	"time"
)

func TestWrappedKeyUnderOneNameContinuesAfterARestart(t *testing.T) {
	const segmentCount, keyInterval = 20, 5
	f := newFixture(t)
	e := f.startEncoder("x", 0, "a")
	e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
	formatKey := func(number int) string { return fmt.Sprintf("wrapped key %4d", number/keyInterval) }
	for range segmentCount {
		e.runRound(func(rendition string, number int) {
			if number == keyInterval {
				f.restartPublisher()
			}
			if number%keyInterval == 0 {
				f.put("key", formatKey(number))
			}
			f.put(e.getSegmentPath(rendition, number), encryptSegment(t, "key            0", fmt.Sprintf("%40d", number)))
			e.putPlaylist(rendition, number)
			// The wait for a replaced key ends before the second segment after it.
			if number >= 2*keyInterval && number%keyInterval >= 2 && len(f.published["a"]) != number+1 {
				t.Fatalf("expected %d records, got %d; problems: %q", number+1, len(f.published["a"]), f.problems)
			}
		})
	}
	f.advance(time.Second)
	for number, sealed := range f.published["a"] {
		if len(sealed.Body) > 0 && string(sealed.Keys[0].Resource.Data) != formatKey(number) {
			t.Errorf("segment %d has the key %q, expected %q", number, sealed.Keys[0].Resource.Data, formatKey(number))
		}
	}
}
