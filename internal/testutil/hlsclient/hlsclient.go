// Package hlsclient fetches playlists and media for tests. It shares no code with the relay's parsers.
package hlsclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Client sends requests. The zero value follows redirects and has no timeout.
type Client struct {
	// Context, unless nil, cancels every request.
	Context context.Context
	Timeout time.Duration
	// Transport defaults to http.DefaultTransport.
	Transport http.RoundTripper
	// Header is sent with every request. It may contain Host.
	Header http.Header
	// ReturnsRedirects makes a redirect the final response.
	ReturnsRedirects bool
}

// Response is a completely received response.
type Response struct {
	// URL is the last one after redirects.
	URL        *url.URL
	StatusCode int
	Header     http.Header
	Body       []byte
}

// StatusError is a Response whose status is not 200.
type StatusError struct{ *Response }

func (e StatusError) Error() string {
	return fmt.Sprintf("GET %s: status %d, reason %q: %.200s", e.URL, e.StatusCode, e.GetReason(), e.Body)
}

// SendRequest returns the response with any status.
func (c Client) SendRequest(method, address string, body []byte) (*Response, error) {
	request, err := http.NewRequestWithContext(cmp.Or(c.Context, context.Background()), method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.Header != nil {
		request.Header, request.Host = c.Header.Clone(), c.Header.Get("Host")
	}
	client := http.Client{Timeout: c.Timeout, Transport: c.Transport}
	if c.ReturnsRedirects {
		client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return nil, fmt.Errorf("%s %s: read the body: %w", method, address, err)
	}
	return &Response{URL: response.Request.URL, StatusCode: response.StatusCode, Header: response.Header, Body: body}, nil
}

// FetchResponse sends a GET request. A status other than 200 is a StatusError.
func (c Client) FetchResponse(address string) (*Response, error) {
	response, err := c.SendRequest(http.MethodGet, address, nil)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, StatusError{response}
	}
	return response, err
}

// FetchBody returns the body of FetchResponse.
func (c Client) FetchBody(address string) ([]byte, error) {
	response, err := c.FetchResponse(address)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// FetchURIs returns the absolute form of the URI lines of a playlist. A playlist without any is an error.
func (c Client) FetchURIs(playlistURL string) ([]string, error) {
	response, err := c.FetchResponse(playlistURL)
	if err != nil {
		return nil, err
	}
	var uris []string
	for line := range strings.Lines(string(response.Body)) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			uris = append(uris, ResolveURL(response.URL.String(), line))
		}
	}
	if len(uris) == 0 {
		return nil, fmt.Errorf("%s: expected a URI line, got %.200q", playlistURL, response.Body)
	}
	return uris, nil
}

// GetReason returns the relay's reason for a refusal.
func (r *Response) GetReason() string { return r.Header.Get("Segrelay-Reason") }

// ResolveURL returns the absolute form of reference. If either URL is invalid, it returns reference, whose request fails.
func ResolveURL(baseURL, reference string) string {
	resolved, err := url.Parse(baseURL)
	if err == nil {
		resolved, err = resolved.Parse(reference)
	}
	if err != nil {
		return reference
	}
	return resolved.String()
}
