package delivery

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// Errors beyond this rate and burst are held for errorDelay. On a constrained node, those beyond
	// floodErrorRate are held for floodErrorDelay. That bounds the cost of clients that retry without pause.
	immediateErrorRate  = 200
	immediateErrorBurst = 1000
	errorDelay          = 500 * time.Millisecond
	floodErrorRate      = 400
	floodErrorBurst     = 4000
	floodErrorDelay     = 3 * time.Second
)

// reason is the cause of an error response.
type reason int

const (
	reasonNotFound reason = iota
	reasonUnknownStream
	reasonMethodNotAllowed
	reasonInvalidReload
	reasonInvalidJWT
	reasonInvalidSession
	reasonFull
	reasonRetryBacklog
	reasonNoEdge
	reasonReserveFull
	reasonSwitchHeld
	reasonStepDown
	reasonTokenRate
	reasonDraining
	reasonCatchingUp
	reasonIsolated
	reasonUpstreamTimeout
	reasonReloadTimeout
	reasonInvalidCDNToken
	reasonCDNUnverified
	reasonCDNRate
	reasonStalledRequest
	reasonHintWithdrawn
	reasonInvalidLatency
	reasonRevoked
	reasonSessionLimit
	reasonRenditionStopped
	reasonCount
)

// reasonDescription defines the response for a reason.
type reasonDescription struct {
	// name is the Segrelay-Reason header and the metric label.
	name    string
	status  int
	message string
	// Retry-After is drawn from minRetry to maxRetry seconds. It is absent if maxRetry is 0,
	// which tells the viewer to try another edge at once.
	minRetry, maxRetry int
	header             []transport.HeaderField
}

func describeReasons() [reasonCount]reasonDescription {
	const unavailable, tooMany = http.StatusServiceUnavailable, http.StatusTooManyRequests
	return [reasonCount]reasonDescription{
		reasonNotFound:         {"not-found", http.StatusNotFound, "no such file; a stream starts at /live/STREAM/master.m3u8", 0, 0, nil},
		reasonUnknownStream:    {"unknown-stream", http.StatusNotFound, "no stream of this name is being published", 0, 0, nil},
		reasonMethodNotAllowed: {"method-not-allowed", http.StatusMethodNotAllowed, "expected " + allowedMethods, 0, 0, []transport.HeaderField{{Name: "Allow", Value: allowedMethods}}},
		reasonInvalidReload:    {"invalid-reload", http.StatusBadRequest, "expected a decimal _HLS_msn near the live edge, and _HLS_part only with _HLS_msn", 0, 0, nil},
		reasonInvalidJWT:       {"invalid-jwt", http.StatusUnauthorized, "this stream requires a valid JWT in ?token= or in Authorization: Bearer", 0, 0, []transport.HeaderField{{Name: "WWW-Authenticate", Value: "Bearer"}}},
		reasonInvalidSession:   {"invalid-session", http.StatusForbidden, "the session token is invalid or expired; join again", 0, 0, nil},
		reasonRevoked:          {"revoked", http.StatusForbidden, "the operator has revoked this viewer's access", 0, 0, nil},
		reasonSessionLimit:     {"session-limit", http.StatusForbidden, "newer sessions of the same viewer have replaced this one", 0, 0, nil},
		reasonFull:             {"full", unavailable, "there is no room for a new viewer", 3, 12, nil},
		reasonRetryBacklog:     {"retry-backlog", unavailable, "there is no room for a new viewer, and many are waiting", minBacklogSeconds, maxBacklogSeconds, nil},
		reasonNoEdge:           {"no-edge", unavailable, "no edge can take a new viewer now", 3, 12, nil},
		reasonReserveFull:      {"reserve-full", unavailable, "there is no room for a viewer from another edge", 1, 3, nil},
		// On 410 every player changes the variant at once. hls.js would retry a 5xx, and ExoPlayer a 429.
		reasonSwitchHeld:       {"switch-held", http.StatusGone, "there is no room for this rendition now; play a lower one", 5, 15, nil},
		reasonStepDown:         {"step-down", http.StatusGone, "this edge has lost capacity; play a lower rendition", 5, 15, nil},
		reasonRenditionStopped: {"rendition-stopped", http.StatusGone, "the encoder no longer supplies this rendition; play another one, or join again", 0, 0, nil},
		reasonTokenRate:        {"token-rate", tooMany, "this session exceeds the byte rate of one viewer", 1, 3, nil},
		reasonDraining:         {"draining", unavailable, "this node is shutting down", 0, 0, nil},
		reasonCatchingUp:       {"catching-up", unavailable, "this node has not caught up with the stream", 0, 0, nil},
		reasonIsolated:         {"isolated", unavailable, "this node cannot get new segments from a parent", 0, 0, nil},
		reasonUpstreamTimeout:  {"upstream-timeout", unavailable, "the file did not arrive from upstream in time", 0, 0, nil},
		reasonStalledRequest:   {"stalled-request", http.StatusGone, "a segment request may be waiting at a failed edge; switch to another variant", 0, 0, nil},
		reasonReloadTimeout:    {"reload-timeout", unavailable, "the requested segment did not appear in time", 0, 0, nil},
		reasonInvalidCDNToken:  {"invalid-cdn-token", http.StatusUnauthorized, "expected Authorization: Bearer with a token whose digest is in cdn.token_sha256", 0, 0, []transport.HeaderField{{Name: "WWW-Authenticate", Value: "Bearer"}}},
		reasonCDNUnverified:    {"cdn-unverified", http.StatusForbidden, "this stream requires a JWT and is not in cdn.verified_streams", 0, 0, nil},
		reasonHintWithdrawn:    {"hint-withdrawn", http.StatusNotFound, "no such part; the stream has continued with another one", 0, 0, nil},
		reasonInvalidLatency:   {"invalid-latency", http.StatusBadRequest, "expected latency=low or latency=normal", 0, 0, nil},
		reasonCDNRate:          {"cdn-rate", unavailable, "the caches fetch more than cdn.copies times the stream's rate", 1, 3, nil},
	}
}

const allowedMethods = "GET, HEAD, OPTIONS"

// fixedResponses are the responses that depend on no stream.
type fixedResponses struct {
	// joinErrors differs from errors in that every 503 has Retry-After.
	errors, joinErrors [reasonCount]errorResponses
	preflight, healthy *transport.Response
}

func newFixedResponses() fixedResponses {
	responses := fixedResponses{
		healthy: newResponse(http.StatusOK, contentTypeText, "no-store", []byte("ok\n")),
		preflight: newResponse(http.StatusNoContent, "", "no-store", nil,
			transport.HeaderField{Name: "Allow", Value: allowedMethods},
			transport.HeaderField{Name: "Access-Control-Allow-Methods", Value: allowedMethods},
			// The wildcard does not cover Authorization.
			transport.HeaderField{Name: "Access-Control-Allow-Headers", Value: "Authorization, Range, *"},
			transport.HeaderField{Name: "Access-Control-Max-Age", Value: "86400"}),
	}
	for cause, description := range describeReasons() {
		responses.errors[cause] = newErrorResponses(description)
		if description.status == http.StatusServiceUnavailable && description.maxRetry == 0 {
			description.minRetry, description.maxRetry = 1, 3
		}
		responses.joinErrors[cause] = newErrorResponses(description)
	}
	return responses
}

// errorResponses holds one response per value of Retry-After.
type errorResponses []*transport.Response

func newErrorResponses(description reasonDescription) errorResponses {
	var responses errorResponses
	for seconds := description.minRetry; seconds <= description.maxRetry; seconds++ {
		header := append(slices.Clone(description.header), transport.HeaderField{Name: "Segrelay-Reason", Value: description.name})
		if seconds > 0 {
			header = append(header, transport.HeaderField{Name: "Retry-After", Value: strconv.Itoa(seconds)})
		}
		responses = append(responses, newResponse(description.status, contentTypeText, "no-store", []byte(description.message+"\n"), header...))
	}
	return responses
}

func (r errorResponses) choose() *transport.Response { return r[rand.IntN(len(r))] }

// refuse counts an error and returns its response, after a delay if errors are frequent. Errors
// that make a viewer who is watching try something else are never delayed.
func (h *Handler) refuse(request *transport.Request, cause reason, now time.Time) transport.Result {
	response := h.responses.errors[cause].choose()
	if strings.HasSuffix(request.Path, multivariantName) || strings.HasPrefix(request.Path, entryDirectory) {
		response = h.responses.joinErrors[cause].choose()
	}
	return h.refuseWith(request, cause, response, now)
}

// refuseWith is refuse with a response that the caller has built.
func (h *Handler) refuseWith(request *transport.Request, cause reason, response *transport.Response, now time.Time) transport.Result {
	h.metrics.refusals[cause].Inc()
	isUrgent := slices.Contains([]reason{reasonSwitchHeld, reasonStepDown, reasonIsolated, reasonReserveFull, reasonHintWithdrawn, reasonRenditionStopped}, cause)
	delay := errorDelay
	if !h.floodLimiter.AllowN(now, 1) && h.controller.IsConstrained() {
		delay = floodErrorDelay
	}
	if deadline := request.ReceivedAt.Add(delay); !isUrgent && now.Before(deadline) && !h.errorLimiter.AllowN(now, 1) {
		request.State = response
		return transport.Result{Deadline: deadline}
	}
	return respond(response)
}

const (
	contentTypeText     = "text/plain; charset=utf-8"
	contentTypePlaylist = "application/vnd.apple.mpegurl"
)

// newResponse adds the header fields that every response has. An empty contentType is omitted.
func newResponse(status int, contentType, cacheControl string, body []byte, extra ...transport.HeaderField) *transport.Response {
	header := []transport.HeaderField{
		{Name: "Cache-Control", Value: cacheControl},
		{Name: "Access-Control-Allow-Origin", Value: "*"},
		{Name: "Access-Control-Expose-Headers", Value: "*"},
	}
	if contentType != "" {
		header = append(header, transport.HeaderField{Name: "Content-Type", Value: contentType})
	}
	return transport.NewResponse(status, append(header, extra...), body)
}

func newRedirect(location string) *transport.Response {
	return newResponse(http.StatusFound, "", "no-store", nil, transport.HeaderField{Name: "Location", Value: location})
}
