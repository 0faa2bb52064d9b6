package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestSessionKeepsItsPartHoldBackWhenASecondVariantAppears(t *testing.T) {
	f := newPartFixture(t)
	publishSegment := func(rendition string, msn uint64, variantCount int) {
		record := f.sealPart(rendition, msn, 0).Record
		if record.Multivariant.Entries = record.Multivariant.Entries[:variantCount]; variantCount > 1 {
			record.SwitchHoldBack = 1250 * time.Millisecond
		}
		part, err := segment.SealPart(segment.PartRecord{Record: record, IsIndependent: true}, []byte("part"))
		testutil.Must(t, err)
		f.store.InsertPart(part)
		f.closeOpenSegment(rendition)
	}
	publishSegment("low", 111, 1)
	earlyPath := f.join("?latency=low") + "low/parts.m3u8"
	requireContains(t, f.get(earlyPath, 200), "PART-HOLD-BACK=0.75\n")
	publishSegment("high", 111, 2)
	latePath := f.join("?latency=low") + "low/parts.m3u8"
	f.get(latePath, 200) // This playlist was rendered before the second variant, which the session has.
	publishSegment("low", 112, 2)
	requireContains(t, f.get(earlyPath, 200), "PART-HOLD-BACK=0.75\n")
	requireContains(t, f.get(latePath, 200), "PART-HOLD-BACK=1.25\n")
}
