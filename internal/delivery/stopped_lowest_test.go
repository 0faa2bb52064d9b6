package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestStoppedVariantIsNoTargetOfAStepDown(t *testing.T) {
	f := newFixture(t)
	for msn := uint64(110); msn < 112; msn++ {
		f.store.Insert(f.seal("low", msn, segment.KindGap))
		f.publish("high", msn)
	}
	if media := f.handler.catalog.DescribeMedia(&f.store.Rendition("final", "high").Head().Record); media.MinDemand != media.Demand {
		t.Errorf("expected high to be the lowest variant with %+v, got %+v", media.Demand, media.MinDemand)
	}
}
