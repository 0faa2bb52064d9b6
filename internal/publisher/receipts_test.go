package publisher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/sequencer"
)

func TestBlockedReceiptWriteDelaysAPartByLessThanTheLeaseAllows(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		path                 string
		partTarget, expected time.Duration
	}{
		"a whole segment":        {"a/1.m4s", 0, 200 * ms},
		"a part":                 {"a/1.0.m4s", 200 * ms, 50 * ms},
		"subtitles beside parts": {"a/1.vtt", 200 * ms, 200 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, Options{}, nil)
			blocked := newStream("final", f.Publisher) // Without run, no write of its receipts ends.
			_ = blocked.admitMedia(&sequencer.Media{Rendition: "a", PartTarget: test.partTarget}, sequencer.Supply{})
			startTime := time.Now()
			err := f.completeUpload(&Input{blocked}, blocked.uploads.BeginUpload(test.path, startTime), test.path, []byte("body"), nil)
			if actual := time.Since(startTime); err != nil || actual != test.expected {
				t.Errorf("%s: expected a response after %v, got %v and %v", name, test.expected, actual, err)
			}
		})
	}
}
