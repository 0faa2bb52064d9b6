package hlspush

import (
	"testing"
	"time"
)

func TestEndListWithinASegmentClosesItBeforeTheGracePeriod(t *testing.T) {
	const last = 4*partsPerSegment + 2
	for name, lastPartDelay := range map[string]time.Duration{"in order": 0, "late part": time.Second, "lost part": time.Hour} {
		t.Run(name, func(t *testing.T) {
			e := &partEncoder{fixture: newFixture(t), label: "x"}
			e.pushParts(0, last)
			uploads, expectedEnd := e.listUploads(last), last+1
			e.header = "#EXT-X-ENDLIST\n"
			if lastPartDelay > 0 {
				uploads[1]()
				e.advance(min(lastPartDelay, time.Second))
				e.expect(e.formatSegments(4), "a")
			}
			if lastPartDelay > time.Second {
				expectedEnd = last
				e.advance(time.Second)
			} else {
				uploads[0]()
				uploads[1]()
				e.advance(2 * settleDelay)
			}
			e.expect(e.formatSegments(4)+" "+e.formatParts(4*partsPerSegment, expectedEnd), "a")
			e.expectOpenParts("")
			e.expectEveryUploadUsed()
		})
	}
}

func TestEncoderThatRestartsAfterAnEndListWithinASegmentContinuesTheStream(t *testing.T) {
	first := &partEncoder{fixture: newFixture(t), label: "x"}
	first.pushParts(0, 4*partsPerSegment+2)
	first.header = "#EXT-X-ENDLIST\n"
	first.putPlaylist(4*partsPerSegment + 1)
	first.advance(time.Second)
	second := &partEncoder{fixture: first.fixture, label: "y"}
	second.pushParts(0, 3*partsPerSegment)
	first.expect(first.formatSegments(4)+" x16x17 | "+second.formatSegments(3), "a")
	first.expectEveryUploadUsed()
}
