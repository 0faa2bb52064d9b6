package hls

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// scriptWindowMultiple is the length of a ScriptWindow in target durations. Shaka Player resumes 5 s after the
	// start of a window that it has left.
	scriptWindowMultiple = 4
	// maxExtensionCount bounds the segments by which a ScriptWindow is extended for a reload that asks for an earlier one.
	maxExtensionCount = 30
	// CatchUpReloadCount is the number of reloads within which a new player reaches the preload hint.
	CatchUpReloadCount = 15
	// scriptDurationMargin exceeds a browser's rounding of media times. hls.js does not go on to the next segment
	// while its buffer ends before the sum of the EXTINF values, by however little.
	scriptDurationMargin = 2 * time.Microsecond
	// scriptTargetMargin keeps PART-TARGET, which Shaka Player takes for the duration of a preload hint, apart from that
	// of every part. It skips a part whose times are within 2 ms of a withdrawn hint's.
	scriptTargetMargin = 3 * time.Millisecond
)

// ScriptWindow is the playlist with parts for a browser's script. It is short, because Shaka Player and hls.js return to
// the live edge by default only when their position is no longer listed. See journal/design/players/latency-recovery.md.
type ScriptWindow struct {
	renderer *Renderer
	listed   *cache.PartWindow
	options  playlist.PartOptions
	// firstIndex is that of the first segment of listed that a script gets.
	firstIndex int
	// forms[extensionCount] is the compressed playlist from firstIndex less extensionCount.
	forms []scriptForms
	// startForms[count] is forms[0] for a inbound.FromParameter that names the first of the last count segments.
	startForms []scriptForms
	// getReplacement returns the same playlist for a request with inbound.ReplacementParameter.
	getReplacement func() *ScriptWindow
	// getNumbered returns the same playlist with playlist.PartOptions.NumbersMaps.
	getNumbered func() *ScriptWindow
}

// scriptForms holds a playlist as it is listed, and the same with playlist.PartOptions.OmitsLastSegment.
// shared is listed without compression, for a cache.
type scriptForms struct{ listed, withoutLastSegment, shared func() playlistForm }

func (r *Renderer) prepareScriptWindow(listed *cache.PartWindow, options playlist.PartOptions) *ScriptWindow {
	options.DurationMargin, options.KeepsWithdrawnHints = scriptDurationMargin, true
	segments, last := listed.Window.Segments, listed.Window.Last()
	w := &ScriptWindow{renderer: r, listed: listed, options: options, firstIndex: playlist.CountSegmentsBefore(segments, scriptWindowMultiple)}
	for extensionCount := range min(w.firstIndex, maxExtensionCount) + 1 {
		w.forms = append(w.forms, w.prepareForms(extensionCount, 0))
	}
	for count := range len(segments) - w.firstIndex {
		w.startForms = append(w.startForms, w.prepareForms(0, last.MSN+1-uint64(count)))
	}
	w.getReplacement = sync.OnceValue(func() *ScriptWindow {
		prefixed := options
		prefixed.URIPrefix = "../" + last.Rendition + "/"
		return r.prepareScriptWindow(listed, prefixed)
	})
	w.getNumbered = sync.OnceValue(func() *ScriptWindow {
		numbered := options
		numbered.NumbersMaps = true
		return r.prepareScriptWindow(listed, numbered)
	})
	return w
}

// selectMaps returns the window for script. After a change of pathway, Shaka Player may lack the timescale of its initialization
// section, and then cannot adjust the timestamps at a discontinuity. Another URI makes it load that again, together with the first part.
func (w *ScriptWindow) selectMaps(script *session.ScriptState) *ScriptWindow {
	if script.IsNotShaka.Load() {
		return w
	}
	return w.getNumbered()
}

func (w *ScriptWindow) prepareForms(extensionCount int, fromMSN uint64) scriptForms {
	prepareForm := func(omitsLastSegment bool, form int) func() playlistForm {
		return sync.OnceValue(func() playlistForm {
			options := w.options
			options.FromMSN, options.OmitsLastSegment = fromMSN, omitsLastSegment
			return w.renderForm(extensionCount, options, form)
		})
	}
	return scriptForms{prepareForm(false, formGzip), prepareForm(true, formGzip), prepareForm(false, 0)}
}

func (w *ScriptWindow) renderForm(extensionCount int, options playlist.PartOptions, form int) playlistForm {
	window := w.listed.Window
	if options.Target > 0 {
		options.Target += scriptTargetMargin
	}
	return w.renderer.renderForm(&cache.Window{Segments: window.Segments[w.firstIndex-extensionCount:], Ended: window.Ended}, options, form)
}

// startsInWholeSegment reports whether a script that starts before the open segment needs the last one from its beginning.
// It then loads that with one request.
func (w *ScriptWindow) startsInWholeSegment() bool {
	last := w.listed.Window.Last()
	isIndependent := func(part segment.PartEntry) bool { return part.IsIndependent }
	return len(last.Parts) > 0 && (w.options.HoldBack >= last.Duration || !slices.ContainsFunc(last.Parts[1:], isIndependent))
}

// FindStartDelay returns how long a script's first request waits for a part, and false unless the playlist from FromMSN would
// list none. video.js would then start three segments from its end.
func (w *ScriptWindow) FindStartDelay(fromMSN uint64) (delay time.Duration, isDelayed bool) {
	return 2 * w.options.Target, !w.listed.Window.Ended && len(w.listed.Open) == 0 && fromMSN > w.listed.Window.Last().MSN
}

// renderFirstResponse returns the first playlist of a script. A player takes its end for the present, so its PART-HOLD-BACK is less
// the age of the last part. It suggests no higher bitrate, because Shaka Player would switch before it plays, load its first
// segment again, and keep the delay as latency.
func (w *ScriptWindow) renderFirstResponse(fromMSN uint64, script *session.ScriptState, now time.Time) *transport.Response {
	w = w.selectMaps(script)
	options, last := w.options, w.listed.Window.Last()
	options.FromMSN = fromMSN
	options.HoldBack -= min(max(now.Sub(w.listed.ListedAt), 0), options.Target).Round(time.Millisecond)
	if options.Target > 0 { // HLS section 4.4.3.8 requires twice the PART-TARGET that renderForm writes.
		options.HoldBack = max(options.HoldBack, 2*(options.Target+scriptTargetMargin).Round(time.Microsecond))
	}
	if fromMSN != 0 {
		// video.js would count the open segment as complete, and start too late. Shaka Player counts the hint, and may go on doing so.
		if options.StartOffset = w.computeDuration() - options.HoldBack; !script.IsNotShaka.Load() {
			options.StartOffset += options.Target
		}
	}
	maxKbps := 0
	for _, listed := range ladder.ListVariants(last.Multivariant) {
		if listed.Rendition == last.Rendition {
			maxKbps = listed.Bandwidth/1000 + 1
		}
	}
	return addServerData(w.renderForm(0, options, formGzip).whole, "mb", maxKbps)
}

// computeDuration returns the duration of the segments from firstIndex, and of the open one.
func (w *ScriptWindow) computeDuration() time.Duration {
	duration := ladder.SumDurations(w.listed.Window.Segments[w.firstIndex:])
	for _, part := range w.listed.Open {
		duration += part.Duration
	}
	return duration
}

// selectForms keeps the segment before the requested one listed, so that a player skips none when several arrive at once.
func (w *ScriptWindow) selectForms(directives inbound.ReloadDirectives) scriptForms {
	firstMSN, nextMSN := w.listed.Window.Segments[w.firstIndex].MSN, w.listed.Window.Last().MSN+1
	if directives.MSN != 0 && directives.MSN <= firstMSN {
		return w.forms[min(firstMSN-directives.MSN+1, uint64(len(w.forms)-1))]
	} else if directives.FromMSN > firstMSN {
		return w.startForms[nextMSN-min(directives.FromMSN, nextMSN)]
	}
	return w.forms[0]
}

func (w *ScriptWindow) selectResponse(request *transport.Request, directives inbound.ReloadDirectives, viewer *session.Session) *transport.Response {
	w = w.selectMaps(&viewer.Script)
	forms, nextMSN := w.selectForms(directives), w.listed.Window.Last().MSN+1
	getForm := forms.listed
	if ignoresHints := w.recordReload(&viewer.Script, directives); ignoresHints && w.awaitsLastParts(directives) {
		getForm = forms.withoutLastSegment
	}
	response := getForm().selectResponse(request)
	if hasJustStarted := directives.FromMSN+1 >= nextMSN; directives.PartIndex > 0 || hasJustStarted {
		return response
	}
	// Shaka Player counts the wait for a preload hint as download time, and by its own estimate never leaves the lowest variant.
	// The field also ends the limit of renderFirstResponse.
	return addServerData(response, "etp", int(viewer.GetThroughput()*8/1000))
}

// RecordReload counts a reload with directives, and reports whether script is known to request no preload hints.
func (w *ScriptWindow) recordReload(script *session.ScriptState, directives inbound.ReloadDirectives) (ignoresHints bool) {
	if script.LastPartKey.Load() == ComputePartKey(w.listed.Window.Last().Rendition, directives.MSN, directives.PartIndex) {
		script.RequestsHints.Store(true)
	}
	return (script.ReloadCount.Add(1) > CatchUpReloadCount || script.IsNotShaka.Load()) && !script.RequestsHints.Load()
}

// ComputePartKey returns the value of session.ScriptState.LastPartKey for a part.
func ComputePartKey(rendition string, msn uint64, index int) uint64 {
	return xxhash.Sum64String(rendition) + msn*segment.MaxPartCount + uint64(index)
}

// awaitsLastParts reports whether directives ask for a further part of the segment with which the playlist ends. hls.js
// never loads the last 0.2 s of a segment whose EXTINF arrives while it appends the part before, so it gets the parts
// first and the EXTINF with its next reload. A player that requests hints would take the next segment's for one more of those parts.
func (w *ScriptWindow) awaitsLastParts(directives inbound.ReloadDirectives) bool {
	segments, last := w.listed.Window.Segments, w.listed.Window.Last()
	return len(segments) > 1 && len(w.listed.Open) == 0 && directives.MSN == last.MSN && directives.PartIndex > 0 && directives.PartIndex < len(last.Parts)
}

// addServerData returns response with a CMSD-Dynamic field (CTA-5006). It has the parameter key unless kbps is 0.
func addServerData(response *transport.Response, key string, kbps int) *transport.Response {
	value := `"segrelay"`
	if kbps > 0 {
		value += fmt.Sprintf(";%s=%d", key, kbps)
	}
	header := slices.DeleteFunc(slices.Clone(response.Header()), func(field transport.HeaderField) bool { return field.Name == "Content-Length" })
	return transport.NewResponse(response.Status(), append(header, transport.HeaderField{Name: "CMSD-Dynamic", Value: value}), response.Body())
}
