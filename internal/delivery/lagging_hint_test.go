package delivery

import (
	"fmt"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestHeldPreloadHintSurvivesABriefLagOfTheParents(t *testing.T) {
	f := newPartFixture(t)
	f.reportOtherEdges(loadWithRoom)
	part := f.sealPart("low", 111, 0)
	hint := f.start(f.join("?latency=low")+"low/"+part.FileName(), transport.Request{}).requireHeld()

	f.source.laggingStream = "final"
	hint.result = f.handler.Handle(&hint.request, f.now)
	f.source.laggingStream = ""
	f.store.InsertPart(part)

	var violation error
	if response := hint.finish(0); response.Status() != 200 {
		requireHeader(t, response, "Segrelay-Reason", "isolated")
		violation = fmt.Errorf("a watching viewer's held preload hint got status %d, expected 200", response.Status())
	}
	testutil.ExpectFailure(t, "K22", violation)
}
