package sealing

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"time"
)

const (
	// maxResourceSize bounds an initialization section or key, which every record embeds.
	maxResourceSize = 256 << 10
	keySize         = 16
	// maxFileCount bounds the stored files of a stream, and maxResourceCount the resources among them.
	maxFileCount     = 2048
	maxResourceCount = 256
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
	// confirmedOrder is the first upload order of the newest run that used the resource.
	confirmedOrder uint64
	// knownAt is the last time at which a restored file was known to be current. It is zero for an upload.
	knownAt time.Time
}

// fileStore holds the newest unconsumed body of each path.
type fileStore struct {
	files     map[string]*file
	inFlight  map[uint64]string    // upload order to path
	failedAt  map[string]time.Time // paths whose last upload failed
	byteCount int
	// revision increases whenever the persistent state changes.
	revision uint64
}

func newFileStore() fileStore {
	return fileStore{files: map[string]*file{}, inFlight: map[uint64]string{}, failedAt: map[string]time.Time{}}
}

func (s *fileStore) begin(upload Upload) {
	s.inFlight[upload.order] = upload.path
	delete(s.failedAt, upload.path)
}

func (s *fileStore) finish(upload Upload) { delete(s.inFlight, upload.order) }

func (s *fileStore) fail(upload Upload, now time.Time) {
	s.finish(upload)
	if len(s.failedAt) < maxFileCount {
		s.failedAt[upload.path] = now
	}
}

func (s *fileStore) complete(upload Upload, data []byte, now time.Time) {
	s.finish(upload)
	stored := &file{Upload: upload, data: data, checksum: crc32.ChecksumIEEE(data), completedAt: now, usedAt: now}
	previous := s.files[upload.path]
	if previous != nil && previous.order > upload.order {
		return
	}
	wasResource := previous != nil && previous.isResource
	stored.isResource = wasResource && len(data) <= maxResourceSize || len(data) == keySize
	if stored.isResource && (!wasResource || previous.checksum != stored.checksum) {
		s.revision++
	}
	s.put(stored)
}

// restore stores a resource that an earlier process of the publisher received.
func (s *fileStore) restore(path string, data []byte, knownAt, now time.Time) {
	s.put(&file{Upload: Upload{path: path}, data: data, checksum: crc32.ChecksumIEEE(data), isResource: true, usedAt: now, knownAt: knownAt})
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

// evict applies the timeouts and the limits on count and size, least recently used first.
// Other files never displace a resource.
func (s *fileStore) evict(now time.Time, maxBytes int) {
	maps.DeleteFunc(s.failedAt, func(_ string, failedAt time.Time) bool { return now.Sub(failedAt) > unlistedTimeout })
	resourceCount := 0
	for path, stored := range s.files {
		if stored.isResource {
			resourceCount++
		} else if len(stored.data) > maxResourceSize && now.Sub(stored.completedAt) > unlistedTimeout {
			s.remove(path)
		}
	}
	isOverLimit := func() bool { return len(s.files) > maxFileCount || s.byteCount > maxBytes }
	if !isOverLimit() && resourceCount <= maxResourceCount {
		return
	}
	byAge := func(a, b *file) int { return cmp.Or(a.usedAt.Compare(b.usedAt), cmp.Compare(a.order, b.order)) }
	for _, stored := range slices.SortedFunc(maps.Values(s.files), byAge) {
		if stored.isResource && resourceCount > maxResourceCount {
			// It stays as an ordinary file, so a burst of 16-byte uploads cannot remove a key in use.
			resourceCount--
			stored.isResource = false
		} else if !stored.isResource && isOverLimit() {
			s.remove(stored.path)
		}
	}
}
