package hlspush

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// Segment is one segment with the files that are needed to play it. Pairing produces it for a push, and package hlspull for a pull.
// Its bytes never change.
type Segment struct {
	// Run names the encoder process. It is empty for a push without a run identifier.
	Run string
	// Number is the encoder's media sequence number.
	Number uint64
	// Body is nil while the segment has only its first parts. PartBodies is nil if Body was not received as parts.
	Body       []byte
	PartBodies [][]byte
	// Init and the Resource of each key are nil if the playlist names no file, or one on another server.
	Init           *segment.Resource
	InitKeys, Keys []segment.Key
}

// NewKey returns the key of the EXT-X-KEY tag attributes for the segment that the encoder numbered number. resource is nil if the
// key stays on its server.
func NewKey(attributes playlist.Attributes, number uint64, resource *segment.Resource) segment.Key {
	// Without IV, clients would use the public MSN instead of number (HLS section 5.2).
	if !attributes.Has("IV") && playlist.GetKeyFormat(attributes) == playlist.IdentityKeyFormat {
		attributes = attributes.With(playlist.Attribute{Name: "IV", Value: fmt.Sprintf("0x%032X", number)})
	}
	if resource != nil {
		attributes = attributes.Without("URI")
	}
	return segment.Key{Attributes: attributes.String(), Resource: resource}
}

// DescribeMedia validates media, a pulled playlist, for AppendSegments. Its URIs only name the segments in reports.
func DescribeMedia(media *playlist.Media) (Playlist, error) {
	described, err := newListing(media, uriResolver{isPulled: true})
	return Playlist{listing: described}, err
}

// DescribeMultivariant validates multivariant, a pulled playlist of stream whose URIs are the paths for AppendSegments.
func DescribeMultivariant(stream string, multivariant *playlist.Multivariant) (Playlist, error) {
	described, err := newUploadedMultivariant(multivariant, uriResolver{stream: stream, playlistPath: "multivariant.m3u8"})
	return Playlist{multivariant: described}, err
}

// AppendSegments applies described, a pulled playlist. For a media playlist, path names it, runID is not empty, and segments are
// its next ones, in order. The caller reports the entries that it passes over.
func (a *Adapter) AppendSegments(path, runID string, described Playlist, segments []Segment, now time.Time) error {
	defer a.recordObservation(now)
	if described.multivariant != nil {
		a.receiveMultivariant(described.multivariant, now)
		return a.advanceSources(now)
	}
	a.uploadCount++
	owner, received, err := a.prepareListing(Upload{path: path, order: a.uploadCount}, described, now)
	if err != nil {
		return err
	}
	owner.recordListing(received)
	received.runID = runID
	a.applySegments(owner, received, segments, now)
	return a.advanceSources(now)
}

// applySegments adds received, a listing with a runID, to the history of that run, and makes the entries of segments ready.
func (a *Adapter) applySegments(owner *source, received *listing, segments []Segment, now time.Time) {
	current := owner.getHistory()
	if current == nil || current.runID != received.runID {
		current = owner.startHistory(received)
		current.isPulled = true
	} else if floor := current.getLastNumber() + 1; current.isEnded && !received.isEnded && received.getLastNumber() >= floor {
		current = owner.startHistory(received) // The next encoder process appends to the playlist after EXT-X-ENDLIST.
		current.isPulled = true
		current.raiseFloor(floor)
	} else {
		current.merge(received)
	}
	for _, next := range segments {
		if pending := current.findEntry(next.Number); next.Body != nil && pending != nil && pending.state == statePending {
			body := &file{Upload: Upload{startedAt: now}, data: next.Body, checksum: crc32.ChecksumIEEE(next.Body)}
			if !owner.isVerified {
				a.verifyRestoredFiles(owner, pending, body)
			}
			a.acceptSegment(owner, current, pending, next, body, now)
		} else if pending = current.findPartlyListed(next.Number); next.Body == nil && pending != nil {
			pending.Segment, pending.uploadedAt = next, now
		}
	}
}

// findPartlyListed returns the pending or open entry number, or nil.
func (h *history) findPartlyListed(number uint64) *entry {
	if listed := h.findEntry(number); listed != nil && listed.state == statePending {
		return listed
	} else if listed == nil && h.open != nil && h.open.number == number {
		return h.open
	}
	return nil
}

// acceptSegment makes paired, an entry of current, ready with accepted, whose bytes are those of body.
func (a *Adapter) acceptSegment(owner *source, current *history, paired *entry, accepted Segment, body *file, now time.Time) {
	if newest := current.findLastReady(); newest != nil && newest.number > paired.number {
		current.reorderedAt = now
	}
	paired.Segment, paired.state, paired.isPaired, paired.readyAt = accepted, stateReady, true, now
	paired.bodyOrder, paired.checksum, paired.uploadedAt, current.suppliedAt = body.order, body.checksum, body.getArrivalTime(), now
	if len(accepted.PartBodies) > len(paired.parts) {
		paired.PartBodies = nil
	}
	for _, part := range paired.PartBodies {
		paired.partChecksums = append(paired.partChecksums, crc32.ChecksumIEEE(part))
	}
	a.measureSource(owner, paired)
}

// precedesRunStart reports whether next, the first entry of a pulled history, lies before the discontinuity after which the other
// renditions of its run began. Appending it would give its rendition a discontinuity sequence number of its own.
func (h *history) precedesRunStart(next *entry) bool {
	return h.isPulled && h.anchor == nil && h.run.hasMedia && next.discontinuitySequence < h.run.firstSequence &&
		next.listedAt.Sub(h.run.startedAt) < maxArrivalError
}

// hasListedDiscontinuity reports whether h lists a discontinuity up to the entry number.
func (h *history) hasListedDiscontinuity(number uint64) bool {
	return slices.ContainsFunc(h.entries, func(listed *entry) bool { return listed.discontinuity && listed.number <= number })
}
