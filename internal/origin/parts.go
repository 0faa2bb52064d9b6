package origin

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

// partCopyTimeout is how long a slow holder of open parts keeps the others from being asked.
const partCopyTimeout = replica.ClaimSurveyTimeout / 2

// servePartUpload lists each part as soon as it is verified, and answers with the outcome of the last one.
func (o *Origin) servePartUpload(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(protocol.UploadTimeout))
	var response replication.UploadResponse
	query := r.URL.Query()
	err := segment.ReadParts(r.Body, func(part *segment.Part) error {
		o.update(func(now time.Time) {
			if response = o.replica.AcceptPart(part, now); query.Has("sole") {
				o.replica.ObserveSoleOrigin(part, query.Get("sole") == "true")
			}
		})
		return nil
	})
	if err != nil {
		o.refuseInvalidUpload(w, err)
		return
	}
	writeJSON(w, response)
}

func (o *Origin) serveClosure(w http.ResponseWriter, r *http.Request) {
	var closure replication.Closure
	if !readJSON(w, r, &closure) {
		return
	}
	var response replication.UploadResponse
	o.update(func(now time.Time) {
		response = o.replica.AcceptClosure(r.PathValue("stream"), closure, func(header replication.UploadHeader, closed *segment.Segment) replication.UploadResponse {
			return o.replica.AcceptUpload(header, closed, now)
		})
	})
	writeJSON(w, response)
}

// readUpload reads the segment of an upload, which may omit the parts that this origin holds.
func (o *Origin) readUpload(r *http.Request) (*segment.Segment, error) {
	query := r.URL.Query()
	return segment.ReadRemainder(r.Body, o.replica.GetOpenSegment(query.Get("stream"), query.Get("rendition")))
}

// recoverOpenSegments copies the parts of stream that holders have and this origin lacks. Most holders have the same
// parts, so one copies at a time, and the next is asked only for the rest. It returns false if another origin did not answer in time.
func (o *Origin) recoverOpenSegments(ctx context.Context, stream string, holders []*neighbor) bool {
	cachedStream := o.options.Store.Stream(stream)
	if cachedStream == nil || !o.replica.HasParts(stream) {
		return true
	}
	copyLock := make(chan struct{}, 1)
	unreachable := o.surveyNeighbors(ctx, holders, replica.ClaimSurveyTimeout, func(ctx context.Context, asked *neighbor) error {
		conn, err := asked.connection.Connect(ctx)
		if err != nil {
			return err
		}
		heads, err := conn.GetHeads(ctx, stream, nil)
		if err == nil && !o.replica.LacksPartsOf(stream, heads) {
			return nil
		}
		select {
		case copyLock <- struct{}{}:
			defer func() { <-copyLock }()
		case <-time.After(partCopyTimeout):
		}
		if err == nil && !o.replica.LacksPartsOf(stream, heads) {
			return nil
		}
		return conn.FetchOpenParts(ctx, cachedStream, func(part *segment.Part) {
			if asked.IsOrigin || part.VerifySignature(o.options.Verifier) == nil {
				o.update(func(now time.Time) { o.replica.StorePart(part, now) })
			}
		})
	})
	return !slices.ContainsFunc(holders, func(holder *neighbor) bool { return holder.IsOrigin && slices.Contains(unreachable, holder.Name) })
}
