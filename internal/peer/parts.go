package peer

import (
	"context"
	"net/http"
	"net/url"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

// afterPartParameter asks for parts. Its value is the name of the last part that the child holds, or empty.
const afterPartParameter = "after_part"

// sendParts sends the parts of open that the child lacks, and reports whether there were any.
func (t *transfer) sendParts(open segment.OpenSegment) bool {
	if len(t.sent) > 0 {
		return false
	}
	open = open.ListPartsAfter(t.heldPartName)
	for _, part := range open {
		t.writeBuffers(part.Frame())
		t.heldPartName, t.hasSentPart, t.needsFlush = part.FileName(), true, true
	}
	return len(open) > 0
}

// serveOpenParts sends the parts of a stream's open segments. The query maps a rendition to its last part to omit.
func (s *Server) serveOpenParts(w http.ResponseWriter, r *http.Request) {
	if stream, query := s.store.Stream(r.PathValue("stream")), r.URL.Query(); stream != nil {
		for name, rendition := range stream.Renditions {
			(&transfer{server: s, writer: w, heldPartName: query.Get(name)}).sendParts(rendition.OpenSegment())
		}
	}
}

// FetchOpenParts passes to receive the parts of the node's open segments that cachedStream lacks. It does not block for more.
func (c *Conn) FetchOpenParts(ctx context.Context, cachedStream *cache.Stream, receive func(*segment.Part)) error {
	query := url.Values{}
	for name, rendition := range cachedStream.Renditions {
		if open := rendition.OpenSegment(); len(open) > 0 {
			query.Set(name, open.GetLastName())
		}
	}
	response, err := c.Do(ctx, http.MethodGet, "/v1/parts/"+cachedStream.Name+"?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return NewStatusError(response)
	}
	return segment.ReadParts(response.Body, func(part *segment.Part) error {
		if part.Stream != cachedStream.Name {
			return newSwapError(&part.Record, part.FileName())
		}
		receive(part)
		return nil
	})
}
