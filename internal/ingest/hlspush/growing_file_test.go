package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// pushGrowingFiles uploads a section and segmentCount segments, each of them again for every byte-range part.
func (f *fixture) pushGrowingFiles(label string, segmentCount int) *partEncoder {
	e := &partEncoder{fixture: f, label: label, usesByteRanges: true, header: "#EXT-X-MAP:URI=\"init.mp4\"\n"}
	f.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n")
	f.put("init.mp4", label+"init")
	for position := range segmentCount * partsPerSegment {
		f.advance(partDuration)
		f.put(fmt.Sprintf("s%d.m4s", position/partsPerSegment), e.formatParts(position-position%partsPerSegment, position+1))
		e.putPlaylist(position)
	}
	f.advance(1500 * time.Millisecond)
	return e
}

func TestGrowingFileContinuesAfterAnEncoderRestart(t *testing.T) {
	f := newFixture(t)
	first, second := f.pushGrowingFiles("x", 5), f.pushGrowingFiles("y", 12)
	f.expect(first.formatSegments(5)+" | "+second.formatSegments(12), "a")
	if problems := strings.Join(f.problems, "\n"); problems != "" {
		t.Errorf("expected no problem, got %s", problems)
	}
}
