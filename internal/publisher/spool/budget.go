package spool

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/segment"
)

// ReserveBytes reserves the window of candidate's rendition, or returns an error that wraps budget.ErrExceeded or writer.ErrStreamLimit.
// It judges by the origins' last reports, so that the encoder gets the refusal before the segment has an MSN.
func (c *Client) ReserveBytes(candidate budget.Segment) error {
	limitError := c.checkStreamLimit(candidate.Stream)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := cmp.Or(limitError, c.ledger.Check(candidate)); err != nil {
		return err
	}
	c.ledger.Record(candidate)
	c.reservedAt[[2]string{candidate.Stream, candidate.Rendition}] = time.Now()
	return nil
}

// CheckBytes returns the error that ReserveBytes would, and reserves nothing.
func (c *Client) CheckBytes(candidate budget.Segment) error {
	limitError := c.checkStreamLimit(candidate.Stream)
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(limitError, c.ledger.Check(candidate))
}

// CheckSize returns an error if ReserveBytes would refuse a segment of size bytes in every rendition of the stream.
func (c *Client) CheckSize(streamName string, size int64) error {
	limitError := c.checkStreamLimit(streamName)
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(limitError, c.ledger.CheckAnyRendition(streamName, size))
}

// checkStreamLimit is writer.Writer.CheckStreamLimit.
func (c *Client) checkStreamLimit(streamName string) (err error) {
	c.visitStream(streamName, func(s *stream) { err = s.writer.CheckStreamLimit(time.Now()) })
	return err
}

// applyOverrun applies the reservations with which origin has answered an upload that exceeded its budget.
func (c *Client) applyOverrun(origin *originLink, uploaded *segment.Segment, reservations map[string]int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	origin.reservations = reservations
	c.refreshLedger()
	if c.ledger.ExceedsReported(uploaded.Stream) {
		c.options.Logger.Warn("a segment exceeded window.max_bytes and was published; the next one of its size will be refused",
			"origin", origin.Name, "stream", uploaded.Stream, "rendition", uploaded.Rendition, "msn", uploaded.MSN)
		// The reservation came from an outdated report. Without it, the next segment of that size is judged by the origins' figures.
		c.ledger.RevokeSize(budget.Describe(uploaded))
	}
}

// refreshLedger applies the origins' reservations and releases idle renditions. The caller holds c.mu.
func (c *Client) refreshLedger() {
	var reports []map[string]int64
	for _, origin := range c.origins {
		if origin.reservations != nil {
			reports = append(reports, origin.reservations)
		}
	}
	c.ledger.SetReported(c.ledger.MergeReports(reports))
	for names, reservedAt := range c.reservedAt {
		if time.Since(reservedAt) > spoolIdleTimeout {
			c.ledger.ReleaseRendition(names[0], names[1])
			delete(c.reservedAt, names)
		}
	}
}
