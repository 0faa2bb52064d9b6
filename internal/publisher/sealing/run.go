package sealing

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// maxHistoryCount bounds the entries that a run remembers. It exceeds
// maxListedCount, so an entry that is still listed is never taken for a new one.
const maxHistoryCount = 2 * maxListedCount

type entryState int

const (
	statePending entryState = iota // listed; its body or a resource is missing
	stateReady                     // paired; waits for an MSN
	stateDone                      // sealed or dropped
)

// entry is a listed segment and, once paired, its bytes.
type entry struct {
	listedEntry
	state       entryState
	listedAt    time.Time
	listedOrder uint64 // upload order of the first listing with this entry
	// followingDuration is the duration of the entries after this one in that listing.
	followingDuration time.Duration
	isReported        bool
	// resourceMissingAt is when pairing first found the body but not a resource, or zero.
	resourceMissingAt time.Time

	// Pairing sets the remaining fields.
	isPaired   bool
	checksum   uint32
	uploadedAt time.Time // start of the body's upload
	readyAt    time.Time
	body       []byte
	resources  entryResources
}

// entryResources holds the files of an entry as they were when it was paired.
type entryResources struct {
	init           *segment.Resource
	initKeys, keys []segment.Key
}

// release marks the entry as sealed or dropped, and frees its bytes.
func (e *entry) release() {
	e.state, e.body, e.resources, e.dateRanges = stateDone, nil, entryResources{}, nil
}

// run holds what one source listed between two encoder restarts.
type run struct {
	entries      []*entry // ascending by number; not empty
	playlistTags []string
	// floor is the least number that may still be sealed.
	floor uint64
	// listedCount is the entry count of the newest listing, and lastOrder its upload order.
	listedCount int
	lastOrder   uint64
	firstOrder  uint64
	startedAt   time.Time
	isEnded     bool // the encoder sent EXT-X-ENDLIST
	isClosed    bool // a later run exists
	// isSuppressed discards the run, because the operator ended the stream during it.
	isSuppressed bool

	// outageEntry is the entry that dropOutageSegment dropped, or nil.
	outageEntry *entry

	// restart describes the previous run. It is nil for the first run of a source.
	restart *restart
	// firstBodyOrder is the upload order of the first paired body, or 0, and firstBodyAt its start.
	firstBodyOrder uint64
	firstBodyAt    time.Time
	// irregularCount is the number of consecutive bodies that arrived far from their entries.
	irregularCount int

	// period is the period to which offset and startMSN apply, or nil.
	period *period
	// offset is MSN minus number, modulo 2^64.
	offset   uint64
	startMSN uint64
}

// restart holds the end of the previous run.
type restart struct {
	lastNumber uint64
	lastOrder  uint64
}

func (r *run) getLastNumber() uint64 { return r.entries[len(r.entries)-1].number }

func (r *run) search(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(r.entries, number, func(e *entry, target uint64) int { return cmp.Compare(e.number, target) })
}

// findEntry returns the entry with the given number, or nil.
func (r *run) findEntry(number uint64) *entry {
	if index, found := r.search(number); found {
		return r.entries[index]
	}
	return nil
}

// findFirstReady returns the ready entry with the least number, or nil.
func (r *run) findFirstReady() *entry {
	index, _ := r.search(r.floor)
	for _, candidate := range r.entries[index:] {
		if candidate.state == stateReady {
			return candidate
		}
	}
	return nil
}

// findLastReady returns the ready entry with the greatest number, or nil.
func (r *run) findLastReady() *entry {
	for _, candidate := range slices.Backward(r.entries) {
		if candidate.state == stateReady {
			return candidate
		}
	}
	return nil
}

// raiseFloor drops every entry below number.
func (r *run) raiseFloor(number uint64) {
	r.floor = max(r.floor, number)
	for _, candidate := range r.entries {
		if candidate.number < r.floor {
			candidate.release()
		}
	}
}

// merge adds the entries of received that the run does not have. Listings may arrive in any order.
func (r *run) merge(received *listing) {
	if len(r.entries) == 0 || received.getLastNumber() > r.getLastNumber() {
		r.playlistTags = slices.Concat(received.playlistTags, r.findHeaderTags(received))
		r.listedCount, r.lastOrder = len(received.entries), max(r.lastOrder, received.order)
	}
	if len(r.entries) == 0 || received.getLastNumber() >= r.getLastNumber() {
		r.isEnded = r.isEnded || received.isEnded
	}
	var followingDuration time.Duration
	for _, listed := range slices.Backward(received.entries) {
		if index, found := r.search(listed.number); !found {
			added := &entry{listedEntry: listed, listedAt: received.receivedAt, listedOrder: received.order, followingDuration: followingDuration}
			if listed.number < r.floor {
				added.release()
			}
			r.entries = slices.Insert(r.entries, index, added)
		}
		followingDuration += listed.duration
	}
	if excess := len(r.entries) - maxHistoryCount; excess > 0 {
		r.raiseFloor(r.entries[excess].number)
		r.entries = slices.Delete(r.entries, 0, excess)
	}
}

// findHeaderTags returns the unknown tags that belong to the header of received.
// The syntax does not separate them from the first entry's tags, but that entry
// did not have them before it became the first.
func (r *run) findHeaderTags(received *listing) []string {
	first := received.entries[0]
	known := r.findEntry(first.number)
	if known == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(first.tags), func(tag string) bool {
		return playlist.IsDateRange(tag) || isAdMarker(tag) || slices.Contains(known.tags, tag)
	})
}
