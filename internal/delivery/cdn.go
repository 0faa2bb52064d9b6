package delivery

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

const cdnDirectory = "/cdn/"

// listedKeyRetention is the number of segments after which every cached playlist has passed a listedParameter.
const listedKeyRetention = 10

// A cache shares a response among all players, so the URL names the form that a player needs. The edge
// adds formParameter when it redirects the player.
const formParameter, chromiumFormName, gstreamerFormName = "player", "chromium", "gstreamer"

// ffmpegFormName selects the standard playlist, but a redirect from a stopped variant, which ffmpeg and mpv do not leave by themselves.
const ffmpegFormName = "ffmpeg"

// scriptFormName selects 410 for a stopped variant, because hls.js does not leave gaps in a playlist with parts, and
// that playlist's scriptWindow.
const scriptFormName = "script"

var sharedForms = map[string]int{chromiumFormName: formUndated, gstreamerFormName: formGStreamer}

// appendPlayerForm returns location with the name of the form that the player of request needs.
func appendPlayerForm(location string, request *transport.Request) string {
	separator := "?"
	if strings.Contains(location, "?") {
		separator = "&"
	}
	switch identifyPlayer(request) {
	case chromiumPlayer:
		return location + separator + formParameter + "=" + chromiumFormName
	case gstreamerPlayer:
		return location + separator + formParameter + "=" + gstreamerFormName
	case libavformatPlayer:
		return location + separator + formParameter + "=" + ffmpegFormName
	case scriptPlayer:
		return location + separator + formParameter + "=" + scriptFormName
	}
	return location
}

// identifyRecipient is identifyPlayer for any route. Under /cdn/ only the URL counts.
func identifyRecipient(request *transport.Request) player {
	if !strings.HasPrefix(request.Path, cdnDirectory) {
		return identifyPlayer(request)
	}
	switch name, _ := findQueryValue(request.Query, formParameter); name {
	case chromiumFormName:
		return chromiumPlayer
	case gstreamerFormName:
		return gstreamerPlayer
	case ffmpegFormName:
		return libavformatPlayer
	case scriptFormName:
		return scriptPlayer
	}
	return standardPlayer
}

// CDNSettings configure /cdn/ and the overflow to it. The zero value disables both.
type CDNSettings struct {
	// AcceptsToken reports whether a Bearer token is that of a downstream cache.
	AcceptsToken func(token string) bool
	// URL is the base URL for viewers for whom no edge has room, or empty.
	URL string
	// Copies is the reserved bandwidth, as a multiple of each stream's rate.
	Copies int
	// VerifiedStreams lists the streams whose JWTs the CDN verifies.
	VerifiedStreams []string
}

func (s *Settings) allowsCDN(stream string) bool {
	return s.Verifiers[stream] == nil || slices.Contains(s.CDN.VerifiedStreams, stream)
}

// serveCDN answers a downstream cache. path follows the stream's name. A response depends only on the URL, and is the same on every edge.
func (h *Handler) serveCDN(request *transport.Request, stream, path string, now time.Time) transport.Result {
	if _, hasCMCD := findQueryValue(request.Query, "CMCD"); hasCMCD { // A cached redirect must not carry one viewer's data.
		request.Query = strings.TrimPrefix(appendQuery("", request, nil, "CMCD"), "?")
	}
	rendition, fileName, _ := strings.Cut(path, "/")
	parsed := target{stream: stream, rendition: rendition, fileName: fileName}
	var result transport.Result
	switch {
	case path == multivariantName:
		result = h.serveSharedMultivariant(request, stream, now)
	case fileName == playlist.MediaPlaylistName, fileName == playlist.PartPlaylistName:
		result = h.serveSharedMediaPlaylist(request, &parsed, now)
	case segment.IsResourceFileName(fileName):
		result = h.serveResource(request, &parsed, segmentCacheControl, now)
	default:
		result = h.serveSegment(request, &parsed, now)
	}
	result = h.limitCDNRate(request, stream, result, now)
	if result.Response != nil {
		result.Response = addSharedLifetime(result.Response)
	} else if delayed, isDelayed := request.State.(*transport.Response); isDelayed {
		request.State = addSharedLifetime(delayed)
	}
	result.HasSession, result.Close = true, h.isDraining.Load()
	return result
}

// addSharedLifetime returns response with a lifetime of 1 s in place of no-store. A cache forwards every request that has waited for
// an uncacheable response, and nginx does so one at a time. A 5xx describes only this edge, and a 416 only the request's Range.
func addSharedLifetime(response *transport.Response) *transport.Response {
	status := response.Status()
	if status >= http.StatusInternalServerError || status == http.StatusRequestedRangeNotSatisfiable || response.HeaderValue("Cache-Control") != "no-store" {
		return response
	}
	header := slices.DeleteFunc(slices.Clone(response.Header()), func(field transport.HeaderField) bool {
		return field.Name == "Cache-Control" || field.Name == "Content-Length"
	})
	return transport.NewResponse(status, append(header, transport.HeaderField{Name: "Cache-Control", Value: formatSharedLifetime(time.Second)}), response.Body())
}

func (h *Handler) serveSharedMultivariant(request *transport.Request, streamName string, now time.Time) transport.Result {
	if _, isValid := findLatency(request); !isValid {
		return h.refuse(request, reasonInvalidLatency, now)
	}
	offer, result := h.findStreamOffer(request, streamName, now)
	if offer == nil {
		return result
	}
	var pathway playlist.Pathway
	if name, _ := findQueryValue(request.Query, formParameter); identifyRecipient(request) != standardPlayer {
		pathway.Query = "?" + formParameter + "=" + name
	}
	body := playlist.RenderMultivariant(offer.multivariant, playlist.MultivariantOptions{
		Pathways: []playlist.Pathway{pathway}, IsAvailable: offer.listsRendition, ListsParts: h.requestsParts(request, offer),
		SeparatesVariants: true, // A script may have been linked to the CDN without scriptFormName.
	})
	if body == nil {
		return h.refuse(request, reasonUpstreamTimeout, now) // The variants were removed during the call.
	}
	return respond(newResponse(http.StatusOK, contentTypePlaylist, formatSharedLifetime(time.Second), body))
}

func (h *Handler) serveSharedMediaPlaylist(request *transport.Request, t *target, now time.Time) transport.Result {
	reload, result := h.findReload(request, t, now)
	if reload.prepared == nil {
		return result
	}
	if result, isHeld := h.waitForListedEnd(request, t, &reload, now); isHeld {
		return result
	}
	if awaitedMSN := readListedEnd(request.Query).msn; awaitedMSN != 0 && awaitedMSN+listedKeyRetention < reload.end.msn {
		// A player that remembers the redirect would otherwise keep a cache key of its own.
		location := transport.HeaderField{Name: "Location", Value: appendQuery(t.fileName, request, nil, listedParameter)}
		return respond(newResponse(http.StatusFound, "", formatSharedLifetime(time.Minute), nil, location))
	}
	// The lifetimes are those of HLS appendix B.1.
	prepared, lifetime := reload.prepared, reload.prepared.targetDuration/2
	if reload.isBlocked && h.isFarAhead(t, reload.msn, reload.end.msn) { // The present playlist may end far before the player's.
		return h.waitOrRefuse(request, reload.changed, standardReloadTimeout*prepared.targetDuration, reasonReloadTimeout, now)
	} else if reload.isBlocked {
		// The timeout ends in the present playlist. A cache would not share an error, and would forward every waiting request.
		targetDurationCount := h.settings.Load().ReloadTimeout
		if h.options.Source.IsAnnounced(t.stream, t.rendition, prepared.media.MSN+1) {
			// The segment is in transit, and the cached playlist would hide it for a second.
			targetDurationCount = max(targetDurationCount, standardReloadTimeout)
		}
		deadline := request.ReceivedAt.Add(prepared.computeHoldTime(request, targetDurationCount))
		if h.options.Source.StreamState(t.stream) == cache.StateLagging {
			deadline = now.Add(prepared.targetDuration) // The segment or the stream's isolation ends the wait.
		}
		if now.Before(deadline) {
			return transport.Result{Wait: reload.changed, Deadline: deadline}
		}
	} else if reload.hasPart && prepared.parts != nil {
		// Shaka Player reloads once per PART-TARGET, which exceeds a part's duration. It falls behind by as much as this lifetime.
		lifetime = time.Second
	} else if reload.msn > 0 {
		lifetime = 6 * prepared.targetDuration
	}
	name, _ := findQueryValue(request.Query, formParameter)
	formIndex := sharedForms[name]
	if prepared.permitsDelta(reload.reloadDirectives) {
		formIndex |= formDelta
	}
	getForm := prepared.forms[formIndex]
	if name == scriptFormName && prepared.parts != nil {
		getForm = prepared.parts.getNumbered().selectForms(reload.reloadDirectives).shared
	}
	return respond(newResponse(http.StatusOK, contentTypePlaylist, formatSharedLifetime(lifetime), getForm().whole.Body()))
}

// formatSharedLifetime returns a playlist's Cache-Control, with at least one second for shared caches. Browsers
// keep no copy, because players that repeat a URL would spin on it. nginx reads only the first lifetime.
func formatSharedLifetime(lifetime time.Duration) string {
	return fmt.Sprintf("public, s-maxage=%d, max-age=0", max(lifetime/time.Second, 1))
}

// overflowJoin redirects a join for which no edge has room to the CDN, or refuses it with cause. A JWT moves
// into the path, where relative URIs inherit it.
func (h *Handler) overflowJoin(request *transport.Request, stream string, cause reason, now time.Time) transport.Result {
	settings := h.settings.Load()
	if settings.CDN.URL == "" || !settings.allowsCDN(stream) {
		return h.refuseJoin(request, cause, now)
	}
	baseURL := settings.CDN.URL
	if settings.Verifiers[stream] != nil {
		baseURL += "/jwt/" + url.PathEscape(findJWT(request))
	}
	h.metrics.overflows.Inc()
	return respond(newRedirect(appendPlayerForm(baseURL+cdnDirectory+stream+"/"+multivariantName+formatLatencyQuery(request), request)))
}

// overflowSession redirects the media playlist of a watching viewer for whom no edge has room to the CDN, or else
// steps the viewer down or refuses it.
func (h *Handler) overflowSession(request *transport.Request, t *target, now time.Time) transport.Result {
	settings := h.settings.Load()
	if !settings.canOverflowSession(t.stream) {
		if t.session.ReserveLowestRendition(now) {
			return transport.Result{Deadline: now} // The session is active when the request is handled again.
		}
		if hop, exists := h.router.SendBack(describeSession(request, t)); exists && settings.canSendViewersTo(hop.Edge) {
			return respond(h.moveSession(request, t, hop, now))
		}
		return h.refuse(request, reasonReserveFull, now)
	}
	return respond(h.redirectToCDN(request, t))
}

// canOverflowSession is false for a stream that requires a JWT, because a session holds none that the CDN could verify.
func (s *Settings) canOverflowSession(stream string) bool {
	return s.CDN.URL != "" && s.Verifiers[stream] == nil
}

// redirectToCDN returns the redirect of a session's media playlist.
func (h *Handler) redirectToCDN(request *transport.Request, t *target) *transport.Response {
	h.metrics.overflows.Inc()
	if _, isBlocking := findQueryValue(request.Query, "_HLS_msn"); !isBlocking {
		request = h.addListedEnd(request, t) // The cached playlist may end before the player's.
	}
	// fromParameter and playedParameter would give the viewers of each second their own cache key, and CMCD each request.
	location := appendQuery(h.settings.Load().CDN.URL+cdnDirectory+t.stream+"/"+t.rendition+"/"+t.fileName, request, nil, "CMCD", fromParameter, playedParameter)
	return newRedirect(appendPlayerForm(location, request))
}
