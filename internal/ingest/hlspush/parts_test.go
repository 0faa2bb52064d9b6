package hlspush

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const partsPerSegment = 4

// publishParts does what a writer does with the open segment for draft, which need not be a part.
func (f *fixture) publishParts(draft *sequencer.Draft) {
	name := draft.Record.Rendition
	closeSegment := func() {
		if open := f.openSegments[name]; len(open) > 0 {
			closed, err := open.Assemble(draft.Record.Epoch)
			if err != nil {
				f.t.Fatalf("assemble: %v", err)
			}
			f.published[name], f.openSegments[name] = append(f.published[name], closed), nil
		}
	}
	if draft.Position.Part == 0 {
		closeSegment()
	}
	if !draft.IsPart() {
		return
	}
	part, err := draft.SealPart()
	if err != nil || !f.openSegments[name].Accepts(part) {
		f.t.Fatalf("part %v does not follow %q: %v", draft.Position, f.openSegments[name].GetLastName(), err)
	}
	if len(part.Body) > 0 {
		f.openSegments[name] = f.openSegments[name].Append(part)
	}
	if !draft.HasMoreParts {
		closeSegment()
	}
}

// partEncoder pushes rendition a in 1 s segments. A position counts the parts since its start.
type partEncoder struct {
	*fixture
	label string
	// closesLate lists a segment's EXTINF with the next part, and not with its own last one.
	usesByteRanges, closesLate, omitsSegments bool
	header                                    string
}

func (e *partEncoder) formatPart(position int) string {
	return fmt.Sprintf("%s%02d", e.label, position)
}

func (e *partEncoder) formatParts(start, end int) (body string) {
	for position := start; position < end; position++ {
		body += e.formatPart(position)
	}
	return body
}

func (e *partEncoder) formatSegments(count int) string {
	var bodies []string
	for number := range count {
		bodies = append(bodies, e.formatParts(number*partsPerSegment, (number+1)*partsPerSegment))
	}
	return strings.Join(bodies, " ")
}

func (e *partEncoder) putPlaylist(last int) {
	text := "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-PART-INF:PART-TARGET=0.25\n" + e.header
	for position := 0; position <= last; position++ {
		number, index := position/partsPerSegment, position%partsPerSegment
		if e.usesByteRanges {
			text += fmt.Sprintf(`#EXT-X-PART:DURATION=0.25,URI="s%d.m4s",BYTERANGE="3%s"`, number, map[int]string{0: "@0", 2: "@6"}[index])
		} else {
			text += fmt.Sprintf(`#EXT-X-PART:DURATION=0.25,URI="p%d.m4s"`, position)
		}
		text += map[int]string{0: ",INDEPENDENT=YES"}[index] + "\n"
		if index == partsPerSegment-1 && (position < last || !e.closesLate) {
			text += fmt.Sprintf("#EXTINF:1,\ns%d.m4s\n", number)
		}
	}
	e.put("a.m3u8", text+"#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"next.m4s\"\n")
}

// listUploads returns the uploads of one position, in their usual order.
func (e *partEncoder) listUploads(position int) []func() {
	uploads := []func(){func() { e.put(fmt.Sprintf("p%d.m4s", position), e.formatPart(position)) }, func() { e.putPlaylist(position) }}
	if position == 0 {
		uploads = append(uploads, func() { e.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n") })
	}
	if (position+1)%partsPerSegment == 0 && !e.omitsSegments {
		uploads = append(uploads, func() {
			e.put(fmt.Sprintf("s%d.m4s", position/partsPerSegment), e.formatParts(position+1-partsPerSegment, position+1))
		})
	}
	return uploads
}

func (e *partEncoder) pushParts(start, end int) {
	for position := start; position < end; position++ {
		e.advance(time.Second / partsPerSegment)
		for _, upload := range e.listUploads(position) {
			upload()
		}
	}
}

func (f *fixture) expectOpenParts(expected string) {
	f.t.Helper()
	actual := ""
	for _, part := range f.openSegments["a"] {
		actual += string(part.Body)
	}
	if actual != expected {
		f.t.Fatalf("expected the open parts %q, got %q after %s", expected, actual, f.describe("a"))
	}
}

func (f *fixture) expectEveryUploadUsed() {
	f.t.Helper()
	f.adapter.Drain(f.now)
	if f.step(); len(f.problems) > 0 {
		f.t.Fatalf("expected no problem, got %q", f.problems)
	}
}

func TestPartsArePublishedOnArrivalInAnyUploadOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := &partEncoder{fixture: newFixture(t), label: "x", closesLate: rapid.Bool().Draw(t, "closesLate"), omitsSegments: rapid.Bool().Draw(t, "omitsSegments")}
		for position := range 5*partsPerSegment + 1 {
			e.advance(time.Second / partsPerSegment)
			for _, upload := range rapid.Permutation(e.listUploads(position)).Draw(t, "order") {
				upload()
			}
			if start := position / partsPerSegment * partsPerSegment; position > 2*partsPerSegment && (e.closesLate || position+1 < start+partsPerSegment) {
				e.expectOpenParts(e.formatParts(start, position+1))
			}
		}
		e.expect(e.formatSegments(5), "a")
		for _, closed := range e.published["a"] {
			if len(closed.Parts) != partsPerSegment || !closed.Parts[0].IsIndependent || closed.Parts[1].IsIndependent ||
				closed.Duration != time.Second || closed.PartTarget != time.Second/partsPerSegment {
				t.Fatalf("expected %d parts of which the first is independent, got %+v", partsPerSegment, closed.Record)
			}
		}
		e.expectEveryUploadUsed()
	})
}

func TestByteRangePartsArePublishedDuringTheUpload(t *testing.T) {
	e := &partEncoder{fixture: newFixture(t), label: "x", usesByteRanges: true}
	for number := range 4 {
		upload, start := e.adapter.BeginUpload(fmt.Sprintf("s%d.m4s", number), e.now), number*partsPerSegment
		for position := start; position < start+partsPerSegment; position++ {
			e.advance(time.Second / partsPerSegment)
			if e.putPlaylist(position); e.adapter.NeedsProgress() {
				e.adapter.ObserveProgress(upload, []byte(e.formatParts(start, position+1)), e.now)
			}
			if e.step(); number >= 2 && position+1 < start+partsPerSegment {
				e.expectOpenParts(e.formatParts(start, position+1))
			}
		}
		if err := e.complete(upload, e.formatParts(start, start+partsPerSegment)); err != nil {
			t.Fatal(err)
		}
	}
	e.expect(e.formatSegments(4), "a")
	e.expectEveryUploadUsed()
}

func TestEncoderRestartClosesTheOpenSegmentWithItsParts(t *testing.T) {
	for _, omitsSegments := range []bool{false, true} {
		first := &partEncoder{fixture: newFixture(t), label: "x", omitsSegments: omitsSegments}
		first.pushParts(0, 14)
		second := &partEncoder{fixture: first.fixture, label: "y", omitsSegments: omitsSegments}
		second.pushParts(0, 20)
		first.expect(first.formatSegments(3)+" x12x13 | "+second.formatSegments(5), "a")
	}
}

func TestLostPartIsTakenFromTheSegmentOrReported(t *testing.T) {
	for omitsSegments, expected := range map[bool]string{false: " x12x13x14x15 x16x17x18x19", true: " x12x13 | x16x17x18x19"} {
		e := &partEncoder{fixture: newFixture(t), label: "x", omitsSegments: omitsSegments}
		e.pushParts(0, 14)
		e.advance(time.Second / partsPerSegment)
		e.pushParts(15, 22)
		if e.expect(e.formatSegments(3)+expected, "a"); omitsSegments {
			e.expectProblem("segment 3 of a.m3u8 did not arrive")
		} else {
			e.expectEveryUploadUsed()
		}
	}
}

func TestEncryptedPartsAreRelayedAsWholeSegments(t *testing.T) {
	e := &partEncoder{fixture: newFixture(t), label: "x", header: "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.example/1\"\n"}
	e.pushParts(0, 16)
	e.expect(e.formatSegments(4), "a")
	if e.expectEveryUploadUsed(); len(e.published["a"][3].Parts) > 0 {
		t.Fatal("expected a segment without parts")
	}
}

func TestRestartedPublisherRepeatsNoPart(t *testing.T) {
	// In the second case, the outage ends within a segment of which no part was published.
	for _, resumePosition := range []int{14, 18} {
		e := &partEncoder{fixture: newFixture(t), label: "x"}
		e.pushParts(0, 14)
		e.advance(time.Duration(resumePosition-14) * partDuration)
		e.restartPublisher()
		e.pushParts(resumePosition, 24)
		if e.expect(e.formatSegments(3)+" x12x13 | x16x17x18x19 x20x21x22x23", "a"); resumePosition == 14 {
			e.expectProblem("segment s3.m4s of rendition a was not published: the publisher restarted after 2 of its parts")
		}
	}
}

func TestSeveralLostPartsStayWithinThePartTarget(t *testing.T) {
	const fragmentLabel = "\x00\x00\x00\x08moof\x00\x00\x00\x0amdat"
	for name, test := range map[string]struct {
		label             string
		lostPositions     []int
		expectedPartCount int
	}{
		"separate parts":        {"x", []int{13, 15}, partsPerSegment},
		"adjacent fragments":    {fragmentLabel, []int{13, 14}, partsPerSegment},
		"adjacent opaque parts": {"x", []int{13, 14}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			e := &partEncoder{fixture: newFixture(t), label: test.label}
			for position := range 22 {
				e.advance(partDuration)
				for index, upload := range e.listUploads(position) {
					if index > 0 || !slices.Contains(test.lostPositions, position) {
						upload()
					}
				}
			}
			closed := e.published["a"][3]
			if len(closed.Parts) != test.expectedPartCount || closed.PartTarget != partDuration || string(closed.Body) != e.formatParts(12, 12+test.expectedPartCount) ||
				slices.ContainsFunc(closed.Parts, func(part segment.PartEntry) bool { return part.Size != len(e.formatPart(0)) }) {
				t.Fatalf("expected %d equal parts of %s, got %+v", test.expectedPartCount, partDuration, closed.Parts)
			}
			if test.expectedPartCount < partsPerSegment {
				e.expectProblem("segment s3.m4s ends after 1 parts")
			} else {
				e.expectEveryUploadUsed()
			}
		})
	}
}

func TestLatePartAndStalePlaylistAreNoEncoderRestart(t *testing.T) {
	e := &partEncoder{fixture: newFixture(t), label: "x"}
	e.pushParts(0, 12)
	e.advance(partDuration)
	e.pushParts(13, 32)
	e.put("p12.m4s", e.formatPart(12))
	e.putPlaylist(15)
	e.pushParts(32, 44)
	e.expect(e.formatSegments(11), "a")
}

func TestPartsAfterALostOneKeepTheirBoundaries(t *testing.T) {
	e := &partEncoder{fixture: newFixture(t), label: "x"}
	e.pushParts(0, 13)
	e.advance(time.Second / partsPerSegment)
	e.pushParts(14, 22)
	e.expect(e.formatSegments(5), "a")
	if parts := e.published["a"][3].Parts; len(parts) != partsPerSegment || parts[1].Duration != time.Second/partsPerSegment {
		t.Fatalf("expected %d equal parts, got %+v", partsPerSegment, parts)
	}
	e.expectEveryUploadUsed()
}

func TestGapForAShortenedSegmentKeepsTheVariantsAligned(t *testing.T) {
	f, lostPaths := newFixture(t), []string{"a_p24.m4s", "a_p28.m4s", "a_p32.m4s", "b_p29.m4s", "b_p36.m4s"}
	renditions := []string{"a", "b", "audio"}
	f.put("master.m3u8", f.startEncoder("", 0, renditions...).formatMultivariant())
	for position := range 15 * partsPerSegment {
		f.advance(partDuration)
		for _, rendition := range renditions {
			for _, upload := range generatePartUploads(rendition, position, true) {
				if !slices.Contains(lostPaths, upload.path) {
					f.put(upload.path, upload.content)
				}
			}
		}
	}
	if len(f.published["a"]) != len(f.published["b"]) {
		t.Fatalf("the variants end at different MSNs:\n%s\n%s", f.describe("a"), f.describe("b"))
	}
}

func TestSegmentThatIsListedBeforeItsLastPartLosesNothing(t *testing.T) {
	for _, omitsSegments := range []bool{false, true} {
		e := &partEncoder{fixture: newFixture(t), label: "a"}
		e.put("master.m3u8", e.startEncoder("", 0, "a").formatMultivariant())
		for position := range 6 * partsPerSegment {
			e.advance(partDuration)
			for _, upload := range generatePartUploads("a", position, omitsSegments) {
				e.put(upload.path, strings.Replace(upload.content, "#EXT-X-PART:DURATION=0.25,URI=\"a_p15.m4s\"\n", "", 1))
				if upload.path == "a.m3u8" && omitsSegments {
					e.put(upload.path, upload.content)
				}
			}
		}
		e.expect(e.formatSegments(6), "a")
	}
}

// The playlist that lists the last part as open arrives after the second upload of its file.
func TestRewrittenHeaderOfAFinishedFileRepeatsNoSegment(t *testing.T) {
	e := &partEncoder{fixture: newFixture(t), label: "x", usesByteRanges: true}
	e.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n")
	for number := range 5 {
		path, start, end := fmt.Sprintf("s%d.m4s", number), number*partsPerSegment, (number+1)*partsPerSegment
		upload := e.adapter.BeginUpload(path, e.now)
		for position := start; position < end-1; position++ {
			e.advance(partDuration)
			e.adapter.ObserveProgress(upload, []byte(e.formatParts(start, position+1)), e.now)
			e.putPlaylist(position)
		}
		e.advance(partDuration)
		if err := e.complete(upload, e.formatParts(start, end)); err != nil {
			t.Fatalf("upload %s: %v", path, err)
		}
		e.put(path, strings.Replace(e.formatParts(start, end), "x", "X", 1))
		for _, e.closesLate = range []bool{true, false} {
			e.putPlaylist(end - 1)
		}
	}
	e.advance(time.Second)
	if actual := strings.ToLower(e.describe("a")); actual != e.formatSegments(5) {
		t.Errorf("expected %s, got %s", e.formatSegments(5), actual)
	}
}
