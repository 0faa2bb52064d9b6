package validate

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

func TestStallsAreCountedWithTheirCause(t *testing.T) {
	const second, tick = time.Second, history.TickDuration
	// The viewer gets one segment per tick from 20 s on, but none of those from the fifth on before resumedAt.
	const emptyAt = 20*second + 3*tick + segmentHoldBack
	for _, test := range []struct {
		name, target string
		kind         history.FaultKind
		resumedAt    time.Duration
		expected     []Stall
	}{
		{"buffer suffices", "edge-1", history.FaultPause, emptyAt, nil},
		{"edge is paused", "edge-1", history.FaultPause, 28 * second, []Stall{{Interval: history.Interval{Start: emptyAt, End: 28*second + resumeDelay}, Cause: CauseEdge}}},
		{"only encoder stops", "publisher-1", history.FaultEncoder, 28 * second, []Stall{{Interval: history.Interval{Start: emptyAt, End: 28*second + resumeDelay}, Cause: CauseEncoders}}},
		{"playback never resumes", "", history.FaultOutage, time.Hour, []Stall{{Interval: history.Interval{Start: emptyAt, End: 30 * second}, Cause: CauseOutage}}},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newTestHistory()
			h.addFault(test.kind, test.target, 24*second, 28*second)
			h.Sessions = []history.Session{{Interval: history.Interval{Start: 20 * second, End: 30 * second}, Client: "viewer", Stream: testTrack.Stream, Kind: history.KindVideo}}
			for index := range time.Duration(10) {
				content, at := history.Content{Size: 2, Digest: uint64(index)}, 20*second+index*tick
				h.Uploads = append(h.Uploads, history.Upload{Track: testTrack, Content: content, Publisher: "publisher-1", Captured: history.Interval{Start: at - tick, End: at}})
				if index >= 4 {
					at = max(at, test.resumedAt)
				}
				if at < h.Sessions[0].End {
					exchange := h.addExchange("edge-1", history.ResourceSegment, http.StatusOK, at)
					exchange.Client, exchange.Content = "viewer", content
				}
			}
			report := Check(h.History)
			if stalls := report.ListStalls(); !slices.EqualFunc(stalls, test.expected, func(a, b Stall) bool { return a.Interval == b.Interval && a.Cause == b.Cause }) {
				t.Errorf("got stalls %+v, expected %+v", stalls, test.expected)
			}
			var text strings.Builder
			if report.Print(&text); strings.Contains(text.String(), "included: 1 stalls") != (test.expected != nil) {
				t.Errorf("expected %d stalls in the report:\n%s", len(test.expected), &text)
			}
		})
	}
}
