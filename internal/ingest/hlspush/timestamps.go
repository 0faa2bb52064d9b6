package hlspush

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/mediatime"
)

// continuity tells how the timestamp of a body relates to those of a history.
type continuity int

const (
	continuityUnknown continuity = iota
	continuityKept
	continuityBroken
)

// mediaClock relates the numbers of a history to the timestamps of one track. The zero value has no relation.
type mediaClock struct {
	// track is from the segment number.
	track  mediatime.Track
	number uint64
	// isConfirmed is true if that segment continued its predecessor. Some encoders repeat one timestamp in all segments.
	isConfirmed bool
}

// readTracks returns the tracks of f without their timescales, which are in a section. It is empty for encrypted or opaque bytes.
func (f *file) readTracks() []mediatime.Track {
	if f.tracks == nil {
		tracks, _ := mediatime.Read(nil, f.data)
		f.tracks = append([]mediatime.Track{}, tracks...)
	}
	return f.tracks
}

// decryptTimestamps lets readTracks see through the AES-128 encryption of the versions of newest, the segment of listed, if the
// encoder has uploaded their keys.
func (s *fileStore) decryptTimestamps(listed *listedEntry, newest *file) {
	if !listed.hasEncryptedParts || len(listed.keys) != 1 || s.files[s.resolvePath(listed.keys[0].paths)] == nil {
		return
	}
	for _, version := range newest.listVersions() {
		for _, key := range s.files[s.resolvePath(listed.keys[0].paths)].listKeys() {
			if !version.isDecrypted && hasLastBlock(version.data) && key.isDecryptionConfirmed(listed.keys[0], version.data) {
				version.tracks, version.isDecrypted = (&file{data: decryptBody(key.data, listed.keys[0], version.data)}).readTracks(), true
			}
		}
	}
}

// measureOffset returns the media time from the segment of c to body, and false if body has no timestamp of that track.
func (c mediaClock) measureOffset(body *file) (time.Duration, bool) {
	index := slices.IndexFunc(body.readTracks(), func(track mediatime.Track) bool { return track.ID == c.track.ID })
	if c.track.Timescale == 0 || index < 0 {
		return 0, false
	}
	ticks := body.tracks[index].DecodeTime - c.track.DecodeTime
	if body.tracks[index].Timescale != 0 { // MPEG-TS and packed audio wrap.
		const period = mediatime.TransportClockPeriod
		ticks = (ticks%period+period+period/2)%period - period/2
	}
	return mediatime.Track{Timescale: c.track.Timescale, DecodeTime: ticks}.GetStart(), true
}

// compareTimestamp tells whether body starts offset after the entry listed of h, according to the clock of h.
func (h *history) compareTimestamp(listed *listedEntry, offset time.Duration, body *file) continuity {
	actual, isKnown := h.clock.measureOffset(body)
	if !isKnown || listed.discontinuity || h.hasDiscontinuityBetween(h.clock.number, listed.number) {
		return continuityUnknown
	}
	// The duration of an entry that was never listed is an estimate.
	first, end := min(h.clock.number, listed.number), max(h.clock.number, listed.number)
	firstIndex, _ := h.search(first)
	endIndex, _ := h.search(end)
	unlistedCount := min(end-first-uint64(endIndex-firstIndex), maxCountedNumber)
	tolerance := time.Duration(1+unlistedCount) * max(h.lastListing.targetDuration, h.getLastEntry().duration) / 2
	if (actual - offset - h.measureInterval(h.clock.number, listed.number)).Abs() < tolerance {
		return continuityKept
	}
	return continuityBroken
}

// isBrokenBy is compareTimestamp for a decision against body. It needs a clock that is known to advance: a confirmed one, or else
// the first of an encoder process, unless body repeats its timestamp.
func (h *history) isBrokenBy(listed *listedEntry, offset time.Duration, body *file) bool {
	elapsed, _ := h.clock.measureOffset(body)
	return (h.clock.isConfirmed || elapsed != 0 && !h.isSplit) && h.compareTimestamp(listed, offset, body) == continuityBroken
}

// isDirectlyContinuedBy reports whether body, the segment of pending, follows the media of h with no unlisted segment in between.
// A match elsewhere identifies no run: processes that count from 0 have equal timestamps at equal numbers, and the tolerance grows
// with each unlisted segment.
func (h *history) isDirectlyContinuedBy(pending *entry, body *file) bool {
	isNext := h.clock.number < pending.number && pending.number <= h.getLastNumber()+1
	return isNext && h.compareTimestamp(&pending.listedEntry, 0, body) == continuityKept
}

// isNextSegment reports whether body arrived while the run of h was live, with the timestamp of the segment after its last entry.
func (h *history) isNextSegment(body *file) bool {
	next := listedEntry{number: h.getLastNumber() + 1}
	return h.clock.isConfirmed && h.isLive(body.completedAt) && h.compareTimestamp(&next, 0, body) == continuityKept
}

func (h *history) hasDiscontinuityBetween(after, last uint64) bool {
	return slices.ContainsFunc(h.entries, func(listed *entry) bool {
		return listed.discontinuity && after < listed.number && listed.number <= last
	})
}

// readClock returns the clock that body, the segment number with section, would give its history. It follows the video if there is any.
func readClock(number uint64, body *file, section []byte) (clock mediaClock) {
	declared, _ := mediatime.ReadSection(section)
	for _, track := range body.readTracks() {
		for _, declaration := range declared {
			if declaration.ID == track.ID {
				track.Kind, track.Timescale = declaration.Kind, cmp.Or(track.Timescale, declaration.Timescale)
			}
		}
		if track.Kind == mediatime.KindVideo && clock.track.Kind != mediatime.KindVideo || track.Kind == mediatime.KindAudio && clock.track.Kind == "" {
			track.Ranges = nil
			clock = mediaClock{track: track, number: number}
		}
	}
	return clock
}

// updateClock applies body, the segment of listed, to the clock of h. section is any version of its section, or nil.
func (h *history) updateClock(listed *entry, body, section *file) {
	if listed.number <= h.clock.number && h.clock.track.Timescale != 0 {
		return
	}
	isConfirmed := h.compareTimestamp(&listed.listedEntry, 0, body) == continuityKept
	h.clock = readClock(listed.number, body, cmp.Or(section, &file{}).data)
	h.clock.isConfirmed = isConfirmed && !listed.isRepetition
}

// isBreakConfirmed reports whether body, which breaks the clock of h, is the start of other timestamps and no stray upload:
// the next segment does not return to that clock, or is overdue.
func (a *Adapter) isBreakConfirmed(h *history, pending *entry, body *file, now time.Time) bool {
	// A superseded history may have held two runs at equal numbers, of which the one without its clock has outlived the newest.
	newest := a.sources[h.path].getHistory()
	hasOutlivedNewest := newest.isEnded && pending.listedAt.After(newest.continuedAt)
	if h.isClosed && !hasOutlivedNewest || isEarlyBody(pending, body) {
		return false
	}
	if next := h.findEntry(pending.number + 1); next != nil {
		if nextBody := a.files.files[a.files.resolvePath(next.paths)]; nextBody != nil || next.isPaired {
			if nextBody != nil {
				a.files.decryptTimestamps(&next.listedEntry, nextBody)
			}
			return !next.isPaired && h.compareTimestamp(&next.listedEntry, 0, nextBody) == continuityBroken
		}
	}
	return a.isDraining || now.Sub(getLaterTime(pending.listedAt, body.completedAt)) > h.getListingTimeout()
}

// splitHistory continues the entries of previous, a history of s, from first in a new history, because their timestamps break.
func (s *source) splitHistory(previous *history, first *entry) {
	started := s.startHistory(previous.lastListing)
	started.firstOrder, started.restart.lastNumber, started.restart.lastOrder = first.listedOrder, first.number-1, 0
	if last := previous.findEntry(first.number - 1); last != nil {
		started.restart.lastOrder = last.listedOrder
	}
	index, _ := previous.search(first.number)
	started.entries, previous.entries = slices.Clone(previous.entries[index:]), previous.entries[:index]
	started.isSplit, started.floor, started.open, previous.open = true, first.number, previous.open, nil
	if previous.anchor != nil && previous.run == started.restart.run {
		started.restart.endTime = previous.getStart(first.number)
	}
}
