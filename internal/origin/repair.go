package origin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

// errSlowHolder means that a fetch exceeded its timeout on a working connection.
var errSlowHolder = errors.New("the neighbor is connected but slow")

// fetchRepair copies one segment. holder is nil if it has left the configuration.
func (o *Origin) fetchRepair(holder *neighbor, repair replica.Repair) {
	var fetched *segment.Segment
	var hasBegun, isRepaired bool
	err := errors.New("the node has left the configuration")
	if holder != nil {
		fetched, err = fetchSegment(holder, repair, func() {
			hasBegun = true
			o.options.Fetches.Inc()
		})
	}
	if err == nil && !holder.IsOrigin {
		if err = fetched.VerifySignature(o.options.Verifier); err != nil {
			fetched = nil
		}
	}
	isSlow := errors.Is(err, errSlowHolder)
	o.update(func(now time.Time) {
		if isSlow {
			o.replica.PostponeRepair(repair)
		} else {
			isRepaired = o.replica.FinishRepair(repair, fetched, now)
		}
	})
	if isRepaired {
		o.metrics.repairs.Inc()
		return
	}
	o.options.Logger.Debug("repair failed", "neighbor", repair.Neighbor.Name, "stream", repair.Stream, "rendition", repair.Rendition, "msn", repair.Entry.MSN, "error", err)
	if hasBegun {
		o.metrics.retries.WithLabelValues(string(classifyRepairError(err))).Inc()
	}
	if holder != nil && !isSlow {
		holder.needsCompleteUpdate.Store(true)
	}
}

// classifyRepairError returns why a copy was not stored. err is nil if it arrived after it had become obsolete.
func classifyRepairError(err error) failover.Reason {
	switch {
	case err == nil, errors.Is(err, errSlowHolder):
		return failover.ReasonLag
	case errors.Is(err, segment.ErrCorrupt):
		return failover.ReasonCorrupt
	}
	return failover.ReasonConnection
}

// fetchSegment calls onBody when the body begins to arrive.
func fetchSegment(holder *neighbor, repair replica.Repair, onBody func()) (*segment.Segment, error) {
	ctx, cancel := context.WithTimeout(holder.ctx, repair.Timeout)
	defer cancel()
	conn, err := holder.connection.Connect(ctx)
	if err != nil {
		return nil, err
	}
	fetched, err := readSegment(ctx, conn, repair, onBody)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) && conn.Err() == nil {
		return nil, errSlowHolder
	}
	return fetched, err
}

func readSegment(ctx context.Context, conn *peer.Conn, repair replica.Repair, onBody func()) (*segment.Segment, error) {
	if entry := repair.Entry; !repair.Neighbor.IsOrigin {
		return conn.FetchHeld(ctx, peer.InventoryEntry{
			Proof:    segment.Proof{Stream: repair.Stream, Rendition: repair.Rendition, MSN: entry.MSN, Epoch: entry.Epoch, DiscontinuitySequence: entry.DiscontinuitySequence},
			FileName: entry.FileName,
		}, onBody)
	}
	response, err := conn.Do(ctx, http.MethodGet, peerSegmentsPath+repair.Stream+"/"+repair.Rendition+"/"+repair.Entry.FileName, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, peer.NewStatusError(response)
	}
	onBody()
	return segment.Read(response.Body)
}
