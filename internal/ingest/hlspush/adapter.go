// Package hlspush is the ingest adapter for encoders that upload HLS playlists and files. It pairs playlist entries
// with uploaded bodies, identifies each encoder run, and appends the pairs to a sequencer as timed media.
// It takes events and the time, and does no I/O.
//
// The vocabulary:
//
//   - A source is one media playlist path of the encoder, and a listing one upload to it.
//   - A run is one encoder process. It has a history in each source, and one media time.
//   - A history is what one run listed in one source, and owns that run's sections and keys. Its entries have the encoder's
//     sequence numbers. It is starting until it has an anchor, then active, and at last ended or superseded. It is in conflict
//     while one of its files is ambiguous.
//   - A Segment is an entry's body with its section and keys. A pull supplies them ready-made, through AppendSegments.
package hlspush

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	// MaxRenditionCount bounds the media playlists of one stream.
	MaxRenditionCount = 32
	// MaxPlaylistSize bounds an uploaded playlist.
	MaxPlaylistSize = 32 << 20
	// sourceTimeout is how long a source may list nothing, while another does, before it is removed.
	sourceTimeout = 3 * maxSegmentDuration
)

// ErrUnsupported marks a valid playlist that uses a feature which the relay cannot carry.
var ErrUnsupported = errors.New("not supported")

// Adapter holds the uploads of one stream. It is not safe for concurrent use, and shares its sequencer's lock.
type Adapter struct {
	output  *sequencer.Input
	files   fileStore
	sources map[string]*source // by media playlist path
	// names maps media playlist paths to rendition names.
	names map[string]string
	// uploaded is the encoder's multivariant playlist, or nil.
	uploaded *uploadedMultivariant
	// displaced is the last multivariant playlist that listed a media playlist which its successor does not, or nil.
	displaced *uploadedMultivariant
	// adopted replaces uploaded after adoptHeads found a newer playlist in a record. It is otherwise nil.
	adopted *segment.Multivariant
	// multivariant caches the result of getMultivariant, and described is the upload that it came from, or nil.
	multivariant *segment.Multivariant
	described    *uploadedMultivariant
	// multivariantResentAt is the time of the last upload of a multivariant playlist that was not the first.
	multivariantResentAt time.Time
	// synthesisedSources are the sources of a synthesised multivariant.
	synthesisedSources []*source

	// newestRun is nil before the first listing, whose time is firstListedAt.
	newestRun     *run
	firstListedAt time.Time
	uploadCount   uint64
	hasEnded      bool
	isDraining    bool

	// listedAt is the time of the newest listing, and resumedAt that of the first after the last pause of all sources.
	listedAt, resumedAt time.Time

	hasByteRanges atomic.Bool
	restoration
}

// New returns an adapter that has received nothing and appends to output.
func New(output *sequencer.Sequencer) *Adapter {
	return &Adapter{output: output.NewInput(), files: newFileStore(output.ReportProblem), sources: map[string]*source{}, names: map[string]string{}}
}

// Upload identifies one request from BeginUpload to its completion or failure.
type Upload struct {
	path      string
	order     uint64 // rank of the request's start among the stream's uploads, from 1
	startedAt time.Time
	// queueDelay is how long it waited in the listen backlog before startedAt.
	queueDelay time.Duration
	// followsFailure is true if the previous upload of path failed.
	followsFailure bool
}

func (u Upload) getArrivalTime() time.Time { return u.startedAt.Add(-u.queueDelay) }

// BeginUpload records that the encoder began to send path, a result of GetUploadPath.
// The caller then calls exactly one of CompleteFile, CompletePlaylist and FailUpload.
func (a *Adapter) BeginUpload(path string, now time.Time) Upload {
	a.uploadCount++
	upload := Upload{path: path, order: a.uploadCount, startedAt: now, followsFailure: !a.files.failedAt[path].IsZero()}
	a.files.begin(upload)
	return upload
}

// FailUpload records that upload was truncated or refused.
func (a *Adapter) FailUpload(upload Upload, now time.Time) { a.files.fail(upload, now) }

// CompleteFile stores a segment, initialization section or key. The adapter keeps data.
// The error is the sequencer's, for a segment that this upload completed.
func (a *Adapter) CompleteFile(upload Upload, data []byte, now time.Time) error {
	a.files.complete(upload, data, now)
	defer a.recordObservation(now)
	return a.advanceSources(now)
}

// Playlist is a validated playlist of either kind.
type Playlist struct {
	listing      *listing
	multivariant *uploadedMultivariant
}

// ParsePlaylist parses and validates the playlist that was uploaded to path in stream.
func ParsePlaylist(stream, path string, data []byte) (Playlist, error) {
	if isManifest(path, data) {
		return Playlist{}, fmt.Errorf("a DASH manifest (MPD) is %w at ingest: push HLS playlists, which may list the same fMP4 segments", ErrUnsupported)
	}
	media, multivariant, err := playlist.Parse(data)
	if err != nil {
		return Playlist{}, err
	}
	var parsed Playlist
	if base := (uriResolver{stream: stream, playlistPath: trimQuery(path)}); media != nil {
		parsed.listing, err = newListing(media, base)
	} else {
		parsed.multivariant, err = newUploadedMultivariant(multivariant, base)
	}
	return parsed, err
}

// CompletePlaylist applies an uploaded playlist. It fails at MaxRenditionCount, and as CompleteFile does.
func (a *Adapter) CompletePlaylist(upload Upload, parsed Playlist, now time.Time) error {
	a.files.finish(upload)
	if parsed.multivariant != nil {
		a.receiveMultivariant(parsed.multivariant, now)
		return a.advanceSources(now)
	}
	owner, received, err := a.prepareListing(upload, parsed, now)
	if err != nil {
		return err
	}
	if received.hasByteRanges() {
		a.hasByteRanges.Store(true)
	}
	if len(received.entries) > 0 && received.entries[0].frame.Length > 0 {
		owner.recordListing(received)
		owner.frames = received
	} else {
		owner.receiveListing(received, &a.files)
	}
	a.deriveSubtitleListing(trimQuery(upload.path), received)
	defer a.recordObservation(now)
	return a.advanceSources(now)
}

// prepareListing returns the source of upload, and a copy of the listing of parsed with the facts of its arrival.
func (a *Adapter) prepareListing(upload Upload, parsed Playlist, now time.Time) (*source, *listing, error) {
	runID, path := splitRunID(trimQuery(upload.path))
	owner := a.ensureSource(path, now)
	if owner == nil {
		return nil, nil, fmt.Errorf("the stream already has the maximum of %d media playlists", MaxRenditionCount)
	}
	if a.firstListedAt.IsZero() {
		a.firstListedAt = now
	}
	if now.Sub(a.listedAt) > maxSegmentDuration {
		a.resumedAt = now
	}
	a.listedAt = now
	received := *parsed.listing
	received.runID, received.order, received.receivedAt, received.readDelay = runID, upload.order, now, upload.queueDelay
	if owner.getHistory() == nil && !a.queuedAt.IsZero() && now.Sub(a.dequeuedAt) < maxArrivalError {
		received.queueDelay = now.Sub(a.queuedAt)
	}
	owner.isUploaded = true
	return owner, &received, nil
}

// HasPendingEntries reports whether a listed segment or part may still be appended.
func (a *Adapter) HasPendingEntries() bool {
	for _, owner := range a.sources {
		hasEntries := func(current *history) bool { return current.floor <= current.getLastNumber() || current.open != nil }
		isUndecided := owner.successor != nil || owner.candidate != nil || len(owner.unattributed) > 0 || owner.frames != nil
		if isUndecided || slices.ContainsFunc(slices.Concat(owner.histories, owner.superseded), hasEntries) {
			return true
		}
	}
	return false
}

// Tick applies the timeouts. The caller calls it every few tens of milliseconds while HasPendingEntries is true.
func (a *Adapter) Tick(now time.Time) {
	_ = a.advanceSources(now) // The sequencer has reported the error, and no request waits for it.
	for path, owner := range a.sources {
		if a.listedAt.Sub(getLaterTime(owner.listedAt, a.resumedAt)) > sourceTimeout {
			a.removeSource(path)
		}
	}
	a.reportOutdatedMultivariant(now)
	a.files.evict(now)
	a.markUnusedFiles(now)
	a.recordLiveness(now)
}

// Drain appends every segment that is complete and reports the other uploads, because the publisher is about to exit.
func (a *Adapter) Drain(now time.Time) {
	a.isDraining = true
	a.Tick(now)
	if a.newestRun != nil {
		a.files.revision++ // The next process continues from the newest anchors.
	}
	for _, path := range slices.Sorted(maps.Keys(a.files.files)) {
		a.files.reportUnused(a.files.files[path], "the publisher stopped")
	}
}

// CountBufferedBytes returns the size of the bodies that the adapter holds.
func (a *Adapter) CountBufferedBytes() int {
	byteCount := a.files.byteCount + a.files.paired.byteCount
	for _, owner := range a.sources {
		for ready := range owner.iterateReady() {
			byteCount += len(ready.Body)
		}
	}
	return byteCount
}

// advanceSources pairs what has arrived, and appends what is next in order.
func (a *Adapter) advanceSources(now time.Time) (err error) {
	sources := a.listSources()
	for _, owner := range sources {
		if held := owner.successor; held != nil && (a.isDraining || now.Sub(held.receivedAt) > held.entries[0].duration*3/2) {
			owner.mergeSuccessor()
		}
		owner.attributeListings(&a.files, now)
		if owner.reviewCandidate(&a.files, now); owner.getHistory() == nil {
			continue
		}
		for _, current := range owner.histories {
			a.assignRun(owner, current)
		}
		for _, current := range owner.listHistories() {
			a.pairEntries(owner, current, now)
		}
		a.reviewSuperseded(owner, now)
		a.assignRun(owner, owner.getHistory())
	}
	a.resumeDisplacedLadder(sources, now)
	for _, owner := range sources {
		if owner.frames != nil {
			a.cutFrames(owner, now)
		}
		err = errors.Join(err, a.emitSource(owner, now))
		a.reportMissedSegments(owner)
	}
	a.updateEnd(sources, now)
	return err
}

// updateEnd tells the sequencer when every source that is not silent has sent EXT-X-ENDLIST, and when one resumes.
func (a *Adapter) updateEnd(sources []*source, now time.Time) {
	if slices.ContainsFunc(sources, func(owner *source) bool { return a.isLive(owner, now) }) {
		a.hasEnded = false
		a.output.SetEncoderEnded(false, now)
	} else if !a.hasEnded && slices.ContainsFunc(sources, a.hasEndedEncoder) {
		a.hasEnded = true
		a.output.SetEncoderEnded(true, now)
	}
}

// hasEndedEncoder reports whether owner has EXT-X-ENDLIST, and no later encoder process or other source has gone on since.
func (a *Adapter) hasEndedEncoder(owner *source) bool {
	if !owner.isEnded() || a.isDisplaced(owner.path) {
		return false
	}
	listedAt, successor := a.findRunListingTime(), owner.getHistory().run.successor
	return !a.isSilent(owner, listedAt) && (successor == nil || !successor.startedAt.After(owner.listedAt))
}

// isSilent reports whether owner has listed nothing for three target durations.
func (a *Adapter) isSilent(owner *source, now time.Time) bool {
	return now.Sub(owner.listedAt) > 3*a.getTargetDuration()
}

func (a *Adapter) isLive(owner *source, now time.Time) bool {
	return !owner.isEnded() && !a.isSilent(owner, now)
}

// isActive reports whether owner lists segments or has some left to append.
func (a *Adapter) isActive(owner *source, now time.Time) bool {
	return !a.isSilent(owner, now) || owner.hasReady()
}

// ensureSource returns the source of path and creates it if necessary, or nil at MaxRenditionCount.
func (a *Adapter) ensureSource(path string, now time.Time) *source {
	if a.sources[path] == nil && (len(a.sources) < MaxRenditionCount || a.admitSuccessor(path, now)) {
		a.sources[path] = &source{path: path}
	}
	return a.sources[path]
}

// admitSuccessor removes the inactive sources, and reports whether path fits or may replace a source. The playlists of
// an encoder that has restarted under other paths exist beside their predecessors until they take their names.
func (a *Adapter) admitSuccessor(path string, now time.Time) bool {
	name, _ := deriveNames(path)
	mayReplace := a.uploaded.lists(path)
	for _, other := range a.listSources() {
		if !a.isActive(other, now) {
			a.removeSource(other.path)
		} else if otherName, _ := deriveNames(other.path); otherName == name {
			mayReplace = mayReplace || now.Sub(other.listedAt) > other.targetDuration/2
		}
	}
	return len(a.sources) < MaxRenditionCount || mayReplace && len(a.sources) < 2*MaxRenditionCount
}

func (a *Adapter) removeSource(path string) {
	delete(a.sources, path)
	if !a.uploaded.lists(path) {
		delete(a.names, path)
	}
	a.multivariant = nil
}

// listSources returns the sources ordered by path, which keeps every decision deterministic.
func (a *Adapter) listSources() []*source {
	sources := make([]*source, 0, len(a.sources))
	for _, path := range slices.Sorted(maps.Keys(a.sources)) {
		sources = append(sources, a.sources[path])
	}
	return sources
}

// getTargetDuration returns the greatest target duration that the encoder declares, at least 1 s.
// A playlist without any uploaded segment does not count, so a stray upload cannot change it. Nor does a silent one of an earlier run.
func (a *Adapter) getTargetDuration() time.Duration {
	targetDuration := time.Second
	for _, owner := range a.sources {
		if owner.hasPaired && !a.isFromEarlierRun(owner) {
			targetDuration = max(targetDuration, owner.targetDuration)
		}
	}
	return targetDuration
}

// isFromEarlierRun reports whether owner belongs to an earlier run, and has been silent for three target durations while another source went on.
func (a *Adapter) isFromEarlierRun(owner *source) bool {
	current := owner.getHistory()
	return current != nil && current.run != nil && current.run != a.newestRun && a.listedAt.Sub(owner.listedAt) > 3*owner.targetDuration
}

// getReorderTimeout returns how long an upload may trail one that the encoder produced after it.
func (a *Adapter) getReorderTimeout() time.Duration {
	return min(a.getTargetDuration()*3/2, 3*time.Second)
}

// computeListingTimeout returns the time within which a live encoder lists its next segment.
func computeListingTimeout(targetDuration time.Duration) time.Duration {
	return max(targetDuration, time.Second)*3/2 + settleDelay
}

func getLaterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
