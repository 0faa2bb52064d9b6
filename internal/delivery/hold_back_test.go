package delivery

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// publishVariantSegment publishes a segment of one part, in a stream with variantCount variants.
func (f *fixture) publishVariantSegment(t *testing.T, rendition string, msn uint64, variantCount int) {
	record := f.sealPart(rendition, msn, 0).Record
	if record.Multivariant.Entries = record.Multivariant.Entries[:variantCount]; variantCount > 1 {
		record.SwitchHoldBack = 1250 * time.Millisecond
	}
	part, err := segment.SealPart(segment.PartRecord{Record: record, IsIndependent: true}, []byte("part"))
	testutil.Must(t, err)
	f.store.InsertPart(part)
	f.closeOpenSegment(rendition)
}

func TestSessionKeepsItsPartHoldBackWhenASecondVariantAppears(t *testing.T) {
	f := newPartFixture(t)
	f.publishVariantSegment(t, "low", 111, 1)
	earlyPath := f.join("?latency=low") + "low/parts.m3u8"
	requireContains(t, f.get(earlyPath, 200), "PART-HOLD-BACK=0.75\n")
	f.publishVariantSegment(t, "high", 111, 2)
	latePath := f.join("?latency=low") + "low/parts.m3u8"
	f.get(latePath, 200) // This playlist was rendered before the second variant, which the session has.
	f.publishVariantSegment(t, "low", 112, 2)
	requireContains(t, f.get(earlyPath, 200), "PART-HOLD-BACK=0.75\n")
	requireContains(t, f.get(latePath, 200), "PART-HOLD-BACK=1.25\n")
}

func TestSessionKeepsItsPartHoldBackOnAnotherEdge(t *testing.T) {
	first, second := newPartFixture(t), newPartFixture(t)
	first.publishVariantSegment(t, "low", 111, 1)
	path := first.join("?latency=low") + "low/parts.m3u8"
	requireContains(t, first.get(path, 200), "PART-HOLD-BACK=0.75\n")
	second.publishVariantSegment(t, "low", 111, 2)
	second.publishVariantSegment(t, "high", 111, 2)
	var violation error
	if response := second.get(path, 200); strings.Contains(string(response.Body()), "PART-HOLD-BACK=1.25\n") {
		violation = errors.New("PART-HOLD-BACK rose from 0.75 to 1.25")
	} else {
		requireContains(t, response, "PART-HOLD-BACK=0.75\n")
	}
	testutil.ExpectFailure(t, "K13", violation)
}
