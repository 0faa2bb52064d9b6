package audiencesync

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"github.com/segrelay/segrelay/internal/audience"
)

// revocationFile keeps a node's revocations. On an origin it also keeps, across restarts, whether they may lack rules
// of a lost disk. It is safe for concurrent use.
type revocationFile struct {
	// marker exists while rules holds some revocations and mayHaveLostRules is true. Its content has no meaning.
	rules, marker *stateFile

	// mayHaveLostRules is true from an origin's start without rules, as with an empty disk, until no replica has one that it lacks.
	mayHaveLostRules atomic.Bool

	// mu guards hasMarker.
	mu        sync.Mutex
	hasMarker bool
}

// openRevocationFile merges the saved rules into revocations.
func (s *Service) openRevocationFile(revocations *audience.RuleSet, isOrigin bool) *revocationFile {
	f := &revocationFile{
		rules:  s.newStateFile("revocations.json", func() any { return revocations.List() }),
		marker: s.newStateFile("revocations-incomplete.json", func() any { return true }),
	}
	var saved audience.Rules
	f.rules.load(&saved)
	revocations.Merge(saved)
	_, err := os.Stat(f.marker.path)
	f.hasMarker = err == nil
	f.mayHaveLostRules.Store(isOrigin && (f.hasMarker || len(saved) == 0))
	return f
}

// save orders its writes so that no crash leaves incomplete rules without the marker.
func (f *revocationFile) save() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	isIncomplete := f.mayHaveLostRules.Load()
	if isIncomplete && !f.hasMarker {
		if err := f.marker.save(); err != nil {
			return err
		}
		f.hasMarker = true
	}
	if err := f.rules.save(); err != nil || isIncomplete || !f.hasMarker {
		return err
	}
	err := os.Remove(f.marker.path) // A marker that remains only repeats the check at the next start.
	f.hasMarker = err != nil && !errors.Is(err, fs.ErrNotExist)
	return nil
}
