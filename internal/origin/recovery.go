package origin

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

// diskStallTimeout is how long a disk that completes no write keeps an origin from reporting ready.
const diskStallTimeout = 10 * time.Second

// startRecovery reads the disk and asks the tier below for its inventories. watchPeer asks the other origins.
func (o *Origin) startRecovery() {
	o.disk.LoadSegments(o.ctx, func(restored *segment.Segment) {
		o.update(func(now time.Time) {
			o.restoredCount++
			o.replica.RestoreSegment(restored, now)
		})
	})
	if o.ctx.Err() != nil {
		return
	}
	o.update(func(now time.Time) {
		var neighbors []replica.Neighbor
		for _, configured := range o.neighbors {
			if configured.IntermediateTierCount == 0 {
				neighbors = append(neighbors, configured.Neighbor.Neighbor)
			}
		}
		o.replica.StartSurvey(neighbors, now)
	})
	close(o.loaded)
	o.group.Go(func() {
		o.surveyNeighbors(o.ctx, o.listNeighbors(0), replica.PeerLoadTimeout, func(ctx context.Context, asked *neighbor) error {
			if !asked.IsOrigin {
				o.observeContact(asked, classifyResult(o.askInventory(ctx, asked, ""), replica.ContactAnswered))
			}
			return nil
		})
	})
}

// classifyResult returns onSuccess if err is nil, and otherwise the contact that err shows.
func classifyResult(err error, onSuccess replica.Contact) replica.Contact {
	switch {
	case err == nil:
		return onSuccess
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return replica.ContactSilent
	}
	return replica.ContactRefused
}

func (o *Origin) observeContact(asked *neighbor, contact replica.Contact) {
	o.update(func(now time.Time) { o.replica.ObserveContact(asked.Name, contact, now) })
}

// advanceRecovery publishes and logs a change of the replica's stage. The caller holds o.mu.
func (o *Origin) advanceRecovery(now time.Time) {
	o.replica.AdvanceRecovery(now)
	previous, stage := o.getStage(), o.replica.GetStage()
	if stage == previous {
		return
	}
	o.stage.Store(int32(stage))
	o.options.Store.Notify()
	logger := o.options.Logger.With("duration", now.Sub(o.startedAt).Round(time.Millisecond), "unreachable_neighbors", o.replica.ListUnanswered())
	switch stage {
	case replica.StageCatchingUp:
		logger.Warn("serving before the recovery has finished", "pending_segments", o.replica.CountPendingRepairs())
	case replica.StageCaughtUp:
		logger.Info("recovery finished", "segments_from_disk", o.restoredCount, "damaged_files", o.disk.CountDamaged())
		o.group.Go(func() {
			o.disk.Flush(o.ctx, diskStallTimeout)
			o.isSynced.Store(true)
		})
	}
}

func (o *Origin) getStage() replica.Stage { return replica.Stage(o.stage.Load()) }

// CheckReady returns nil once the recovery has finished and what it copied has reached the disk, unless the origin
// has fallen behind its peer since. It serves in either case, but must not report ready, because an operator then stops the other origin.
func (o *Origin) CheckReady() error {
	switch {
	case o.getStage() < replica.StageCaughtUp:
		return errors.New("copying segments from its neighbors")
	case !o.isSynced.Load():
		return errors.New("writing the recovered segments to disk")
	}
	return *cmp.Or(o.lag.Load(), new(error))
}

// State implements cache.Source.
func (o *Origin) State() cache.State { return o.getStage().GetState(o.options.Store) }

// Follow implements cache.Source. An origin holds every stream, so demand changes nothing.
func (o *Origin) Follow(stream string) bool {
	if o.options.Store.Stream(stream) != nil {
		return true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.replica.MayReceiveStream(stream) || o.options.Store.Stream(stream) != nil
}

// Fetch implements cache.Source. An origin never forwards a miss.
func (o *Origin) Fetch(stream, rendition string, msn uint64) bool {
	if cachedRendition := o.options.Store.Rendition(stream, rendition); cachedRendition != nil && msn > cachedRendition.Head().MSN {
		return true // Every child waits for the next segment, so this case takes no lock.
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.replica.MayReceive(stream, rendition, msn)
}

// IsCutOff returns replica.Replica.IsCutOff as of the last event or tick. It takes no lock.
func (o *Origin) IsCutOff() bool { return o.isCutOff.Load() }

// BuildCatalog implements peer.Source.
func (o *Origin) BuildCatalog() peer.Catalog {
	// The lock keeps a copy from ending between the two steps. Without copies, it would only delay uploads.
	if !o.hasRepairs.Load() && o.getStage() == replica.StageCaughtUp {
		return peer.BuildCatalog(o.options.Store)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	catalog := peer.BuildCatalog(o.options.Store)
	o.replica.ExtendCatalog(catalog)
	return catalog
}
