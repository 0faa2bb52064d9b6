package hlspush

import (
	"slices"
	"time"
)

// A restarted publisher holds only the files of the encoder that it was publishing, and may hear the other one first.

// StandbySnapshot describes a second encoder whose segments were not published.
type StandbySnapshot struct {
	// Numbers maps the media playlist paths that both encoders upload to the newest number of the second.
	Numbers          map[string]uint64 `json:"numbers,omitempty"`
	MultivariantPath string            `json:"multivariant_path,omitempty"`
	MultivariantText string            `json:"multivariant_text,omitempty"`
	// ContestedPaths lists the keys of Snapshot.Resources under which it has uploaded other bytes.
	ContestedPaths []string `json:"contested_paths,omitempty"`
}

func (a *Adapter) takeStandbySnapshot() (saved StandbySnapshot) {
	var multivariant *uploadedMultivariant
	if a.standby != nil && (a.standby.isReported || a.standby.replacedAt.IsZero()) {
		multivariant = a.standby.uploaded
	}
	for _, owner := range a.listSources() {
		if rejected := a.findRejectedHistory(owner, a.listedAt); rejected != nil {
			if saved.Numbers == nil {
				saved.Numbers = map[string]uint64{}
			}
			saved.Numbers[owner.path], multivariant = rejected.getLastNumber(), rejected.process.multivariant
		}
	}
	if multivariant != nil {
		saved.MultivariantPath, saved.MultivariantText = multivariant.path, multivariant.text
	}
	for path, stored := range a.files.files {
		if stored.isContested {
			saved.ContestedPaths = append(saved.ContestedPaths, path)
		}
	}
	slices.Sort(saved.ContestedPaths)
	return saved
}

// identifyRestoredProcess compares the process of started, its first history, with the two encoders of the restored
// snapshot. It reports whether the numbers are those of the encoder that was published, which they may be for both.
func (a *Adapter) identifyRestoredProcess(started *history) (mayBePublished bool) {
	own, listed := started.process, started.firstListing
	if own.first != started || len(listed.entries) < 2 || started.startedAt.Sub(a.firstListedAt) > maxSegmentDuration {
		return false
	}
	standbyNumber, isShared := a.restored.Standby.Numbers[started.path]
	canHaveReached := func(savedNumber uint64) bool {
		elapsed := listed.receivedAt.Sub(a.restored.ObservedAt) + 2*max(listed.targetDuration, time.Second)
		return isShared && listed.getLastNumber() >= savedNumber && started.measureInterval(savedNumber, listed.getLastNumber()) <= elapsed
	}
	own.mayBeStandby = canHaveReached(standbyNumber) || !isShared && a.restoredStandby.lists(started.path)
	mayBePublished = canHaveReached(a.restored.Anchors[started.path].Number)
	if own.hasReturned = mayBePublished && !own.mayBeStandby; mayBePublished || own.mayBeStandby {
		own.startedAt, own.isContinuation = a.restored.ObservedAt, true
	}
	if own.hasReturned {
		own.multivariant = a.restoredUploaded
	} else if own.mayBeStandby && !mayBePublished {
		own.multivariant = a.restoredStandby
	}
	return mayBePublished
}

// separateRestoredEncoders applies received if owner had two encoders before the restart of the publisher, and received
// is not from the one that has its history. It reports whether it did. The numbers of the other encoder would look like
// lost or delayed uploads.
func (a *Adapter) separateRestoredEncoders(owner *source, received *listing) bool {
	_, isShared := a.restored.Standby.Numbers[owner.path]
	if !isShared || len(received.entries) == 0 || received.receivedAt.Sub(a.firstListedAt) > 2*max(received.targetDuration, time.Second) {
		return false
	}
	current := owner.getHistory()
	if current != nil && (len(owner.superseded) > 0 || current.measureLead(received).Abs() < current.getLastEntry().duration*3/2) {
		return false
	}
	other := owner.newHistory(received)
	mayBePublished := a.identifyRestoredProcess(other)
	switch {
	case other.process.mayBeStandby && (current == nil && !mayBePublished || current != nil && current.process.hasReturned):
		other.run, other.isClosed, owner.superseded = &run{}, true, []*history{other}
		owner.rejectListing(other, received, &a.files)
	case current != nil:
		owner.startHistory(received)
	default:
		return false
	}
	return true
}
