package delivery

import (
	"testing"
	"time"
)

func TestFirstPartHoldBackOfAScriptIsAtLeastTwoPartTargets(t *testing.T) {
	f := newPartFixture(t)
	f.store.InsertPart(f.sealPart("low", 111, 0))
	f.store.Rendition("final", "low").PartWindow().ListedAt = f.now.Add(-time.Second)
	response := f.start(f.join("?latency=low")+"low/parts.m3u8", scriptRequest).finish(200)
	requireCompressedText(t, response, "PART-HOLD-BACK=0.506\n#EXT-X-PART-INF:PART-TARGET=0.253\n")
}
