package sequencer

import (
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestStandbyContinuesTheWritersAdBreak(t *testing.T) {
	const writer = `#EXT-X-DATERANGE:ID="a",START-DATE="2030-01-01T00:00:00.000Z",`
	const standby = `#EXT-X-DATERANGE:ID="b",START-DATE="2030-01-01T00:00:00.100Z",`
	const nextBreak = `#EXT-X-DATERANGE:ID="c",START-DATE="2030-01-01T00:01:00.000Z",SCTE35-OUT=0x01`
	var tracker dateRangeTracker
	tracker.restore(&segment.Record{OpenDateRanges: []string{writer + "SCTE35-OUT=0x01"}})
	var first, second segment.Record
	tracker.annotate(&first, nil, announceLines(standby+"SCTE35-OUT=0x01"))
	tracker.annotate(&second, nil, announceLines(standby+"SCTE35-OUT=0x01", standby+"SCTE35-IN=0x02", nextBreak))
	if len(first.Tags) > 0 || !slices.Equal(second.OpenDateRanges, []string{writer + "SCTE35-OUT=0x01"}) {
		t.Errorf("expected only the writer's range, got %q and %q", first.Tags, second.OpenDateRanges)
	}
	if expected := []string{writer + "SCTE35-IN=0x02", nextBreak}; !slices.Equal(second.Tags, expected) {
		t.Errorf("expected %q, got %q", expected, second.Tags)
	}
}
