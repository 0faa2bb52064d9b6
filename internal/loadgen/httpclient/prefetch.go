package httpclient

import (
	"fmt"
	"net/http"
)

// maxPrefetchSize bounds the body of a prefetched response until its Get.
const maxPrefetchSize = 8 << 20

// prefetch is a request that was sent ahead of its Get. It is its own Sink until then.
type prefetch struct {
	http2Stream
	target string
	header Response
	body   []byte
}

func (p *prefetch) Begin(int64) {}

func (p *prefetch) Consume(chunk []byte) error {
	if p.body = append(p.body, chunk...); len(p.body) > maxPrefetchSize {
		return fmt.Errorf("prefetched response exceeds %d bytes", maxPrefetchSize)
	}
	return nil
}

// Prefetch requests target together with the next Get, if the connection to server is open and uses HTTP/2.
// A later Get of target receives the response.
func (p *Pool) Prefetch(server Server, target string) {
	if h, isHTTP2 := p.latest.protocol.(*http2Connection); isHTTP2 && p.latest.server == server {
		if h.prefetch != nil && !h.prefetch.hasEnded {
			h.cancelStream(h.prefetch.id)
		}
		h.prefetch = &h.prefetchStorage
		*h.prefetch = prefetch{target: target, header: Response{ContentLength: -1}, body: h.prefetch.body[:0]}
		h.prefetch.http2Stream = h.sendRequest(target, &h.prefetch.header, h.prefetch)
	}
}

// startStream returns the prefetched stream of target, with what has arrived passed to response and sink, or a new stream.
func (h *http2Connection) startStream(target string, response *Response, sink Sink) (http2Stream, error) {
	if h.prefetch == nil || h.prefetch.target != target {
		return h.sendRequest(target, response, sink), nil
	}
	stream, body := h.prefetch.http2Stream, h.prefetch.body
	h.prefetch, *response = nil, *stream.response
	if stream.response, stream.sink = response, sink; response.Status < http.StatusOK {
		return stream, nil
	}
	stream.sink = response.beginBody(sink)
	return stream, stream.sink.Consume(body)
}
