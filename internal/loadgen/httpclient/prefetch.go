package httpclient

import (
	"fmt"
	"net/http"
)

const (
	// maxPrefetchCount allows two parts of one track, and a part or a reload of another.
	maxPrefetchCount = 3
	// maxPrefetchSize bounds the body of a prefetched response until its Get, and maxRetainedSize the buffer that is reused.
	maxPrefetchSize = 8 << 20
	maxRetainedSize = 16 << 10
)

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

// Prefetch requests target together with the next Get, if the connection to server is open and uses HTTP/2, and target
// is not requested yet. A later Get of target receives the response. Beyond maxPrefetchCount, the oldest is cancelled.
func (p *Pool) Prefetch(server Server, target string) {
	h, isHTTP2 := p.latest.protocol.(*http2Connection)
	if !isHTTP2 || p.latest.server != server || h.findPrefetch(target) != nil {
		return
	}
	slot := &h.prefetches[0]
	for index := range h.prefetches {
		if h.prefetches[index].id < slot.id {
			slot = &h.prefetches[index]
		}
	}
	h.cancelPrefetch(slot)
	*slot = prefetch{target: target, header: Response{ContentLength: -1}, body: slot.body[:0]}
	slot.http2Stream = h.sendRequest(target, &slot.header, slot)
}

func (h *http2Connection) cancelPrefetch(slot *prefetch) {
	if slot.id != 0 && !slot.hasEnded {
		h.cancelStream(slot.id)
	}
	slot.id = 0
}

// findPrefetch returns the prefetch of target, or nil.
func (h *http2Connection) findPrefetch(target string) *prefetch {
	for index := range h.prefetches {
		if slot := &h.prefetches[index]; slot.id != 0 && slot.target == target {
			return slot
		}
	}
	return nil
}

// findStream returns current or the prefetched stream with streamID, or nil.
func (h *http2Connection) findStream(streamID uint32, current *http2Stream) *http2Stream {
	if streamID == current.id {
		return current
	}
	for index := range h.prefetches {
		if slot := &h.prefetches[index]; slot.id != 0 && slot.id == streamID {
			return &slot.http2Stream
		}
	}
	return nil
}

// startStream returns the prefetched stream of target, with what has arrived passed to response and sink, or a new stream.
func (h *http2Connection) startStream(target string, response *Response, sink Sink) (http2Stream, error) {
	slot := h.findPrefetch(target)
	if slot == nil {
		return h.sendRequest(target, response, sink), nil
	}
	stream, body := slot.http2Stream, slot.body
	if slot.id, *response = 0, slot.header; cap(body) > maxRetainedSize {
		slot.body = nil
	}
	if stream.response, stream.sink = response, sink; response.Status < http.StatusOK {
		return stream, nil
	}
	stream.sink = response.beginBody(sink)
	return stream, stream.sink.Consume(body)
}
