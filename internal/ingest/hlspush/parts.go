package hlspush

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// The parts of the segment at a history's floor are appended as they arrive. The segment still passes through pairing,
// which alone identifies runs and gives up on lost uploads, and then appends what remains of it.

// listedPart is an EXT-X-PART tag with its URI resolved. paths is empty for a gap.
type listedPart struct {
	paths         []string
	duration      time.Duration
	isIndependent bool
	// isUnlisted marks the rest of a segment that is longer than its listed parts.
	isUnlisted     bool
	offset, length int64
}

// openSegment is what has been appended of the entry at a history's floor.
type openSegment struct {
	bodies [][]byte
	// first is the first part. end is the media time after the last one.
	first sequencer.Media
	end   time.Duration
	// firstPath is the file of the first part. It is empty for a byte range.
	firstPath string
	// isClosed is true once closeAbandonedSegment has appended an empty last part.
	isClosed bool
}

// setParts sets e.parts from parsed.
func (e *listedEntry) setParts(parsed playlist.Entry, base uriResolver) error {
	for _, part := range parsed.Parts {
		listed := listedPart{duration: part.Duration, isIndependent: part.Independent, offset: part.Offset, length: part.Length}
		if part.Duration > maxSegmentDuration {
			return fmt.Errorf("EXT-X-PART of %s is %w: the limit is %s", part.Duration, ErrUnsupported, maxSegmentDuration)
		}
		if !part.Gap {
			var err error
			if listed.paths, err = base.resolveMedia(part.URI); err != nil {
				return fmt.Errorf("EXT-X-PART: %w", err)
			}
		}
		e.parts = append(e.parts, listed)
	}
	if duration := MeasureUnlistedParts(parsed); duration > 0 {
		e.parts = append(e.parts, listedPart{duration: duration, isUnlisted: true})
	}
	e.hasEncryptedParts = HasEncryptedParts(parsed)
	return nil
}

// MeasureUnlistedParts returns how much longer parsed is than its parts, or 0 if it has none or rounding explains the
// difference. GPAC can list a segment before its last part, and any encoder may remove a segment's first parts.
func MeasureUnlistedParts(parsed playlist.Entry) time.Duration {
	const maxRoundingErrorPerPart = time.Millisecond
	remaining := parsed.Duration
	for _, part := range parsed.Parts {
		remaining -= part.Duration
	}
	if len(parsed.Parts) == 0 || remaining <= time.Duration(len(parsed.Parts)+1)*maxRoundingErrorPerPart {
		return 0
	}
	return remaining
}

func (e *listedEntry) hasUnlistedParts() bool {
	return len(e.parts) > 0 && e.parts[len(e.parts)-1].isUnlisted
}

// HasEncryptedParts reports whether parsed can be relayed only whole, because AES-128 pads each of its parts.
func HasEncryptedParts(parsed playlist.Entry) bool {
	return slices.ContainsFunc(parsed.Keys, func(key playlist.Attributes) bool { return key.Get("METHOD") == "AES-128" })
}

// mergeOpenEntry keeps the furthest segment that a listing has shown by its parts alone.
func (h *history) mergeOpenEntry(received *listing) {
	if h.partTarget = received.partTarget; received.open == nil {
		return
	}
	isRedeclared := h.open != nil && received.open.number == h.open.number && received.open.discontinuity && !h.open.discontinuity && len(h.appended.bodies) == 0
	if h.open == nil || received.open.number > h.open.number || isRedeclared {
		h.open = &entry{listedEntry: *received.open, listedAt: received.receivedAt, listedOrder: received.order}
	} else if received.open.number == h.open.number && len(received.open.parts) > len(h.open.parts) {
		h.open.parts = received.open.parts
	} else if received.open.number == h.open.number {
		h.open.isRelisted = true
	}
}

// findOpenEntry returns the entry of received for the partly appended segment of h, or nil if there is none with parts.
func (h *history) findOpenEntry(received *listing) *listedEntry {
	if h.open == nil || h.open.number != h.floor || h.floor <= h.getLastNumber() || len(h.appended.bodies) == 0 {
		return nil
	}
	listed := received.open
	if index := slices.IndexFunc(received.entries, func(other listedEntry) bool { return other.number == h.floor }); index >= 0 {
		listed = &received.entries[index]
	}
	if listed == nil || listed.number != h.floor || len(listed.parts) == 0 {
		return nil
	}
	return listed
}

// isOpenSegmentRestartedBy reports whether received is from a new process that has begun the partly appended segment of h again:
// it lists that number first, after a new discontinuity or with the same first file, and the first part has other bytes.
// received has at least one entry.
func (h *history) isOpenSegmentRestartedBy(received *listing, files *fileStore) bool {
	listed := h.findOpenEntry(received)
	if listed == nil {
		return false
	}
	addsDiscontinuity, repeatsFile := listed.discontinuity && !h.open.discontinuity, slices.Contains(listed.parts[0].paths, h.appended.firstPath)
	if addsDiscontinuity && repeatsFile && files.hasIncompleteUpload(listed.parts[0].paths) {
		return true
	}
	// A playlist that only grows is that of the same process, whose part another encoder has replaced.
	repeatsFile = repeatsFile && (h.open.isRelisted || len(listed.parts) <= len(h.open.parts))
	firstPart := files.findPart(listed.parts[0], received.receivedAt)
	return (listed.number == received.getFirstNumber() || addsDiscontinuity || repeatsFile) && firstPart != nil && !bytes.Equal(firstPart.data, h.appended.bodies[0])
}

// isResumedWithParts reports whether received continues h after EXT-X-ENDLIST, with the first parts after a discontinuity.
func (h *history) isResumedWithParts(received *listing) bool {
	return h.isEnded && !received.isEnded && received.open != nil && received.open.discontinuity &&
		received.getLastNumber() == h.getLastNumber() && (h.open == nil || h.open.number < received.open.number || !h.open.discontinuity)
}

// emitOpenParts appends the parts that have arrived of the entry at the floor of current, except a segment's last.
func (a *Adapter) emitOpenParts(owner *source, current *history, now time.Time) (err error) {
	if current.anchor == nil || current.run != a.newestRun || current.isClosed || owner.candidate != nil {
		return nil // The parts may be those of another encoder process.
	}
	pending, partCount := current.findEntry(current.floor), 0
	if pending != nil {
		partCount = len(pending.parts) - 1
	} else if pending = current.open; pending != nil && pending.number == current.floor {
		partCount = len(pending.parts)
	}
	for index := len(current.appended.bodies); index < partCount && !pending.hasEncryptedParts; index++ {
		body := a.findOpenPart(owner, current, pending, index, now)
		if body == nil {
			break
		}
		media := current.appended.first
		if index == 0 {
			if !current.isPulled {
				var resourceError error
				if pending.Segment, resourceError = a.bindResources(current, pending, body, now); resourceError != nil {
					break // Pairing reports it.
				}
			}
			a.output.Describe(a.getMultivariant(now))
			media = a.buildMedia(owner, current, pending, a.locateEntry(owner, current, pending))
			media.IsAbsent, media.Extension, media.DateRanges = false, getPartExtension(current, body.path), current.takeDateRanges(pending)
			media.SourceNumber = new(pending.number)
		}
		media.Label, media.IngestedAt, media.HasMoreParts = "part "+body.path, body.getArrivalTime(), true
		if pending.parts[index].length == 0 && !current.isPulled {
			a.files.remove(body.path)
			if index == 0 {
				current.appended.firstPath = body.path
			}
		}
		err = errors.Join(err, a.appendPart(current, media, pending.parts[index], body.data, now))
	}
	return errors.Join(err, a.closeAbandonedSegment(owner, current, now))
}

// findOpenPart returns the part index of pending, the entry at the floor of current, or nil unless it is known to be of that run.
func (a *Adapter) findOpenPart(owner *source, current *history, pending *entry, index int, now time.Time) *file {
	part := pending.parts[index]
	if current.isPulled {
		if index >= len(pending.PartBodies) {
			return nil
		}
		return &file{Upload: Upload{path: strings.Join(part.paths, ""), startedAt: pending.uploadedAt}, data: pending.PartBodies[index]}
	}
	body := a.findOwnPart(current, pending, part, now)
	precedesRestart := body != nil && current.restart != nil && body.order < current.restart.lastOrder
	if body == nil || precedesRestart || !current.continuesParts(current.appended.bodies, pending, body) {
		return nil
	}
	isBroken := current.isBrokenBy(&pending.listedEntry, pending.measureParts(index), body)
	if !isBroken && len(current.entries) == 1 {
		isBroken = current.compareTimestamp(&pending.listedEntry, pending.measureParts(index), body) == continuityBroken
	}
	// Only a further listing shows that the process that listed the part has also sent it.
	isLate := body.startedAt.Sub(current.continuedAt) > max(settleDelay, part.duration) && pending == current.open && !current.isEnded
	if isBroken || a.mayShareNames(owner, current, pending, now) || isLate && (part.length == 0 || body.followsFailure) {
		return nil
	}
	return body
}

// closeAbandonedSegment appends an empty last part if the encoder has sent EXT-X-ENDLIST within the segment at the floor of
// current. Viewers of whole segments would otherwise get that segment only after the end's grace period.
func (a *Adapter) closeAbandonedSegment(owner *source, current *history, now time.Time) error {
	open := &current.appended
	if !current.isEnded || len(open.bodies) == 0 || open.isClosed || current.open == nil || current.findEntry(current.floor) != nil {
		return nil
	}
	// EXT-X-ENDLIST may have overtaken the last part, or the playlist that lists it.
	if waited := now.Sub(owner.listedAt); waited < settleDelay || len(open.bodies) < len(current.open.parts) && waited < a.getReorderTimeout() {
		return nil
	}
	media := open.first
	media.HasMoreParts, open.isClosed = false, true
	return a.appendPart(current, media, listedPart{}, nil, now)
}

// getPartExtension returns the extension of the segment that starts with the part at partPath. GPAC names its parts "5.m4s.0".
func getPartExtension(current *history, partPath string) string {
	if hasMediaExtension(partPath) {
		return getExtension(partPath)
	}
	return getExtension(current.getLastEntry().getPath())
}

// appendPart appends body as the next part of the segment that media describes.
func (a *Adapter) appendPart(current *history, media sequencer.Media, part listedPart, body []byte, now time.Time) error {
	open := &current.appended
	if media.Part = len(open.bodies); media.Part == 0 {
		open.first, open.end = media, media.Start
	} else {
		media.Tags = slices.DeleteFunc(slices.Clone(media.Tags), func(tag string) bool { return media.HasMoreParts || slices.Contains(open.first.Tags, tag) })
	}
	media.Start, media.Duration, media.Body, media.IsIndependent, media.PartTarget = open.end, part.duration, body, part.isIndependent, current.partTarget
	open.bodies, open.end = append(open.bodies, body), open.end+part.duration
	return a.output.Append(media, now)
}

// appendSegment appends what remains of media, the whole of listed.
func (a *Adapter) appendSegment(current *history, listed *entry, media sequencer.Media, now time.Time) (err error) {
	open := current.appended
	defer func() { current.appended = openSegment{} }()
	if !media.IsAbsent && len(listed.PartBodies) > len(open.bodies) {
		for index := len(open.bodies); index < len(listed.PartBodies); index++ {
			media.HasMoreParts = index+1 < len(listed.PartBodies)
			err = errors.Join(err, a.appendPart(current, media, listed.parts[index], listed.PartBodies[index], now))
		}
		return err
	}
	if len(open.bodies) == 0 {
		return a.output.Append(media, now)
	}
	// Either every part has been appended, or one was lost and the segment's own upload may hold it.
	remainder, hasRemainder := bytes.CutPrefix(media.Body, slices.Concat(open.bodies...))
	last := listedPart{duration: max(media.Duration-(open.end-open.first.Start), 0)}
	if !hasRemainder && !media.IsAbsent {
		a.output.ReportProblem("%s ends after %d parts: the next one did not arrive, and the segment's bytes differ from its parts'", media.Label, len(open.bodies))
		media.IsAbsent, remainder = true, nil
	} else if len(remainder) == 0 && !media.IsAbsent {
		last.duration = 0
	} else if last.duration > current.partTarget+maxFrameDuration && !media.IsAbsent {
		a.output.ReportProblem("%s ends after %d parts: several later ones did not arrive, and together they exceed PART-TARGET", media.Label, len(open.bodies))
		media.IsAbsent, remainder = true, nil
	}
	return a.appendPart(current, media, last, remainder, now)
}

// takeDateRanges returns the sequencer.Media.DateRanges of next.
func (h *history) takeDateRanges(next *entry) []string {
	dateRanges := slices.Concat(next.dateRanges, h.announcedDateRanges)
	h.announcedDateRanges = slices.Clone(h.trailingDateRanges)
	return dateRanges
}
