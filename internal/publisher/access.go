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
		return &refusal{http.StatusBadRequest, reasonInvalidName, fmt.Errorf("stream: %w", err)}
	}
	if err := p.authorizeToken(p.requiresToken, getToken(request), name); err != nil {
		return err
	}
	listener.MarkAuthenticated(listener.GetConnection(request.Context()))
	return nil
}

// authorizeToken checks that a client with token may write the stream called name, which is valid.
func (p *Publisher) authorizeToken(isRequired bool, token, name string) error {
	switch {
	case isRequired && token == "":
		return &refusal{http.StatusUnauthorized, reasonUnauthorized, errNoCredentials}
	case isRequired && !p.cluster.Load().GetStream(name).AcceptsIngestToken(token):
		return &refusal{http.StatusForbidden, reasonUnauthorized, fmt.Errorf("the token is not in ingest_token_sha256 of stream %s", name)}
	}
	return p.checkAllowed(name)
}

func (p *Publisher) checkAllowed(name string) error {
	if !p.cluster.Load().Ingest.AllowsStream(name) {
		return &refusal{http.StatusForbidden, reasonUnauthorized, fmt.Errorf("stream %s is not in ingest.allowed_streams", name)}
	}
	return nil
}

// requireMonitor admits the requests that come from this machine or have any stream's ingest token.
func (p *Publisher) requireMonitor(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer, _ := netip.ParseAddrPort(request.RemoteAddr) // The zero address is not a loopback address.
		token := getToken(request)
		if p.requiresToken && !peer.Addr().Unmap().IsLoopback() &&
			!slices.ContainsFunc(p.cluster.Load().Streams, func(stream config.Stream) bool { return stream.AcceptsIngestToken(token) }) {
			writeRefusal(writer, &refusal{http.StatusUnauthorized, reasonUnauthorized, errors.New("this path needs the ingest token of any stream")})
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
