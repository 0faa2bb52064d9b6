package sequencer

import (
	"fmt"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestLateReturnCueListsTheStartOfItsBreakAfterATakeover(t *testing.T) {
	const out, in = "PLANNED-DURATION=4,SCTE35-OUT=0x01", "SCTE35-IN=0x02,DURATION=9"
	checkBreak := func(hasTakeover bool) error {
		f := &rangeFixture{t: t}
		f.appendSegments(1, formatRange("break", 0, out))
		if f.appendSegments(6); hasTakeover {
			f.takeOver()
		}
		f.appendSegments(1, formatRange("break", 0, in))
		listed := f.readPlaylist(7, 1)["break"]
		if !listed.Has("SCTE35-IN") || !listed.Has("DURATION") {
			t.Fatalf("expected the return tag with its duration, got %q", listed)
		}
		if !listed.Has("SCTE35-OUT") {
			return fmt.Errorf("expected SCTE35-OUT, got %q", listed)
		}
		return nil
	}
	testutil.Must(t, checkBreak(false))
	testutil.ExpectFailure(t, "N490", checkBreak(true))
}

func TestCancelledFutureRangeLeavesThePlaylist(t *testing.T) {
	f := &rangeFixture{t: t}
	f.appendSegments(3, formatRange("cancelled", 60, `DURATION=10,CLASS="com.apple.hls.interstitial"`))
	f.appendRecords(50, segment.KindMedia)
	var violation error
	if listed := f.readPlaylist(52, 1)["cancelled"]; listed != nil {
		violation = fmt.Errorf("%q is listed 50 s after the encoder has removed it", listed)
	}
	testutil.ExpectFailure(t, "N492", violation)
	f.appendSegments(18)
	f.expectRanges() // It leaves at its end.
}
