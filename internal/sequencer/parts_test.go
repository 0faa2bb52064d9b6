package sequencer

import (
	"slices"
	"testing"
	"time"
)

func TestPartsCountAsOneSegmentOfTheirTotalSizeAndDuration(t *testing.T) {
	f := newFixture(t)
	var admittedSizes []int
	var completed []Supply
	f.AdmitMedia = func(_ *Media, supply Supply) error {
		admittedSizes = append(admittedSizes, supply.Size)
		return nil
	}
	f.CompleteSegment = func(_ *Media, supply Supply) { completed = append(completed, supply) }
	f.appendParts(0, 1, 2, 4, 5, 6) // The second segment never gets its last part.
	if expected := []int{1, 2, 1, 1, 2, 1}; !slices.Equal(admittedSizes, expected) {
		t.Errorf("expected the admitted sizes %v, got %v", expected, admittedSizes)
	}
	if expected := []Supply{{2, time.Second}, {1, time.Second / 2}, {2, time.Second}}; !slices.Equal(completed, expected) {
		t.Errorf("expected the segments %v, got %v", expected, completed)
	}
}
