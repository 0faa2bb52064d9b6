package hlspush

import (
	"strings"
	"testing"
	"time"
)

// putQueued uploads content to path as a request that has waited in the listen backlog for queueDelay.
func (f *fixture) putQueued(path, content string, queueDelay time.Duration) {
	f.t.Helper()
	if err := f.complete(f.adapter.ObserveQueueDelay(f.adapter.BeginUpload(path, f.now), queueDelay), content); err != nil {
		f.t.Fatalf("upload %s: %v", path, err)
	}
}

func TestEncoderRestartWithinABacklogLosesNoSegment(t *testing.T) {
	f := newFixture(t)
	first, second := f.startSectionEncoder("x", 0, "a"), f.startEncoder("y", 0, "a")
	second.header = first.header
	first.run(2)
	queueDelay := 9 * time.Second
	f.now = f.now.Add(queueDelay)
	putQueuedRounds := func(e *encoder, roundCount int) {
		for range roundCount {
			queueDelay -= time.Second
			f.putQueued(e.getSegmentPath("a", e.next), e.formatBody("a", e.next), queueDelay)
			f.putQueued("a.m3u8", e.formatPlaylist("a", e.next), queueDelay)
			e.next++
		}
	}
	putQueuedRounds(first, 3)
	f.putQueued("init.mp4", "yinit", queueDelay)
	putQueuedRounds(second, 6)
	second.run(4)
	f.expectMatchingResources()
	f.expect(strings.Join([]string{formatBodies("x", 0, 5), formatBodies("y", 0, 10)}, " | "), "a")
}
