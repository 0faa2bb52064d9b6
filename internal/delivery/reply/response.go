// Package reply builds the responses that every stage of package delivery shares: files, redirects and errors with their reasons.
package reply

import (
	"net/http"

	"github.com/segrelay/segrelay/internal/transport"
)

const (
	contentTypeText     = "text/plain; charset=utf-8"
	ContentTypePlaylist = "application/vnd.apple.mpegurl"
)

// NewResponse adds the header fields that every response has. An empty contentType is omitted.
func NewResponse(status int, contentType, cacheControl string, body []byte, extra ...transport.HeaderField) *transport.Response {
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

func NewRedirect(location string) *transport.Response {
	return NewResponse(http.StatusFound, "", "no-store", nil, transport.HeaderField{Name: "Location", Value: location})
}

func Respond(response *transport.Response) transport.Result {
	return transport.Result{Response: response}
}
