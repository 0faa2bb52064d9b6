package origin

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/policy"
	"github.com/segrelay/segrelay/internal/segment"
)

// Neighbor locates another origin or a node of the tier below.
type Neighbor struct {
	policy.Neighbor
	// Address is the host:port of the node's peer server.
	Address string
	TLS     *tls.Config
}

type neighbor struct {
	Neighbor
	connection *replication.Connection
	// ctx ends when the neighbor leaves the configuration.
	ctx    context.Context
	cancel context.CancelFunc
	// needsCompleteUpdate makes the watch ask for every inventory again, which renews a failed repair.
	needsCompleteUpdate atomic.Bool
}

// SetNeighbors replaces the set of neighbors. Those with the same name and address keep their connections.
func (o *Origin) SetNeighbors(configured []Neighbor) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for name, present := range o.neighbors {
		if !slices.ContainsFunc(configured, func(n Neighbor) bool { return n.Neighbor == present.Neighbor.Neighbor && n.Address == present.Address }) {
			present.cancel()
			delete(o.neighbors, name)
			o.replica.ForgetPeerInventories(name)
		}
	}
	for _, added := range configured {
		if o.neighbors[added.Name] != nil || o.ctx.Err() != nil {
			continue
		}
		created := &neighbor{Neighbor: added, connection: replication.NewConnection(added.Address, added.TLS)}
		created.ctx, created.cancel = context.WithCancel(o.ctx)
		context.AfterFunc(created.ctx, created.connection.Close)
		o.neighbors[added.Name] = created
		if added.IsOrigin {
			o.group.Go(func() { o.watchPeer(created) })
		}
	}
}

// surveyNeighbors calls ask for every neighbor in parallel, and returns the names of those for which it
// failed or did not finish within timeout.
func (o *Origin) surveyNeighbors(ctx context.Context, timeout time.Duration, ask func(context.Context, *neighbor) error) (unreachable []string) {
	o.mu.Lock()
	neighbors := slices.Collect(maps.Values(o.neighbors))
	o.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group sync.WaitGroup
	for _, asked := range neighbors {
		group.Go(func() {
			if ask(ctx, asked) != nil {
				o.mu.Lock()
				defer o.mu.Unlock()
				unreachable = append(unreachable, asked.Name)
			}
		})
	}
	group.Wait()
	return unreachable
}

// askRecoveryInventory gives a neighbor policy.RecoverySurveyTimeout. An origin only has to connect in that
// time: it answers when it has read its disk, which may hold the only copy of the saved segments.
func (o *Origin) askRecoveryInventory(ctx context.Context, asked *neighbor) error {
	surveyCtx, cancel := context.WithTimeout(ctx, policy.RecoverySurveyTimeout)
	defer cancel()
	if !asked.IsOrigin {
		return o.askInventory(surveyCtx, asked, "")
	}
	// After a power cut both origins start together. One with an empty disk retries, instead of announcing
	// that no stream exists because its peer started a moment later.
	for {
		_, err := asked.connection.Connect(surveyCtx)
		if err == nil {
			break
		}
		if replication.Sleep(surveyCtx, policy.RetryDelay); surveyCtx.Err() != nil || len(o.options.Store.Streams()) > 0 {
			return err
		}
	}
	// One request times out sooner than ctx, so it is repeated for as long as the peer stays connected.
	err := o.askInventory(ctx, asked, "")
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return o.askRecoveryInventory(ctx, asked)
	}
	return err
}

// askInventory schedules immediate repairs of what a neighbor holds of one stream, or of all if stream is empty.
func (o *Origin) askInventory(ctx context.Context, asked *neighbor, stream string) error {
	if asked.IsOrigin {
		update, err := asked.connection.GetInventories(ctx, peerInventoriesPath, stream, replication.InventoryUpdate{})
		o.observeInventories(asked, update.Streams, 0)
		return err
	}
	conn, err := asked.connection.Connect(ctx)
	if err != nil {
		return err
	}
	entries, err := conn.GetInventory(ctx, stream)
	inventories := map[string]policy.Inventory{}
	for _, entry := range entries {
		inventory := inventories[entry.Stream]
		inventory.AddEntry(entry.Rendition, policy.Entry{MSN: entry.MSN, Epoch: entry.Epoch, FileName: entry.FileName, DiscontinuitySequence: entry.DiscontinuitySequence})
		inventories[entry.Stream] = inventory
	}
	o.observeInventories(asked, inventories, 0)
	return err
}

func (o *Origin) observeInventories(holder *neighbor, inventories map[string]policy.Inventory, repairDelay time.Duration) {
	o.update(func(replica *policy.Replica, now time.Time) {
		if !replica.IsRecovered() {
			repairDelay = 0
		}
		for stream, inventory := range inventories {
			replica.ObserveInventory(holder.Neighbor.Neighbor, stream, inventory, repairDelay, now)
		}
	})
}

// watchPeer follows another origin's epochs and inventories until it leaves the configuration.
func (o *Origin) watchPeer(watched *neighbor) {
	select {
	case <-o.loaded:
	case <-watched.ctx.Done():
	}
	var update replication.InventoryUpdate
	isFailing := false
	for watched.ctx.Err() == nil {
		if watched.needsCompleteUpdate.Swap(false) {
			replication.Sleep(watched.ctx, policy.RetryDelay)
			update = replication.InventoryUpdate{}
		}
		var err error
		update, err = watched.connection.GetInventories(watched.ctx, peerInventoriesPath, "", update)
		if err != nil {
			if !isFailing && watched.ctx.Err() == nil {
				o.options.Logger.Warn("peer origin is unreachable; new segments are not saved", "peer", watched.Name, "error", err)
			}
			isFailing = true
			replication.Sleep(watched.ctx, policy.RetryDelay)
			continue
		}
		if isFailing {
			o.options.Logger.Info("peer origin is reachable", "peer", watched.Name)
		}
		isFailing = false
		if update.IsComplete {
			o.update(func(replica *policy.Replica, _ time.Time) { replica.ForgetPeerInventories(watched.Name) })
		}
		o.observeInventories(watched, update.Streams, policy.RepairDelay)
	}
}

// fetchRepair copies one segment. holder is nil if it has left the configuration.
func (o *Origin) fetchRepair(holder *neighbor, repair policy.Repair) {
	var fetched *segment.Segment
	err := errors.New("the node has left the configuration")
	if holder != nil {
		fetched, err = o.fetchSegment(holder, repair)
	}
	var isRepaired bool
	o.update(func(replica *policy.Replica, now time.Time) { isRepaired = replica.FinishRepair(repair, fetched, now) })
	if isRepaired {
		o.metrics.repairs.Inc()
		return
	}
	o.options.Logger.Debug("repair failed", "neighbor", repair.Neighbor.Name, "stream", repair.Stream, "rendition", repair.Rendition, "msn", repair.Entry.MSN, "error", err)
	if holder != nil {
		holder.needsCompleteUpdate.Store(true)
	}
}

func (o *Origin) fetchSegment(holder *neighbor, repair policy.Repair) (*segment.Segment, error) {
	ctx, cancel := context.WithTimeout(holder.ctx, policy.RepairTimeout)
	defer cancel()
	conn, err := holder.connection.Connect(ctx)
	if err != nil {
		return nil, err
	}
	if entry := repair.Entry; !holder.IsOrigin {
		return conn.FetchHeld(ctx, peer.InventoryEntry{
			Stream: repair.Stream, Rendition: repair.Rendition, MSN: entry.MSN, Epoch: entry.Epoch,
			DiscontinuitySequence: entry.DiscontinuitySequence, FileName: entry.FileName,
		}, o.options.Fetches.Inc)
	}
	response, err := conn.Do(ctx, http.MethodGet, peerSegmentsPath+repair.Stream+"/"+repair.Rendition+"/"+repair.Entry.FileName, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, peer.NewStatusError(response)
	}
	o.options.Fetches.Inc()
	return segment.Read(response.Body)
}
