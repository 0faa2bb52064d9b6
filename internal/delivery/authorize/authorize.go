// Package authorize is the first stage of a viewer's request. It checks the credential of the route, and issues session tokens.
package authorize

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/access"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// Options are the fixed dependencies of a Stage.
type Options struct {
	Audience *audience.Tracker
	Sessions interface {
		Find(token string) *session.Session
	}
	Refuser *reply.Refuser
	// GetPolicy returns nil for a stream that anyone may play. It must not block or allocate.
	GetPolicy func(stream string) *access.Policy
	// HasStream reports whether the node holds media of stream. The stream's rules have then arrived too.
	HasStream func(stream string) bool
	// GetSessionKeys returns the keys of the session tokens. The first signs, and all verify.
	GetSessionKeys func() [][]byte
}

// Settings are the options that a reload may change.
type Settings struct {
	// SessionLifetime is the age up to which a token is accepted from a viewer that the node does not know.
	SessionLifetime time.Duration
	// AcceptsCDNToken, unless nil, reports whether a Bearer token is that of a downstream cache.
	AcceptsCDNToken func(token string) bool
}

// Stage decides who may play a stream.
type Stage struct {
	Options
	settings atomic.Pointer[Settings]
}

// NewStage returns a stage that needs Configure before its first request.
func NewStage(options Options) *Stage {
	return &Stage{Options: options}
}

// Configure replaces the settings.
func (s *Stage) Configure(settings Settings) { s.settings.Store(&settings) }

// Authorize checks the credential of route and the rules that end a subject's access. It precedes every viewer
// route, also when a held request is handled again. It changes no session, so a refused request affects nobody
// else. If it returns false, the result refuses or holds the request.
func (s *Stage) Authorize(request *transport.Request, route *inbound.Route, now time.Time) (transport.Result, bool) {
	var cause reply.Reason
	revocationSync := s.Audience.GetRevocationSync() // It is read before the rules, which may change in between.
	switch settings, policy := s.settings.Load(), s.GetPolicy(route.Stream); {
	case policy.IsUnreadable():
		cause = reply.ReasonLacksRules
	case route.Kind == inbound.SessionRoute:
		cause = s.checkSessionToken(route, now)
	case route.Kind == inbound.CDNRoute && (settings.AcceptsCDNToken == nil || !settings.AcceptsCDNToken(inbound.FindBearerToken(request))):
		cause = reply.ReasonInvalidCDNToken
	case segment.ValidateName(route.Stream) != nil:
		cause = reply.ReasonUnknownStream
	case route.Kind == inbound.CDNRoute:
		if !policy.AllowsCDN() {
			cause = reply.ReasonCDNUnverified
		}
	case policy != nil:
		subject := inbound.GetState(request).Subject
		if subject == "" {
			subClaim, err := policy.VerifyJWT(inbound.FindJWT(request), route.Stream, now)
			if errors.Is(err, access.ErrUndecidable) {
				return s.Refuser.Refuse(request, reply.ReasonLacksRules, now), false
			} else if err != nil {
				return s.Refuser.RefuseWithMessage(request, reply.ReasonInvalidJWT, err.Error(), now), false
			}
			subject = audience.DeriveSubject(subClaim, inbound.FindJWT(request))
			inbound.SetState(request, inbound.State{Subject: subject})
		}
		if route.Subject = subject; s.Audience.IsRevoked(route.Subject) {
			cause = reply.ReasonRevoked
		}
	}
	if cause != 0 {
		return s.Refuser.Refuse(request, cause, now), false
	}
	if hasSubject := route.Subject != "" || len(route.Token) > sessiontoken.Length; hasSubject && revocationSync != nil {
		return s.Refuser.WaitOrRefuse(request, revocationSync, reply.MissTimeout, reply.ReasonCatchingUp, now), false
	}
	return transport.Result{}, true
}

// checkSessionToken sets route.session, and returns the reason to refuse route.token, or 0.
func (s *Stage) checkSessionToken(route *inbound.Route, now time.Time) reply.Reason {
	var record *audience.Record
	if known := s.Sessions.Find(route.Token); known != nil && known.Stream() == route.Stream {
		if known.Failover.PrecedesRules.Load() && !s.recheckAdoption(known, route) {
			return reply.ReasonInvalidSession
		}
		route.Session, record = known, known.Record.Load()
	} else if _, isValid := s.VerifyToken(route.Token, route.Stream, now); !isValid {
		return reply.ReasonInvalidSession
	}
	var keys audience.SessionKeys
	if record != nil {
		keys = record.Keys
	} else {
		keys = sessiontoken.ReadIdentity(route.Stream, route.Token).ComputeKeys()
	}
	switch s.Audience.FindEndReason(keys) {
	case audience.EndRevoked:
		return reply.ReasonRevoked
	case audience.EndSessionLimit:
		return reply.ReasonSessionLimit
	}
	return 0
}

// recheckAdoption reports whether the present rules permit adopted, the session of route, which the node accepted without them.
func (s *Stage) recheckAdoption(adopted *session.Session, route *inbound.Route) bool {
	hasRules := s.HasStream(route.Stream) // It is read before the rules, which may arrive in between.
	if s.RequiresJWT(route.Stream) && !sessiontoken.ReadClaims(route.Token).IsAuthenticated {
		return false
	}
	adopted.Failover.PrecedesRules.Store(!hasRules)
	return true
}

// VerifyToken checks a token that the node does not know. An issue time in the future is accepted,
// because the nodes' clocks may differ.
func (s *Stage) VerifyToken(token, stream string, now time.Time) (sessiontoken.Claims, bool) {
	settings := s.settings.Load()
	claims, isSigned := sessiontoken.Parse(token, stream, s.GetSessionKeys())
	isUnexpired := now.Sub(claims.IssuedAt) <= settings.SessionLifetime
	isAuthorized := claims.IsAuthenticated || !s.RequiresJWT(stream)
	return claims, isSigned && isUnexpired && isAuthorized
}

// IssueToken returns a new session token for stream. subject is that of the join's JWT, or empty.
func (s *Stage) IssueToken(claims sessiontoken.Claims, subject, stream string) string {
	claims.IsAuthenticated = subject != ""
	return sessiontoken.Sign(claims, subject, stream, s.GetSessionKeys()[0])
}

// CanMoveSession reports whether an edge that does not know the session with token would accept it.
func (s *Stage) CanMoveSession(stream, token string, now time.Time) bool {
	const maxRedirectDuration = 2 * time.Second
	_, isValid := s.VerifyToken(token, stream, now.Add(maxRedirectDuration))
	return isValid
}

// RequiresJWT reports whether a join of stream needs a JWT.
func (s *Stage) RequiresJWT(stream string) bool {
	return s.GetPolicy(stream) != nil
}

// AllowsCDN reports whether a cache may fetch stream.
func (s *Stage) AllowsCDN(stream string) bool {
	return s.GetPolicy(stream).AllowsCDN()
}
