package hlspush

import (
	"bytes"
	"encoding/binary"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// An encoder process sends its initialization sections, keys and multivariant playlist once, under the names
// that the previous process used. A restored copy therefore applies only to an encoder process that was already
// running when the copy was last known to be current. See journal/design/ingest/restored-resources.md.

const (
	// observationInterval is the period at which Snapshot.ObservedAt is persisted while an encoder uploads.
	observationInterval = 2 * time.Second
	// headsTimeout is how long a restored stream that lacks a resource claims the epoch in order to get the heads.
	headsTimeout = 5 * time.Second
	// maxCountedNumber bounds the sequence numbers that count segments. A greater one began at a clock's value.
	maxCountedNumber = 1 << 24
)

// restoration is the part of Adapter that tells which restored files are current.
type restoration struct {
	// observedAt becomes Snapshot.ObservedAt. savedObservedAt is its value at the last periodic revision.
	observedAt, savedObservedAt time.Time
	// restored is the snapshot from which the adapter continues, if isRestored.
	restored   Snapshot
	isRestored bool
	// queuedAt is the arrival of the oldest upload that waited in the listen backlog, and dequeuedAt the start of the newest.
	queuedAt, dequeuedAt time.Time
	// isBurst becomes Snapshot.IsBurst.
	isBurst bool
	// isEncoderLive becomes Snapshot.IsEncoderLive.
	isEncoderLive bool
	// wasIdle is true if this process took the snapshot, and so has missed no upload since.
	wasIdle bool
	// isUnverified is true from the restoration until verifyRestoredFiles.
	isUnverified bool
	// hasHeads is true from the first grant.
	hasHeads bool
	// ownHeads holds, by rendition, the heads that reportMissedSegments has yet to compare.
	ownHeads     map[string]segment.Record
	followsCrash bool
	// lacksResource is true once an entry has named a resource that the stream does not hold.
	lacksResource bool
	// multivariantKnownAt is like file.knownAt. It is also zero once an outdated playlist has been reported.
	multivariantKnownAt time.Time
}

// ObserveQueueDelay returns upload, which has just begun, with delay as its wait in the listen backlog. No upload since the
// first has been missed, so each source's first listing dates from then, also if its encoder was blocked and sent it later.
func (a *Adapter) ObserveQueueDelay(upload Upload, delay time.Duration) Upload {
	if upload.queueDelay = delay; delay > 0 {
		if a.dequeuedAt = upload.startedAt; upload.order == 1 {
			a.queuedAt = upload.getArrivalTime()
		}
	}
	return upload
}

// IsReadingBacklog reports whether more uploads from the listen backlog may follow.
func (a *Adapter) IsReadingBacklog(now time.Time) bool { return now.Sub(a.dequeuedAt) < settleDelay }

// recordObservation notes that the stream's files are the encoder's current ones at now.
func (a *Adapter) recordObservation(now time.Time) {
	if a.isUnverified && !a.observedAt.IsZero() {
		return // The next process must not take an outdated file for a current one.
	}
	a.observedAt = now
	if now.Sub(a.savedObservedAt) >= observationInterval {
		a.savedObservedAt = now
		a.files.revision++
	}
}

// recordProgress has the anchors persisted after each observationInterval of media time in advanced.
func (a *Adapter) recordProgress(advanced *run, mediaTime time.Duration, now time.Time) {
	if mediaTime-advanced.savedTime >= observationInterval {
		advanced.savedTime, a.savedObservedAt = mediaTime, now
		a.isBurst = mediaTime-advanced.firstTime > 2*now.Sub(advanced.startedAt)+maxArrivalError
		a.files.revision++
	}
}

// countEarlierSegments returns a lower bound for the number of segments that the encoder process of owner produced
// before its first listing. body is the segment of sample, an entry of that process.
func (a *Adapter) countEarlierSegments(owner *source, sample *entry, body *file) uint64 {
	first := owner.getHistory().firstListing
	saved, isSaved := a.restored.Anchors[owner.path]
	switch {
	case len(first.entries)+1 < a.restored.ListedCounts[owner.path]: // A window of fixed duration varies by one entry.
		return 0
	case isSaved && first.getLastNumber() < saved.Number:
		return 0
	case first.getFirstNumber() < maxCountedNumber:
		return first.getFirstNumber()
	case isSaved && first.getFirstNumber() < saved.Number:
		return maxCountedNumber // A later process would have begun at a later value of the clock.
	}
	listedCount := sample.number - min(sample.number, first.getFirstNumber())
	return max(readSegmentIndex(body.data), listedCount) - listedCount
}

// readSegmentIndex returns how many segments its encoder process wrote before the fMP4 segment data, or 0 for other data.
func readSegmentIndex(data []byte) uint64 {
	firstSequence, fragmentCount := readFragmentNumbers(data)
	if firstSequence == 0 || firstSequence >= maxCountedNumber {
		return 0
	}
	return (firstSequence - 1) / fragmentCount
}

// readFragmentNumbers returns the sequence number in the first movie fragment header of the fMP4 segment data
// (ISO/IEC 14496-12, section 8.8.5), and the number of its fragments. It returns zeros for other data.
func readFragmentNumbers(data []byte) (firstSequence, fragmentCount uint64) {
	for len(data) >= 24 {
		size := uint64(binary.BigEndian.Uint32(data))
		if size < 8 || size > uint64(len(data)) {
			return 0, 0
		}
		if string(data[4:8]) == "moof" && string(data[12:16]) == "mfhd" {
			if fragmentCount++; fragmentCount == 1 {
				firstSequence = uint64(binary.BigEndian.Uint32(data[20:]))
			}
		}
		data = data[size:]
	}
	return firstSequence, fragmentCount
}

// estimateEncoderStart returns when a live encoder that lists first, after earlierCount other segments, was in the
// middle of its first segment.
func estimateEncoderStart(first *listing, earlierCount uint64) time.Time {
	var durations []time.Duration
	var listedDuration time.Duration
	for _, listed := range first.entries {
		durations, listedDuration = append(durations, listed.duration), listedDuration+listed.duration
	}
	slices.Sort(durations)
	median := durations[(len(durations)-1)/2]
	return first.getWriteTime().Add(median/2 - listedDuration - time.Duration(earlierCount)*median)
}

// verifyRestoredFiles applies the first segment of owner, which is sample with body, to the restored files.
func (a *Adapter) verifyRestoredFiles(owner *source, sample *entry, body *file) {
	current := owner.getHistory()
	owner.isVerified, owner.hasMissedStart = true, len(current.firstListing.entries) > 1
	if wasPaused := a.wasIdle && owner.hasMissedStart; !wasPaused {
		owner.encoderStartedAt = estimateEncoderStart(current.firstListing, a.countEarlierSegments(owner, sample, body))
	}
	a.isUnverified = false
	current.hasDecryptedBeforeRestore = slices.Contains(a.restored.DecryptedPaths, owner.path) && a.isPreviousEncoder(owner, current)
	a.discardReplacedSections(owner, sample, body)
	a.discardOutdatedFiles(owner)
}

// isPreviousEncoder reports whether the encoder process of current, a history of owner, ran when the restored snapshot was taken.
func (a *Adapter) isPreviousEncoder(owner *source, current *history) bool {
	return a.isRestored && current.restart == nil && owner.hasMissedStart && owner.encoderStartedAt.Before(a.restored.ObservedAt)
}

// hasMissedFiles reports whether the encoder process of h began before this process of the publisher had a listing. The absence
// of its files then does not show that it sent none.
func (a *Adapter) hasMissedFiles(h *history) bool {
	return a.isRestored && estimateEncoderStart(h.firstListing, 0).Before(a.firstListedAt)
}

// isOnlyRestoredVersion reports whether the restored snapshot covers the start of the run of r, and has no other bytes than those of
// version under its path.
func (a *Adapter) isOnlyRestoredVersion(r resourceRequest, version *file) bool {
	saved, isSaved := a.restored.Resources[version.path]
	unused, isUnused := a.restored.Unused[version.path]
	hasOtherBytes := isSaved && !bytes.Equal(saved, version.data) || isUnused && !bytes.Equal(unused.Data, version.data)
	if hasOtherBytes || slices.Contains(a.restored.Standby.ContestedPaths, version.path) {
		return false
	}
	return isUnused || isSaved && r.history.estimateStart(r.pending, r.body).Before(a.restored.ObservedAt)
}

// estimateStart is estimateEncoderStart for a history that is not the first of its source. body is the segment of sample.
func (h *history) estimateStart(sample *entry, body *file) time.Time {
	firstNumber := h.firstListing.getFirstNumber()
	if firstNumber < maxCountedNumber {
		return estimateEncoderStart(h.firstListing, firstNumber)
	}
	listedCount := sample.number - min(sample.number, firstNumber)
	return estimateEncoderStart(h.firstListing, max(readSegmentIndex(body.data), listedCount)-listedCount)
}

// discardOutdatedFiles removes the restored files that are older than the encoder process of owner. Keys stay
// if the publisher saw that process start, because another program may have pushed them, once.
func (a *Adapter) discardOutdatedFiles(owner *source) {
	_, isKnown := a.restored.ListedCounts[owner.path]
	for path, stored := range a.files.files {
		if stored.knownAt.IsZero() || stored.knownAt.After(owner.encoderStartedAt) {
			continue
		}
		// A new source speaks only for the files that it names, so that a stray playlist cannot remove others.
		if slices.ContainsFunc(owner.getHistory().entries, func(listed *entry) bool {
			return slices.Contains(listed.initPaths, path) || owner.hasMissedStart && (isKnown || listed.usesKey(path))
		}) {
			a.files.remove(path)
			a.files.revision++
		}
	}
}

// NeedsHeads reports whether the heads of a grant could supply a resource that the stream lacks.
func (a *Adapter) NeedsHeads(now time.Time) bool {
	return a.isRestored && !a.hasHeads && a.lacksResource && now.Sub(a.firstListedAt) < headsTimeout
}

// ObserveGrant must precede each Seal of the sequencer, because the first grant can correct the resources of queued media.
func (a *Adapter) ObserveGrant(grant sequencer.Grant, now time.Time) {
	if a.hasHeads {
		return
	}
	a.recordOwnHeads(grant)
	if a.hasHeads = true; a.isRestored {
		a.adoptHeads(grant, now)
	}
	if newest := sequencer.FindNewestHead(grant); newest != nil {
		a.reportMissedMultivariant(newest)
	}
}

// adoptHeads updates the restored files from the records that an earlier process of this publisher sealed.
// They are newer than the snapshot if the data directory is old.
func (a *Adapter) adoptHeads(grant sequencer.Grant, now time.Time) {
	for _, name := range slices.Sorted(maps.Keys(grant.Heads)) {
		// A gap repeats the resources of an earlier record.
		head := grant.Heads[name]
		if head.Kind != segment.KindMedia || head.Epoch.GetPublisherID() != grant.Epoch.GetPublisherID() || !head.IngestedAt.After(a.restored.ObservedAt) {
			continue
		}
		for _, resource := range head.Resources() {
			a.adoptResource(resource, head.IngestedAt, now)
		}
		if !a.multivariantKnownAt.IsZero() && head.IngestedAt.After(a.multivariantKnownAt) {
			a.multivariantKnownAt = head.IngestedAt
			if a.uploaded == nil || !reflect.DeepEqual(a.uploaded.describe(a.names), head.Multivariant) {
				a.uploaded, a.adopted, a.multivariant = nil, head.Multivariant, nil
				a.files.revision++
			}
		}
	}
	for _, owner := range a.sources {
		if owner.isVerified {
			a.discardOutdatedFiles(owner)
		}
	}
	a.Tick(now)
}

// adoptResource stores adopted, which was current at knownAt, unless the stream holds a newer file under its path.
func (a *Adapter) adoptResource(adopted *segment.Resource, knownAt, now time.Time) {
	previous := a.files.files[adopted.Path]
	isNewer := previous != nil && (previous.knownAt.IsZero() || previous.knownAt.After(knownAt))
	if isNewer || slices.Contains(a.restored.Standby.ContestedPaths, adopted.Path) {
		return
	}
	a.files.restore(adopted.Path, adopted.Data, knownAt, now)
	a.files.revision++
	for _, owner := range a.sources {
		for _, current := range owner.listHistories() {
			delete(current.files, adopted.Path)
		}
	}
	if previous != nil && len(adopted.Data) == keySize {
		a.files.files[adopted.Path].otherKeys = previous.listKeys()
	}
	if previous != nil && previous.resource != nil {
		previous.resource.Data = adopted.Data // No segment that shares it has been sealed yet.
	}
}

// reportMissedMultivariant reports a multivariant playlist that newest has and that a publisher with an empty
// data directory cannot synthesise.
func (a *Adapter) reportMissedMultivariant(newest *segment.Record) {
	if a.uploaded != nil || a.adopted != nil || newest.Multivariant == nil ||
		!slices.ContainsFunc(a.listSources(), func(owner *source) bool { return owner.hasMissedStart }) {
		return
	}
	if slices.ContainsFunc(newest.Multivariant.Entries, func(listed segment.MultivariantEntry) bool {
		return strings.Contains(listed.Attributes, "CODECS=") || strings.Contains(listed.Attributes, "AUDIO=")
	}) {
		a.output.ReportProblem("the encoder started before the publisher, which has no multivariant playlist and synthesises one; restart the encoder")
	}
}

// reportOutdatedMultivariant reports, once, a restored multivariant playlist that is older than the encoder
// process. It stays in use, because a synthesised one would lose the groups and the codecs.
func (a *Adapter) reportOutdatedMultivariant(now time.Time) {
	if a.multivariantKnownAt.IsZero() || now.Sub(a.firstListedAt) < headsTimeout {
		return
	}
	for _, owner := range a.sources {
		if owner.encoderStartedAt.After(a.multivariantKnownAt) {
			a.multivariantKnownAt = time.Time{}
			a.output.ReportProblem("the stored multivariant playlist is from an earlier encoder process; restart the encoder if its variants changed")
			return
		}
	}
}
