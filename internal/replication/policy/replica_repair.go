package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// RepairDelay is how long an origin waits for the publisher's upload of a record that its peer announced.
	RepairDelay = 200 * time.Millisecond
	// RepairTimeout bounds one fetch from a neighbor.
	RepairTimeout = 5 * time.Second
	// RecoverySurveyTimeout is the time after which a neighbor counts as unreachable during recovery.
	RecoverySurveyTimeout = 1500 * time.Millisecond
	// RecoveryRepairTimeout bounds the fetches of recovery. The rest continue after it.
	RecoveryRepairTimeout = 5 * time.Second

	maxFetchesPerNeighbor = 4
)

// Neighbor is a node from which an origin can copy segments.
type Neighbor struct {
	Name string
	// IsOrigin is true for a peer origin and false for a node of the tier below.
	IsOrigin bool
}

// Repair is one fetch from a neighbor. The owner performs it and calls FinishRepair.
type Repair struct {
	Neighbor  Neighbor
	Stream    string
	Rendition string
	Entry     Entry
}

type repairKey struct{ stream, rendition, fileName string }

// pendingRepair is a record that neighbors hold and this origin lacks.
type pendingRepair struct {
	Repair
	holders    []Neighbor
	dueAt      time.Time
	isFetching bool
}

// ObservePosition records that some node holds a record of epoch at position.
func (r *Replica) ObservePosition(streamName string, epoch segment.Epoch, position Position, now time.Time) {
	r.ObserveInventory(Neighbor{}, streamName, Inventory{Progress: Progress{Epoch: epoch, Current: &position}}, 0, now)
}

// ObserveInventory merges a neighbor's progress, and schedules a repair at now+delay for each of its
// records that this origin lacks.
func (r *Replica) ObserveInventory(neighbor Neighbor, streamName string, inventory Inventory, delay time.Duration, now time.Time) {
	stream := r.ensureStream(streamName, now)
	if stream == nil {
		return
	}
	r.mergeProgress(streamName, stream, inventory.Progress, now)
	stream.isConfirmed = stream.isConfirmed || inventory.Current != nil || inventory.Earlier != nil
	if neighbor.IsOrigin && inventory.Renditions != nil {
		stream.peerInventories[neighbor.Name] = inventory
	}
	for renditionName, offered := range inventory.Renditions {
		for _, entry := range offered.Entries {
			if !stream.renditions[renditionName].needs(entry) {
				continue
			}
			key := repairKey{streamName, renditionName, entry.FileName}
			repair := r.repairs[key]
			if repair == nil {
				repair = &pendingRepair{Repair: Repair{Stream: streamName, Rendition: renditionName, Entry: entry}, dueAt: now.Add(delay)}
				r.repairs[key] = repair
			}
			if dueAt := now.Add(delay); dueAt.Before(repair.dueAt) {
				repair.dueAt = dueAt
			}
			if !slices.Contains(repair.holders, neighbor) {
				repair.holders = append(repair.holders, neighbor)
			}
		}
	}
}

// StartRepairs returns the fetches to start now. A listed rendition is filled from its oldest missing
// record, so that its head can advance. Any other is filled from the live edge.
func (r *Replica) StartRepairs(now time.Time) []Repair {
	var due []*pendingRepair
	for key, repair := range r.repairs {
		switch {
		case repair.isFetching:
		case !r.getRendition(repair.Stream, repair.Rendition).needs(repair.Entry):
			delete(r.repairs, key)
		case !repair.dueAt.After(now):
			due = append(due, repair)
		}
	}
	slices.SortFunc(due, func(a, b *pendingRepair) int {
		return cmp.Or(cmp.Compare(r.rankRepair(a), r.rankRepair(b)), cmp.Compare(a.Entry.FileName, b.Entry.FileName))
	})
	var started []Repair
	for _, repair := range due {
		holder := slices.MinFunc(repair.holders, func(a, b Neighbor) int { return cmp.Compare(r.fetchCounts[a.Name], r.fetchCounts[b.Name]) })
		if r.fetchCounts[holder.Name] < maxFetchesPerNeighbor {
			r.fetchCounts[holder.Name]++
			repair.Neighbor, repair.isFetching = holder, true
			started = append(started, repair.Repair)
		}
	}
	return started
}

// rankRepair returns a lower number for a more urgent repair. Records above the head come first.
func (r *Replica) rankRepair(repair *pendingRepair) uint64 {
	msn := repair.Entry.MSN
	if cached := r.options.Cache.Rendition(repair.Stream, repair.Rendition); cached != nil && cached.Window() != nil && msn > cached.Head().MSN {
		return msn - cached.Head().MSN
	}
	return 2*segment.MaxMSN - msn
}

// FinishRepair ends a fetch and reports whether it delivered the requested record. fetched is nil after
// a failure. The record is then requested from its other holders, or when it is next announced.
func (r *Replica) FinishRepair(finished Repair, fetched *segment.Segment, now time.Time) bool {
	r.fetchCounts[finished.Neighbor.Name]--
	key := repairKey{finished.Stream, finished.Rendition, finished.Entry.FileName}
	if fetched != nil && (repairKey{fetched.Stream, fetched.Rendition, fetched.FileName()}) == key {
		r.storeSegment(fetched, now)
		delete(r.repairs, key)
		return true
	}
	if repair := r.repairs[key]; repair != nil {
		repair.isFetching = false
		repair.holders = slices.DeleteFunc(repair.holders, func(holder Neighbor) bool { return holder == finished.Neighbor })
		if len(repair.holders) == 0 {
			delete(r.repairs, key)
		}
	}
	return false
}

// CountPendingRepairs returns the number of records that neighbors hold and this origin lacks.
func (r *Replica) CountPendingRepairs() int { return len(r.repairs) }

// HasNewestRecords reports whether no neighbor is known to hold a record beyond this origin's newest.
func (r *Replica) HasNewestRecords(streamName string) bool {
	for _, repair := range r.repairs {
		if repair.Stream != streamName {
			continue
		}
		rendition := r.getRendition(streamName, repair.Rendition)
		if rendition == nil || len(rendition.segments) == 0 {
			return false
		}
		if newest := rendition.segments.getNewest(); repair.Entry.MSN > newest.MSN || repair.Entry.Epoch.Compare(newest.Epoch) > 0 {
			return false
		}
	}
	return true
}

// isRepairing reports whether a record of the rendition with an MSN below limit is about to be fetched.
func (r *Replica) isRepairing(streamName, renditionName string, limit uint64) bool {
	for _, repair := range r.repairs {
		if repair.Stream == streamName && repair.Rendition == renditionName && repair.Entry.MSN < limit {
			return true
		}
	}
	return false
}

// needs reports whether the rendition, which may be nil, lacks a record that belongs to its history.
func (h *replicaRendition) needs(entry Entry) bool {
	return h == nil || entry.MSN >= h.floor && h.segments.find(entry) == nil && !h.segments.supersedes(entry)
}

// CountUnsaved returns the number of listed segments that are not known to be durable on two origins.
// It leaves out each rendition's newest segment while that one's confirmation may still be on its way.
func (r *Replica) CountUnsaved(now time.Time) int {
	unsavedCount := 0
	for _, stream := range r.streams {
		for name, rendition := range stream.renditions {
			newest := rendition.segments.getNewest()
			for held := range rendition.segments.iterateCurrent() {
				isOutsideWindow := newest.MSN-held.MSN >= uint64(r.options.Cache.Limits().ListedSegments)
				if isOutsideWindow || held == newest && now.Sub(rendition.storedAt) < time.Second {
					continue
				}
				copyCount := 0
				if r.options.Disk.IsDurable(held) {
					copyCount++
				}
				for _, inventory := range stream.peerInventories {
					if inventory.Renditions[name].holdsDurably(describeSegment(held)) {
						copyCount++
					}
				}
				if copyCount < savedCopyCount {
					unsavedCount++
				}
			}
		}
	}
	return unsavedCount
}

// ForgetPeerInventories discards what an origin announced, because its process has been replaced.
func (r *Replica) ForgetPeerInventories(peerName string) {
	for _, stream := range r.streams {
		delete(stream.peerInventories, peerName)
	}
}
