package sealing

import (
	"fmt"
	"hash/crc32"
	"maps"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// Snapshot holds what an encoder sends only once, so that a publisher can restart under it.
type Snapshot struct {
	MultivariantPath string `json:"multivariant_path,omitempty"`
	MultivariantText string `json:"multivariant_text,omitempty"`
	// Resources maps upload paths to initialization sections and keys.
	Resources map[string][]byte `json:"resources,omitempty"`
	// Names maps media playlist paths to rendition names.
	Names map[string]string `json:"names,omitempty"`
	// EndListAt is when the encoder sent the EXT-X-ENDLIST that is still withheld.
	EndListAt time.Time `json:"end_list_at,omitzero"`
	// IsEndedByOperator keeps the stream ended while its encoder runs on.
	IsEndedByOperator bool `json:"ended_by_operator,omitempty"`
}

// Revision returns a number that changes whenever TakeSnapshot would return something new.
func (s *Stream) Revision() uint64 { return s.files.revision }

// TakeSnapshot returns the persistent state. It shares only immutable data with s.
func (s *Stream) TakeSnapshot() Snapshot {
	snapshot := Snapshot{Resources: map[string][]byte{}, Names: maps.Clone(s.names), EndListAt: s.endListAt, IsEndedByOperator: s.isEndedByOperator}
	if s.uploaded != nil {
		snapshot.MultivariantPath, snapshot.MultivariantText = s.uploaded.path, s.uploaded.text
	}
	for path, stored := range s.files.files {
		if stored.isResource {
			snapshot.Resources[path] = stored.data
		}
	}
	return snapshot
}

// RestoreStream returns a stream that continues from snapshot. A withheld
// EXT-X-ENDLIST gets a whole new grace period, because the encoder could not
// restart while the publisher was down.
func RestoreStream(name string, snapshot Snapshot, now time.Time) (*Stream, error) {
	restored := NewStream(name)
	restored.isRestored, restored.isEndedByOperator = true, snapshot.IsEndedByOperator
	if snapshot.MultivariantText != "" {
		parsed, err := ParsePlaylist(name, snapshot.MultivariantPath, []byte(snapshot.MultivariantText))
		if err != nil {
			return nil, fmt.Errorf("multivariant playlist: %w", err)
		}
		restored.uploaded = parsed.multivariant
	}
	for path, renditionName := range snapshot.Names {
		if err := segment.ValidateName(renditionName); err != nil {
			return nil, fmt.Errorf("rendition of %q: %w", path, err)
		}
		restored.names[path] = renditionName
	}
	for path, data := range snapshot.Resources {
		restored.files.files[path] = &file{Upload: Upload{path: path}, data: data, checksum: crc32.ChecksumIEEE(data), isResource: true, usedAt: now}
		restored.files.byteCount += len(data)
	}
	if !snapshot.EndListAt.IsZero() {
		restored.endListAt = now
	}
	return restored, nil
}
