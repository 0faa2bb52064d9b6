package replication

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/replication/policy"
)

const (
	reportInterval = time.Second
	reportTimeout  = 2 * time.Second
)

// dispatch starts the requests that a stream's writer wants and reports a change of its grant. It follows
// every event. The caller holds c.mu.
func (c *Client) dispatch(s *stream) {
	if c.ctx.Err() != nil {
		return
	}
	now := time.Now()
	for _, upload := range s.writer.StartUploads(now) {
		index := slices.IndexFunc(c.options.Origins, func(origin Origin) bool { return origin.Name == upload.Origin })
		c.group.Go(func() { c.sendUpload(s, c.origins[index].Connection, upload) })
	}
	for index, origin := range c.options.Origins {
		if claim, isDue := s.writer.StartClaim(origin.Name, now); isDue {
			c.group.Go(func() { c.sendClaim(s, origin.Name, c.origins[index].Connection, claim) })
		}
	}

	grant, isActive := s.writer.GetGrant()
	grant.Heads = nil
	switch previous := s.notified; {
	case grant.Epoch == previous.Epoch && grant.MinimumMSN == previous.MinimumMSN && grant.MinimumDiscontinuitySequence == previous.MinimumDiscontinuitySequence:
		return
	case !isActive:
		c.options.Logger.Warn("fenced by a higher epoch; this publisher is the standby now", "stream", s.name, "epoch", s.writer.BuildStatus().Epoch)
	case grant.Epoch != previous.Epoch:
		c.options.Logger.Info("epoch granted", "stream", s.name, "epoch", grant.Epoch, "minimum_msn", grant.MinimumMSN)
	default:
		c.options.Logger.Info("found records of another epoch; numbering continues above them", "stream", s.name, "minimum_msn", grant.MinimumMSN)
	}
	s.notified = grant
	c.changed.Notify()
}

// apply runs an event on a stream's writer.
func (c *Client) apply(s *stream, event func(*policy.Writer)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	event(s.writer)
	c.dispatch(s)
}

// runTimers starts the retries that have become due, and discards idle streams.
func (c *Client) runTimers() {
	for c.ctx.Err() == nil {
		Sleep(c.ctx, policy.TickInterval)
		c.mu.Lock()
		for name, s := range c.streams {
			if s.writer.ExpireSpool(time.Now().Add(-spoolIdleTimeout)) {
				s.cancel()
				delete(c.streams, name)
				c.changed.Notify()
			} else {
				c.dispatch(s)
			}
		}
		c.mu.Unlock()
	}
}

func (c *Client) sendClaim(s *stream, originName string, connection *Connection, claim policy.Claim) {
	ctx, cancel := context.WithTimeout(c.ctx, policy.ClaimTimeout)
	defer cancel()
	response := new(policy.ClaimResponse)
	if err := connection.PostJSON(ctx, ClaimPath+url.PathEscape(s.name), claim, response); err != nil {
		c.options.Logger.Debug("claim failed", "stream", s.name, "origin", originName, "error", err)
		response = nil
	}
	c.apply(s, func(writer *policy.Writer) { writer.FinishClaim(originName, claim, response, time.Now()) })
}

func (c *Client) sendUpload(s *stream, connection *Connection, upload policy.Upload) {
	ctx, cancel := context.WithTimeout(c.ctx, UploadTimeout)
	defer cancel()
	query := url.Values{"counter": {strconv.FormatUint(upload.Epoch.Counter, 10)}, "publisher": {upload.Epoch.Publisher}}
	head, body := upload.Segment.FrameParts()
	response := new(policy.UploadResponse)
	err := connection.Call(ctx, http.MethodPut, UploadPath+"?"+query.Encode(), io.MultiReader(bytes.NewReader(head), bytes.NewReader(body)), response)
	outcome := string(response.Outcome)
	if err != nil {
		response, outcome = nil, "error"
	}
	c.uploads.WithLabelValues(upload.Origin, outcome).Inc()
	if c.ctx.Err() == nil && (err != nil || response.Outcome == policy.OutcomeConflict) {
		c.options.Logger.Warn("upload failed", "origin", upload.Origin, "stream", s.name, "rendition", upload.Segment.Rendition,
			"msn", upload.Segment.MSN, "outcome", outcome, "error", err)
	}
	c.apply(s, func(writer *policy.Writer) { writer.FinishUpload(upload, response, time.Now()) })
}

// watchInventory keeps a writer informed of what one origin holds, until ctx ends.
func (c *Client) watchInventory(ctx context.Context, s *stream, originName string, connection *Connection) {
	var update InventoryUpdate
	for ctx.Err() == nil {
		var err error
		update, err = connection.GetInventories(ctx, InventoriesPath, s.name, update)
		if inventory, hasChanged := update.Streams[s.name]; hasChanged || update.IsComplete {
			c.apply(s, func(writer *policy.Writer) { writer.ObserveInventory(originName, update.Incarnation, inventory) })
		}
		if err != nil {
			c.apply(s, func(writer *policy.Writer) { writer.MarkUnreachable(originName) })
			Sleep(ctx, policy.RetryDelay)
		}
	}
}

// sendReports also opens the connection before the first stream needs it, and tracks the origin's status.
func (c *Client) sendReports(origin *originLink) {
	for c.ctx.Err() == nil {
		report := Report{Publisher: c.publisher}
		if c.options.CountRejectedUploads != nil {
			report.RejectedUploads = c.options.CountRejectedUploads()
		}
		ctx, cancel := context.WithTimeout(c.ctx, reportTimeout)
		err := origin.PostJSON(ctx, ReportPath, report, &struct{}{})
		cancel()
		if c.ctx.Err() != nil {
			return
		}
		c.mu.Lock()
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
		Sleep(c.ctx, reportInterval)
	}
}
