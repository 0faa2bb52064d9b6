package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// measureStartDelay returns the time from a first playlist of three segments, as a pull uploads it, to the first record.
// The segments are encrypted with rawKey, and the key file has keyBody.
func measureStartDelay(t *testing.T, rawKey, keyBody string) (delay time.Duration) {
	const step = 100 * time.Millisecond
	f, text := newFixture(t), "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:100\n#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
	f.put("key", keyBody)
	for number := 100; delay < 10*time.Second; number++ {
		f.put(fmt.Sprintf("%d.ts", number), encryptSegment(t, rawKey, strings.Repeat("x", 29)+fmt.Sprint(number)))
		if text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", number); number < 102 {
			continue
		}
		f.put("a.m3u8", text)
		for range time.Second / step {
			if len(f.published["a"]) > 0 {
				return delay
			}
			f.advance(step)
			delay += step
		}
	}
	t.Fatalf("expected a record within %s, got none", delay)
	return delay
}

func TestConstantWrappedKeyDoesNotDelayTheStartOfAPull(t *testing.T) {
	const rawKey = "the-first-key-16"
	if expected, actual := measureStartDelay(t, rawKey, rawKey), measureStartDelay(t, rawKey, "a-wrapped-key-16"); actual > expected {
		t.Errorf("expected the first record after %s, as with the raw key, got %s", expected, actual)
	}
}
