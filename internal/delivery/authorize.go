package delivery

import (
	"cmp"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// routeKind names a viewer route, and with it the credential that the route requires.
type routeKind uint8

const (
	// entryRoute is /join/STREAM.m3u8 and joinRoute is /live/STREAM/master.m3u8. Both need the stream's JWT, if it has one.
	entryRoute routeKind = iota + 1
	joinRoute
	// sessionRoute is /live/STREAM/s/TOKEN/PATH, which needs a session token.
	sessionRoute
	// cdnRoute is /cdn/STREAM/PATH, which needs the token of a downstream cache.
	cdnRoute
)

// viewerRoute is the parsed path of a request for a stream. Its strings belong to the request.
type viewerRoute struct {
	kind                routeKind
	stream, token, path string

	// authorize sets the remaining fields. subject is that of a join's JWT, or empty if the stream requires none.
	subject string
	// session is nil unless the node knows token.
	session *session.Session
}

// parseViewerRoute returns false if path is not that of a viewer route.
func parseViewerRoute(path string) (viewerRoute, bool) {
	if rest, isLive := strings.CutPrefix(path, "/live/"); isLive {
		stream, rest, _ := strings.Cut(rest, "/")
		if rest, hasSession := strings.CutPrefix(rest, sessionDirectory); hasSession {
			token, rest, _ := strings.Cut(rest, "/")
			return viewerRoute{kind: sessionRoute, stream: stream, token: token, path: rest}, true
		}
		return viewerRoute{kind: joinRoute, stream: stream}, rest == multivariantName
	}
	if rest, isEntry := strings.CutPrefix(path, entryDirectory); isEntry {
		stream, isPlaylist := strings.CutSuffix(rest, ".m3u8")
		return viewerRoute{kind: entryRoute, stream: stream}, isPlaylist
	}
	rest, isCDN := strings.CutPrefix(path, cdnDirectory)
	stream, rest, _ := strings.Cut(rest, "/")
	return viewerRoute{kind: cdnRoute, stream: stream, path: rest}, isCDN
}

// verifiedSubject is the Request.State of a join whose JWT has been verified.
type verifiedSubject string

// authorize checks the credential of route and the rules that end a subject's access. It precedes every viewer
// route, also when a held request is handled again. It changes no session, so a refused request affects nobody
// else. If it returns false, the result refuses or holds the request.
func (h *Handler) authorize(request *transport.Request, route *viewerRoute, now time.Time) (transport.Result, bool) {
	var cause reason
	revocationSync := h.options.Audience.GetRevocationSync() // It is read before the rules, which may change in between.
	switch settings := h.settings.Load(); {
	case route.kind == sessionRoute:
		cause = h.checkSessionToken(route, now)
	case route.kind == cdnRoute && (settings.CDN.AcceptsToken == nil || !settings.CDN.AcceptsToken(findBearerToken(request))):
		cause = reasonInvalidCDNToken
	case segment.ValidateName(route.stream) != nil:
		cause = reasonUnknownStream
	case route.kind == cdnRoute:
		if !settings.allowsCDN(route.stream) {
			cause = reasonCDNUnverified
		}
	case settings.Verifiers[route.stream] != nil:
		subject, isVerified := request.State.(verifiedSubject)
		if !isVerified {
			subClaim, err := settings.Verifiers[route.stream].Verify(findJWT(request), route.stream, now)
			if err != nil {
				return h.refuseJWT(request, err, now), false
			}
			subject = verifiedSubject(audience.DeriveSubject(subClaim, findJWT(request)))
			request.State = subject
		}
		if route.subject = string(subject); h.options.Audience.IsRevoked(route.subject) {
			cause = reasonRevoked
		}
	}
	if cause != 0 {
		return h.refuse(request, cause, now), false
	}
	if hasSubject := route.subject != "" || len(route.token) > tokenLength; hasSubject && revocationSync != nil {
		return h.waitOrRefuse(request, revocationSync, missTimeout, reasonCatchingUp, now), false
	}
	return transport.Result{}, true
}

// checkSessionToken sets route.session, and returns the reason to refuse route.token, or 0.
func (h *Handler) checkSessionToken(route *viewerRoute, now time.Time) reason {
	var record *audience.Record
	if known := h.sessions.Find(route.token); known != nil && known.Stream() == route.stream {
		route.session, record = known, known.Record.Load()
	} else if _, isValid := h.verifyToken(route.token, route.stream, now); !isValid {
		return reasonInvalidSession
	}
	var keys audience.SessionKeys
	if record != nil {
		keys = record.Keys
	} else {
		keys = readIdentity(route.stream, route.token).ComputeKeys()
	}
	switch h.options.Audience.FindEndReason(keys) {
	case audience.EndRevoked:
		return reasonRevoked
	case audience.EndSessionLimit:
		return reasonSessionLimit
	}
	return 0
}

// findJWT returns the JWT in the query or the Authorization header of request, or "".
func findJWT(request *transport.Request) string {
	token, _ := findQueryValue(request.Query, "token")
	return cmp.Or(token, findBearerToken(request))
}

// findBearerToken returns the Bearer token in the Authorization header of request, or "".
func findBearerToken(request *transport.Request) string {
	if scheme, credentials, _ := strings.Cut(request.Authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(credentials)
	}
	return ""
}

// refuseJWT answers 401 with the message of cause, an error of jwtauth.Verifier.Verify.
func (h *Handler) refuseJWT(request *transport.Request, cause error, now time.Time) transport.Result {
	description := describeReasons()[reasonInvalidJWT]
	description.message = cause.Error()
	return h.refuseWith(request, reasonInvalidJWT, newErrorResponses(description).choose(), now)
}
