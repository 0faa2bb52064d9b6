package sealing

import (
	"fmt"
	"maps"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// Snapshot holds what an encoder sends only once, so that a publisher can restart under it.
type Snapshot struct {
	MultivariantPath string `json:"multivariant_path,omitempty"`
	MultivariantText string `json:"multivariant_text,omitempty"`
	// AdoptedMultivariant replaces the two fields above if the playlist came from a record.
	AdoptedMultivariant *segment.Multivariant `json:"adopted_multivariant,omitempty"`
	// ObservedAt is the time of an upload at which the multivariant playlist and Resources were current.
	ObservedAt time.Time `json:"observed_at,omitzero"`
	// ListedCounts maps media playlist paths to the length of their newest listing.
	ListedCounts map[string]int `json:"listed_counts,omitempty"`
	// Resources maps upload paths to initialization sections and keys.
	Resources map[string][]byte `json:"resources,omitempty"`
	// Names maps media playlist paths to rendition names.
	Names map[string]string `json:"names,omitempty"`
	// EndListAt is when the encoder sent the EXT-X-ENDLIST that is still withheld.
	EndListAt time.Time `json:"end_list_at,omitzero"`
	// IsEndedByOperator keeps the stream ended while its encoder runs on.
	IsEndedByOperator bool `json:"ended_by_operator,omitempty"`
}

// Revision returns a number that changes whenever the result of TakeSnapshot should be persisted.
func (s *Stream) Revision() uint64 { return s.files.revision }

// TakeSnapshot returns the persistent state. It shares only immutable data with s.
func (s *Stream) TakeSnapshot() Snapshot {
	snapshot := Snapshot{
		AdoptedMultivariant: s.adopted, ObservedAt: s.observedAt, ListedCounts: map[string]int{}, Resources: map[string][]byte{},
		Names: maps.Clone(s.names), EndListAt: s.endListAt, IsEndedByOperator: s.isEndedByOperator,
	}
	for path := range s.names {
		snapshot.ListedCounts[path] = s.restoredListedCounts[path]
	}
	for path, owner := range s.sources {
		if current := owner.getCurrentRun(); current != nil {
			snapshot.ListedCounts[path] = current.listedCount
		}
	}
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
// restart while the publisher was down. startedAt is the start of this process.
func RestoreStream(name string, snapshot Snapshot, startedAt, now time.Time) (*Stream, error) {
	restored := NewStream(name)
	restored.isRestored, restored.isEndedByOperator = true, snapshot.IsEndedByOperator
	restored.restoration = restoration{
		observedAt: snapshot.ObservedAt, restoredObservedAt: snapshot.ObservedAt, restoredListedCounts: snapshot.ListedCounts,
		wasIdle: snapshot.ObservedAt.After(startedAt), isUnverified: true, awaitsHeads: true,
	}
	if restored.adopted = snapshot.AdoptedMultivariant; restored.adopted != nil || snapshot.MultivariantText != "" {
		restored.multivariantKnownAt = snapshot.ObservedAt
	}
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
		restored.files.restore(path, data, snapshot.ObservedAt, now)
	}
	if !snapshot.EndListAt.IsZero() {
		restored.endListAt = now
	}
	return restored, nil
}
