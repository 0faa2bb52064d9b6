package delivery

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// scriptWindowMultiple is the length of a scriptWindow in target durations. Shaka Player resumes 5 s after the
	// start of a window that it has left.
	scriptWindowMultiple = 4
	// maxExtensionCount bounds the segments by which a scriptWindow is extended for a reload that asks for an earlier one.
	maxExtensionCount = 30
	// scriptDurationMargin exceeds a browser's rounding of media times. hls.js does not go on to the next segment
	// while its buffer ends before the sum of the EXTINF values, by however little.
	scriptDurationMargin = 2 * time.Microsecond
	// hlsJSBufferTolerance is how much of a segment's end hls.js may lack and still take the segment for buffered.
	hlsJSBufferTolerance = 200 * time.Millisecond
	// maxStartWaitCount is the number of parts for which a script's first playlist may wait.
	maxStartWaitCount = 3
)

// scriptWindow is the playlist with parts for a browser's script. It is short, because Shaka Player and hls.js return to
// the live edge by default only when their position is no longer listed. See journal/latency-recovery.md.
type scriptWindow struct {
	target   time.Duration
	firstMSN uint64
	// isSafeStart is the result of isSafeStart.
	isSafeStart bool
	// forms[extensionCount] is the compressed playlist from firstMSN less extensionCount.
	forms []func() playlistForm
}

func (h *Handler) prepareScriptWindow(window *cache.Window, parts playlist.PartOptions) *scriptWindow {
	parts.DurationMargin = scriptDurationMargin
	firstIndex := playlist.CountSegmentsBefore(window.Segments, scriptWindowMultiple)
	prepared := &scriptWindow{target: parts.Target, firstMSN: window.Segments[firstIndex].MSN, isSafeStart: isSafeStart(window.Last(), parts.Open)}
	for extensionCount := range min(firstIndex, maxExtensionCount) + 1 {
		prepared.forms = append(prepared.forms, sync.OnceValue(func() playlistForm {
			return h.renderForm(&cache.Window{Segments: window.Segments[firstIndex-extensionCount:], Ended: window.Ended}, parts, formGzip)
		}))
	}
	return prepared
}

// isSafeStart reports whether a script's first playlist may end with last and open. After a segment's last part, Shaka
// Player would download that whole segment first. Just before it, hls.js would learn of the segment's end while its
// worker starts, never load the rest, and freeze for 2.4 s. last predicts that end. See journal/part-hold-back.md.
func isSafeStart(last *segment.Segment, open segment.OpenSegment) bool {
	var remaining time.Duration
	for _, part := range last.Parts[min(len(open), len(last.Parts)):] {
		remaining += part.Duration
	}
	return len(open) > 0 && (remaining == 0 || remaining.Round(10*time.Millisecond) > hlsJSBufferTolerance)
}

// selectResponse keeps the segment before the requested one listed, so that a player skips none when several arrive at once.
func (w *scriptWindow) selectResponse(request *transport.Request, directives reloadDirectives, viewer *session.Session) *transport.Response {
	extensionCount := uint64(0)
	if directives.msn != 0 && directives.msn <= w.firstMSN {
		extensionCount = min(w.firstMSN-directives.msn+1, uint64(len(w.forms)-1))
	}
	response := w.forms[extensionCount]().selectResponse(request)
	if directives.partIndex > 0 {
		return response
	}
	// Shaka Player counts the wait for a preload hint as download time, and by its own estimate never leaves the lowest variant.
	kilobitsPerSecond := int(viewer.GetThroughput() * 8 / 1000)
	if kilobitsPerSecond == 0 {
		return response
	}
	header := slices.DeleteFunc(slices.Clone(response.Header()), func(field transport.HeaderField) bool { return field.Name == "Content-Length" })
	header = append(header, transport.HeaderField{Name: "CMSD-Dynamic", Value: fmt.Sprintf(`"segrelay";etp=%d`, kilobitsPerSecond)})
	return transport.NewResponse(response.Status(), header, response.Body())
}
