package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// RepairDelay is how long an origin waits for the publisher's upload of a record that its peer announced.
	RepairDelay = 200 * time.Millisecond
	// RepairTimeout bounds one fetch from a neighbor. slowRepairTimeout applies once every holder has exceeded it.
	RepairTimeout     = 5 * time.Second
	slowRepairTimeout = peer.FetchTimeout

	maxFetchesPerNeighbor = 4
	// scanIntervalPerRepair makes the time between two scans proportional to their cost.
	scanIntervalPerRepair = 25 * time.Microsecond
)

// Neighbor is a node from which an origin can copy segments.
type Neighbor struct {
	Name string
	// IsOrigin is true for a peer origin and false for a node of the tier below.
	IsOrigin bool
}

// Repair is one fetch from a neighbor. The owner performs it and calls FinishRepair or PostponeRepair.
type Repair struct {
	Neighbor  Neighbor
	Stream    string
	Rendition string
	Entry     replication.Entry
	Timeout   time.Duration
}

type repairKey struct{ stream, rendition, fileName string }

// pendingRepair is a record that neighbors hold and this origin lacks.
type pendingRepair struct {
	Repair
	holders []Neighbor
	// slowHolders have not delivered the record within a timeout, although they were connected.
	slowHolders []Neighbor
	dueAt       time.Time
	isFetching  bool
	// rank is the result of rankRepair at the last scan.
	rank uint64
	// isRecovery is true if the first inventory of a surveyed neighbor offered the record.
	isRecovery bool
	// isSupersededOnHolder is true if a holder has a record that supersedes this one.
	isSupersededOnHolder bool
}

// ObservePosition records that some node holds a record of epoch at position.
func (r *Replica) ObservePosition(streamName string, epoch segment.Epoch, position replication.Position, now time.Time) {
	r.ObserveInventory(Neighbor{}, streamName, replication.Inventory{Progress: replication.Progress{Epoch: epoch, Current: &position}}, 0, now)
}

// IsAhead is replication.Progress.IsBehind for the stream's progress.
func (r *Replica) IsAhead(streamName string, epoch segment.Epoch, position replication.Position) bool {
	stream := r.streams[streamName]
	return stream == nil || stream.progress.IsBehind(epoch, position)
}

// ObserveInventory merges a neighbor's progress, and schedules a repair at now+delay for each of its
// records that this origin lacks. It ignores implausible numbers.
func (r *Replica) ObserveInventory(neighbor Neighbor, streamName string, inventory replication.Inventory, delay time.Duration, now time.Time) {
	stream := r.ensureStream(streamName, now)
	if stream == nil || !stream.progress.IsPlausible(inventory.Progress) {
		return
	}
	r.mergeProgress(streamName, stream, inventory.Progress, now)
	stream.observeInventory(inventory, now)
	if neighbor.IsOrigin && inventory.Renditions != nil {
		stream.peerInventories[neighbor.Name] = inventory
	} else if inventory.Renditions != nil {
		if now.Sub(stream.relayAnsweredAt) > maxRelayAnswerInterval {
			stream.relaysAnswerSince = now
		}
		stream.relayAnsweredAt = now
	}
	// A node of the tier below that is first heard much later holds nothing that was saved and is missing here.
	isRecovery := r.isUnanswered(neighbor.Name) && (neighbor.IsOrigin || r.stage < StageCaughtUp)
	if isRecovery || !r.IsRecovered() {
		delay = 0
	}
	for renditionName, offered := range inventory.Renditions {
		if neighbor.IsOrigin {
			r.adoptExpiry(streamName, renditionName, offered)
		}
		for index, entry := range slices.Concat(offered.Superseded, stream.renditions[renditionName].skipHeld(offered.Entries)) {
			if !stream.renditions[renditionName].needs(entry) ||
				!stream.progress.IsPlausible(replication.Progress{Epoch: entry.Epoch, Current: entry.GetPosition(renditionName)}) {
				continue
			}
			key := repairKey{streamName, renditionName, entry.FileName}
			repair := r.repairs[key]
			if repair == nil {
				repair = &pendingRepair{Repair: Repair{Stream: streamName, Rendition: renditionName, Entry: entry}, dueAt: now.Add(delay)}
				r.repairs[key] = repair
			}
			repair.Entry.IsDurable = repair.Entry.IsDurable || entry.IsDurable
			repair.isSupersededOnHolder = repair.isSupersededOnHolder || index < len(offered.Superseded)
			repair.dueAt, repair.isRecovery = getEarlierTime(repair.dueAt, now.Add(delay)), repair.isRecovery || isRecovery
			if !slices.Contains(repair.holders, neighbor) {
				r.repairScanAt = getEarlierTime(r.repairScanAt, now.Add(delay))
				repair.holders = append(repair.holders, neighbor)
			}
		}
	}
}

// ObservePeerUpdate applies an answer to the watch on another origin. If isComplete, inventories has all its streams.
func (r *Replica) ObservePeerUpdate(peerName string, inventories map[string]replication.Inventory, isComplete bool, now time.Time) {
	r.detectIsolation(now)
	if r.contactedAt, r.peerUpdatedAt[peerName] = now, now; isComplete {
		r.forgetPeerInventories(peerName)
	}
	for name, inventory := range replication.IterateSorted(inventories) {
		r.ObserveInventory(Neighbor{Name: peerName, IsOrigin: true}, name, inventory, RepairDelay, now)
	}
	if isComplete {
		r.ObserveContact(peerName, ContactAnswered, now)
	}
}

// StartRepairs returns the fetches to start now. A listed rendition is filled from its oldest missing
// record, so that its head can advance. Any other is filled from the live edge.
// The owner calls it after every event, so its cost between two scans does not depend on the number of repairs.
func (r *Replica) StartRepairs(now time.Time) (started []Repair) {
	if !now.Before(r.repairScanAt) {
		return r.scanRepairs(now)
	}
	for ; len(r.dueRepairs) > 0; r.dueRepairs = r.dueRepairs[1:] {
		repair := r.dueRepairs[0]
		if r.repairs[repairKey{repair.Stream, repair.Rendition, repair.Entry.FileName}] != repair || !r.needsRepair(repair) {
			continue
		}
		if !r.assignHolder(repair) {
			break
		}
		started = append(started, repair.Repair)
	}
	return started
}

// scanRepairs starts every due repair that has a free holder, and queues the others by rank.
func (r *Replica) scanRepairs(now time.Time) (started []Repair) {
	var due []*pendingRepair
	for key, repair := range r.repairs {
		r.abandonSilentPeer(repair, now)
		switch {
		case repair.isFetching:
		case !r.needsRepair(repair):
			delete(r.repairs, key)
		case !repair.dueAt.After(now) && !r.awaitsSupersedingRecord(repair):
			repair.rank, due = r.rankRepair(repair), append(due, repair)
		}
	}
	slices.SortFunc(due, func(a, b *pendingRepair) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.Entry.FileName, b.Entry.FileName))
	})
	r.dueRepairs, r.repairScanAt = nil, now.Add(time.Duration(len(r.repairs))*scanIntervalPerRepair)
	for _, repair := range due {
		if r.assignHolder(repair) {
			started = append(started, repair.Repair)
		} else {
			r.dueRepairs = append(r.dueRepairs, repair)
		}
	}
	return started
}

// abandonSilentPeer lets a relay supply the record that a peer was sending when it fell silent, if a takeover would wait for it.
func (r *Replica) abandonSilentPeer(repair *pendingRepair, now time.Time) {
	updatedAt, isPeer := r.peerUpdatedAt[repair.Neighbor.Name]
	isStalled := repair.isFetching && isPeer && now.Sub(updatedAt) > 2*MaxPeerUpdateInterval
	hasOtherHolder := len(repair.holders) > 1 && len(repair.slowHolders) == 0
	if isStalled && hasOtherHolder && r.isBeyondNewest(repair) {
		repair.isFetching, repair.slowHolders = false, []Neighbor{repair.Neighbor}
	}
}

// assignHolder gives repair its least busy holder, and reports whether that one can take another fetch.
func (r *Replica) assignHolder(repair *pendingRepair) bool {
	candidates := slices.DeleteFunc(slices.Clone(repair.holders), func(holder Neighbor) bool { return slices.Contains(repair.slowHolders, holder) })
	if repair.Timeout = RepairTimeout; len(candidates) == 0 {
		candidates, repair.Timeout = repair.holders, slowRepairTimeout
	}
	holder := slices.MinFunc(candidates, func(a, b Neighbor) int { return cmp.Compare(r.fetchCounts[a.Name], r.fetchCounts[b.Name]) })
	if r.fetchCounts[holder.Name] < maxFetchesPerNeighbor {
		r.fetchCounts[holder.Name]++
		repair.Neighbor, repair.isFetching = holder, true
	}
	return repair.isFetching
}

func (r *Replica) needsRepair(repair *pendingRepair) bool {
	return r.getRendition(repair.Stream, repair.Rendition).needs(repair.Entry)
}

// isSuperseded reports whether no writer continues the record of repair.
func (r *Replica) isSuperseded(repair *pendingRepair) bool {
	rendition := r.getRendition(repair.Stream, repair.Rendition)
	return repair.isSupersededOnHolder || rendition != nil && rendition.segments.Supersedes(repair.Entry)
}

// awaitsSupersedingRecord reports whether another repair supersedes this one. The record that arrives first is listed.
func (r *Replica) awaitsSupersedingRecord(repair *pendingRepair) bool {
	return repair.isSupersededOnHolder && r.hasRepair(func(other *pendingRepair) bool {
		return other.Stream == repair.Stream && other.Rendition == repair.Rendition && other.Entry.Supersedes(repair.Entry)
	})
}

// rankRepair returns a lower number for a more urgent repair. Records above the head come first, unless the writer is a playlist ahead.
func (r *Replica) rankRepair(repair *pendingRepair) uint64 {
	msn := repair.Entry.MSN
	if cached := r.options.Cache.Rendition(repair.Stream, repair.Rendition); cached != nil && cached.Window() != nil && msn > cached.Head().MSN {
		newest := repair.Entry
		if stream := r.streams[repair.Stream]; stream != nil && stream.progress.Current != nil && stream.progress.Epoch == newest.Epoch {
			newest.MSN = stream.progress.Current.MSNs[repair.Rendition]
		}
		if !r.isPlaylistAhead(newest, cached) {
			return msn - cached.Head().MSN
		}
	}
	return 2*segment.MaxMSN - msn
}

// FinishRepair ends a fetch and reports whether it delivered the requested record in time. fetched is nil after
// a failure. The record is then requested from its other holders, or when it is next announced.
func (r *Replica) FinishRepair(finished Repair, fetched *segment.Segment, now time.Time) bool {
	r.fetchCounts[finished.Neighbor.Name]--
	key := repairKey{finished.Stream, finished.Rendition, finished.Entry.FileName}
	if fetched != nil && (repairKey{fetched.Stream, fetched.Rendition, fetched.FileName()}) == key {
		delete(r.repairs, key)
		return r.storeSegment(fetched, now) == replication.OutcomeStored
	}
	if repair := r.repairs[key]; repair != nil {
		// The recovery is incomplete until the peer offers the record again, or turns out to have failed.
		if neighbor := r.surveyed[finished.Neighbor.Name]; neighbor != nil && neighbor.IsOrigin && neighbor.contact == ContactAnswered && repair.isRecovery {
			neighbor.contact, neighbor.changedAt = ContactSilent, now
		}
		repair.isFetching, r.repairScanAt = false, time.Time{}
		repair.holders = slices.DeleteFunc(repair.holders, func(holder Neighbor) bool { return holder == finished.Neighbor })
		if len(repair.holders) == 0 {
			delete(r.repairs, key)
		}
	}
	return false
}

// PostponeRepair ends a fetch that exceeded its Timeout on a working connection. The record stays pending.
func (r *Replica) PostponeRepair(postponed Repair) {
	r.fetchCounts[postponed.Neighbor.Name]--
	if repair := r.repairs[repairKey{postponed.Stream, postponed.Rendition, postponed.Entry.FileName}]; repair != nil {
		repair.isFetching, r.repairScanAt = false, time.Time{}
		if !slices.Contains(repair.slowHolders, postponed.Neighbor) {
			repair.slowHolders = append(repair.slowHolders, postponed.Neighbor)
		}
	}
}

// CountPendingRepairs returns the number of records that neighbors hold and this origin lacks.
func (r *Replica) CountPendingRepairs() int { return len(r.repairs) }

// HasNewestRecords reports whether no neighbor is known to hold a record beyond this origin's newest.
func (r *Replica) HasNewestRecords(streamName string) bool {
	return !r.hasRepair(func(repair *pendingRepair) bool { return repair.Stream == streamName && r.isBeyondNewest(repair) })
}

func (r *Replica) isBeyondNewest(repair *pendingRepair) bool {
	rendition := r.getRendition(repair.Stream, repair.Rendition)
	if r.isSuperseded(repair) {
		return false
	}
	if rendition == nil || len(rendition.segments) == 0 {
		return true
	}
	newest := rendition.segments.GetNewest()
	return repair.Entry.MSN > newest.MSN || repair.Entry.Epoch.Compare(newest.Epoch) > 0
}

// isRepairing reports whether a record of the rendition with an MSN below limit is about to be fetched.
func (r *Replica) isRepairing(streamName, renditionName string, limit uint64) bool {
	return r.hasRepair(func(repair *pendingRepair) bool {
		return repair.Stream == streamName && repair.Rendition == renditionName && repair.Entry.MSN < limit && !r.isSuperseded(repair)
	})
}

// hasRepair reports whether isSelected is true for a repair whose record is still needed.
func (r *Replica) hasRepair(isSelected func(*pendingRepair) bool) bool {
	for _, repair := range r.repairs {
		if isSelected(repair) && r.needsRepair(repair) {
			return true
		}
	}
	return false
}

// needs reports whether the rendition, which may be nil, lacks a record of its retained range. That includes
// a superseded record, which other nodes may list.
func (h *replicaRendition) needs(entry replication.Entry) bool {
	return h == nil || entry.MSN >= h.floor && h.segments.Find(entry) == nil
}

// skipHeld returns entries, which are in MSN order, from the first that h may need. It takes one pass over both.
func (h *replicaRendition) skipHeld(entries []replication.Entry) []replication.Entry {
	if h == nil {
		return entries
	}
	for _, record := range h.segments {
		for len(entries) > 0 && (entries[0].MSN < h.floor || entries[0].MSN == record.MSN && entries[0].Epoch == record.Epoch) {
			entries = entries[1:]
		}
	}
	return entries
}

// CountUnsaved returns the number of listed segments that are not known to be durable on two origins.
// It includes what the recovery has yet to copy, and leaves out each rendition's newest segment while that
// one's confirmation may still be on its way.
// It calls pause after each stream, during which the owner may release its lock.
func (r *Replica) CountUnsaved(now time.Time, pause func()) (unsavedCount int) {
	for _, repair := range r.repairs {
		if repair.isRecovery {
			unsavedCount++
		}
	}
	for _, stream := range r.streams {
		unsavedCount += r.countUnsavedSegments(stream, now)
		pause()
	}
	return unsavedCount
}

func (r *Replica) countUnsavedSegments(stream *replicaStream, now time.Time) (unsavedCount int) {
	for name, rendition := range stream.renditions {
		for _, record := range slices.Backward(rendition.segments) {
			if rendition.segments[len(rendition.segments)-1].MSN-record.MSN >= uint64(r.options.Cache.Limits().ListedSegments) {
				break
			}
			isBeingSaved := record == rendition.newest && now.Sub(rendition.storedAt) < time.Second
			if !isBeingSaved && r.countCopies(stream, name, record) < replication.SavedCopyCount {
				unsavedCount++
			}
		}
	}
	return unsavedCount
}

// countCopies returns the number of origins that are known to have fsynced record.
func (r *Replica) countCopies(stream *replicaStream, renditionName string, record *segment.Segment) (copyCount int) {
	if r.options.Disk.IsDurable(record) {
		copyCount++
	}
	for _, inventory := range stream.peerInventories {
		if inventory.Renditions[renditionName].HoldsDurably(replication.DescribeSegment(record)) {
			copyCount++
		}
	}
	return copyCount
}

// forgetPeerInventories discards what an origin announced, because its process has been replaced.
func (r *Replica) forgetPeerInventories(peerName string) {
	for _, stream := range r.streams {
		delete(stream.peerInventories, peerName)
	}
}
