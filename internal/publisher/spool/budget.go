package spool

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/budget"
)

// ReserveBytes reserves the window of candidate's rendition, or returns an error that wraps budget.ErrExceeded or writer.ErrStreamLimit.
// It judges by the origins' last reports, so that the encoder gets the refusal before the segment has an MSN.
func (c *Client) ReserveBytes(candidate budget.Segment) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := cmp.Or(c.checkStreamLimit(candidate.Stream), c.ledger.Check(candidate)); err != nil {
		return err
	}
	c.ledger.Record(candidate)
	c.reservedAt[[2]string{candidate.Stream, candidate.Rendition}] = time.Now()
	return nil
}

// CheckBytes returns the error that ReserveBytes would, and reserves nothing.
func (c *Client) CheckBytes(candidate budget.Segment) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.checkStreamLimit(candidate.Stream), c.ledger.Check(candidate))
}

// CheckSize returns an error if ReserveBytes would refuse a segment of size bytes in every rendition of the stream.
func (c *Client) CheckSize(streamName string, size int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.checkStreamLimit(streamName), c.ledger.CheckAnyRendition(streamName, size))
}

// checkStreamLimit is writer.Writer.CheckStreamLimit. The caller holds c.mu.
func (c *Client) checkStreamLimit(streamName string) error {
	if checked := c.streams[streamName]; checked != nil {
		return checked.writer.CheckStreamLimit(time.Now())
	}
	return nil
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
