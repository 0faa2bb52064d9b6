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

	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// MaxResourceSize bounds an initialization section or key, which every record embeds.
	MaxResourceSize = 256 << 10
	keySize         = 16
	// maxEarlierCount bounds file.earlier, and maxEarlierKeyCount does so for a key.
	maxEarlierCount, maxEarlierKeyCount = 3, 16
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
	// knownAt is the last time at which a restored file was known to be current. It is zero for an upload.
	knownAt time.Time
	// hasFailedDecryption is true for a restored key that the segments show to be outdated, and hasDecrypted for a key that they confirm.
	hasFailedDecryption, hasDecrypted bool
	// resource is shared by the segments that use the file. It is nil before the first.
	resource *segment.Resource
	// needsNoReport is true if the file repeats a paired one, or if its loss has been reported.
	needsNoReport bool
	// isOverdue is true for the first upload of a path that began more than duplicateTimeout after its entry was paired.
	isOverdue bool
	// replacedAt is the completion of other bytes that were waiting for their entry when this file replaced them, or zero.
	replacedAt time.Time
	// changedAt and changedOrder are from the first of the consecutive uploads of its path that had these bytes.
	changedAt    time.Time
	changedOrder uint64
	// earlier holds the other bytes that were uploaded under its path and that no entry has consumed, newest first.
	earlier []*file
	// otherKeys holds the further keys that an earlier process of the publisher had under its path, in no known order.
	otherKeys []*file
	// tracks caches readTracks. isDecrypted is true if decryptTimestamps has set it.
	tracks      []mediatime.Track
	isDecrypted bool
	// isRawKey is true for a key that has certainly decrypted a segment.
	isRawKey bool
	// isReported is true for a section that a run did not adopt, once the operator has been told.
	isReported bool
	// isAmbiguous is true for a resource that either of two encoders may have sent.
	isAmbiguous bool
	// isSaved is true once markUnusedFiles has added it to the snapshot.
	isSaved bool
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

// listVersions returns f and the uploads that it has replaced, newest first.
func (f *file) listVersions() []*file { return slices.Concat([]*file{f}, f.earlier) }

// listKeys returns listVersions and the restored keys of the same path.
func (f *file) listKeys() (keys []*file) {
	for _, version := range f.listVersions() {
		keys = append(append(keys, version), version.otherKeys...)
	}
	return keys
}

func (f *file) countBytes() (byteCount int) {
	for _, version := range f.listVersions() {
		byteCount += len(version.data)
	}
	return byteCount
}

// fileStore holds the newest unconsumed body of each path.
type fileStore struct {
	files    map[string]*file
	inFlight map[uint64]Upload    // by order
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
		files: map[string]*file{}, inFlight: map[uint64]Upload{}, failedAt: map[string]time.Time{}, failedOrders: map[string]uint64{},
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
	s.inFlight[upload.order] = upload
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
	stored := &file{
		Upload: upload, data: data, checksum: crc32.ChecksumIEEE(data), completedAt: now, usedAt: now, isOverdue: isExpected,
		changedAt: upload.startedAt, changedOrder: upload.order,
	}
	if paired := s.paired.find(upload.path); paired != nil {
		stored.needsNoReport = paired.checksum == stored.checksum
	}
	stored.isResource = len(data) == keySize && !hasMediaExtension(upload.path)
	previous, versions := s.files[upload.path], []*file{stored}
	if previous != nil {
		stored.isResource = stored.isResource || previous.isResource && len(data) <= MaxResourceSize
		versions = append(versions, previous.listVersions()...)
		slices.SortStableFunc(versions, func(a, b *file) int { return cmp.Compare(b.order, a.order) })
		if kept, replaced := versions[0], versions[1]; kept.checksum == replaced.checksum {
			kept.changedAt, kept.changedOrder = replaced.changedAt, replaced.changedOrder
			kept.isReported, kept.otherKeys = replaced.isReported, replaced.otherKeys
			versions = slices.Delete(versions, 1, 2)
		} else if kept.extends(replaced) && !kept.isResource {
			kept.replacedAt = previous.replacedAt
			versions = slices.Delete(versions, 1, 2)
		} else if !previous.isResource {
			previous.replacedAt, stored.replacedAt = now, previous.completedAt // Either may stay.
		}
	}
	if stored.isResource && (previous == nil || !previous.isResource || previous.checksum != stored.checksum) {
		s.revision++
	}
	s.setVersions(upload.path, versions)
}

// setVersions replaces the uploads to path with versions, which has the newest first and may be empty.
func (s *fileStore) setVersions(path string, versions []*file) {
	if s.remove(path); len(versions) == 0 {
		return
	}
	limit := 1 + maxEarlierCount
	if len(versions[0].data) == keySize {
		limit = 1 + maxEarlierKeyCount
	}
	for index, version := range versions {
		if version.earlier = nil; index >= limit {
			s.reportUnused(version, "another upload replaced it")
		}
	}
	versions[0].earlier = slices.Clone(versions[1:min(len(versions), limit)])
	s.put(versions[0])
}

// consume removes used. The other versions of its path stay only if keepsOthers, or if they are newer.
func (s *fileStore) consume(used *file, keepsOthers bool) {
	if newest := s.files[used.path]; newest != nil {
		s.setVersions(used.path, slices.DeleteFunc(newest.listVersions(), func(version *file) bool {
			if version.checksum != used.checksum && !keepsOthers && version.order < used.order {
				s.reportUnused(version, "another upload replaced it")
				return true
			}
			return version.checksum == used.checksum
		}))
	}
}

// markAmbiguous records that shared, and the earlier uploads to its path, may belong to either of two runs.
func (s *fileStore) markAmbiguous(shared *file) {
	if shared.isAmbiguous {
		return
	}
	s.revision++
	if shared.isAmbiguous = true; s.files[shared.path] != nil {
		for _, version := range s.files[shared.path].listVersions() {
			version.isAmbiguous = version.isAmbiguous || version.order < shared.order || version.checksum == shared.checksum
		}
	}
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
	s.byteCount += stored.countBytes()
}

func (s *fileStore) remove(path string) {
	if stored := s.files[path]; stored != nil {
		s.byteCount -= stored.countBytes()
		delete(s.files, path)
	}
}

// isUploading reports whether an upload of path with an order in (after, before) is in flight.
func (s *fileStore) isUploading(path string, after, before uint64) bool {
	for order, upload := range s.inFlight {
		if upload.path == path && after < order && order < before {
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
	for _, version := range stored.listVersions() {
		version.isResource, version.usedAt = true, now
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
			if s.reportUnused(stored, "the timeout of "+unlistedTimeout.String()); len(stored.data) > MaxResourceSize {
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
