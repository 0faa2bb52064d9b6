package delivery

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// maxReloadAdvance is how far above the last listed MSN a blocking reload may ask. The HLS
// specification recommends 2, but players treat 400 as fatal, and one may come from a fresher edge.
const maxReloadAdvance = 8

// standardReloadTimeout is the hold, in target durations, after which a blocking reload gets 503 (HLS section 6.2.5.2).
const standardReloadTimeout = 3

// unskippedEntryCount is the length of a delta update whose segments last one target duration.
const unskippedEntryCount = 6

// reloadDirectives are the delivery directives of a playlist request (HLS section 6.2.5).
type reloadDirectives struct {
	isDelta bool
	// msn is 0 unless the reload blocks.
	msn uint64
	// partIndex applies if hasPart.
	partIndex int
	hasPart   bool
	// fromMSN is the value of fromParameter, or 0.
	fromMSN uint64
}

func parseReloadDirectives(query string) (directives reloadDirectives, isValid bool) {
	if query == "" {
		return directives, true
	}
	skip, _ := findQueryValue(query, "_HLS_skip")
	directives.isDelta = skip == "YES" || skip == "v2"
	fromText, _ := findQueryValue(query, fromParameter)
	fromMSN, _ := parsePosition(fromText, segment.MaxMSN) // An invalid value is 0, which selects the whole playlist.
	directives.fromMSN = uint64(fromMSN)
	msnText, hasMSN := findQueryValue(query, "_HLS_msn")
	partText, hasPart := findQueryValue(query, "_HLS_part")
	if !hasMSN {
		return directives, !hasPart
	}
	msn, isValid := parsePosition(msnText, segment.MaxMSN)
	if hasPart && isValid {
		directives.partIndex, isValid = parsePosition(partText, segment.MaxPartCount)
	}
	directives.msn, directives.hasPart = uint64(msn), hasPart
	return directives, isValid
}

// preparedWindow is the memo of a cache.Window.
type preparedWindow struct {
	segments       []*segment.Segment
	media          session.Media
	targetDuration time.Duration
	gapLevel       gapLevel
	// listedAt is the time of the first request that saw the window's last segment.
	listedAt time.Time
	forms    *playlistForms
	// startMSN, mayHaveCaptions and findSuffix serve the start of a script.
	startMSN        uint64
	mayHaveCaptions func() bool
	findSuffix      func(fromMSN uint64) *playlistForms
	// parts is nil unless the window is that of a playlist with parts.
	parts *scriptWindow
	// isSingleVariant is true if such a playlist's stream has one variant. withoutSwitchMargin returns it with the hold-back for that case.
	isSingleVariant     bool
	withoutSwitchMargin func() *preparedWindow
}

const (
	formDelta = 1 << iota
	formGzip
	// formUndated is for Chromium's player, which aligns reloads by date with a tolerance of 1 s, and so
	// repeats a newest segment that is shorter than that.
	formUndated
	// formGStreamer is for a player that freezes after a segment far longer than its EXTINF, and ignores an MSN of 2^31 or more.
	formGStreamer
	formCount
)

// playlistForms holds the responses of a window by the bits of their form.
type playlistForms [formCount]func() playlistForm

// playlistForm is one representation of a window.
type playlistForm struct {
	etag               string
	whole, notModified *transport.Response
}

func (h *Handler) prepareWindow(rendition *cache.Rendition, window *cache.Window, now time.Time) *preparedWindow {
	return window.Memo.Load(func() any {
		return &preparedWindow{
			segments:       window.Segments,
			media:          h.describeMedia(&window.Last().Record),
			targetDuration: time.Duration(playlist.GetTargetDuration(window.Segments)) * time.Second,
			gapLevel:       computeGapLevel(window),
			listedAt:       window.LiveEdgeMemo.Load(func() any { return now }).(time.Time),
			forms:          h.prepareForms(window, playlist.PartOptions{}),

			startMSN:        findStartMSN(window.Segments),
			mayHaveCaptions: sync.OnceValue(func() bool { return mayHaveCaptions(window.Last()) }),
			findSuffix:      h.prepareSuffixes(window),
		}
	}).(*preparedWindow)
}

func (h *Handler) prepareForms(window *cache.Window, parts playlist.PartOptions) *playlistForms {
	var forms playlistForms
	for form := range formCount {
		forms[form] = sync.OnceValue(func() playlistForm { return h.renderForm(window, parts, form) })
	}
	return &forms
}

func (h *Handler) renderForm(window *cache.Window, parts playlist.PartOptions, form int) playlistForm {
	segments := window.Segments
	if form&formGStreamer != 0 {
		if segments = avoidTimestampJumps(segments, window.Ended); segments[len(segments)-1] != window.Segments[len(window.Segments)-1] {
			parts = playlist.PartOptions{} // They follow the omitted segments.
		}
	}
	body := playlist.RenderMedia(segments, playlist.MediaOptions{
		Parts: parts, Ended: window.Ended, Delta: form&formDelta != 0, OmitsDates: form&formUndated != 0,
		HasExactDurations: form&formGStreamer != 0, WrapsMSNs: form&formGStreamer != 0,
	})
	etag := fmt.Sprintf(`W/"%016x"`, xxhash.Sum64(body))
	// The token in the path makes shared caching useless, and players that repeat a blocking URL would
	// spin on the browser's copy. So the lifetimes of HLS appendix B.1 do not apply.
	const cacheControl = "no-cache"
	etagField := transport.HeaderField{Name: "ETag", Value: etag}
	return playlistForm{
		etag:        etag,
		whole:       h.newPlaylistResponse(body, cacheControl, form&formGzip != 0, etagField),
		notModified: newResponse(http.StatusNotModified, "", cacheControl, nil, etagField, transport.HeaderField{Name: "Vary", Value: "Accept-Encoding"}),
	}
}

func (h *Handler) newPlaylistResponse(body []byte, cacheControl string, isGzip bool, extra ...transport.HeaderField) *transport.Response {
	extra = append(extra, transport.HeaderField{Name: "Vary", Value: "Accept-Encoding"})
	if isGzip {
		body, extra = h.compressor.compress(body), append(extra, transport.HeaderField{Name: "Content-Encoding", Value: "gzip"})
	}
	return newResponse(http.StatusOK, contentTypePlaylist, cacheControl, body, extra...)
}

// reload is a valid request for a media playlist that the node lists.
type reload struct {
	reloadDirectives
	prepared *preparedWindow
	hasEnded bool
	// isBlocked is true if the playlist lacks what the directives ask for.
	isBlocked bool
	// isPartial is the result of selectWindow.
	isPartial bool
	// changed closes when the rendition changes.
	changed <-chan struct{}
	end     listedEnd
}

// findReload returns the reload that request asks for. If its prepared is nil, the result is the answer to the request.
func (h *Handler) findReload(request *transport.Request, t *target, now time.Time) (reload, transport.Result) {
	rendition, changed := h.findRendition(t)
	if result, isServing := h.followStream(request, t.stream, changed, now); !isServing {
		if isHeld := result.Wait != nil; !isHeld || !h.listsAwaitedSegment(request, t, rendition) {
			return reload{}, result
		}
	}
	var listed *cache.PartWindow
	isPartial, listsParts := false, t.fileName == playlist.PartPlaylistName
	if rendition != nil {
		if listsParts {
			changed = rendition.PartsChanged()
		}
		listed, isPartial = selectWindow(rendition, t.session)
	}
	if listed == nil || listed.Window.Ended && h.isRestartAnnounced(rendition) {
		if rendition == nil && h.isUndeclared(t) {
			return reload{}, h.waitOrRefuse(request, changed, speculativeTimeout, reasonNotFound, now)
		}
		return reload{}, h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now)
	}
	window := listed.Window
	if window.Ended && h.isAwaitedBroadcastElsewhere(request, t, rendition) {
		return reload{}, h.refuse(request, reasonRenditionStopped, now)
	}
	prepared := h.prepareWindow(rendition, window, now)
	if prepared.gapLevel != noGap {
		if result, isDiverted := h.divertFromGaps(request, t, rendition, window, now); isDiverted {
			return reload{}, result
		}
	}
	if !window.Ended && isSuperseded(h.options.Store.Stream(t.stream), window.Last()) {
		if result, isDiverted := h.followRename(request, t, rendition, window, now); isDiverted {
			return reload{}, result
		}
	}
	if result, isHeld := h.waitForRedirectedMSN(request, rendition, window, changed, now); isHeld {
		return reload{}, result
	}
	directives, isValid := parseReloadDirectives(request.Query)
	if window.Ended {
		directives = reloadDirectives{fromMSN: directives.fromMSN}
	} else if !isValid || h.isBeyondLiveEdge(request, t, directives.msn, window, now) {
		return reload{}, h.refuse(request, reasonInvalidReload, now)
	}
	isBlocked := directives.msn > prepared.media.MSN // Without parts, a part's index is satisfied by its whole segment.
	end := listedEnd{msn: prepared.media.MSN}
	if listsParts {
		end.partCount = len(listed.Open)
		if prepared = h.selectHoldBack(h.preparePartWindow(rendition, listed, now), t.session); directives.hasPart {
			isBlocked = !listed.HasPart(directives.msn, getAwaitedPartIndex(request, directives, listed))
		}
	}
	return reload{directives, prepared, window.Ended, isBlocked, isPartial, changed, end}, transport.Result{}
}

// listsAwaitedSegment reports whether request is a blocking reload for a segment that rendition lists and a parent confirms.
// A relay answers it while it catches up after a pause, so that its link does not idle. rendition may be nil.
func (h *Handler) listsAwaitedSegment(request *transport.Request, t *target, rendition *cache.Rendition) bool {
	directives, _ := parseReloadDirectives(request.Query) // findReload refuses an invalid query.
	if rendition == nil || directives.msn == 0 {
		return false
	}
	window := rendition.Window()
	return window != nil && directives.msn <= window.Last().MSN && h.options.Source.IsAnnounced(t.stream, t.rendition, directives.msn)
}

// admittedReload is the Request.State of a playlist request that admission has accepted.
type admittedReload struct {
	// isScriptStart marks the first request of a script.
	isScriptStart bool
}

func (h *Handler) serveMediaPlaylist(request *transport.Request, t *target, now time.Time) transport.Result {
	if result, isMoved := h.redirectSession(request, t, now); isMoved {
		return result
	}
	reload, result := h.findReload(request, t, now)
	if reload.prepared == nil {
		return result
	}
	prepared, directives := reload.prepared, reload.reloadDirectives
	isScriptOfParts := prepared.parts != nil && isBrowserScript(request) && acceptsGzip(request.AcceptEncoding)
	if reload.isPartial && !isScriptOfParts { // A script's playlist with parts is shorter than any partial window.
		if result, isWithheld := h.withholdPartialWindow(request, t, &reload, now); isWithheld {
			return result
		}
	}
	admitted, isAdmitted := request.State.(admittedReload)
	if _, isArriving := request.State.(arrivingReload); !isAdmitted && !isArriving {
		admitted.isScriptStart = isBrowserScript(request) && directives.msn == 0 && t.session.IsJoining()
		h.warmBackup(t, prepared.segments[0].Stream, now)
		if t.fileName == playlist.PartPlaylistName {
			t.session.UseParts()
		}
		if identifyPlayer(request) == libavformatPlayer {
			t.session.SetFixedRendition()
		}
		media := t.session.SelectMedia(&prepared.media)
		if result, isHandled := h.refuseSwitchAtArrival(request, t, media, now); isHandled {
			return result
		}
		if result, isRefused := h.applyAdmission(request, t, media, now); isRefused {
			return result
		}
		request.State = admitted
	}
	if isScriptOfParts && admitted.isScriptStart && request.WaitCount == 0 && prepared.parts.shouldDelayStart(directives.fromMSN) {
		return transport.Result{Wait: reload.changed, Deadline: now.Add(2 * prepared.parts.options.Target)}
	}
	if prepared.parts == nil && isBrowserScript(request) {
		directives.fromMSN = max(directives.fromMSN, prepared.findCatchUpMSN(&t.session.Script, directives.msn))
	}
	if prepared.media.IsVariant {
		if result, isHandled := h.interruptStalledRequest(request, t, &prepared.media, directives.msn != 0, now); isHandled {
			return result
		}
	}
	if result, isHeld := h.waitForListedEnd(request, t, &reload, now); isHeld {
		return result
	}
	if result, isHeld := h.waitForLiveEdge(request, t, &reload, now); isHeld {
		return result
	}
	if !reload.hasEnded && !reload.isBlocked {
		if deadline := t.session.FindProbeDeadline(&prepared.media, prepared.listedAt, request.ReceivedAt, now); now.Before(deadline) {
			return transport.Result{Wait: reload.changed, Deadline: deadline}
		}
	}
	if identifyPlayer(request) == chromiumPlayer && !reload.hasEnded && !reload.isBlocked {
		if result, isHeld := holdChromiumReload(request, t.session, &reload, now); isHeld {
			return result
		}
		prepared = h.alignWithVariant(request, t.session, prepared)
	}
	if reload.isBlocked {
		if request.WaitCount > 0 { // The encoder is late, and the viewer is still connected.
			t.session.RecordPlaylist(&prepared.media, false, now)
		}
		timeout, failsOnTimeout := prepared.getReloadTimeout(request, h.settings.Load())
		isFarAhead, mayPrecedeOtherEdge := h.isFarAhead(t, directives.msn, reload.end.msn), h.mayPrecedeOtherEdge(t, &reload)
		if isFarAhead { // The MSN may never exist, so new segments do not restart the timeout.
			timeout = standardReloadTimeout * prepared.targetDuration
		}
		if !failsOnTimeout && mayPrecedeOtherEdge {
			timeout = max(timeout, reload.getMoveTimeout())
		}
		if isFarAhead || mayPrecedeOtherEdge {
			failsOnTimeout = true
			recordSeenMSN(request, t, directives)
		}
		if request.WaitCount == 0 {
			t.session.HoldPlaylist(&prepared.media, request.ReceivedAt.Add(timeout), now)
		}
		if failsOnTimeout || now.Sub(request.ReceivedAt) < timeout {
			result = h.waitOrRefuse(request, reload.changed, timeout, reasonReloadTimeout, now)
			result.IsDeferrable = prepared.parts == nil && h.controller.HasOtherEdges()
			return result
		}
	}
	t.session.RecordPlaylist(&prepared.media, reload.hasEnded, now)
	// Closing lets a TCP load balancer move the viewer off a draining node.
	result = transport.Result{Close: h.isDraining.Load(), PrecedesMedia: admitted.isScriptStart}
	parts := prepared.parts
	if isScriptOfParts && strings.Contains(request.Query, replacementParameter) {
		parts = parts.getReplacement()
	}
	if isScriptOfParts && admitted.isScriptStart {
		result.Response = parts.renderFirstResponse(directives.fromMSN, &t.session.Script, now)
	} else if isScriptOfParts {
		result.Response = parts.selectResponse(request, directives, t.session)
	} else if admitted.isScriptStart && !t.session.Script.IsNotShaka.Load() {
		result.Response = h.renderShakaStart(&reload, readClaims(t.token).backup != 0)
	}
	if result.Response == nil {
		result.Response = prepared.selectResponse(request, directives)
	}
	return result
}

// getReloadTimeout returns how long request, a blocking reload, is held, and whether it then gets 503 instead
// of the present playlist. Shaka Player and video.js take that 503 for a failed edge and rendition.
func (p *preparedWindow) getReloadTimeout(request *transport.Request, settings *Settings) (timeout time.Duration, failsOnTimeout bool) {
	targetDurationCount, failsOnTimeout := settings.ReloadTimeout, settings.FailsReloadOnTimeout
	if !failsOnTimeout && !isBrowserScript(request) {
		targetDurationCount, failsOnTimeout = max(targetDurationCount, standardReloadTimeout), true
	}
	return p.computeHoldTime(request, targetDurationCount), failsOnTimeout
}

// computeHoldTime returns the timeout of a blocking reload. Each new segment restarts it, so that a reload for
// a later MSN succeeds on a healthy stream.
func (p *preparedWindow) computeHoldTime(request *transport.Request, targetDurationCount float64) time.Duration {
	return max(p.listedAt.Sub(request.ReceivedAt), 0) + time.Duration(targetDurationCount*float64(p.targetDuration))
}

// permitsDelta reports whether directives ask for a delta update, and their player has the entries that it skips. video.js
// asks for one regardless after it returns to a pathway, and any player does when a backlog arrives.
func (p *preparedWindow) permitsDelta(directives reloadDirectives) bool {
	return directives.isDelta && (directives.msn == 0 || directives.msn+unskippedEntryCount > p.media.MSN)
}

func (p *preparedWindow) selectResponse(request *transport.Request, directives reloadDirectives) *transport.Response {
	index := 0
	if p.permitsDelta(directives) {
		index |= formDelta
	}
	if acceptsGzip(request.AcceptEncoding) {
		index |= formGzip
	}
	switch identifyPlayer(request) {
	case chromiumPlayer:
		index |= formUndated
	case gstreamerPlayer:
		index |= formGStreamer
	}
	forms := p.forms
	if p.parts == nil {
		forms = cmp.Or(p.findSuffix(directives.fromMSN), forms)
	}
	return forms[index]().selectResponse(request)
}

func (f playlistForm) selectResponse(request *transport.Request) *transport.Response {
	if request.IfNoneMatch != "" && matchesETag(request.IfNoneMatch, f.etag) {
		return f.notModified
	}
	return f.whole
}

// isUndeclared reports whether the node holds a multivariant playlist of t's stream that omits t's rendition, and no parent offers that.
func (h *Handler) isUndeclared(t *target) bool {
	multivariant := findMultivariant(h.options.Store.Stream(t.stream))
	return multivariant != nil && !multivariant.HasRendition(t.rendition) && !h.options.IsRenditionOffered(t.stream, t.rendition)
}
