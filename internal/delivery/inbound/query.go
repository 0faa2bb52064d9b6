package inbound

import (
	"cmp"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// ViaParameter is the query parameter that carries a routing.Via.
	ViaParameter = "segrelay-via"
	// PlayedParameter is the query parameter of a redirect that carries the result of session.Session.FindPlayedMSN.
	PlayedParameter = "segrelay-played"
)

// ReplacementParameter marks a script's reload of parts that was redirected from another rendition. Shaka Player resolves URIs
// against the old playlist's, and the name of a part has no digest, so the response names the directory of each part.
const ReplacementParameter = "segrelay-replacement"

// LatencyParameter is the query parameter of a join that selects a config.Latency.
const LatencyParameter = "latency"

// FindQueryValue returns the first value of name in a raw query, not percent-decoded.
func FindQueryValue(query, name string) (value string, found bool) {
	if !strings.Contains(query, name) { // Most calls ask for a parameter that playback does not send.
		return "", false
	}
	for pair := range strings.SplitSeq(query, "&") {
		if key, value, _ := strings.Cut(pair, "="); key == name {
			return value, true
		}
	}
	return "", false
}

// AppendQuery returns location with the query of request, in which via replaces any earlier one.
func AppendQuery(location string, request *transport.Request, via routing.Via, omittedNames ...string) string {
	var pairs []string
	for pair := range strings.SplitSeq(request.Query, "&") {
		if name, _, _ := strings.Cut(pair, "="); pair != "" && name != ViaParameter && !slices.Contains(omittedNames, name) {
			pairs = append(pairs, pair)
		}
	}
	if len(via) > 0 {
		pairs = append(pairs, ViaParameter+"="+via.String())
	}
	if len(pairs) > 0 {
		location += "?" + strings.Join(pairs, "&")
	}
	return location
}

// ReplaceQueryValue returns a copy of request in whose query the parameter called name has value.
func ReplaceQueryValue(request *transport.Request, name, value string) *transport.Request {
	pairs := slices.DeleteFunc(strings.Split(request.Query, "&"), func(pair string) bool { return strings.HasPrefix(pair, name+"=") })
	extended := *request
	extended.Query = strings.Join(append(pairs, name+"="+value), "&")
	return &extended
}

// ReadVia returns the edges that have redirected request.
func ReadVia(request *transport.Request) routing.Via {
	text, _ := FindQueryValue(request.Query, ViaParameter)
	return routing.ParseVia(text)
}

// FindLatency returns the latency that the query of a join names, or "", and whether it is valid.
func FindLatency(request *transport.Request) (latency config.Latency, isValid bool) {
	value, isFound := FindQueryValue(request.Query, LatencyParameter)
	latency = config.Latency(value)
	return latency, !isFound || latency == config.LatencyLow || latency == config.LatencyNormal
}

// FormatLatencyQuery returns the query, with its question mark, that passes on the valid latency of a join, or "".
func FormatLatencyQuery(request *transport.Request) string {
	if latency, isValid := FindLatency(request); isValid && latency != "" {
		return "?" + LatencyParameter + "=" + string(latency)
	}
	return ""
}

// FindJWT returns the JWT in the query or the Authorization header of request, or "".
func FindJWT(request *transport.Request) string {
	token, _ := FindQueryValue(request.Query, "token")
	return cmp.Or(token, FindBearerToken(request))
}
