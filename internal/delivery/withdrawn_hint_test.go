package delivery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestScriptLosesNoPartAfterAWithdrawnHint(t *testing.T) {
	f := newPartFixture(t)
	insertSuccessor := func(index int) *segment.Part {
		record := f.sealPart("low", 111, index).PartRecord
		record.Epoch.Counter, record.DiscontinuitySequence = 1, 1
		successor, err := segment.SealPart(record, []byte("successor"))
		testutil.Must(t, err)
		f.store.InsertPart(successor)
		return successor
	}
	directory, hintName := f.join("?latency=low")+"low/", f.sealPart("low", 111, 0).FileName()
	reloadTarget := directory + "parts.m3u8?_HLS_msn=111&_HLS_part="
	hint, reload := f.start(directory+hintName, scriptRequest).requireHeld(), f.start(reloadTarget+"0", scriptRequest).requireHeld()
	first := insertSuccessor(0)
	hint.finishAfter(0, 204)
	response := reload.finishAfter(0, 200)
	requireCompressedText(t, response, fmt.Sprintf("URI=%q,DURATION=0.000001\n#EXT-X-PART:DURATION=0.25,URI=%q", hintName, first.FileName()))
	requireCompressedText(t, response, "PART-TARGET=0.253\n")

	// hls.js awaits the second part as index 1, and Shaka Player as index 2.
	hlsJSReload, shakaReload := f.start(reloadTarget+"1", scriptRequest).requireHeld(), f.start(reloadTarget+"2", scriptRequest).requireHeld()
	insertSuccessor(1)
	hlsJSReload.finishAfter(0, 200)
	shakaReload.finishAfter(0, 200)

	f.get(directory+hintName, 404)
	if text := string(f.get(reloadTarget+"0", 200).Body()); strings.Contains(text, hintName) {
		t.Errorf("expected a standard playlist without %s, got:\n%s", hintName, text)
	}
}
