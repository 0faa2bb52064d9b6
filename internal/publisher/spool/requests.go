package spool

import (
	"context"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/writer"
)

const (
	reportInterval = time.Second
	reportTimeout  = 2 * time.Second
)

// dispatch starts the requests that a stream's writer wants and reports a change of its grant. It follows
// every event. The caller holds s.mu.
func (c *Client) dispatch(s *stream) {
	if c.ctx.Err() != nil {
		return
	}
	now := time.Now()
	for _, upload := range s.writer.StartUploads(now) {
		origin := s.findLink(upload.Origin)
		c.startInOrder(s, origin, upload.Segment.Rendition, func(ctx context.Context) func() { return c.sendUpload(ctx, s, origin, upload) })
	}
	for _, upload := range s.writer.StartPartUploads() {
		origin := s.findLink(upload.Origin)
		c.startInOrder(s, origin, upload.Parts[0].Rendition, func(ctx context.Context) func() { return c.sendPartUpload(ctx, s, origin, upload) })
	}
	for _, probe := range s.writer.StartProbes(now) {
		origin := s.findLink(probe.Origin)
		c.group.Go(func() { c.sendProbe(s, origin, probe) })
	}
	for _, origin := range s.links {
		if claim, isDue := s.writer.StartClaim(origin.Name, now); isDue {
			requested := s.takeover
			c.group.Go(func() { c.sendClaim(s, origin, claim, requested) })
		}
	}
	for _, request := range s.writer.StartClosures(now) {
		origin := s.findLink(request.Origin)
		c.group.Go(func() { c.sendClosure(s, origin, request) })
	}
	s.cancelEndedPresences()

	grant, isActive := s.writer.GetGrant()
	grant.Heads = nil
	switch previous := s.notified; {
	case grant.Epoch == previous.Epoch && grant.MinimumMSN == previous.MinimumMSN && maps.Equal(grant.MinimumMSNs, previous.MinimumMSNs) &&
		grant.MinimumDiscontinuitySequence == previous.MinimumDiscontinuitySequence:
		return
	case !isActive:
		c.options.Logger.Warn("fenced by a higher epoch; this publisher is the standby now", "stream", s.name, "epoch", s.writer.BuildStatus().Epoch)
	case grant.Epoch != previous.Epoch:
		c.options.Logger.Info("epoch granted", "stream", s.name, "epoch", grant.Epoch, "minimum_msn", grant.MinimumMSN)
	default:
		c.options.Logger.Info("found records of another epoch; numbering continues above them", "stream", s.name, "minimum_msn", grant.MinimumMSN)
	}
	s.notified = grant
	c.getNotifier(s.name).Notify()
}

// applyResult passes the result of a request to a stream's writer. It returns false instead if the
// stream or the origin has been removed meanwhile.
func (c *Client) applyResult(s *stream, origin *streamLink, apply func()) (isApplied bool) {
	s.update(func(s *stream) {
		if isApplied = origin.ctx.Err() == nil; isApplied {
			apply()
			c.dispatch(s)
		}
	})
	return isApplied
}

// sendClaim uses requested only if claim.IsForced.
func (c *Client) sendClaim(s *stream, origin *streamLink, claim replication.Claim, requested *takeover) {
	ctx, cancel := newClaimContext(origin.ctx)
	defer cancel()
	if claim.IsForced {
		// An origin that has begun to answer may have fenced the previous writer, so its answer is still needed.
		stop := context.AfterFunc(requested.ctx, cancel)
		defer stop()
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { stop() }})
	}
	response := new(replication.ClaimResponse)
	if err := origin.PostJSON(ctx, protocol.ClaimPath+url.PathEscape(s.name), claim, response); err != nil {
		c.options.Logger.Debug("claim failed", "stream", s.name, "origin", origin.Name, "error", err)
		response = nil
	}
	c.applyResult(s, origin, func() {
		s.writer.FinishClaim(origin.Name, claim, response, time.Now())
		// The tick is too coarse for the buffer of a viewer of parts.
		time.AfterFunc(time.Until(s.writer.GetNextClaimTime(origin.Name)), func() { c.applyResult(s, origin, func() {}) })
	})
}

// startInOrder runs send behind the rendition's uploads in flight. send makes one request, and returns the argument of applyResult.
func (c *Client) startInOrder(s *stream, origin *streamLink, rendition string, send func(context.Context) (apply func())) {
	ctx, finish := origin.uploads.Enqueue(origin.ctx, [2]string{s.name, rendition})
	c.group.Go(func() {
		apply := send(ctx)
		finish(func() { c.applyResult(s, origin, apply) })
	})
}

func (c *Client) sendUpload(ctx context.Context, s *stream, origin *streamLink, upload writer.Upload) (apply func()) {
	ctx, cancel := context.WithTimeout(ctx, protocol.UploadTimeout)
	defer cancel()
	query := url.Values{
		"counter": {strconv.FormatUint(upload.Epoch.Counter, 10)}, "publisher": {upload.Epoch.Publisher},
		"sole": {strconv.FormatBool(upload.IsSoleOrigin)}, "stream": {upload.Segment.Stream}, "rendition": {upload.Segment.Rendition},
	}
	frame := net.Buffers(upload.Segment.EncodeRemainder(upload.HeldPartName))
	response := new(replication.UploadResponse)
	err := origin.Call(ctx, http.MethodPut, protocol.UploadPath+"?"+query.Encode(), &frame, response)
	outcome := response.GetLabel()
	if err != nil {
		response, outcome = nil, "error"
	}
	c.uploads.WithLabelValues(upload.Origin, outcome).Inc()
	if origin.ctx.Err() == nil && (err != nil || response.Outcome == replication.OutcomeConflict) {
		c.options.Logger.Warn("upload failed", "origin", upload.Origin, "stream", s.name, "rendition", upload.Segment.Rendition,
			"msn", upload.Segment.MSN, "outcome", outcome, "error", err)
	}
	return func() {
		if response != nil && response.IsOverBudget() {
			c.applyOverrun(origin.originLink, upload.Segment, response.Reservations)
		}
		s.writer.FinishUpload(upload, response, time.Now())
	}
}

func (c *Client) sendProbe(s *stream, origin *streamLink, probe writer.Probe) {
	ctx, cancel := context.WithTimeout(origin.ctx, probe.Timeout)
	defer cancel()
	err := origin.Call(ctx, http.MethodPut, protocol.ProbePath, gatherFrames(probe.Segments), &struct{}{})
	c.applyResult(s, origin, func() { s.writer.FinishProbe(probe, err == nil, time.Now()) })
}

// gatherFrames returns a request body with the frames of segments or parts, without copying them.
func gatherFrames[Sealed interface{ Frame() []byte }](items []Sealed) *net.Buffers {
	frames := make(net.Buffers, len(items))
	for index, item := range items {
		frames[index] = item.Frame()
	}
	return &frames
}

// watchInventory keeps a writer informed of what one origin holds, until either is removed.
func (c *Client) watchInventory(s *stream, origin *streamLink) {
	var update protocol.InventoryUpdate
	for isAttached := true; isAttached; {
		var err error
		update, err = origin.GetInventories(origin.ctx, protocol.InventoriesPath, s.name, update)
		isAttached = c.applyResult(s, origin, func() {
			if err == nil {
				s.writer.ObserveAnswer(origin.Name, time.Now())
			}
			if inventory, hasChanged := update.Streams[s.name]; hasChanged || update.IsComplete {
				s.writer.ObserveInventory(origin.Name, update.Incarnation, inventory)
			} else if err != nil {
				s.writer.MarkUnreachable(origin.Name)
			}
		})
		if err != nil {
			protocol.Sleep(origin.ctx, replication.RetryDelay)
		}
	}
}

// sendReports shows an origin that this process runs, and tracks the origin's status.
func (c *Client) sendReports(origin *originLink) {
	for origin.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(origin.ctx, reportTimeout)
		var response protocol.ReportResponse
		err := origin.reportConnection.PostJSON(ctx, protocol.ReportPath, c.buildReport(origin), &response)
		cancel()
		if origin.ctx.Err() != nil {
			return
		}
		c.mu.Lock()
		// The last figures stay while no origin answers. Every publisher would otherwise take the whole budget for free.
		if err == nil {
			origin.reservations, origin.redundantSources, origin.openStreams = response.Reservations, response.RedundantSources, response.OpenStreams
		} else if slices.ContainsFunc(c.origins, func(other *originLink) bool { return other != origin && other.status.Reachable }) {
			origin.reservations, origin.redundantSources, origin.openStreams = nil, nil, nil
		}
		origin.endingStreams = response.EndingStreams
		c.refreshLedger()
		c.updateOtherEncoders(origin, response.OtherEncoderStreams, err == nil)
		previous := origin.status
		origin.status.Reachable, origin.status.LastError = err == nil, ""
		if err != nil {
			origin.status.LastError = err.Error()
		}
		c.mu.Unlock()
		if err == nil && !previous.Reachable {
			c.options.Logger.Info("origin is reachable", "origin", previous.Name)
		} else if err != nil && previous.LastError == "" {
			c.options.Logger.Warn("origin is unreachable", "origin", previous.Name, "error", err)
		}
		protocol.Sleep(origin.ctx, reportInterval)
	}
}

func (c *Client) buildReport(origin *originLink) (report protocol.Report) {
	if c.options.BuildReport != nil {
		report = c.options.BuildReport()
	}
	report.Publisher, report.Encoders = c.publisher, map[string]lease.Condition{}
	report.Host, _ = os.Hostname() // Without it, the status names only the publisher's ID.
	c.forEachStream(func(s *stream) {
		if condition, isSupplying := s.writer.GetEncoderCondition(time.Now()); isSupplying {
			report.Encoders[s.name] = condition
		}
		if s.findLink(origin.Name) != nil && s.writer.LacksParts(origin.Name) {
			report.StreamsLackingParts = append(report.StreamsLackingParts, s.name)
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, answered := range c.origins {
		report.RedundantSources = append(report.RedundantSources, answered.redundantSources...)
	}
	report.SentAt = time.Now()
	return report
}
