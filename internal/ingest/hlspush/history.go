package hlspush

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	// maxHistoryCount is the number of appended entries that a history remembers. It exceeds
	// maxListedCount, so an entry that is still listed is never taken for a new one.
	maxHistoryCount = 2 * maxListedCount
	// maxReadyBytes is the size of the paired segments of a history above which they wait for nothing.
	maxReadyBytes = 64 << 20
)

type entryState int

const (
	statePending entryState = iota // listed; its body or a resource is missing
	stateReady                     // paired; waits for its predecessors
	stateDone                      // appended or skipped
)

// entry is a listed segment and, once paired, its bytes.
type entry struct {
	listedEntry
	state       entryState
	listedAt    time.Time
	listedOrder uint64 // upload order of the first listing with this entry
	// arrivedAt is when that listing arrived. It precedes listedAt if the upload waited in the listen backlog.
	arrivedAt time.Time
	// followingDuration is the duration of the entries after this one in that listing.
	followingDuration time.Duration
	isReported        bool
	// resourceMissingAt is when pairing first found the body but not a resource, or zero.
	resourceMissingAt time.Time
	// resourceError tells why the entry is pending although it has its body. isSettling is true while it waits for
	// an upload that would show the body to be another's.
	resourceError error
	isSettling    bool
	// alternative is listing.alternative of that listing. isMixed is set by markMixed.
	alternative *history
	isMixed     bool
	// isRelisted is true for an open entry that a listing has shown again without a further part.
	isRelisted bool
	// waitingBody is its body while resourceError is set.
	waitingBody *file
	// outage is set by repairOutageSegment.
	outage sequencer.Outage

	// Pairing sets the remaining fields.
	isPaired     bool
	isRepetition bool // The body is that of an earlier entry.
	checksum     uint32
	bodyOrder    uint64 // upload order of the body
	// needsConfirmedKey is true once a key has failed to decrypt the segment after a restart of the publisher.
	needsConfirmedKey bool
	// partChecksums holds those of PartBodies.
	partChecksums []uint32
	uploadedAt    time.Time // start of the body's upload
	readyAt       time.Time
	Segment
}

// release marks the entry as appended or skipped, and frees its bytes.
func (e *entry) release() {
	e.state, e.Segment, e.waitingBody, e.alternative, e.dateRanges = stateDone, Segment{}, nil, nil, nil
}

// update applies a later listing of e.
func (e *entry) update(listed listedEntry) {
	e.isListedTwice = e.isListedTwice || listed.isListedTwice
	if e.state == statePending && e.hasUnlistedParts() && len(listed.parts) >= len(e.parts) {
		e.parts = listed.parts
	}
}

// history holds what one run listed in one source.
type history struct {
	path                 string   // of its source
	entries              []*entry // ascending by number; not empty
	playlistTags         []string
	holdBack, partTarget time.Duration
	// open is the newest entry that was listed without EXTINF, or nil. appended belongs to the entry at floor.
	open     *entry
	appended openSegment
	// announcedDateRanges followed the last entry of a listing. The next segment carries them.
	// trailingDateRanges are those of the newest listing.
	announcedDateRanges, trailingDateRanges []string
	// floor is the least number that may still be appended.
	floor uint64
	// listedCount is the entry count of the newest listing, and lastOrder its upload order.
	listedCount               int
	lastOrder                 uint64
	firstOrder                uint64
	firstListing, lastListing *listing
	startedAt                 time.Time
	isEnded                   bool // the encoder sent EXT-X-ENDLIST
	isClosed                  bool // a later history exists
	// reusesNames is true once two entries had different bodies under one path.
	reusesNames bool
	// hasRepeatedStart is true if a listing of only the first segment of its process has followed the last advance
	// by most of a segment duration.
	hasRepeatedStart bool
	// continuedAt is when the newest listing arrived that reached the last number.
	continuedAt time.Time
	// suppliedAt is when an entry last became ready.
	suppliedAt time.Time
	// reorderedAt is when an entry last became ready after a later one.
	reorderedAt time.Time

	// runID is the run identifier of its uploads, or "". isPulled is true if applySegments supplies its segments.
	runID    string
	isPulled bool
	// files holds the sections and keys that the run owns, by path.
	files map[string]*file
	// foreignChecksums holds, by path, the checksum of the last file that another run has claimed.
	foreignChecksums map[string]uint32
	// mayHaveEnded is true after an EXT-X-ENDLIST that a newer run may have sent instead.
	mayHaveEnded bool
	clock        mediaClock
	// isSplit is true if a break in the timestamps began it.
	isSplit bool
	// multivariant is the playlist with which its first segments were appended.
	multivariant *uploadedMultivariant
	// isWithheld is set by withholdDisplacedMedia.
	isWithheld bool
	// encoderStartedAt and isContinuation become the fields of each sequencer.Run that it starts.
	encoderStartedAt time.Time
	isContinuation   bool
	// decryptedCount counts the consecutive segments that their AES-128 keys decrypted, and stays at minDecryptedCount.
	// hasDecryptedBeforeRestore is true if it reached that in an earlier process of the publisher.
	decryptedCount            int
	hasDecryptedBeforeRestore bool
	// restart describes the previous history. It is nil for the first history of a source.
	restart *restart
	// firstBodyOrder is the upload order of the first paired body, or 0, and firstBodyAt its start.
	firstBodyOrder uint64
	firstBodyAt    time.Time
	// irregularCount is the number of consecutive bodies that arrived far from their entries.
	irregularCount int

	// run is nil until assignRun. hasChangedRun is true if the history began in an earlier run.
	run           *run
	hasChangedRun bool
	// isReassigned is true if startRun has taken it for the first sign of the next run.
	isReassigned bool
	// anchor is the last entry that was appended in run, or nil.
	anchor *Anchor
}

// restart holds the end of the previous history.
type restart struct {
	lastNumber uint64
	lastOrder  uint64
	run        *run
	// endTime is the media time in run, or 0 if the history had none.
	endTime time.Duration
	// wasReassigned is true if the history was in run only by isReassigned, and appended nothing.
	wasReassigned bool
}

func (h *history) getLastEntry() *entry  { return h.entries[len(h.entries)-1] }
func (h *history) getLastNumber() uint64 { return h.getLastEntry().number }

// listEntriesBefore returns the entries from the floor up to, but not including, the number end.
func (h *history) listEntriesBefore(end uint64) []*entry {
	firstIndex, _ := h.search(h.floor)
	endIndex, _ := h.search(end)
	return h.entries[firstIndex:max(firstIndex, endIndex)]
}

// hasUnlistedBefore reports whether a number between the last appended entry and end was in no listing.
func (h *history) hasUnlistedBefore(end uint64) bool {
	return h.anchor != nil && h.floor+uint64(len(h.listEntriesBefore(end))) < end
}

// isFull reports whether h holds so many paired segments that they must be appended now.
func (h *history) isFull() bool {
	readyCount, byteCount := 0, 0
	for _, waiting := range h.listEntriesBefore(h.getLastNumber() + 1) {
		if waiting.state == stateReady {
			readyCount, byteCount = readyCount+1, byteCount+len(waiting.Body)
		}
	}
	return readyCount >= maxListedCount || byteCount > maxReadyBytes
}

func (h *history) search(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(h.entries, number, func(e *entry, target uint64) int { return cmp.Compare(e.number, target) })
}

// findEntry returns the entry with the given number, or nil.
func (h *history) findEntry(number uint64) *entry {
	if index, found := h.search(number); found {
		return h.entries[index]
	}
	return nil
}

// findFirstReady returns the ready entry with the least number, or nil.
func (h *history) findFirstReady() *entry {
	index, _ := h.search(h.floor)
	for _, candidate := range h.entries[index:] {
		if candidate.state == stateReady {
			return candidate
		}
	}
	return nil
}

// findLastReady returns the ready entry with the greatest number, or nil.
func (h *history) findLastReady() *entry {
	for _, candidate := range slices.Backward(h.entries) {
		if candidate.state == stateReady {
			return candidate
		}
	}
	return nil
}

// raiseFloor drops every entry below number.
func (h *history) raiseFloor(number uint64) {
	for _, dropped := range h.listEntriesBefore(number) {
		dropped.release()
	}
	if number > h.floor {
		h.floor, h.appended = number, openSegment{}
	}
}

// merge adds the entries of received that the history does not have. Listings may arrive in any order.
func (h *history) merge(received *listing) {
	if len(h.entries) == 0 || received.getLastNumber() > h.getLastNumber() {
		h.playlistTags, h.holdBack = slices.Concat(received.playlistTags, h.findHeaderTags(received)), received.holdBack
		h.listedCount, h.lastOrder = len(received.entries), max(h.lastOrder, received.order)
		h.lastListing, h.hasRepeatedStart = received, false
	} else if last := h.getLastEntry(); len(received.entries) == 1 && !received.isEnded && received.getFirstNumber() == h.firstListing.getFirstNumber() {
		h.hasRepeatedStart = h.hasRepeatedStart || received.getArrivalTime().Sub(last.arrivedAt) > last.duration*3/4
	}
	if len(h.entries) == 0 || received.getLastNumber() >= h.getLastNumber() {
		h.isEnded, h.trailingDateRanges = h.isEnded || received.isEnded, received.trailingDateRanges
		h.continuedAt = getLaterTime(h.continuedAt, received.receivedAt)
	}
	h.mergeOpenEntry(received)
	alternative := received.alternative
	if len(h.entries) > 0 && h.getLastEntry().state == statePending {
		alternative = cmp.Or(alternative, h.getLastEntry().alternative) // The run that may have listed that entry may have gone on.
	}
	var followingDuration time.Duration
	for _, listed := range slices.Backward(received.entries) {
		if index, found := h.search(listed.number); !found {
			added := &entry{
				listedEntry: listed, listedAt: received.receivedAt, listedOrder: received.order, arrivedAt: received.getArrivalTime(),
				followingDuration: followingDuration,
			}
			if alternative != nil && listed.number > alternative.getLastNumber() {
				added.alternative = alternative
			}
			if listed.number < h.floor {
				added.release()
			}
			h.entries = slices.Insert(h.entries, index, added)
		} else {
			h.entries[index].update(listed)
		}
		followingDuration += listed.duration
	}
	for len(h.entries) > maxHistoryCount && h.entries[0].state != stateReady {
		h.entries = h.entries[1:]
	}
	for _, line := range received.trailingDateRanges {
		if !slices.Contains(h.announcedDateRanges, line) {
			h.announcedDateRanges = keepNewestDateRanges(append(h.announcedDateRanges, line))
		}
	}
}

// findHeaderTags returns the unknown tags that belong to the header of received.
// The syntax does not separate them from the first entry's tags, but that entry
// did not have them before it became the first.
func (h *history) findHeaderTags(received *listing) []string {
	first := received.entries[0]
	knownEntry := h.findEntry(first.number)
	if knownEntry == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(first.tags), func(tag string) bool {
		return playlist.IsDateRange(tag) || playlist.IsAdMarker(tag) || slices.Contains(knownEntry.tags, tag)
	})
}
