package writer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// pendingGrant combines the origins' grants of one epoch until the writer accepts it.
type pendingGrant struct {
	epoch segment.Epoch
	// receivedAt is the time of the first grant, and latest is the last one.
	receivedAt time.Time
	latest     *replication.ClaimResponse
	// silentSince is the latest Grant.SilentSince among the grants.
	silentSince time.Time
	// heads holds each rendition's newest head among the grants, and arrivals those of the grant that had it.
	heads    map[string]segment.Record
	arrivals map[string][]replication.Arrival
	// openSegments holds those of all the grants.
	openSegments []abandonedSegment
	// skipped and isWriterUnreachable combine those of the grants, whose origins grantors holds.
	skipped             *replication.Position
	isWriterUnreachable bool
	grantors            map[*originView]bool
}

func (w *Writer) addGrant(grantor *originView, epoch segment.Epoch, response *replication.ClaimResponse, now time.Time) {
	if w.pending.epoch != epoch {
		w.pending = pendingGrant{epoch: epoch, receivedAt: now, heads: map[string]segment.Record{}, arrivals: map[string][]replication.Arrival{}, grantors: map[*originView]bool{}}
	}
	w.pending.latest = response
	for name, msn := range response.PublishedMSNs {
		if rendition := w.renditions[name]; rendition != nil {
			rendition.reportableMSN = max(rendition.reportableMSN, msn+1)
		}
	}
	w.pending.grantors[grantor], w.pending.isWriterUnreachable = true, w.pending.isWriterUnreachable || response.IsWriterUnreachable
	if w.pending.skipped = replication.MergePositions(w.pending.skipped, response.Skipped); len(w.pending.grantors) >= len(w.origins) && !w.pending.isWriterUnreachable {
		w.pending.skipped = nil // The origins do not reach each other, but their grants together have everything.
	}
	if silentSince := now.Add(-response.Silence); silentSince.After(w.pending.silentSince) {
		w.pending.silentSince = silentSince
	}
	for _, open := range replication.IterateSorted(response.OpenSegments) {
		if len(open) > 0 {
			w.pending.addOpenSegment(abandonedSegment{record: open.BuildRecord(), parts: open})
		}
	}
	for name, record := range replication.IterateSorted(response.OpenRecords) {
		w.pending.addOpenSegment(abandonedSegment{record: record, closedDigest: response.ClosedDigests[name]})
	}
	for name, head := range response.Heads {
		if isNewer(head.Epoch, head.MSN, w.pending.heads[name]) {
			w.pending.heads[name], w.pending.arrivals[name] = head, response.Arrivals[name]
		}
	}
}

func (g *pendingGrant) hasParts() bool {
	for _, head := range g.heads {
		if head.PartTarget > 0 {
			return true
		}
	}
	return false
}

func (g *pendingGrant) addOpenSegment(added abandonedSegment) {
	if !slices.ContainsFunc(g.openSegments, func(known abandonedSegment) bool {
		return known.record.Rendition == added.record.Rendition && known.record.FormatPartName(0) == added.record.FormatPartName(0) &&
			len(known.record.Parts) >= len(added.record.Parts) && len(known.parts) >= len(added.parts)
	}) {
		g.openSegments = append(g.openSegments, added)
	}
}

// resolvePendingGrant accepts w.pending unless a reachable origin has newer records, which the writer would
// supersede, or can still receive some from a late writer. It waits for maxGrantDeferral at most.
func (w *Writer) resolvePendingGrant(now time.Time) {
	if w.pending.latest == nil || w.pending.epoch != w.progress.Epoch {
		return
	}
	if !w.pending.isWriterUnreachable && now.Sub(w.pending.receivedAt) < maxGrantDeferral && slices.ContainsFunc(w.origins, func(origin *originView) bool {
		if w.pending.skipped != nil {
			return origin.isTimely() && !w.pending.grantors[origin]
		}
		// Only an origin's own grant shows the parts that it received before its fence.
		mayHoldParts := w.pending.hasParts() && origin.isClaiming && !w.pending.grantors[origin]
		// An origin whose lease has expired too is about to replace the relays' fence with its own, which may admit more.
		isFenceFinal := w.pending.latest.IsTreeFenced && !origin.isExpired
		mayReceiveMore := w.pending.latest.LateEpoch != segment.Epoch{} && !isFenceFinal &&
			(origin.inventory.Epoch != w.pending.epoch || mayHoldParts)
		mayHaveReturned := origin.isClaiming && now.Sub(w.pending.receivedAt) < maxClaimRetryDelay
		mayAnswer := origin.isReachable || mayHaveReturned
		return origin.isTimely() && mayReceiveMore || mayAnswer && w.hasNewerRecord(origin.inventory)
	}) {
		w.standbyReason = "the grant lacks segments that another origin holds"
		return
	}
	w.acceptGrant(w.pending, now)
	w.pending = pendingGrant{}
}

func (o *originView) isTimely() bool { return o.isReachable && !o.isOverdue }

func isNewer(epoch segment.Epoch, msn uint64, other segment.Record) bool {
	return cmp.Or(epoch.Compare(other.Epoch), cmp.Compare(msn, other.MSN)) > 0
}

// hasNewerRecord reports whether inventory has a record that is newer than both w.pending.heads and the spool.
func (w *Writer) hasNewerRecord(inventory replication.Inventory) bool {
	for name, rendition := range inventory.Renditions {
		if len(rendition.Entries) == 0 {
			continue
		}
		entry, own := rendition.Entries[len(rendition.Entries)-1], w.renditions[name]
		if isNewer(entry.Epoch, entry.MSN, w.pending.heads[name]) && (own == nil || isNewer(entry.Epoch, entry.MSN, own.segments.GetNewest().Record)) {
			return true
		}
	}
	return false
}

func (w *Writer) acceptGrant(granted pendingGrant, now time.Time) {
	response := granted.latest
	w.clockOffsets, w.arrivals = response.ClockOffsets, granted.arrivals
	w.heads, w.spooledSources, w.silentSince = granted.heads, map[string][]segment.Source{}, granted.silentSince
	w.grantedHeads = maps.Clone(granted.heads)
	// An epoch above the spool's continued from the origins' heads in every rendition, even if it delivered only some.
	hasSuccessor, spoolEpoch := false, w.getSpoolEpoch()
	for _, head := range w.heads {
		hasSuccessor = hasSuccessor || head.Epoch.Compare(spoolEpoch) > 0
	}
	// The spool confirms an origin's old disk only if this publisher was the last to write.
	isConfirmed := !response.IsUnconfirmed
	for name, rendition := range replication.IterateSorted(w.renditions) {
		w.removeSegments(name, func(spooled *segment.Segment) bool {
			return hasSuccessor && spooled.MSN > w.heads[name].MSN || response.Inventory.Renditions[name].Supersedes(replication.DescribeSegment(spooled))
		})
		newest := rendition.segments.GetNewest()
		if newest == nil {
			continue
		}
		if rendition.publishedMSN != nil && *rendition.publishedMSN > newest.MSN {
			rendition.publishedMSN, rendition.savedMSN = nil, nil // They covered superseded records.
		}
		for spooled := range rendition.segments.IterateCurrent() {
			w.spooledSources[name] = append(w.spooledSources[name], spooled.Source)
		}
		rendition.nextLossMSN = 0
		w.progress.ObservePosition(newest.Epoch, *replication.DescribeSegment(newest).GetPosition(name))
		if head := w.heads[name]; !isNewer(head.Epoch, head.MSN, newest.Record) {
			w.heads[name], isConfirmed = newest.Record, true
		}
	}
	w.epoch, w.isGranted, w.forcedUntil, w.standbyReason = granted.epoch, true, time.Time{}, ""
	w.streamLimitError = nil
	w.postponeExpiry(now)
	w.sealed, w.clockMSN = replication.Position{}, 0
	if w.skipsMSNs = granted.skipped != nil; w.skipsMSNs {
		w.progress.ObservePosition(segment.Epoch{}, *granted.skipped)
		granted.openSegments = nil // An unreachable node may list them with more parts.
	}
	if w.progress.Earlier == nil || !isConfirmed {
		w.clockMSN = max(w.getClockMSN(now), w.extrapolateMSN(now))
	} else if response.IsRestored && !w.hasRecentHead(now) {
		w.clockMSN = w.getClockMSN(now)
	}
	if w.progress.Earlier != nil {
		w.sealed = *w.progress.Earlier
	}
	for _, origin := range w.origins {
		origin.isExpired = false
	}
	w.minimums = replication.Position{MSN: w.clockMSN}
	w.raiseMinimums()
	w.closeAbandonedSegments(granted.openSegments, now)
	w.updateStatus()
}

// getSpoolEpoch returns the highest epoch in the spool.
func (w *Writer) getSpoolEpoch() (highest segment.Epoch) {
	for _, rendition := range w.renditions {
		if newest := rendition.segments.GetNewest(); newest.Epoch.Compare(highest) > 0 {
			highest = newest.Epoch
		}
	}
	return highest
}
