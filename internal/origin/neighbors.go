package origin

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replica"
)

var errUnprovenRecords = errors.New("the node reports newer records that no trusted publisher has signed")

// Neighbor locates another origin or a relay.
type Neighbor struct {
	replica.Neighbor
	// IntermediateTierCount is the number of tiers between the origins and the node. If there are any, only surveys ask it.
	IntermediateTierCount int
	// Address is the host:port of the node's peer server.
	Address string
	TLS     *tls.Config
}

type neighbor struct {
	Neighbor
	connection *protocol.Connection
	// ctx ends when the neighbor leaves the configuration.
	ctx    context.Context
	cancel context.CancelFunc
	// needsCompleteUpdate makes the watch ask for every inventory again, which renews a failed repair.
	needsCompleteUpdate atomic.Bool
	// silentAt is when the node last missed a survey of the heads, or nil if it has answered one since.
	silentAt atomic.Pointer[time.Time]
}

// SetNeighbors replaces the set of neighbors. Those with the same name and address keep their connections.
func (o *Origin) SetNeighbors(configured []Neighbor) {
	o.mu.Lock()
	defer o.mu.Unlock()
	configuredByName := make(map[string]Neighbor, len(configured))
	for _, other := range configured {
		configuredByName[other.Name] = other
	}
	for name, present := range o.neighbors {
		other := configuredByName[name]
		if other.TLS = present.TLS; other != present.Neighbor {
			present.cancel()
			delete(o.neighbors, name)
			o.replica.RemoveNeighbor(name)
		}
	}
	for _, added := range configured {
		if o.neighbors[added.Name] != nil || o.ctx.Err() != nil {
			continue
		}
		created := &neighbor{Neighbor: added, connection: protocol.NewConnection(added.Address, added.TLS)}
		created.connection.CarriesMedia = added.IsOrigin
		created.ctx, created.cancel = context.WithCancel(o.ctx)
		context.AfterFunc(created.ctx, created.connection.Close)
		o.neighbors[added.Name] = created
		if added.IsOrigin {
			o.group.Go(func() { o.watchPeer(created) })
		}
	}
}

// listNeighbors returns the nodes with the given Neighbor.IntermediateTierCount. For 0, these are the other origins and the tier below.
func (o *Origin) listNeighbors(intermediateTierCount int) []*neighbor {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(o.neighbors)), func(other *neighbor) bool { return other.IntermediateTierCount != intermediateTierCount })
}

// surveyNeighbors calls ask for each of neighbors in parallel, and returns the names of those for which it
// failed or did not finish within timeout, as newSurveyContext counts it.
func (o *Origin) surveyNeighbors(ctx context.Context, neighbors []*neighbor, timeout time.Duration, ask func(context.Context, *neighbor) error) (unreachable []string) {
	var group sync.WaitGroup
	for _, asked := range neighbors {
		group.Go(func() {
			ctx, cancel := newSurveyContext(ctx, timeout)
			defer cancel()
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

// newSurveyContext returns a context for one node that ends after timeout. Each completed handshake restarts the timeout, for at most
// replica.ClaimSurveyTimeout in all, because a new connection triples the round trips. A hung or lost node completes none late.
func newSurveyContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(parent, timeout+replica.ClaimSurveyTimeout)
	timer := time.AfterFunc(timeout, cancel)
	restartTimeout := func(err error) {
		if err == nil {
			timer.Reset(timeout)
		}
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone:      func(_, _ string, err error) { restartTimeout(err) },
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) { restartTimeout(err) },
	}), func() { timer.Stop(); cancel() }
}

// askInventory schedules immediate repairs of what a neighbor holds of one stream, or of all if stream is empty.
// A relay that reports newer records without a proof counts as unreachable, because viewers may have received them.
func (o *Origin) askInventory(ctx context.Context, asked *neighbor, stream string) error {
	if asked.IsOrigin {
		update, err := asked.connection.GetInventories(ctx, peerInventoriesPath, stream, protocol.InventoryUpdate{})
		o.observeInventories(asked, update.Streams)
		return err
	}
	conn, err := asked.connection.Connect(ctx)
	if err != nil {
		return err
	}
	entries, err := conn.GetInventory(ctx, stream)
	entries, unproven := peer.SelectProvenEntries(entries, o.options.Verifier)
	inventories := map[string]replication.Inventory{}
	for _, entry := range entries {
		// A node further down, which may face the public, can only extend what this origin holds, and supersedes nothing.
		if held := o.options.Store.Rendition(entry.Stream, entry.Rendition); asked.IntermediateTierCount > 0 && (entry.Stream != stream || held != nil && entry.MSN <= held.Head().MSN) {
			continue
		}
		inventory := inventories[entry.Stream]
		inventory.AddEntry(entry.Rendition, replication.Entry{MSN: entry.MSN, Epoch: entry.Epoch, FileName: entry.FileName, DiscontinuitySequence: entry.DiscontinuitySequence})
		inventory.HeldDuration = max(inventory.HeldDuration, entry.HeldDuration)
		inventories[entry.Stream] = inventory
	}
	o.observeInventories(asked, inventories)
	o.mu.Lock()
	defer o.mu.Unlock()
	if slices.ContainsFunc(unproven, func(entry peer.InventoryEntry) bool {
		return o.replica.IsAhead(entry.Stream, entry.Epoch, getPosition(entry.Proof))
	}) {
		return errUnprovenRecords
	}
	return err
}

func (o *Origin) observeInventories(holder *neighbor, inventories map[string]replication.Inventory) {
	o.update(func(now time.Time) {
		for stream, inventory := range inventories {
			o.replica.ObserveInventory(holder.Neighbor.Neighbor, stream, inventory, 0, now)
		}
	})
}

// watchPeer follows another origin's epochs and inventories until it leaves the configuration.
func (o *Origin) watchPeer(watched *neighbor) {
	select {
	case <-o.loaded:
	case <-watched.ctx.Done():
	}
	var update protocol.InventoryUpdate
	isFailing := false
	for watched.ctx.Err() == nil {
		if watched.needsCompleteUpdate.Swap(false) {
			protocol.Sleep(watched.ctx, replication.RetryDelay)
			update = protocol.InventoryUpdate{}
		}
		var err error
		update, err = o.getPeerUpdate(watched, update)
		if err != nil {
			if !isFailing && watched.ctx.Err() == nil {
				o.options.Logger.Warn("peer origin is unreachable; new segments are not saved", "peer", watched.Name, "error", err)
			}
			isFailing = true
			protocol.Sleep(watched.ctx, replication.RetryDelay)
			continue
		}
		if isFailing {
			o.options.Logger.Info("peer origin is reachable", "peer", watched.Name)
		}
		isFailing = false
		o.update(func(now time.Time) {
			o.replica.ObservePeerUpdate(watched.Name, update.Streams, update.IsComplete, now)
		})
	}
}

// getPeerUpdate returns the update that follows previous, and tells the recovery whether the peer is running.
func (o *Origin) getPeerUpdate(watched *neighbor, previous protocol.InventoryUpdate) (protocol.InventoryUpdate, error) {
	if previous.Incarnation == "" {
		_, err := watched.connection.Connect(watched.ctx)
		if o.observeContact(watched, classifyResult(err, replica.ContactConnected)); err != nil {
			return protocol.InventoryUpdate{}, err
		}
	}
	update, err := watched.connection.GetInventories(watched.ctx, peerInventoriesPath, "", previous)
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		o.observeContact(watched, replica.ContactSilent)
	}
	return update, err
}
