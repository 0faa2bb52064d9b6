package validate

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// saveTimeout is how long a healthy cluster may take to report a segment as saved.
const saveTimeout = 3 * time.Second

// slowDiskOnset is how long a slow disk may take to affect every thread of its process.
const slowDiskOnset = time.Second

// validateDurability checks P2: the saved status is true, and saved segments
// stay fetchable for the window.
func validateDurability(x *index, result *Result) {
	validateSavedStatus(x, result)
	validateSaveProgress(x, result)
	validateFilesFound(x, result)
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if exchange.Role != history.RoleAudit && exchange.Role != history.RoleRecoveryAudit || exchange.Resource != history.ResourceSegment {
			continue
		}
		if x.hasLeftWindow(exchange) {
			continue
		}
		if found := x.published[exchange.Track][exchange.MSN]; found != nil && (found.isForked || x.mayHaveLostSplit(exchange.Track, found)) {
			continue // saved_msn refers only to the winning writer's segments.
		}
		if exchange.Role == history.RoleRecoveryAudit {
			result.require("survives-loss", exchange.Succeeded(), exchange.End, "%v: the segment is saved and in the window", exchange)
		} else if !x.isPathUncertain(exchange) {
			result.require("stays-fetchable", exchange.Succeeded(), exchange.End, "%v: the segment is saved and in the window", exchange)
		}
	}
}

// hasLeftWindow reports whether the segment of exchange left the window before the response ended.
func (x *index) hasLeftWindow(exchange *history.Exchange) bool {
	next := x.published[exchange.Track][exchange.MSN+history.WindowLength]
	return next != nil && next.listing.End <= exchange.End
}

// mayHaveLostSplit reports whether found was first listed during a split or its
// healing, and either the losing publisher wrote it or its publisher is unknown.
func (x *index) mayHaveLostSplit(track history.Track, found *publication) bool {
	return x.hasFault(found.listing.End-recoveryAllowance, found.listing.End, func(fault history.Fault) bool {
		return fault.Kind == history.FaultSplit &&
			(found.upload == nil || found.upload.Publisher != x.findNewestPublisher(track, fault.End+recoveryAllowance))
	})
}

// findNewestPublisher returns the publisher of the highest MSN of track that was
// listed before the instant at, or "". After a split this is the winner, which
// continues above both sides.
func (x *index) findNewestPublisher(track history.Track, at time.Duration) string {
	for _, msn := range slices.Backward(sortKeys(x.published[track])) {
		if found := x.published[track][msn]; found.upload != nil && found.listing.End <= at {
			return found.upload.Publisher
		}
	}
	return ""
}

// isPathUncertain reports whether a failure of exchange could be due to a fault
// of its node, or to the lack of any path from that node to an origin.
func (x *index) isPathUncertain(exchange *history.Exchange) bool {
	start := exchange.Start - time.Second
	return exchange.Status != 404 && x.mayHaveFailed(exchange.Node, start, exchange.End) || x.hasOutage(start, exchange.End)
}

func validateSavedStatus(x *index, result *Result) {
	for _, sample := range x.PublisherSamples {
		sealed, published, saved := getRank(sample.Sealed), getRank(sample.Published), getRank(sample.Saved)
		result.require("status-order", saved <= published && published <= sealed, sample.End,
			"%s reports %s as sealed %d, published %d, saved %d", sample.Publisher, sample.Track, sealed, published, saved)
		if sample.Saved == nil {
			continue
		}
		found := x.published[sample.Track][*sample.Saved]
		if found == nil || found.upload == nil {
			continue
		}
		for _, fault := range x.Faults {
			if x.isOriginFault(fault) && fault.Stopped.Start < sample.Start && sample.End < fault.Stopped.End {
				// SIGSTOP takes effect asynchronously.
				result.require("saved-on-two", found.upload.Start < fault.Stopped.Start+50*time.Millisecond, sample.End,
					"%s reports %s MSN %d as saved, but it was uploaded at %.3fs and %s has not run since %.3fs",
					sample.Publisher, sample.Track, saved, found.upload.Start.Seconds(), fault.Target, fault.Stopped.Start.Seconds())
			}
		}
		for _, disk := range x.SlowDisks {
			isDelayed := disk.Start+slowDiskOnset < found.upload.Start && sample.End < disk.End && !x.mayBeStopped(disk.Target, disk.Start, sample.End)
			if x.isOriginFault(disk) && isDelayed {
				result.require("saved-after-fsync", sample.End-found.upload.Start >= disk.DiskDelay, sample.End,
					"%s reports %s MSN %d as saved, but it was uploaded at %.3fs, during: %v", sample.Publisher, sample.Track, saved, found.upload.Start.Seconds(), disk)
			}
		}
	}
}

// validateSaveProgress checks that each segment that is published while nothing
// fails is reported as saved. Otherwise a status that never advances would pass.
func validateSaveProgress(x *index, result *Result) {
	for _, track := range x.listTracks() {
		for msn, found := range x.published[track] {
			deadline := found.listing.End + saveTimeout
			hasSlowDisk := slices.ContainsFunc(x.SlowDisks, func(fault history.Fault) bool {
				return x.isOriginFault(fault) && fault.Overlaps(found.listing.End, deadline)
			})
			if deadline < x.IngestEnd && !hasSlowDisk && !x.hasProcessFault(found.listing.End-time.Second, deadline) {
				savedMSN := x.findSavedMSN(track, deadline)
				result.require("becomes-saved", savedMSN >= int64(msn), deadline,
					"%s MSN %d was listed %v ago and nothing has failed since, but the highest saved_msn is %d", track, msn, saveTimeout, savedMSN)
			}
		}
	}
}

// findSavedMSN returns the highest saved_msn of track that was reported before the instant at, or -1.
func (x *index) findSavedMSN(track history.Track, at time.Duration) int64 {
	savedMSN := int64(-1)
	for _, sample := range x.PublisherSamples {
		if sample.Track == track && sample.End <= at {
			savedMSN = max(savedMSN, getRank(sample.Saved))
		}
	}
	return savedMSN
}

// getRank returns msn, or -1 for null.
func getRank(msn *uint64) int64 {
	if msn == nil {
		return -1
	}
	return int64(*msn)
}
