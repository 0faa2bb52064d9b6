package upstream

import "testing"

func TestSegmentsBelowSkippedMSNsAreFetchableOnAColdRelay(t *testing.T) {
	f := newFixture(t)
	// A clock's jump and two takeovers lie between these records.
	const lastMSN = 20_200
	oldest, middle := f.origins[0].insertRecord(streamName, 1, 10), f.origins[0].insertRecord(streamName, 2, lastMSN-100)
	newest := f.origins[0].insertRecord(streamName, 3, lastMSN)
	f.origins[0].store.Rendition(streamName, renditionName).SkipTo(lastMSN)
	f.runUntilHeld(newest, middle, oldest)
	if f.upstream.Fetch(streamName, renditionName, lastMSN/2) {
		t.Error("expected that a request for an MSN deep in a hole is not forwarded")
	}
}
