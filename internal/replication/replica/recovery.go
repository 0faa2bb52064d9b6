package replica

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
)

const (
	// RecoverySurveyTimeout is how long a neighbor's inventory may delay StageCopying.
	RecoverySurveyTimeout = 1500 * time.Millisecond
	// PeerLoadTimeout replaces it for a peer that is connected. That peer answers when it has read its disk,
	// which may hold the only copy of the saved segments.
	PeerLoadTimeout = 15 * time.Second
	// RecoveryRepairTimeout bounds StageCopying.
	RecoveryRepairTimeout = 5 * time.Second
	// silentPeerTimeout and connectedPeerTimeout bound how long a peer in that state delays grants and StageCaughtUp.
	silentPeerTimeout    = 10 * time.Second
	connectedPeerTimeout = time.Minute
)

// Stage is how far a replica's recovery has come. It only rises. The stages before StageCatchingUp are short
// so that the broadcast continues. StageCatchingUp lasts for as long as the copy needs.
type Stage int32

const (
	// StageLoading reads the disk.
	StageLoading Stage = iota
	// StageSurveying waits for the neighbors' inventories.
	StageSurveying
	// StageCopying waits for the records that they offer.
	StageCopying
	// StageCatchingUp accepts uploads and serves what is held. The origin is not ready, does not deny that a
	// record exists, and grants epochs only if it awaits no peer's inventory.
	StageCatchingUp
	// StageCaughtUp holds everything that the reachable neighbors offered.
	StageCaughtUp
)

// GetState returns the state of an origin at stage s. An empty one that is catching up does not announce that no stream exists.
func (s Stage) GetState(store *cache.Store) cache.State {
	if s == StageCaughtUp || s == StageCatchingUp && len(store.Streams()) > 0 {
		return cache.StateServing
	}
	return cache.StateCatchingUp
}

// Contact is the result of the latest attempt to get a neighbor's inventory.
type Contact int

const (
	// ContactSilent means that no connection has been established, or that it was lost.
	ContactSilent Contact = iota
	// ContactRefused means that the attempt failed before its timeout, as it does for a stopped process.
	ContactRefused
	// ContactConnected means that the neighbor is running and its inventory is outstanding.
	ContactConnected
	// ContactAnswered means that its complete inventory has been passed to ObserveInventory.
	ContactAnswered
)

// recovery is the part of Replica that decides its Stage.
type recovery struct {
	stage           Stage
	stageStartedAt  time.Time
	advancedAt      time.Time
	surveyStartedAt time.Time
	// surveyed holds the neighbors of StartSurvey by name.
	surveyed map[string]*surveyedNeighbor
}

type surveyedNeighbor struct {
	Neighbor
	contact   Contact
	changedAt time.Time
}

// GetStage returns the stage that the latest AdvanceRecovery reached.
func (r *Replica) GetStage() Stage { return r.stage }

// IsRecovered reports whether the replica serves and accepts uploads.
func (r *Replica) IsRecovered() bool { return r.stage >= StageCatchingUp }

// StartSurvey ends StageLoading. The owner then asks each of neighbors for its inventory, and a peer origin
// again after every failure. It passes a peer's answer to ObservePeerUpdate, any other answer to
// ObserveInventory, and every other result to ObserveContact.
func (r *Replica) StartSurvey(neighbors []Neighbor, now time.Time) {
	r.recovery = recovery{stage: StageSurveying, stageStartedAt: now, advancedAt: now, surveyStartedAt: now, surveyed: map[string]*surveyedNeighbor{}}
	for _, neighbor := range neighbors {
		r.surveyed[neighbor.Name] = &surveyedNeighbor{Neighbor: neighbor, changedAt: now}
	}
}

// ObserveContact records the result of an attempt to reach a neighbor that has not answered yet.
func (r *Replica) ObserveContact(name string, contact Contact, now time.Time) {
	if neighbor := r.surveyed[name]; neighbor != nil && neighbor.contact != ContactAnswered && neighbor.contact != contact {
		neighbor.contact, neighbor.changedAt = contact, now
	}
}

// RemoveNeighbor forgets a neighbor that has left the configuration.
func (r *Replica) RemoveNeighbor(name string) {
	delete(r.surveyed, name)
	r.forgetPeerInventories(name)
}

// ListUnanswered returns the names of the surveyed neighbors whose inventory is outstanding.
func (r *Replica) ListUnanswered() (names []string) {
	for name := range replication.IterateSorted(r.surveyed) {
		if r.isUnanswered(name) {
			names = append(names, name)
		}
	}
	return names
}

func (r *Replica) isUnanswered(name string) bool {
	return r.surveyed[name] != nil && r.surveyed[name].contact != ContactAnswered
}

// AdvanceRecovery moves to the latest stage that is due. The owner calls it after every event and every Tick.
func (r *Replica) AdvanceRecovery(now time.Time) {
	if r.stage == StageLoading || r.stage == StageCaughtUp {
		return
	}
	// The neighbors could not be heard while this process was not running.
	if pause := now.Sub(r.advancedAt); pause > pauseThreshold {
		r.stageStartedAt = getEarlierTime(r.stageStartedAt.Add(pause), now)
		for _, neighbor := range r.surveyed {
			neighbor.changedAt = getEarlierTime(neighbor.changedAt.Add(pause), now)
		}
	}
	r.advancedAt = now
	for r.isStageFinished(now) {
		r.stage, r.stageStartedAt = r.stage+1, now
		if r.stage == StageCatchingUp {
			r.fillCache(now)
		}
		for name, stream := range replication.IterateSorted(r.streams) {
			for renditionName, rendition := range replication.IterateSorted(stream.renditions) {
				r.startListing(name, renditionName, rendition)
			}
		}
	}
}

func (r *Replica) isStageFinished(now time.Time) bool {
	age := now.Sub(r.stageStartedAt)
	switch r.stage {
	case StageSurveying:
		return !r.hasUnanswered(func(neighbor *surveyedNeighbor) bool {
			if neighbor.contact == ContactConnected {
				return age < PeerLoadTimeout
			}
			// After a power cut both origins start together, so a peer that refuses may start in a moment.
			return age < RecoverySurveyTimeout && (neighbor.IsOrigin || neighbor.contact == ContactSilent)
		})
	case StageCopying:
		return !r.hasRepair(func(*pendingRepair) bool { return true }) || age >= RecoveryRepairTimeout
	case StageCatchingUp:
		return !r.isAwaitingPeer(now) && !r.hasRepair(func(repair *pendingRepair) bool { return repair.isRecovery })
	}
	return false
}

// isAwaitingPeer reports whether the recovery lacks the inventory of a peer that may be running.
func (r *Replica) isAwaitingPeer(now time.Time) bool {
	return r.stage < StageCaughtUp && r.hasUnanswered(func(neighbor *surveyedNeighbor) bool {
		age := now.Sub(neighbor.changedAt)
		return neighbor.IsOrigin && (neighbor.contact == ContactSilent && age < silentPeerTimeout ||
			neighbor.contact == ContactConnected && age < connectedPeerTimeout)
	})
}

func (r *Replica) hasUnanswered(isSelected func(*surveyedNeighbor) bool) bool {
	for _, neighbor := range r.surveyed {
		if neighbor.contact != ContactAnswered && isSelected(neighbor) {
			return true
		}
	}
	return false
}

// fillCache makes the newest record that is not superseded the head of each rendition.
func (r *Replica) fillCache(now time.Time) {
	r.tickedAt = now
	for name, stream := range replication.IterateSorted(r.streams) {
		// The writer's silence during the downtime is unknown, so it gets a full timeout to reconnect.
		stream.restartLease(time.Time{}, now)
		for renditionName, rendition := range replication.IterateSorted(stream.renditions) {
			if len(rendition.segments) == 0 {
				continue
			}
			// The first insertion becomes the head. The others ascend, so each is accepted before it can be evicted.
			r.options.Cache.Insert(rendition.segments.GetNewest())
			for _, record := range rendition.segments {
				r.options.Cache.Insert(record)
			}
			r.dropEvicted(name, renditionName, rendition)
		}
	}
}

// isListable reports whether a first playlist of the rendition would be neither old nor short.
func (r *Replica) isListable(streamName, renditionName string) bool {
	return r.stage == StageCaughtUp || r.isConfirmed(r.streams[streamName]) && !r.hasRepair(func(repair *pendingRepair) bool {
		return repair.isRecovery && repair.Stream == streamName && repair.Rendition == renditionName
	})
}

// MayReceiveStream reports whether a stream that the cache lacks may be on a neighbor.
func (r *Replica) MayReceiveStream(streamName string) bool {
	return r.stage < StageCaughtUp || r.hasRepair(func(repair *pendingRepair) bool { return repair.Stream == streamName })
}

// MayReceive reports whether a record that the cache lacks may still arrive.
func (r *Replica) MayReceive(streamName, renditionName string, msn uint64) bool {
	cached := r.options.Cache.Rendition(streamName, renditionName)
	if cached == nil {
		return r.MayReceiveStream(streamName)
	}
	headMSN := cached.Head().MSN
	isOrigin := func(neighbor *surveyedNeighbor) bool { return neighbor.IsOrigin }
	fetchesSegment := func(repair *pendingRepair) bool {
		return repair.Stream == streamName && repair.Rendition == renditionName && repair.Entry.MSN == msn
	}
	return msn > headMSN || (msn >= cached.Floor() && r.hasUnanswered(isOrigin)) || r.hasRepair(fetchesSegment)
}

// ExtendCatalog adds to catalog, which describes the cache, what the recovery has yet to copy. The tier below
// then waits for those records, instead of denying or skipping them.
func (r *Replica) ExtendCatalog(catalog peer.Catalog) {
	pending := map[[2]string][]uint64{}
	for _, repair := range r.repairs {
		if repair.isRecovery && r.IsRecovered() && !r.isSuperseded(repair) {
			key := [2]string{repair.Stream, repair.Rendition}
			pending[key] = append(pending[key], repair.Entry.MSN)
		}
	}
	for key, msns := range pending {
		if catalog[key[0]] == nil {
			catalog[key[0]] = map[string]peer.Range{}
		}
		offered, isOffered := catalog[key[0]][key[1]]
		cached := r.options.Cache.Rendition(key[0], key[1])
		if !isOffered || cached == nil {
			continue
		}
		oldest := min(offered.GetOldest(), slices.Min(msns))
		// A held record directly below the range is on the other side of a fork.
		for isContiguous := slices.Contains(msns, offered.First-1); isContiguous && offered.First > cached.Floor() && (slices.Contains(msns, offered.First-1) || cached.Get(offered.First-1) != nil); {
			offered.First--
		}
		offered.SetOldest(oldest)
		catalog[key[0]][key[1]] = offered
	}
}

func getEarlierTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
