package reply

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"github.com/segrelay/segrelay/internal/transport"
)

// Reason is the cause of an error response.
type Reason int

const (
	ReasonNotFound Reason = iota
	ReasonUnknownStream
	ReasonMethodNotAllowed
	ReasonInvalidReload
	ReasonInvalidJWT
	ReasonInvalidSession
	ReasonFull
	ReasonFindingRoom
	ReasonRetryBacklog
	ReasonNoEdge
	ReasonReserveFull
	ReasonSwitchHeld
	ReasonStepDown
	ReasonTokenRate
	ReasonDraining
	ReasonCatchingUp
	ReasonIsolated
	ReasonUpstreamTimeout
	ReasonReloadTimeout
	ReasonInvalidCDNToken
	ReasonCDNUnverified
	ReasonCDNRate
	ReasonStalledRequest
	ReasonHintWithdrawn
	ReasonInvalidLatency
	ReasonRevoked
	ReasonSessionLimit
	ReasonRenditionStopped
	ReasonLacksRules
	ReasonMisdirected
	reasonCount
)

// String returns the value of the Segrelay-Reason header.
func (r Reason) String() string { return describeReasons()[r].name }

// These bound the Retry-After of ReasonRetryBacklog.
const MinBacklogSeconds, MaxBacklogSeconds = 10, 180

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
		ReasonNotFound:         {"not-found", http.StatusNotFound, "no such file; a stream starts at /live/STREAM/master.m3u8", 0, 0, nil},
		ReasonUnknownStream:    {"unknown-stream", http.StatusNotFound, "no stream of this name is being published", 0, 0, nil},
		ReasonMethodNotAllowed: {"method-not-allowed", http.StatusMethodNotAllowed, "expected " + AllowedMethods, 0, 0, []transport.HeaderField{{Name: "Allow", Value: AllowedMethods}}},
		ReasonInvalidReload:    {"invalid-reload", http.StatusBadRequest, "expected a decimal _HLS_msn near the live edge, and _HLS_part only with _HLS_msn", 0, 0, nil},
		ReasonInvalidJWT:       {"invalid-jwt", http.StatusUnauthorized, "this stream requires a valid JWT in ?token= or in Authorization: Bearer", 0, 0, []transport.HeaderField{{Name: "WWW-Authenticate", Value: "Bearer"}}},
		ReasonInvalidSession:   {"invalid-session", http.StatusForbidden, "the session token is invalid or expired; join again", 0, 0, nil},
		ReasonRevoked:          {"revoked", http.StatusForbidden, "the operator has revoked this viewer's access", 0, 0, nil},
		ReasonSessionLimit:     {"session-limit", http.StatusForbidden, "newer sessions of the same viewer have replaced this one", 0, 0, nil},
		ReasonFull:             {"full", unavailable, "there is no room for a new viewer", 3, 12, nil},
		ReasonFindingRoom:      {"finding-room", unavailable, "the edge has not yet proven room for a new viewer", 1, 2, nil},
		ReasonRetryBacklog:     {"retry-backlog", unavailable, "there is no room for a new viewer, and many are waiting", MinBacklogSeconds, MaxBacklogSeconds, nil},
		ReasonNoEdge:           {"no-edge", unavailable, "no edge can take a new viewer now", 3, 12, nil},
		ReasonReserveFull:      {"reserve-full", unavailable, "there is no room for a viewer from another edge", 1, 3, nil},
		// On 410 every player changes the variant at once. hls.js would retry a 5xx, and ExoPlayer a 429.
		ReasonSwitchHeld:       {"switch-held", http.StatusGone, "there is no room for this rendition now; play a lower one", 5, 15, nil},
		ReasonStepDown:         {"step-down", http.StatusGone, "this edge has lost capacity; play a lower rendition", 5, 15, nil},
		ReasonRenditionStopped: {"rendition-stopped", http.StatusGone, "the encoder no longer supplies this rendition; play another one, or join again", 0, 0, nil},
		ReasonTokenRate:        {"token-rate", tooMany, "this session exceeds the byte rate of one viewer", 1, 3, nil},
		ReasonDraining:         {"draining", unavailable, "this node is shutting down", 0, 0, nil},
		ReasonCatchingUp:       {"catching-up", unavailable, "this node has not caught up with the stream", 0, 0, nil},
		ReasonIsolated:         {"isolated", unavailable, "this node cannot get new segments from a parent", 0, 0, nil},
		ReasonUpstreamTimeout:  {"upstream-timeout", unavailable, "the file did not arrive from upstream in time", 0, 0, nil},
		ReasonStalledRequest:   {"stalled-request", http.StatusGone, "a segment request may be waiting at a failed edge; switch to another variant", 0, 0, nil},
		ReasonReloadTimeout:    {"reload-timeout", unavailable, "the requested segment did not appear in time", 0, 0, nil},
		ReasonInvalidCDNToken:  {"invalid-cdn-token", http.StatusUnauthorized, "expected Authorization: Bearer with a token whose digest is in cdn.token_sha256", 0, 0, []transport.HeaderField{{Name: "WWW-Authenticate", Value: "Bearer"}}},
		ReasonCDNUnverified:    {"cdn-unverified", http.StatusForbidden, "this stream requires a JWT and is not in cdn.verified_streams", 0, 0, nil},
		ReasonHintWithdrawn:    {"hint-withdrawn", http.StatusNotFound, "no such part; the stream has continued with another one", 0, 0, nil},
		ReasonInvalidLatency:   {"invalid-latency", http.StatusBadRequest, "expected latency=low or latency=normal", 0, 0, nil},
		ReasonLacksRules:       {"lacks-rules", unavailable, "this node cannot enforce the access rules of this stream", 0, 0, nil},
		ReasonMisdirected:      {"misdirected", http.StatusMisdirectedRequest, "this host name belongs to another edge; open a connection for it", 0, 0, nil},
		ReasonCDNRate:          {"cdn-rate", unavailable, "the caches fetch more than cdn.copies times the stream's rate", 1, 3, nil},
	}
}

const AllowedMethods = "GET, HEAD, OPTIONS"

// fixedResponses are the responses that depend on no stream.
type fixedResponses struct {
	// joinErrors differs from errors in that every 503 has Retry-After.
	errors, joinErrors [reasonCount]errorResponses
	Preflight, Healthy *transport.Response
}

func newFixedResponses() fixedResponses {
	responses := fixedResponses{
		Healthy: NewResponse(http.StatusOK, contentTypeText, "no-store", []byte("ok\n")),
		Preflight: NewResponse(http.StatusNoContent, "", "no-store", nil,
			transport.HeaderField{Name: "Allow", Value: AllowedMethods},
			transport.HeaderField{Name: "Access-Control-Allow-Methods", Value: AllowedMethods},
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
		responses = append(responses, NewResponse(description.status, contentTypeText, "no-store", []byte(description.message+"\n"), header...))
	}
	return responses
}

func (r errorResponses) choose() *transport.Response { return r[rand.IntN(len(r))] }
