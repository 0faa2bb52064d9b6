package hlspush

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func (b *broadcast) checkAll() error {
	return errors.Join(b.checkCompleteness(), b.checkOrder(), b.checkSynchronization(), b.checkDateRanges())
}

// listMedia returns the published media records of rendition.
func (b *broadcast) listMedia(rendition string) []*segment.Segment {
	return slices.DeleteFunc(slices.Clone(b.publishers[0].published[rendition]), func(sealed *segment.Segment) bool { return sealed.Kind != segment.KindMedia })
}

// checkCompleteness verifies that each accepted segment is published, or reported with a reason that is true.
func (b *broadcast) checkCompleteness() error {
	for _, upload := range b.accepted {
		published := b.publishers[0].published[upload.rendition]
		if slices.ContainsFunc(published, func(sealed *segment.Segment) bool { return b.segments[string(sealed.Body)] == upload.generatedSegment }) {
			continue
		}
		hasPredecessor, successorIndex, nextProcessIndex := false, len(published), len(published)
		for index, sealed := range slices.Backward(published) {
			switch other := b.segments[string(sealed.Body)]; {
			case other == nil:
			case other.process != upload.process:
				nextProcessIndex = index
			case other.number < upload.number:
				hasPredecessor, successorIndex = true, min(successorIndex, nextProcessIndex)
			default:
				successorIndex = index
			}
		}
		isListedLate := upload.isLate || slices.Contains(b.lostEntries, upload.String())
		isTrue := map[string]bool{
			"no playlist entry could use it": !upload.receiver.listed[upload.String()],
			"had continued past its time":    b.hasFaults && isVariant(upload.rendition) && (b.losesUploads || upload.isLate),
			"precedes the takeover":          b.hasTakeover && !hasPredecessor,
			"precedes the first segment":     (b.losesUploads || b.hasMissedStart) && isListedLate && !hasPredecessor,
			"published as a gap":             b.losesUploads && successorIndex > 0 && published[successorIndex-1].Kind == segment.KindGap,
		}
		if !slices.ContainsFunc(upload.receiver.problems, func(problem string) bool {
			for reason := range isTrue {
				if isTrue[reason] && strings.Contains(problem, reason) && strings.Contains(problem, upload.path) {
					return true
				}
			}
			return false
		}) {
			return fmt.Errorf("%s was accepted, and neither published nor reported with a true reason: %q", upload, upload.receiver.problems)
		}
	}
	return nil
}

// checkOrder verifies that each record has its own entry and section, and that media neither repeats nor jumps
// without a discontinuity or gaps of that duration.
func (b *broadcast) checkOrder() error {
	for name, records := range b.publishers[0].published {
		var previous *segment.Segment
		var gapDuration time.Duration
		lastNumbers := map[int]int{}
		for index, sealed := range records {
			if index > 0 && !sealed.Continues(&records[index-1].Record) || !b.hasFaults && (sealed.Discontinuity || sealed.Kind != segment.KindMedia) {
				return fmt.Errorf("rendition %s is interrupted at MSN %d", name, sealed.MSN)
			}
			if sealed.Kind != segment.KindMedia {
				gapDuration += sealed.Duration
				continue
			}
			actual := b.segments[string(sealed.Body)]
			if sealed.Title != actual.String() || actual.rendition != name || sealed.Init != nil && string(sealed.Init.Data) != fmt.Sprint(actual.process) {
				return fmt.Errorf("%s is in rendition %s with the entry %s and the section %v", actual, name, sealed.Title, sealed.Init)
			}
			if lastNumber, isKnown := lastNumbers[actual.process]; isKnown && (lastNumber >= actual.number || b.segments[string(previous.Body)].process != actual.process) {
				return fmt.Errorf("%s follows %s", actual, previous.Body)
			}
			if previous != nil && previous.DiscontinuitySequence == sealed.DiscontinuitySequence {
				if skipped := actual.start - b.segments[string(previous.Body)].end; (skipped - gapDuration).Abs() > gapDuration/2 {
					return fmt.Errorf("%s follows %s after gaps of %s, expected %s", actual, previous.Body, gapDuration, skipped)
				}
			}
			previous, gapDuration, lastNumbers[actual.process] = sealed, 0, actual.number
		}
	}
	return nil
}

// checkSynchronization verifies that one discontinuity sequence holds one encoder process, that its dates stand for
// the same media time in all renditions, and that the variants have the same content at each MSN.
func (b *broadcast) checkSynchronization() error {
	bySequence, byMSN := map[uint64]*segment.Segment{}, map[uint64]*generatedSegment{}
	getDateOrigin := func(sealed *segment.Segment) time.Time {
		return sealed.ProgramDateTime.Add(-b.segments[string(sealed.Body)].start)
	}
	// Without dates, only the time of arrival locates a rendition whose start the publisher missed.
	tolerance := 100 * time.Millisecond
	for _, rendition := range b.settings.renditions {
		tolerance += rendition.delay
	}
	for _, rendition := range b.settings.renditions {
		for _, sealed := range b.listMedia(rendition.name) {
			actual := b.segments[string(sealed.Body)]
			if bySequence[sealed.DiscontinuitySequence] == nil {
				bySequence[sealed.DiscontinuitySequence] = sealed
			}
			first := bySequence[sealed.DiscontinuitySequence]
			if offset := getDateOrigin(sealed).Sub(getDateOrigin(first)); b.segments[string(first.Body)].process != actual.process || offset.Abs() > tolerance {
				return fmt.Errorf("%s and %s share a discontinuity sequence, and their dates are %s out of step", first.Body, actual, offset)
			}
			if !isVariant(rendition.name) || !rendition.isPunctual() && b.hasMissedStart {
				continue // A variant that misses the first period of a stream keeps its media, not its MSNs.
			}
			if other := byMSN[sealed.MSN]; other != nil && (other.process != actual.process || other.number != actual.number) {
				return fmt.Errorf("MSN %d holds both %s and %s", sealed.MSN, other, actual)
			}
			byMSN[sealed.MSN] = actual
		}
	}
	return nil
}

// checkDateRanges verifies that the date range of each published segment is in exactly one record.
func (b *broadcast) checkDateRanges() error {
	for name, records := range b.publishers[0].published {
		counts := map[string]int{}
		for _, sealed := range records {
			for _, tag := range sealed.Tags {
				counts[tag+"\n"]++
			}
		}
		for _, sealed := range b.listMedia(name) {
			if tag := formatDateRange(b.segments[string(sealed.Body)]); tag != "" && counts[tag] != 1 {
				return fmt.Errorf("the date range of %s was published %d times", sealed.Body, counts[tag])
			}
		}
	}
	return nil
}

func TestBroadcastChecksFindPlantedFaults(t *testing.T) {
	settings := encoderSettings{
		renditions:  []renditionSettings{{"a", 1.001, 0, 1}, {"b", 1.001, 0, 1}},
		segmentTime: 1, windowLength: 5, uriFormat: "%s", uploadFormat: "%s", hasSections: true, dateRangePosition: "end",
	}
	for expected, plantFault := range map[string]func([]*segment.Segment){
		"neither published nor reported": func(records []*segment.Segment) { records[9].Kind, records[9].Body = segment.KindGap, nil },
		"follows": func(records []*segment.Segment) {
			records[9].Body, records[9].Title = records[8].Body, records[8].Title
		},
		"and the section":   func(records []*segment.Segment) { records[9].Init.Data = []byte("7") },
		"out of step":       func(records []*segment.Segment) { records[9].ProgramDateTime = records[8].ProgramDateTime },
		"published 0 times": func(records []*segment.Segment) { records[3].Tags = nil },
		"holds both":        func(records []*segment.Segment) { records[9].MSN++ },
	} {
		b := runBroadcast(t, settings, nil, 0, 0, 1)
		if err := b.checkAll(); err != nil {
			t.Fatal(err)
		}
		if plantFault(b.publishers[0].published["b"]); !strings.Contains(fmt.Sprint(b.checkAll()), expected) {
			t.Errorf("expected an error with %q, got %v", expected, b.checkAll())
		}
	}
}
