package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// The second encoder uploads its section at 5.493 s and its key at 6.993 s. Segment 5 of the first arrives at 6 s.
func TestSegmentThatWaitsForItsSectionKeepsItsKey(t *testing.T) {
	f := runOverlap(t, overlap{
		secondRenditions: []string{"c", "d"}, secondStart: 6993 * time.Millisecond, firstStop: 8993 * time.Millisecond, secondStop: 21993 * time.Millisecond,
		sendsEndList: true, bodyDelay: -5 * time.Millisecond, multivariantDelay: 100 * time.Millisecond, sectionLead: 2500 * time.Millisecond,
	})
	var violation error
	for _, name := range []string{"a", "b"} {
		if sealed := f.findPublished(name, "x"+name+"5"); sealed.Keys[0].Resource.Data[0] != 'x' {
			violation = fmt.Errorf("segment %s has the key %q", sealed.Body, sealed.Keys[0].Resource.Data)
		}
	}
	testutil.Must(t, violation)
}

func TestSecondEncoderOfOneSharedVariantCausesNoGapInAnother(t *testing.T) {
	f := runOverlap(t, overlap{
		secondRenditions: []string{"a", "e"}, secondStart: 11998 * time.Millisecond, firstStop: 30 * time.Second, secondStop: 24998 * time.Millisecond,
		sendsEndList: true, bodyDelay: 5 * time.Millisecond, multivariantDelay: -900 * time.Millisecond, sectionLead: 100 * time.Millisecond,
	})
	f.expectMatchingResources()
	f.expectLastSegments("x", 30*time.Second, 4, "a", "b")
	// The second encoder has no rendition b, so that has gaps exactly while the second is published.
	if periods := strings.Split(f.describe("b"), "|"); len(periods) != 3 || strings.Contains(periods[0]+periods[2], "gap") {
		t.Errorf("expected no gap while the first encoder is published, got %s", f.describe("b"))
	}
}
