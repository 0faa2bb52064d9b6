package hlspush

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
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
	// LongestDurations maps media playlist paths to the longest recent segment that spans no outage.
	LongestDurations map[string]time.Duration `json:"longest_durations,omitempty"`
	// Anchors maps media playlist paths to the media time of their newest segment, in one run.
	Anchors map[string]Anchor `json:"anchors,omitempty"`
	// RegularPaths lists the keys of Anchors whose remembered entries all had the anchor's duration.
	RegularPaths []string `json:"regular_paths,omitempty"`
	// IsBurst is true if media arrived much faster than real time, so that its time of arrival tells little.
	IsBurst bool `json:"burst,omitempty"`
	// IsEncoderLive is true unless the encoder has ended its playlists or stopped sending them.
	IsEncoderLive bool `json:"encoder_live,omitempty"`
	// Resources maps upload paths to initialization sections and keys.
	Resources map[string][]byte `json:"resources,omitempty"`
	// OtherKeys maps keys of Resources to the other keys that were uploaded under that path, newest first.
	OtherKeys map[string][][]byte `json:"other_keys,omitempty"`
	// DecryptedPaths lists the media playlist paths whose encoder process has shown that its keys decrypt its segments.
	DecryptedPaths []string `json:"decrypted_paths,omitempty"`
	// Unused maps upload paths to the small files that no segment has used.
	Unused map[string]UnusedFile `json:"unused,omitempty"`
	// Names maps media playlist paths to rendition names.
	Names   map[string]string `json:"names,omitempty"`
	Standby struct {
		// ContestedPaths lists the paths under which two runs had different files. A restarted publisher may hear either
		// run first, so it uses neither file.
		ContestedPaths []string `json:"contested_paths,omitempty"`
		// Numbers and MultivariantText are from the release cf66230, which set one of them while a second encoder was running.
		// It kept a path contested after that, with the remaining encoder's file in Resources.
		Numbers          map[string]uint64 `json:"numbers,omitempty"`
		MultivariantText string            `json:"multivariant_text,omitempty"`
	} `json:"standby,omitzero"`
}

// GetRevision returns a number that changes whenever the result of TakeSnapshot should be persisted.
func (a *Adapter) GetRevision() uint64 { return a.files.revision }

// TakeSnapshot returns the persistent state. It shares only immutable data with a.
func (a *Adapter) TakeSnapshot() Snapshot {
	snapshot := Snapshot{
		AdoptedMultivariant: a.adopted, ObservedAt: a.observedAt, Names: maps.Clone(a.names), IsBurst: a.isBurst, Unused: a.listUnusedFiles(),
		IsEncoderLive: a.isEncoderLive, ListedCounts: map[string]int{}, LongestDurations: map[string]time.Duration{}, Anchors: map[string]Anchor{}, Resources: map[string][]byte{},
		OtherKeys: map[string][][]byte{}, DecryptedPaths: a.listDecryptedPaths(),
	}
	for path := range a.names {
		snapshot.ListedCounts[path] = a.restored.ListedCounts[path]
	}
	for path, owner := range a.sources {
		if current := owner.getHistory(); current != nil {
			snapshot.ListedCounts[path] = current.listedCount
			for _, listed := range current.entries {
				if listed.listedOrder != current.firstOrder {
					snapshot.LongestDurations[path] = max(snapshot.LongestDurations[path], listed.duration)
				}
			}
		}
	}
	for _, owner := range a.listAnchoredSources(a.newestRun) {
		current := owner.getHistory()
		snapshot.Anchors[owner.path] = *current.anchor
		if current.anchor.matchesDurations(current) {
			snapshot.RegularPaths = append(snapshot.RegularPaths, owner.path)
		}
	}
	if a.uploaded != nil {
		snapshot.MultivariantPath, snapshot.MultivariantText = a.uploaded.path, a.uploaded.text
	}
	for _, path := range slices.Sorted(maps.Keys(a.files.files)) {
		if stored := a.files.files[path]; stored.isResource {
			a.saveResource(&snapshot, stored)
		}
	}
	return snapshot
}

// saveResource adds the version of newest that the live runs own to snapshot, or else newest.
func (a *Adapter) saveResource(snapshot *Snapshot, newest *file) {
	var saved *file
	isContested := newest.isAmbiguous
	for _, owner := range a.sources {
		for _, current := range owner.listHistories() {
			// A superseded run that is not overdue yet may still be running, although it has listed nothing since the newer began.
			isRunning := current.isClosed && (current.isLive(a.listedAt) || current.overlaps(owner.getHistory(), a.listedAt)) ||
				!current.isClosed && current.isLive(a.listedAt) && (current.run == a.newestRun || current.isWithheld)
			if owned := current.files[newest.path]; owned != nil && isRunning {
				isOtherRun := current.isClosed || current.isWithheld || len(newest.data) != keySize
				isContested = isContested || saved != nil && saved.checksum != owned.checksum && isOtherRun
				saved = owned
			}
		}
	}
	if saved = cmp.Or(saved, newest); isContested && len(newest.data) != keySize {
		snapshot.Standby.ContestedPaths = append(snapshot.Standby.ContestedPaths, newest.path)
		return
	}
	snapshot.Resources[newest.path] = saved.data
	for _, version := range newest.listKeys() {
		if len(version.data) == keySize && version.checksum != saved.checksum {
			snapshot.OtherKeys[newest.path] = append(snapshot.OtherKeys[newest.path], version.data)
		}
	}
}

// Restore returns an adapter for stream that continues from snapshot. startedAt is the start of this process.
func Restore(stream string, output *sequencer.Sequencer, snapshot Snapshot, startedAt, now time.Time) (*Adapter, error) {
	a := New(output)
	a.restoration = restoration{
		restored: snapshot, isRestored: true, observedAt: snapshot.ObservedAt, wasIdle: snapshot.ObservedAt.After(startedAt), isUnverified: true,
	}
	if a.adopted = snapshot.AdoptedMultivariant; a.adopted != nil || snapshot.MultivariantText != "" {
		a.multivariantKnownAt = snapshot.ObservedAt
	}
	if snapshot.MultivariantText != "" {
		parsed, err := ParsePlaylist(stream, snapshot.MultivariantPath, []byte(snapshot.MultivariantText))
		if err != nil {
			return nil, fmt.Errorf("multivariant playlist: %w", err)
		}
		a.uploaded = parsed.multivariant
	}
	for path, renditionName := range snapshot.Names {
		if err := segment.ValidateName(renditionName); err != nil {
			return nil, fmt.Errorf("rendition of %q: %w", path, err)
		}
		a.names[path] = renditionName
	}
	hasSecondEncoder := len(snapshot.Standby.Numbers) > 0 || snapshot.Standby.MultivariantText != ""
	for path, data := range snapshot.Resources {
		if hasSecondEncoder && slices.Contains(snapshot.Standby.ContestedPaths, path) {
			continue
		}
		a.files.restore(path, data, snapshot.ObservedAt, now)
		for _, key := range snapshot.OtherKeys[path] {
			a.files.files[path].otherKeys = append(a.files.files[path].otherKeys, newRestoredFile(path, key, snapshot.ObservedAt, now))
		}
	}
	return a, nil
}
