package hlspush

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/sequencer"
)

// emitSource appends the paired segments of owner to the sequencer, in the encoder's order.
func (a *Adapter) emitSource(owner *source, now time.Time) (err error) {
	for len(owner.histories) > 0 {
		current := owner.histories[0]
		if a.withholdDisplacedMedia(owner, current, now) {
			return err
		}
		next := current.findFirstReady()
		if current.isClosed && !current.isPulled {
			next = a.findFinalEntry(current)
		}
		if declared := current.findEntry(current.floor); declared != nil && declared.isGap && current.anchor != nil {
			next = declared
		}
		switch {
		case next == nil && current.isClosed && !a.awaitsFinalEntry(current, now):
			if owner.histories = slices.Delete(owner.histories, 0, 1); !slices.Contains(owner.superseded, current) {
				a.skipEntries(owner, current, current.getLastNumber()+1)
			}
		case next != nil && current.precedesRunStart(next):
			current.raiseFloor(next.number + 1)
		case next == nil, a.awaitsPredecessor(current, next, now),
			current.anchor == nil && (!a.identifyHistory(owner, current, now) || a.awaitsTimelyListings(owner, current, next, now)):
			return errors.Join(err, a.emitOpenParts(owner, current, now))
		default:
			err = errors.Join(err, a.emitEntry(owner, current, next, now))
		}
	}
	return err
}

// awaitsPredecessor reports whether an entry before next may still become ready. One whose upload has not begun
// gets only settleDelay, because every viewer of the rendition waits with it.
func (a *Adapter) awaitsPredecessor(current *history, next *entry, now time.Time) bool {
	if current.isPulled || current.isFull() || a.isDraining {
		return false
	}
	if current.isClosed {
		return slices.ContainsFunc(current.listEntriesBefore(next.number), func(missing *entry) bool { return missing.isSettling })
	}
	isSettled := now.Sub(getLaterTime(next.readyAt, current.reorderedAt)) >= settleDelay
	if current.hasUnlistedBefore(next.number) && !isSettled {
		return true
	}
	return slices.ContainsFunc(current.listEntriesBefore(next.number), func(missing *entry) bool {
		if missing.isGap {
			return false
		}
		path := a.files.resolvePath(missing.paths)
		if missing.resourceError != nil || missing.isSettling || a.files.isUploading(path, 0, math.MaxUint64) {
			return now.Sub(next.readyAt) < 2*a.getReorderTimeout()
		}
		return !isSettled && a.files.failedAt[path].IsZero()
	})
}

// emitEntry appends next, after declaring every entry between the floor and next absent.
func (a *Adapter) emitEntry(owner *source, current *history, next *entry, now time.Time) error {
	defer current.raiseFloor(next.number + 1)
	if !a.repairOutageSegment(owner, current, next) {
		a.skipEntries(owner, current, next.number)
		return nil
	}
	if len(current.appended.bodies) == 0 && a.hasOutlivedRun(current, next) {
		a.changeRun(current, a.newestRun)
	}
	if current.multivariant == nil || !current.isClosed && next.number <= current.firstListing.getLastNumber()+1 {
		current.multivariant = a.uploaded // ffmpeg sends it after its first segment.
	}
	a.output.Describe(a.getMultivariant(now))
	start := a.locateEntry(owner, current, next)
	if current.anchor != nil {
		a.appendAbsences(owner, current, next.number, start, now)
	}
	a.skipEntries(owner, current, next.number)
	media := a.buildMedia(owner, current, next, start)
	if previous := current.findEntry(next.number - 1); current.anchor != nil && (next.isMixed || previous != nil && previous.isMixed) {
		media.Discontinuity = true
	}
	if !media.IsAbsent {
		media.SourceNumber, media.IsFromPreviousEncoder = new(next.number), a.isPreviousEncoder(owner, current)
		if current.restart == nil && owner.hasMissedStart {
			media.EncoderStartedAt = owner.encoderStartedAt
		}
	}
	if !media.IsAbsent && len(current.appended.bodies) == 0 {
		media.DateRanges = current.takeDateRanges(next)
	}
	if whole := a.files.paired.find(a.files.resolvePath(next.paths)); whole != nil && !current.isPulled && whole.checksum == next.checksum &&
		len(owner.listContenders(current, next)) == 0 {
		whole.run, whole.appended = current.run, &Segment{Run: next.Run, Init: next.Init, InitKeys: next.InitKeys, Keys: next.Keys}
	}
	owner.firstAppended = cmp.Or(owner.firstAppended, next)
	if !current.run.hasMedia {
		if current.run.firstTime = start; current.hasListedDiscontinuity(next.number) {
			current.run.firstSequence = next.discontinuitySequence
		}
	}
	fragmentNumber, _ := readFragmentNumbers(next.Body)
	current.anchor, current.run.hasMedia = &Anchor{next.number, start, next.duration, next.programDateTime, new(next.discontinuitySequence), fragmentNumber}, true
	a.recordProgress(current.run, start, now)
	return a.appendSegment(current, next, media, now)
}

// appendAbsences declares the entries of current from its floor up to, but not including, the number end absent.
// Those that were never listed share the difference between their mean duration and endTime, the media time of end.
func (a *Adapter) appendAbsences(owner *source, current *history, end uint64, endTime time.Duration, now time.Time) {
	unlistedCount := min(end-current.floor-uint64(len(current.listEntriesBefore(end))), maxCountedNumber)
	var offset time.Duration
	for number := max(current.floor, end-min(end, maxHistoryCount)); number < end; number++ {
		missing, start := current.findEntry(number), current.getStart(number)+offset
		if missing == nil {
			mean := current.measureInterval(number, number+1)
			correction := (endTime - current.getStart(end)) / time.Duration(unlistedCount)
			correction = min(max(correction, -mean/2), mean) // A greater one comes from a step of the encoder's clock.
			missing, offset = &entry{listedEntry: listedEntry{duration: mean + correction}}, offset+correction
		}
		_ = a.appendSegment(current, missing, a.buildMedia(owner, current, missing, start), now) // Absent media is never refused.
	}
}

func (a *Adapter) buildMedia(owner *source, current *history, listed *entry, start time.Duration) sequencer.Media {
	return sequencer.Media{
		Run: current.run.output, Rendition: a.names[owner.path], Start: start, Duration: listed.duration,
		IsAbsent: listed.state != stateReady, Discontinuity: listed.discontinuity, Outage: listed.outage,
		ProgramDateTime: listed.programDateTime, TargetDuration: owner.targetDuration, PrecedingDurations: current.listDurationsBefore(listed.number),
		Label: "segment " + listed.getPath(), Body: listed.Body, IngestedAt: listed.uploadedAt,
		Title: listed.title, Extension: getExtension(listed.getPath()),
		Init: listed.Init, InitKeys: listed.InitKeys, Keys: listed.Keys,
		Tags: listed.tags, PlaylistTags: current.playlistTags, HoldBack: current.holdBack,
	}
}

// skipEntries gives up the entries of current from its floor up to, but not including, the number end, and reports why.
func (a *Adapter) skipEntries(owner *source, current *history, end uint64) {
	for _, missing := range current.listEntriesBefore(end) {
		a.reportPending(owner, current, missing)
	}
	if current.hasUnlistedBefore(end) && !current.isPulled {
		a.output.ReportProblem("segments %d to %d of %s did not arrive", current.floor, end-1, owner.path)
	}
	current.raiseFloor(end)
}
