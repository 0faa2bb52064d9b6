package publisher

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/listener"
	"github.com/segrelay/segrelay/internal/segment"
)

var errNoCredentials = errors.New("the request has no credentials: send the stream's ingest token as a Bearer token or as the Basic password, or with RTMPS as STREAM?token=TOKEN")

var errUnlistedStream = errors.New("is not in ingest.allowed_streams")

// getToken returns the Bearer token or the Basic password of request, or "".
func getToken(request *http.Request) string {
	if _, password, isBasic := request.BasicAuth(); isBasic {
		return password
	}
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

// authorizeStream checks that request may write the stream called name.
func (p *Publisher) authorizeStream(request *http.Request, name string) error {
	if err := segment.ValidateName(name); err != nil {
		if p.requiresToken { // err quotes name, which may hold a misplaced token.
			err = errors.New("invalid name: expected letters, digits, '_', '.' and '-'")
		}
		return &refusal{http.StatusBadRequest, reasonInvalidName, fmt.Errorf("stream: %w", err)}
	}
	if err := p.authorizeToken(p.requiresToken, getToken(request), name); err != nil {
		return err
	}
	listener.MarkAuthenticated(listener.GetConnection(request.Context()))
	return nil
}

// authorizeEnd is authorizeStream for the end of a stream, which a reload may have removed from ingest.allowed_streams while it was live.
func (p *Publisher) authorizeEnd(request *http.Request, name string) error {
	err := p.authorizeStream(request, name)
	if err != nil && errors.Is(asRefusal(err).error, errUnlistedStream) { // That check is the last, so the token was accepted.
		return nil
	}
	return err
}

// authorizeToken checks that a client with token may write the stream called name, which is valid.
func (p *Publisher) authorizeToken(isRequired bool, token, name string) error {
	switch {
	case isRequired && token == "":
		return &refusal{http.StatusUnauthorized, reasonUnauthorized, errNoCredentials}
	case isRequired && !p.cluster.Load().GetStream(name).AcceptsIngestToken(token):
		return &refusal{http.StatusForbidden, reasonUnauthorized, errors.New("the token is not in ingest_token_sha256 of the stream")}
	}
	return p.checkAllowed(name)
}

func (p *Publisher) checkAllowed(name string) error {
	if p.redactStreamName(name) == "" && p.isIngestToken(name) {
		return &refusal{http.StatusForbidden, reasonUnauthorized, errors.New("expected the name of a stream, got an ingest token")}
	}
	if !p.cluster.Load().Ingest.AllowsStream(name) {
		return &refusal{http.StatusForbidden, reasonUnauthorized, fmt.Errorf("stream %s %w", name, errUnlistedStream)}
	}
	return nil
}

// isIngestToken reports whether any stream accepts text as its token.
func (p *Publisher) isIngestToken(text string) bool {
	return slices.ContainsFunc(p.cluster.Load().Streams, func(stream config.Stream) bool { return stream.AcceptsIngestToken(text) })
}

// redactStreamName returns name if the cluster file lists it, and otherwise "". Tokens and passphrases are valid
// stream names, and a misconfigured encoder sends one in that position.
func (p *Publisher) redactStreamName(name string) string {
	cluster := p.cluster.Load()
	if slices.Contains(cluster.Ingest.AllowedStreams, name) || slices.ContainsFunc(cluster.Streams, func(stream config.Stream) bool { return stream.Name == name }) {
		return name
	}
	return ""
}

// requireMonitor admits the requests that are known to come from this machine, or have any stream's ingest token.
func (p *Publisher) requireMonitor(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer, _ := netip.ParseAddrPort(request.RemoteAddr) // The zero address is not a loopback address.
		isLocal := p.exposures.trustsLoopback && peer.Addr().Unmap().IsLoopback()
		if p.requiresToken && !isLocal && !p.isIngestToken(getToken(request)) {
			writeRefusal(writer, &refusal{http.StatusUnauthorized, reasonUnauthorized, errors.New("this path needs the ingest token of any stream")})
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
