package spool

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

// PublishParts signs and queues consecutive parts of one segment for every origin, without waiting for the disk. With isLast it assembles
// that segment, and spools and queues it instead. Calls for one rendition are made in order, also relative to Publish.
func (c *Client) PublishParts(parts []*segment.Part, isLast bool) (err error) {
	parts = slices.Clone(parts)
	for index, part := range parts {
		if parts[index], err = part.Sign(c.options.Signer); err != nil {
			return err
		}
	}
	defer c.trimSpools()
	published := c.lockStream(parts[0].Stream)
	defer published.unlock()
	for index, part := range parts {
		if err := published.writer.AppendPart(part, isLast && index == len(parts)-1, time.Now()); err != nil {
			return err
		}
	}
	c.dispatch(published)
	return nil
}

// ObservePartSupply is ObserveSupply for a part, whose rendition has the PART-TARGET target.
func (c *Client) ObservePartSupply(streamName string, target time.Duration) {
	s := c.lockStream(streamName)
	defer s.unlock()
	s.writer.ObservePartSupply(target, time.Now())
}

func (c *Client) sendPartUpload(ctx context.Context, s *stream, origin *streamLink, upload writer.PartUpload) (apply func()) {
	ctx, cancel := context.WithTimeout(ctx, protocol.UploadTimeout)
	defer cancel()
	response := new(replication.UploadResponse)
	if err := origin.Call(ctx, http.MethodPut, protocol.PartsPath+"?sole="+strconv.FormatBool(upload.IsSoleOrigin), gatherFrames(upload.Parts), response); err != nil {
		c.options.Logger.Debug("upload of parts failed", "stream", s.name, "origin", origin.Name, "error", err)
		response = nil
	}
	return func() { s.writer.FinishPartUpload(upload, response) }
}

func (c *Client) sendClosure(s *stream, origin *streamLink, request writer.ClosureRequest) {
	ctx, cancel := context.WithTimeout(origin.ctx, writer.ClosureTimeout)
	defer cancel()
	response := new(replication.UploadResponse)
	if err := origin.PostJSON(ctx, protocol.ClosurePath+url.PathEscape(s.name), request.Closure, response); err != nil {
		c.options.Logger.Debug("closure failed", "stream", s.name, "origin", origin.Name, "error", err)
		response = nil
	}
	c.applyResult(s, origin, func() { s.writer.FinishClosure(request, response, time.Now()) })
}

// newClaimContext ends replication.ClaimTimeout when the answer begins. A grant with open segments may take as long as an upload.
func newClaimContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(parent, protocol.UploadTimeout)
	timer := time.AfterFunc(replication.ClaimTimeout, cancel)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { timer.Stop() }}), cancel
}
