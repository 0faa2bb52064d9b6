// Package sealing is the publisher's policy for one stream. It pairs playlist
// entries with uploaded bodies, detects encoder restarts, and numbers the pairs
// so that all renditions stay aligned. It takes events and the time, and does no I/O.
//
// The vocabulary, from the encoder to the origins:
//
//   - A source is one media playlist path of the encoder.
//   - A run is what a source listed between two encoder restarts. An entry of a
//     run has the encoder's sequence number, called its number.
//   - A track is one published rendition. Its records have MSNs.
//   - A period is a range of MSNs in which each run's numbers have a constant
//     offset from them. Each period starts with a discontinuity in every track.
package sealing

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// MaxRenditionCount bounds the media playlists of one stream.
	MaxRenditionCount = 32
	// MaxPlaylistSize bounds an uploaded playlist.
	MaxPlaylistSize = 4 << 20
	// MaxBufferedBytes bounds the unsealed bodies of one stream. The oldest are dropped first.
	MaxBufferedBytes = 512 << 20

	// backlogTimeout bounds the age of a paired segment that waits for an epoch.
	backlogTimeout = 30 * time.Second
	// sourceTimeout is how long a source may list nothing, while another does, before it is removed.
	sourceTimeout = 2 * time.Minute
)

// ErrUnsupported marks a valid playlist that uses a feature which the relay cannot carry.
var ErrUnsupported = errors.New("not supported")

// Stream holds the state of one stream. It is not safe for concurrent use.
type Stream struct {
	name    string
	files   fileStore
	sources map[string]*source // by media playlist path
	// names maps media playlist paths to rendition names.
	names map[string]string
	// uploaded is the encoder's multivariant playlist, or nil.
	uploaded *uploadedMultivariant
	// adopted replaces uploaded after adoptHeads found a newer playlist in a record. It is otherwise nil.
	adopted *segment.Multivariant
	// multivariant caches the result of getMultivariant.
	multivariant *segment.Multivariant

	uploadCount   uint64
	firstListedAt time.Time
	pairedAt      time.Time // of the newest pair
	// isRestored is true until the first period if an earlier process served the stream.
	isRestored bool
	problems   []string

	sequencer
	ending
	restoration
}

// NewStream returns the state of a stream that has received nothing.
func NewStream(name string) *Stream {
	return &Stream{name: name, files: newFileStore(), sources: map[string]*source{}, names: map[string]string{}}
}

// Upload identifies one request from BeginUpload to its completion or failure.
type Upload struct {
	path      string
	order     uint64 // rank of the request's start among the stream's uploads, from 1
	startedAt time.Time
}

// BeginUpload records that the encoder began to send path, which passed ValidatePath.
// The caller then calls exactly one of CompleteFile, CompletePlaylist and FailUpload.
func (s *Stream) BeginUpload(path string, now time.Time) Upload {
	s.uploadCount++
	upload := Upload{path: path, order: s.uploadCount, startedAt: now}
	s.files.begin(upload)
	return upload
}

// FailUpload records that upload was truncated or refused.
func (s *Stream) FailUpload(upload Upload, now time.Time) { s.files.fail(upload, now) }

// CompleteFile stores a segment, initialization section or key. The stream keeps data.
func (s *Stream) CompleteFile(upload Upload, data []byte, now time.Time) {
	s.files.complete(upload, data, now)
	s.recordObservation(now)
	s.pairEntries(now)
}

// Playlist is a validated playlist of either kind.
type Playlist struct {
	listing      *listing
	multivariant *uploadedMultivariant
}

// ParsePlaylist parses and validates the playlist that was uploaded to path in stream.
func ParsePlaylist(stream, path string, data []byte) (Playlist, error) {
	media, multivariant, err := playlist.Parse(data)
	if err != nil {
		return Playlist{}, err
	}
	var parsed Playlist
	if base := (uriResolver{stream: stream, playlistPath: path}); media != nil {
		parsed.listing, err = newListing(media, base)
	} else {
		parsed.multivariant, err = newUploadedMultivariant(multivariant, base)
	}
	return parsed, err
}

// CompletePlaylist applies an uploaded playlist. After an error, the stream is unchanged.
func (s *Stream) CompletePlaylist(upload Upload, parsed Playlist, now time.Time) error {
	s.files.finish(upload)
	if parsed.multivariant != nil {
		s.setUploadedMultivariant(parsed.multivariant)
		return nil
	}
	current := s.sources[upload.path]
	if current == nil {
		if len(s.sources) == MaxRenditionCount {
			return fmt.Errorf("stream %s already has the maximum of %d media playlists", s.name, MaxRenditionCount)
		}
		current = &source{path: upload.path}
		s.sources[upload.path] = current
	}
	if s.firstListedAt.IsZero() {
		s.firstListedAt = now
	}
	received := *parsed.listing
	received.order, received.receivedAt = upload.order, now
	isFirstListing := len(current.runs) == 0
	current.applyListing(&received, &s.files)
	if isFirstListing && s.isEndedByOperator && len(received.entries) > 1 {
		current.suppress() // The publisher restarted, but the encoder did not.
	}
	if isFirstListing && s.isRestored {
		current.dropOutageSegment(&received)
	}
	if isFirstListing && len(received.entries) > 0 {
		s.verifyRestoredFiles(current, &received)
	}
	current.updateTargetDuration(&received)
	s.recordObservation(now)
	s.pairEntries(now)
	s.updateEndListTime(now)
	return nil
}

// Tick applies the timeouts. The caller calls it every few tens of milliseconds.
func (s *Stream) Tick(now time.Time) {
	s.pairEntries(now)
	var newestListedAt time.Time
	for _, current := range s.sources {
		newestListedAt = getLaterTime(newestListedAt, current.listedAt)
		current.dropReadyBefore(now.Add(-backlogTimeout))
		// A rendition without EXT-X-ENDLIST delays the grace period only until it counts as silent.
		if last := current.getCurrentRun(); last != nil && last.isEnded && !s.isEnded && now.Sub(current.listedAt) < 4*s.getTargetDuration() {
			s.updateEndListTime(now)
		}
	}
	for path, current := range s.sources {
		if newestListedAt.Sub(current.listedAt) > sourceTimeout {
			s.removeSource(path)
		}
	}
	s.reportOutdatedMultivariant(now)
	s.files.evict(now, MaxBufferedBytes/2)
	s.limitReadyBytes(MaxBufferedBytes / 2)
}

// TakeProblems returns and clears the messages about input that was accepted but could not be used.
func (s *Stream) TakeProblems() []string {
	problems := s.problems
	s.problems = nil
	return problems
}

// IsSupplied reports whether the encoder completed a segment within three target durations.
func (s *Stream) IsSupplied(now time.Time) bool {
	return !s.pairedAt.IsZero() && now.Sub(s.pairedAt) < 3*s.getTargetDuration()
}

// BufferedBytes returns the size of the bodies that wait for an entry or for an epoch.
func (s *Stream) BufferedBytes() int { return s.files.byteCount + s.countReadyBytes() }

func (s *Stream) reportProblem(format string, arguments ...any) {
	s.problems = append(s.problems, fmt.Sprintf(format, arguments...))
}

func (s *Stream) countReadyBytes() int {
	byteCount := 0
	for _, current := range s.sources {
		for ready := range current.iterateReady() {
			byteCount += len(ready.body)
		}
	}
	return byteCount
}

// limitReadyBytes drops the oldest paired segments until the rest fit in maxBytes.
func (s *Stream) limitReadyBytes(maxBytes int) {
	for s.countReadyBytes() > maxBytes {
		var oldest *entry
		for _, current := range s.sources {
			for ready := range current.iterateReady() {
				if oldest == nil || ready.uploadedAt.Before(oldest.uploadedAt) {
					oldest = ready
				}
			}
		}
		oldest.release()
	}
}

func (s *Stream) removeSource(path string) {
	delete(s.sources, path)
	if !s.uploaded.lists(path) {
		delete(s.names, path)
	}
	s.multivariant = nil
}

// listSources returns the sources ordered by path, which keeps every decision deterministic.
func (s *Stream) listSources() []*source {
	sources := make([]*source, 0, len(s.sources))
	for _, path := range slices.Sorted(maps.Keys(s.sources)) {
		sources = append(sources, s.sources[path])
	}
	return sources
}

// getTargetDuration returns the greatest target duration that the encoder declares, at least 1 s.
// A playlist without any uploaded segment does not count, so a stray upload cannot change it.
func (s *Stream) getTargetDuration() time.Duration {
	targetDuration := time.Second
	for _, current := range s.sources {
		if current.hasPaired {
			targetDuration = max(targetDuration, current.targetDuration)
		}
	}
	return targetDuration
}

// getReorderTimeout returns how long an upload may trail one that the encoder produced after it.
func (s *Stream) getReorderTimeout() time.Duration {
	return min(s.getTargetDuration()*3/2, 3*time.Second)
}

func getLaterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
