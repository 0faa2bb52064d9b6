package hlspush

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/segment"
)

const partDuration = time.Second / partsPerSegment

// scheduledUpload arrives at arrivalTime after the start of its encoder.
type scheduledUpload struct {
	path, content string
	arrivalTime   time.Duration
}

// generatePartUploads returns what an encoder with a playlist of 5 segments uploads for the part at position.
func generatePartUploads(rendition string, position int, omitsSegments bool) []scheduledUpload {
	e := &partEncoder{label: rendition}
	uploads := []scheduledUpload{{path: fmt.Sprintf("%s_p%d.m4s", rendition, position), content: e.formatPart(position)}}
	if (position+1)%partsPerSegment == 0 && !omitsSegments {
		uploads = append(uploads, scheduledUpload{path: fmt.Sprintf("%s_s%d.m4s", rendition, position/partsPerSegment), content: e.formatParts(position+1-partsPerSegment, position+1)})
	}
	firstNumber := max(0, (position+1)/partsPerSegment-5)
	text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-PART-INF:PART-TARGET=0.25\n#EXT-X-MEDIA-SEQUENCE:%d\n", firstNumber)
	for listed := firstNumber * partsPerSegment; listed <= position; listed++ {
		if text += fmt.Sprintf("#EXT-X-PART:DURATION=0.25,URI=\"%s_p%d.m4s\"\n", rendition, listed); (listed+1)%partsPerSegment == 0 {
			text += fmt.Sprintf("#EXTINF:1,\n%s_s%d.m4s\n", rendition, listed/partsPerSegment)
		}
	}
	return append(uploads, scheduledUpload{path: rendition + ".m3u8", content: text})
}

// TestReorderedAndLostPartsKeepTheInvariants runs one encoder process whose uploads are lost, or delayed by up to 5 s.
func TestReorderedAndLostPartsKeepTheInvariants(t *testing.T) {
	t.Parallel()
	const firstFaultyNumber, lastFaultyNumber, segmentCount = 6, 10, 20
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		renditions := rapid.SampledFrom([][]string{{"a"}, {"a", "audio"}, {"a", "b", "audio"}}).Draw(t, "renditions")
		omitsSegments, faultPercent := rapid.Bool().Draw(t, "omitsSegments"), rapid.SampledFrom([]int{10, 50, 90}).Draw(t, "faultPercent")
		uploads := []scheduledUpload{{path: "master.m3u8", content: f.startEncoder("", 0, renditions...).formatMultivariant()}}
		for position := range segmentCount * partsPerSegment {
			for _, rendition := range renditions {
				for _, upload := range generatePartUploads(rendition, position, omitsSegments) {
					upload.arrivalTime = time.Duration(position+1) * partDuration
					if number := position / partsPerSegment; number >= firstFaultyNumber && number <= lastFaultyNumber && rapid.IntRange(0, 99).Draw(t, "fault") >= 100-faultPercent {
						delay := time.Duration(rapid.IntRange(0, 50).Draw(t, "delay of "+upload.path)) * 100 * time.Millisecond
						if upload.arrivalTime += delay; delay == 0 {
							continue // The upload is lost.
						}
					}
					uploads = append(uploads, upload)
				}
			}
		}
		slices.SortStableFunc(uploads, func(a, b scheduledUpload) int { return cmp.Compare(a.arrivalTime, b.arrivalTime) })
		startedAt := f.now
		for _, upload := range uploads {
			f.advance(startedAt.Add(upload.arrivalTime).Sub(f.now))
			f.put(upload.path, upload.content)
		}
		for _, rendition := range renditions {
			if err := checkPartContent(f.published[rendition], f.problems, segmentCount); err != nil {
				t.Fatalf("%v\n%s\n%q", err, f.describe(rendition), f.problems)
			}
		}
		f.expect("")
		if a, b := f.published["a"], f.published["b"]; b != nil && a[len(a)-1].MSN != b[len(b)-1].MSN {
			t.Fatalf("the variants end at different MSNs:\n%s\n%s", f.describe("a"), f.describe("b"))
		}
	})
}

// checkPartContent verifies that the parts of one rendition are in order and within PART-TARGET, that they jump only at
// a gap or a discontinuity, and that each of segmentCount segments is complete or named in problems.
func checkPartContent(segments []*segment.Segment, problems []string, segmentCount int) error {
	rendition, nextPosition, mayJump := segments[0].Rendition, 0, false
	partCounts := make([]int, segmentCount)
	for _, sealed := range segments {
		if sealed.PartTarget > partDuration {
			return fmt.Errorf("MSN %d has a part of %s, expected at most %s", sealed.MSN, sealed.PartTarget, partDuration)
		}
		mayJump = mayJump || sealed.Discontinuity || sealed.Kind == segment.KindGap
		for body := range slices.Chunk(sealed.Body, len(rendition)+2) {
			var position int
			if _, err := fmt.Sscanf(string(body), rendition+"%d", &position); err != nil || position < nextPosition {
				return fmt.Errorf("part %s is out of order", body)
			} else if position > nextPosition && !mayJump {
				return fmt.Errorf("part %s follows position %d without a gap or a discontinuity", body, nextPosition-1)
			}
			nextPosition, mayJump = position+1, false
			partCounts[position/partsPerSegment]++
		}
	}
	for number, partCount := range partCounts {
		if partCount < partsPerSegment && !slices.ContainsFunc(problems, func(problem string) bool {
			var first, last int
			_, err := fmt.Sscanf(problem, "segments %d to %d of "+rendition+".m3u8", &first, &last)
			return err == nil && first <= number && number <= last || strings.Contains(problem, fmt.Sprintf("%s_s%d.", rendition, number)) ||
				strings.Contains(problem, fmt.Sprintf("%s_p%d.", rendition, number*partsPerSegment+partCount))
		}) {
			return fmt.Errorf("segment %d has %d parts and no report", number, partCount)
		}
	}
	return nil
}
