package hlspush

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// maxResourceSize bounds an initialization section or key, which every record embeds.
	maxResourceSize = 256 << 10
	keySize         = 16
	// maxEarlierKeyCount bounds file.earlierKeys.
	maxEarlierKeyCount = 16
	// maxFileCount bounds the stored files of a stream, and maxResourceCount the resources among them.
	maxFileCount     = 2048
	maxResourceCount = 256
	// maxStoredBytes bounds the bodies that wait for an entry.
	maxStoredBytes = 256 << 20
	// unlistedTimeout is how long a body waits for its entry. Files that could
	// be resources have no timeout, because encoders send them in advance.
	unlistedTimeout = 2 * time.Minute
)

// file is a complete upload other than a playlist.
type file struct {
	Upload
	data        []byte
	checksum    uint32 // distinguishes a retry from a new body under the same name
	completedAt time.Time
	// isResource is true for an initialization section or key, which pairing does not consume.
	isResource bool
	usedAt     time.Time
	// confirmedOrder is the first upload order of the newest history that used the resource.
	confirmedOrder uint64
	// knownAt is the last time at which a restored file was known to be current. It is zero for an upload.
	knownAt time.Time
	// hasFailedDecryption is true for a restored key that the segments show to be outdated, and hasDecrypted for a key that they confirm.
	hasFailedDecryption, hasDecrypted bool
	// isContested is true for a resource under whose path two overlapping encoders have uploaded different bytes.
	// selected is then the file of the encoder that is published, which the snapshot holds, or nil if that is this one.
	isContested bool
	selected    *file
	// resource is shared by the segments that use the file. It is nil before the first.
	resource *segment.Resource
	// needsNoReport is true if the file repeats a paired one, or if its loss has been reported.
	needsNoReport bool
	// isOverdue is true for the first upload of a path that began more than duplicateTimeout after its entry was paired.
	isOverdue bool
	// replacedAt is the completion of other bytes that were waiting for their entry when this file replaced them, or zero.
	replacedAt time.Time
	// replacedQueueDelay is the queueDelay of that other upload.
	replacedQueueDelay time.Duration
	// changedAt is the start of the first of the consecutive uploads of its path that had these bytes.
	changedAt time.Time
	// isAmbiguous is true for a resource that either of two encoders may have sent.
	isAmbiguous bool
	// isSaved is true once markUnusedFiles has added it to the snapshot.
	isSaved bool
	// isFromCurrentProcess is true if the end of a tie has shown that no rejected process sent it.
	isFromCurrentProcess bool
	// earlierKeys holds the other keys that were uploaded under its path, newest first.
	earlierKeys []*file
	// failedReplacement is the newest upload of its path that began after this one and failed, or zero.
	failedReplacement Upload
}

// isSuperseded reports whether the encoder may have tried to reuse the path of f for other bytes.
func (f *file) isSuperseded() bool {
	return f.failedReplacement.startedAt.Sub(f.completedAt) > settleDelay
}

// extends reports whether f has the bytes of earlier and more, as when an encoder uploads a growing file again for each part.
func (f *file) extends(earlier *file) bool {
	return 0 < len(earlier.data) && len(earlier.data) < len(f.data) && bytes.HasPrefix(f.data, earlier.data)
}

// inheritKeys gives f the keys that previous, the other file of its path, was or has replaced.
func (f *file) inheritKeys(previous *file) {
	if len(f.data) != keySize || len(previous.data) != keySize {
		return
	}
	keys := slices.DeleteFunc(slices.Concat([]*file{previous}, f.earlierKeys, previous.earlierKeys), func(key *file) bool { return key.checksum == f.checksum })
	f.earlierKeys, previous.earlierKeys = keys[:min(len(keys), maxEarlierKeyCount)], nil
}

// measureReplacementInterval returns the time from replacedAt to completedAt, without the waits in the listen backlog.
// It is the maximum duration if f replaced nothing.
func (f *file) measureReplacementInterval() time.Duration {
	return f.completedAt.Add(-f.queueDelay).Sub(f.replacedAt.Add(-f.replacedQueueDelay))
}

// fileStore holds the newest unconsumed body of each path.
type fileStore struct {
	files    map[string]*file
	inFlight map[uint64]string    // upload order to path
	failedAt map[string]time.Time // paths whose last upload failed
	// failedOrders holds the order of that upload for each key of failedAt.
	failedOrders map[string]uint64
	// prefixes holds the arguments of ObserveProgress by upload order, and duplicates the times of discardDuplicates by path.
	prefixes   map[uint64][]byte
	duplicates map[string]time.Time
	// queryPaths maps the names that ObserveQuery has found to their upload paths.
	queryPaths map[string]string
	byteCount  int
	// revision increases whenever the persistent state changes.
	revision      uint64
	paired        pairedFiles
	reportProblem func(format string, arguments ...any)
}

func newFileStore(reportProblem func(format string, arguments ...any)) fileStore {
	return fileStore{
		files: map[string]*file{}, inFlight: map[uint64]string{}, failedAt: map[string]time.Time{}, failedOrders: map[string]uint64{},
		prefixes: map[uint64][]byte{}, duplicates: map[string]time.Time{}, queryPaths: map[string]string{}, reportProblem: reportProblem,
	}
}

// resolvePath returns the one of candidates under which the encoder has uploaded, or else the first.
func (s *fileStore) resolvePath(candidates []string) string {
	if len(candidates) == 0 {
		return ""
	}
	if uploadingPath := s.adoptQueryName(candidates[0]); uploadingPath != "" {
		return uploadingPath
	}
	if len(candidates) == 1 && hasKnownExtension(candidates[0]) {
		return candidates[0]
	}
	for _, path := range candidates {
		if s.files[path] != nil || s.isUploading(path, 0, math.MaxUint64) || !s.failedAt[path].IsZero() || s.paired.find(path) != nil {
			return path
		}
	}
	newest := Upload{path: candidates[0]}
	for path, stored := range s.files {
		// The upload may have had a signature that the playlist omits.
		if strings.HasPrefix(path, candidates[0]) && trimQuery(path) == candidates[0] && stored.order >= newest.order {
			newest = stored.Upload
		}
	}
	return newest.path
}

// reportUnused reports, once, that no entry used unused before event.
func (s *fileStore) reportUnused(unused *file, event string) {
	if !unused.isResource && !unused.needsNoReport {
		unused.needsNoReport = true
		s.reportProblem("upload %s was not published: no playlist entry could use it before %s", unused.path, event)
	}
}

func (s *fileStore) begin(upload Upload) {
	s.inFlight[upload.order] = upload.path
	delete(s.failedAt, upload.path)
	delete(s.failedOrders, upload.path)
}

func (s *fileStore) finish(upload Upload) {
	delete(s.inFlight, upload.order)
	delete(s.prefixes, upload.order)
}

func (s *fileStore) fail(upload Upload, now time.Time) {
	s.finish(upload)
	if stored := s.files[upload.path]; stored != nil && upload.order > max(stored.order, stored.failedReplacement.order) {
		stored.failedReplacement = upload
	}
	if len(s.failedAt) < maxFileCount {
		s.failedAt[upload.path], s.failedOrders[upload.path] = now, upload.order
	}
}

func (s *fileStore) complete(upload Upload, data []byte, now time.Time) {
	s.finish(upload)
	isExpected, isTimely := s.takeDuplicate(upload)
	if isTimely {
		return
	}
	stored := &file{Upload: upload, data: data, checksum: crc32.ChecksumIEEE(data), completedAt: now, usedAt: now, isOverdue: isExpected, changedAt: upload.startedAt}
	previous := s.files[upload.path]
	if paired := s.paired.find(upload.path); paired != nil {
		stored.needsNoReport = paired.checksum == stored.checksum
	}
	if previous != nil {
		replaced, kept := previous, stored
		if previous.order > upload.order {
			replaced, kept = stored, previous
		}
		if kept.extends(replaced) {
			kept.replacedAt, kept.replacedQueueDelay = previous.replacedAt, previous.replacedQueueDelay
		} else if previous.checksum != stored.checksum && !previous.isResource {
			s.reportUnused(replaced, "another upload replaced it")
			previous.replacedAt, stored.replacedAt = now, previous.completedAt // Either may stay.
			previous.replacedQueueDelay, stored.replacedQueueDelay = stored.queueDelay, previous.queueDelay
		}
		if previous.checksum == stored.checksum {
			stored.changedAt = previous.changedAt
		}
		if replaced == stored {
			previous.inheritKeys(stored)
			return
		}
		stored.inheritKeys(previous)
	}
	wasResource := previous != nil && previous.isResource
	stored.isResource = wasResource && len(data) <= maxResourceSize || len(data) == keySize && !hasMediaExtension(upload.path)
	if stored.isResource && (!wasResource || previous.checksum != stored.checksum) {
		s.revision++
	}
	s.put(stored)
}

// restore stores a resource that an earlier process of the publisher received.
func (s *fileStore) restore(path string, data []byte, knownAt, now time.Time) {
	s.put(newRestoredFile(path, data, knownAt, now))
}

func newRestoredFile(path string, data []byte, knownAt, now time.Time) *file {
	return &file{Upload: Upload{path: path}, data: data, checksum: crc32.ChecksumIEEE(data), isResource: true, usedAt: now, knownAt: knownAt}
}

func (s *fileStore) put(stored *file) {
	s.remove(stored.path)
	s.files[stored.path] = stored
	s.byteCount += len(stored.data)
}

func (s *fileStore) remove(path string) {
	if stored := s.files[path]; stored != nil {
		s.byteCount -= len(stored.data)
		delete(s.files, path)
	}
}

// isUploading reports whether an upload of path with an order in (after, before) is in flight.
func (s *fileStore) isUploading(path string, after, before uint64) bool {
	for order, uploadPath := range s.inFlight {
		if uploadPath == path && after < order && order < before {
			return true
		}
	}
	return false
}

// useAsResource keeps stored, and has it persisted, for the segments that follow.
func (s *fileStore) useAsResource(stored *file, now time.Time) {
	if !stored.isResource {
		s.revision++
	}
	stored.isResource, stored.usedAt = true, now
}

// selectVersion records that the encoder that is published uses own, which is stored or a file that stored has replaced.
func (s *fileStore) selectVersion(stored, own *file) {
	if own == stored {
		own = nil
	}
	if stored.selected != own {
		stored.selected, stored.isContested = own, true
		s.revision++
	}
}

// evict applies the timeouts and the limits on count and size, least recently used first.
// Other files never displace a resource.
func (s *fileStore) evict(now time.Time) {
	isExpired := func(_ string, recordedAt time.Time) bool { return now.Sub(recordedAt) > unlistedTimeout }
	maps.DeleteFunc(s.failedAt, isExpired)
	maps.DeleteFunc(s.failedOrders, func(path string, _ uint64) bool { return s.failedAt[path].IsZero() })
	maps.DeleteFunc(s.duplicates, isExpired)
	maps.DeleteFunc(s.queryPaths, func(_, path string) bool { return s.files[path] == nil && !s.isUploading(path, 0, math.MaxUint64) })
	resourceCount := 0
	for path, stored := range s.files {
		if stored.isResource {
			resourceCount++
		} else if now.Sub(stored.completedAt) > unlistedTimeout {
			if s.reportUnused(stored, "the timeout of "+unlistedTimeout.String()); len(stored.data) > maxResourceSize {
				s.remove(path)
			}
		}
	}
	isOverLimit := func() bool { return len(s.files) > maxFileCount || s.byteCount > maxStoredBytes }
	if !isOverLimit() && resourceCount <= maxResourceCount {
		return
	}
	byAge := func(a, b *file) int { return cmp.Or(a.usedAt.Compare(b.usedAt), cmp.Compare(a.order, b.order)) }
	for _, stored := range slices.SortedFunc(maps.Values(s.files), byAge) {
		if stored.isResource && resourceCount > maxResourceCount {
			// It stays as an ordinary file, so a burst of 16-byte uploads cannot remove a key in use.
			resourceCount--
			stored.isResource, stored.needsNoReport = false, true
		} else if !stored.isResource && isOverLimit() {
			s.reportUnused(stored, "the stream reached its limit of unlisted uploads")
			s.remove(stored.path)
		}
	}
}
