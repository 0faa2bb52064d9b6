package session

import "testing"

// TCP shows a full link to distant viewers. Their downloads vary too much with their own lines to add anything.
func TestDownloadsOfDistantViewersAreNotTimed(t *testing.T) {
	d := newDriver(measuredLimits)
	session := d.join(1e5)
	d.reload(session, 1e5)
	for index := range uint64(3) {
		media := d.describeMedia(1e5)
		media.MSN += index - 2
		d.fetchSegment(session, media, 1e5)
	}
	if !session.receipts.timedAt.IsZero() {
		t.Errorf("expected no timed download, got %+v", session.receipts)
	}
}
