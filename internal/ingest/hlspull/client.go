package hlspull

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/publicsuffix"
)

const (
	maxRedirectCount = 10
	// maxFetchCount bounds the concurrent fetches of one rendition's segments, and of one segment's parts.
	maxFetchCount = 4
)

// errNotAllowed marks a failure that a retry cannot change.
var errNotAllowed = errors.New("is not allowed")

// guard is a transport that reaches only the hosts that the operator named. Each redirect passes through it too.
type guard struct {
	source       *url.URL
	allowedHosts []string
	transport    *http.Transport
	// cookies returns an origin's access tokens to it, as a player does.
	cookies http.CookieJar
}

// normalizeHost returns the host of target in lower case, without its scheme's default port.
func normalizeHost(target *url.URL) string {
	return strings.TrimSuffix(strings.ToLower(target.Host), map[string]string{"http": ":80", "https": ":443"}[target.Scheme])
}

func (g *guard) checkURL(target *url.URL) error {
	host := normalizeHost(target)
	isListed := slices.ContainsFunc(g.allowedHosts, func(allowed string) bool {
		return normalizeHost(&url.URL{Scheme: target.Scheme, Host: allowed}) == host
	})
	switch {
	case target.Scheme != "https" && target.Scheme != g.source.Scheme:
		return fmt.Errorf("scheme %.20q %w for a source that uses %s", target.Scheme, errNotAllowed, g.source.Scheme)
	case host != normalizeHost(g.source) && !isListed:
		return fmt.Errorf("host %.200q %w: list it with --pull-allow-host", host, errNotAllowed)
	}
	return nil
}

func (g *guard) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := g.checkURL(request.URL); err != nil {
		return nil, err
	}
	if user := g.source.User; user != nil && request.URL.User == nil && normalizeHost(request.URL) == normalizeHost(g.source) {
		password, _ := user.Password()
		request = request.Clone(request.Context())
		request.SetBasicAuth(user.Username(), password)
	}
	received, err := g.transport.RoundTrip(request)
	if err == nil && received.Header.Get("Location") != "" {
		// http.Client would quote a Location that it cannot parse, including its query, in its error.
		received.Header.Set("Location", resolveURI(request.URL, received.Header.Get("Location")).String())
	}
	return received, err
}

// checkScheme refuses a plaintext target that a response over referrerScheme "https" has named.
func checkScheme(referrerScheme string, target *url.URL) error {
	if referrerScheme == "https" && target.Scheme != "https" {
		return fmt.Errorf("a change from HTTPS to scheme %.20q %w", target.Scheme, errNotAllowed)
	}
	return nil
}

func newGuard(source *url.URL, allowedHosts []string) *guard {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	// All requests share an HTTP/2 connection, so retries alone would never replace a dead one.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 2 * time.Second}
	cookies, _ := cookiejar.New(&cookiejar.Options{PublicSuffixList: publicsuffix.List}) // It returns no error.
	return &guard{source, allowedHosts, transport, cookies}
}

func checkRedirect(request *http.Request, previous []*http.Request) error {
	request.Header.Del("Referer") // It would pass the previous URL's query to another host.
	if len(previous) > maxRedirectCount {
		return fmt.Errorf("more than %d redirects", maxRedirectCount)
	}
	return checkScheme(previous[len(previous)-1].URL.Scheme, request.URL)
}

// location is a file, or length bytes of it from offset if length is not 0.
type location struct {
	url            string
	offset, length int64
	// referrerScheme is the scheme of the playlist that lists the file, or "".
	referrerScheme string
	// mayBeShort is true if the file may end within the range.
	mayBeShort bool
}

// response is a complete body, and its URL after redirects.
type response struct {
	body []byte
	url  *url.URL
}

// redactURL omits what may hold credentials: the user information, the query, and all but the last two path elements.
func redactURL(target *url.URL) string {
	redacted := url.URL{Scheme: target.Scheme, Host: target.Host, Path: target.Path}
	if elements := strings.Split(target.Path, "/"); len(elements) > 3 {
		redacted.Path = "/.../" + strings.Join(elements[len(elements)-2:], "/")
	}
	return fmt.Sprintf("%.300s", redacted.String())
}

func (g *guard) fetch(ctx context.Context, target location, timeout time.Duration, sizeLimit int64) (response, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.url, nil)
	if err != nil {
		return response{}, fmt.Errorf("a malformed URI %w", errNotAllowed)
	}
	if err := checkScheme(target.referrerScheme, request.URL); err != nil {
		return response{}, fmt.Errorf("GET %s: %w", redactURL(request.URL), err)
	}
	if target.length > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", target.offset, target.offset+target.length-1))
	}
	var body []byte
	received, err := (&http.Client{Transport: g, CheckRedirect: checkRedirect, Jar: g.cookies}).Do(request)
	if err != nil {
		err = errors.Unwrap(err) // A url.Error contains the query.
	} else {
		defer received.Body.Close()
		body, err = readBody(received, target, sizeLimit)
	}
	if err != nil {
		return response{}, fmt.Errorf("GET %s: %w", redactURL(request.URL), err)
	}
	return response{body, received.Request.URL}, nil
}

func readBody(received *http.Response, target location, sizeLimit int64) ([]byte, error) {
	expectedStatus := http.StatusOK
	if target.length > 0 {
		expectedStatus = http.StatusPartialContent
	}
	if received.StatusCode != expectedStatus {
		return nil, fmt.Errorf("status %d, expected %d", received.StatusCode, expectedStatus)
	}
	body, err := io.ReadAll(io.LimitReader(received.Body, sizeLimit+1))
	switch contentRange := received.Header.Get("Content-Range"); {
	case err != nil:
		return nil, err
	case int64(len(body)) > sizeLimit:
		return nil, fmt.Errorf("a body above the limit of %d bytes %w", sizeLimit, errNotAllowed)
	case target.length > 0 && (int64(len(body)) != target.length && !target.mayBeShort || !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", target.offset))):
		return nil, fmt.Errorf("expected %d bytes from offset %d, got %d with Content-Range %.60q", target.length, target.offset, len(body), contentRange)
	}
	return body, nil
}
