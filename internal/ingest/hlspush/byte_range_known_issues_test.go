package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// streamOpenParts begins the upload of segment number, and sends and lists its first partCount parts as byte ranges.
func (e *partEncoder) streamOpenParts(number, partCount int, putPlaylist func(last int)) (upload Upload) {
	start := number * partsPerSegment
	for position := start; position < start+partCount; position++ {
		e.advance(partDuration)
		if position == start {
			upload = e.adapter.BeginUpload(fmt.Sprintf("s%d.m4s", number), e.now)
		}
		e.adapter.ObserveProgress(upload, []byte(e.formatParts(start, position+1)), e.now)
		putPlaylist(position)
	}
	return upload
}

func TestHeaderThatIsRewrittenBeforeTheLastPartIsListedLosesNoPart(t *testing.T) {
	const segmentCount = 5
	e := &partEncoder{fixture: newFixture(t), label: "x", usesByteRanges: true}
	e.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n")
	for number := range segmentCount {
		upload := e.streamOpenParts(number, partsPerSegment-1, e.putPlaylist)
		e.advance(partDuration)
		end := (number + 1) * partsPerSegment
		body := e.formatParts(end-partsPerSegment, end)
		if err := e.complete(upload, body); err != nil {
			t.Fatal(err)
		}
		e.put(upload.path, "X"+body[1:])
		e.putPlaylist(end - 1)
	}
	e.advance(5 * time.Second)

	var violation error
	actual := strings.ToLower(e.describe("a"))
	for position := range (segmentCount - 1) * partsPerSegment { // The bug leaves the last segment open.
		switch count := strings.Count(actual, e.formatPart(position)); {
		case count == 0 && position%partsPerSegment == partsPerSegment-1:
			violation = fmt.Errorf("the last part of segment %d is missing: %s", position/partsPerSegment, actual)
		case count != 1:
			t.Errorf("expected part %d once, got %s", position, actual)
		}
	}
	testutil.ExpectFailure(t, "N383", violation)
}

// The first process dies after the first part of segment 3, and its playlist with that part arrives after the upload has failed.
func TestRestartAfterAnUnpublishedByteRangeKeepsItsDiscontinuity(t *testing.T) {
	const restartPosition = 3 * partsPerSegment
	f := newFixture(t)
	first, second := &partEncoder{fixture: f, label: "x", usesByteRanges: true}, &partEncoder{fixture: f, label: "y", usesByteRanges: true}
	f.pushByteRanges("x", 0, restartPosition)
	f.adapter.FailUpload(first.streamOpenParts(3, 1, func(int) {}), f.now)
	first.putPlaylist(restartPosition)
	f.advance(time.Second)

	putContinuedPlaylist := func(last int) {
		text := "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-PART-INF:PART-TARGET=0.25\n"
		for position := range last + 1 {
			number, index := position/partsPerSegment, position%partsPerSegment
			if position == restartPosition {
				text += "#EXT-X-DISCONTINUITY\n"
			}
			text += fmt.Sprintf("#EXT-X-PART:DURATION=0.25,URI=\"s%d.m4s\",BYTERANGE=\"3@%d\",INDEPENDENT=YES\n", number, 3*index)
			if index == partsPerSegment-1 {
				text += fmt.Sprintf("#EXTINF:1,\ns%d.m4s\n", number)
			}
		}
		f.put("a.m3u8", text)
	}
	for number := 3; number < 5; number++ {
		upload := second.streamOpenParts(number, partsPerSegment, putContinuedPlaylist)
		if err := f.complete(upload, second.formatParts(number*partsPerSegment, (number+1)*partsPerSegment)); err != nil {
			t.Fatal(err)
		}
	}
	f.advance(time.Second)

	const secondSegments = "y12y13y14y15 y16y17y18y19"
	f.expect(first.formatSegments(3)+" | "+secondSegments, "a")
}
