package sealing

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// An encoder process sends its initialization sections, keys and multivariant playlist once, under the names
// that the previous process used. A restored copy therefore applies only to an encoder process that was already
// running when the copy was last known to be current. See journal/restored-resources.md.

const (
	// observationInterval is the period at which Snapshot.ObservedAt is persisted while an encoder uploads.
	observationInterval = 2 * time.Second
	// headsTimeout is how long a restored stream that lacks a resource claims the epoch in order to get the heads.
	headsTimeout = 5 * time.Second
)

// restoration is the part of Stream that tells which restored files are current.
type restoration struct {
	// observedAt becomes Snapshot.ObservedAt. savedObservedAt is its value at the last periodic revision.
	observedAt, savedObservedAt time.Time
	// restoredObservedAt and restoredListedCounts are the values of the restored snapshot.
	restoredObservedAt   time.Time
	restoredListedCounts map[string]int
	// wasIdle is true if this process took the snapshot, and so has missed no upload since.
	wasIdle bool
	// isUnverified is true from the restoration until verifyRestoredFiles.
	isUnverified bool
	// awaitsHeads is true from the restoration until the first grant.
	awaitsHeads bool
	// lacksResource is true once an entry has named a resource that the stream does not hold.
	lacksResource bool
	// multivariantKnownAt is like file.knownAt. It is also zero once an outdated playlist has been reported.
	multivariantKnownAt time.Time
}

// recordObservation notes that the stream's files are the encoder's current ones at now.
func (s *Stream) recordObservation(now time.Time) {
	if s.isUnverified && !s.observedAt.IsZero() {
		return // The next process must not take an outdated file for a current one.
	}
	s.observedAt = now
	if now.Sub(s.savedObservedAt) >= observationInterval {
		s.savedObservedAt = now
		s.files.revision++
	}
}

// estimateEncoderStart returns when a live encoder that lists first was in the middle of its first segment.
// It assumes numbers from 0, unless first is shorter than the previous listing of previousCount entries.
func estimateEncoderStart(first *listing, previousCount int) time.Time {
	var durations []time.Duration
	var listedDuration time.Duration
	for _, listed := range first.entries {
		durations, listedDuration = append(durations, listed.duration), listedDuration+listed.duration
	}
	slices.Sort(durations)
	median := durations[(len(durations)-1)/2]
	earlierCount := min(first.getFirstNumber(), 1<<24) // The bound prevents an overflow.
	if len(first.entries)+1 < previousCount {          // A window of fixed duration varies by one entry.
		earlierCount = 0
	}
	return first.receivedAt.Add(median/2 - listedDuration - time.Duration(earlierCount)*median)
}

// verifyRestoredFiles applies first, the first listing of owner, to the restored files.
func (s *Stream) verifyRestoredFiles(owner *source, first *listing) {
	owner.encoderStartedAt, owner.hasMissedStart = estimateEncoderStart(first, s.restoredListedCounts[owner.path]), len(first.entries) > 1
	if s.wasIdle && owner.hasMissedStart {
		owner.encoderStartedAt = time.Time{} // The encoder was paused.
	}
	s.isUnverified = false
	s.discardOutdatedFiles(owner)
}

// discardOutdatedFiles removes the restored files that are older than the encoder process of owner. Keys stay
// if the publisher saw that process start, because another program may have pushed them, once.
func (s *Stream) discardOutdatedFiles(owner *source) {
	_, isKnown := s.restoredListedCounts[owner.path]
	for path, stored := range s.files.files {
		if stored.knownAt.IsZero() || stored.knownAt.After(owner.encoderStartedAt) {
			continue
		}
		// A new source speaks only for the files that it names, so that a stray playlist cannot remove others.
		if slices.ContainsFunc(owner.getCurrentRun().entries, func(listed *entry) bool {
			return listed.initPath == path || owner.hasMissedStart && (isKnown || listed.usesKey(path))
		}) {
			s.files.remove(path)
			s.files.revision++
		}
	}
}

// needsHeads reports whether the heads of a grant could supply a resource that the stream lacks.
func (s *Stream) needsHeads(now time.Time) bool {
	return s.awaitsHeads && s.lacksResource && now.Sub(s.firstListedAt) < headsTimeout
}

// adoptHeads updates the restored files from the records that an earlier process of this publisher sealed.
// They are newer than the snapshot if the data directory is old.
func (s *Stream) adoptHeads(grant Grant, now time.Time) {
	s.awaitsHeads = false
	for _, name := range slices.Sorted(maps.Keys(grant.Heads)) {
		// A gap repeats the resources of an earlier record.
		head := grant.Heads[name]
		if head.Kind != segment.KindMedia || head.Epoch.GetPublisherID() != grant.Epoch.GetPublisherID() || !head.IngestedAt.After(s.restoredObservedAt) {
			continue
		}
		for _, resource := range head.Resources() {
			s.adoptResource(resource, head.IngestedAt, now)
		}
		if !s.multivariantKnownAt.IsZero() && head.IngestedAt.After(s.multivariantKnownAt) {
			s.multivariantKnownAt = head.IngestedAt
			if s.uploaded == nil || !reflect.DeepEqual(s.uploaded.describe(s.names), head.Multivariant) {
				s.uploaded, s.adopted, s.multivariant = nil, head.Multivariant, nil
				s.files.revision++
			}
		}
	}
	for _, owner := range s.sources {
		if owner.getCurrentRun() != nil {
			s.discardOutdatedFiles(owner)
		}
	}
	s.pairEntries(now)
}

// adoptResource stores adopted, which was current at knownAt, unless the stream holds a newer file under its path.
func (s *Stream) adoptResource(adopted *segment.Resource, knownAt, now time.Time) {
	previous := s.files.files[adopted.Path]
	if previous != nil && (previous.knownAt.IsZero() || previous.knownAt.After(knownAt)) {
		return
	}
	s.files.restore(adopted.Path, adopted.Data, knownAt, now)
	s.files.revision++
	if previous == nil || bytes.Equal(previous.data, adopted.Data) {
		return
	}
	for _, owner := range s.sources {
		for ready := range owner.iterateReady() {
			paired := segment.Record{Init: ready.resources.init, InitKeys: ready.resources.initKeys, Keys: ready.resources.keys}
			for _, resource := range paired.Resources() {
				if resource.Path == adopted.Path {
					resource.Data = adopted.Data
				}
			}
		}
	}
}

// reportMissedMultivariant reports a multivariant playlist that newest has and that a publisher with an empty
// data directory cannot synthesise.
func (s *Stream) reportMissedMultivariant(newest *segment.Record) {
	if s.uploaded != nil || s.adopted != nil || newest.Multivariant == nil ||
		!slices.ContainsFunc(s.listSources(), func(owner *source) bool { return owner.hasMissedStart }) {
		return
	}
	if slices.ContainsFunc(newest.Multivariant.Entries, func(listed segment.MultivariantEntry) bool {
		return strings.Contains(listed.Attributes, "CODECS=") || strings.Contains(listed.Attributes, "AUDIO=")
	}) {
		s.reportProblem("the encoder started before the publisher, which has no multivariant playlist and synthesises one; restart the encoder")
	}
}

// reportOutdatedMultivariant reports, once, a restored multivariant playlist that is older than the encoder
// process. It stays in use, because a synthesised one would lose the groups and the codecs.
func (s *Stream) reportOutdatedMultivariant(now time.Time) {
	if s.multivariantKnownAt.IsZero() || now.Sub(s.firstListedAt) < headsTimeout {
		return
	}
	for _, owner := range s.sources {
		if owner.encoderStartedAt.After(s.multivariantKnownAt) {
			s.multivariantKnownAt = time.Time{}
			s.reportProblem("the stored multivariant playlist is from an earlier encoder process; restart the encoder if its variants changed")
			return
		}
	}
}
