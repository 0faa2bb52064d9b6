package hlspush

import (
	"fmt"
	"testing"
	"time"
)

func TestKeyThatRotatesUnderOneNameStaysWithItsSegment(t *testing.T) {
	f, text := newFixture(t), "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"
	for number := range 12 {
		body := fmt.Sprintf("%016d", number)
		text += fmt.Sprintf("#EXT-X-KEY:METHOD=AES-128,URI=\"stream.key\"\n#EXTINF:1,\n%d.ts\n", number)
		f.put("stream.key", body)
		f.put(fmt.Sprintf("%d.ts", number), body)
		f.put("a.m3u8", text)
		f.advance(time.Second)
	}
	if count := len(f.published["a"]); count < 10 {
		t.Errorf("expected at least 10 segments, got %d", count)
	}
	for _, published := range f.published["a"] {
		if key := string(published.Keys[0].Resource.Data); key != string(published.Body) {
			t.Errorf("segment %s has the key %s", published.Body, key)
		}
	}
}
