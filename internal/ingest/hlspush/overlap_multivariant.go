package hlspush

import (
	"cmp"
	"slices"
	"time"
)

// unassignedMultivariant is an uploaded multivariant playlist whose encoder process may not have listed a segment yet.
type unassignedMultivariant struct {
	uploaded   *uploadedMultivariant
	receivedAt time.Time
	// isReverted is true if the running process has uploaded its own again since.
	isReverted bool
}

// replaceMultivariant applies received, which shares a media playlist with Adapter.uploaded, unless a rejected process has resent it.
func (a *Adapter) replaceMultivariant(received *uploadedMultivariant, now time.Time) {
	isResent := false
	for _, owner := range a.sources {
		if rejected := a.findRejectedHistory(owner, now); rejected != nil && rejected.process.multivariant.equals(received) && a.uploaded != nil {
			return
		}
		isResent = isResent || owner.getHistory() != nil && owner.getHistory().process.multivariant.equals(received)
	}
	a.setUploadedMultivariant(received)
	if pending := a.unassigned.uploaded; isResent && pending != nil && !pending.equals(received) {
		a.unassigned.isReverted = true
	} else {
		a.unassigned = unassignedMultivariant{uploaded: received, receivedAt: now}
	}
}

// selectProcessMultivariant assigns the last multivariant playlist to the encoder process that uploaded it, and applies the
// one of the process that took a source last.
func (a *Adapter) selectProcessMultivariant(sources []*source, now time.Time) {
	pending := a.unassigned
	isSettled := now.Sub(pending.receivedAt) > a.getOverlapTimeout()
	var newest *history
	for _, owner := range sources {
		current := owner.getHistory()
		if current == nil {
			continue
		}
		if pending.uploaded.lists(owner.path) {
			if uploader := owner.findUploader(pending.uploaded, pending.receivedAt.Add(-a.getOverlapTimeout())); uploader != nil || isSettled && !pending.isReverted {
				cmp.Or(uploader, current.process).multivariant = pending.uploaded
			}
		}
		if a.uploaded.lists(owner.path) && a.isLive(owner, now) && (newest == nil || current.startedAt.After(newest.startedAt)) {
			newest = current
		}
	}
	if newest != nil {
		if own := newest.process.multivariant; own != nil && own != a.uploaded && (newest.process.hasReturned || newest.run.followsEnd || own == pending.uploaded) {
			a.setUploadedMultivariant(own)
		}
	}
	if isSettled {
		a.unassigned = unassignedMultivariant{}
	}
}

// findUploader returns the newest process of s that began after cutoff, or else the newest that already has uploaded, or nil.
func (s *source) findUploader(uploaded *uploadedMultivariant, cutoff time.Time) (found *process) {
	var newest *process
	for _, candidate := range append(slices.Clip(s.superseded), s.getHistory()) {
		if newest == nil || candidate.process.first.startedAt.After(newest.first.startedAt) {
			newest = candidate.process
		}
		if candidate.process.multivariant.equals(uploaded) && (candidate == s.getHistory() || candidate.getLastEntry().listedAt.After(cutoff)) {
			found = candidate.process
		}
	}
	if isNew := !newest.isContinuation && newest.first.startedAt.After(cutoff); isNew && (found == nil || newest.multivariant == nil || found == newest) {
		return newest
	}
	return found
}

// isOnlyInRejectedLadder reports whether the media playlist path is missing from Adapter.uploaded, and belongs to a
// process whose uploads to another source are rejected.
func (a *Adapter) isOnlyInRejectedLadder(path string, now time.Time) bool {
	return !a.uploaded.lists(path) && slices.ContainsFunc(a.uploaded.listPaths(), func(sharedPath string) bool {
		rejected := a.findRejectedHistory(cmp.Or(a.sources[sharedPath], &source{}), now)
		return rejected != nil && rejected.process.multivariant.lists(path)
	})
}
