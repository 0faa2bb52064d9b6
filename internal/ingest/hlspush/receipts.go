package hlspush

import (
	"slices"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// ListReceipts returns the uploads that the adapter has neither appended nor reported, except those that a snapshot keeps.
func (a *Adapter) ListReceipts() (receipts []sequencer.Receipt) {
	for path, stored := range a.files.files {
		if !stored.isResource && !stored.needsNoReport {
			receipts = append(receipts, sequencer.Receipt{Label: "upload " + path, IngestedAt: stored.startedAt})
		}
	}
	for _, owner := range a.sources {
		for ready := range owner.iterateReady() {
			receipts = append(receipts, sequencer.Receipt{Label: "segment " + ready.getPath(), IngestedAt: ready.uploadedAt})
		}
	}
	return receipts
}

// ObserveCrash records that the previous process of the publisher ended without Drain.
func (a *Adapter) ObserveCrash() { a.followsCrash = true }

// HasLostEncoder reports whether the restored snapshot had an encoder, and no playlist since has shown that it ran on.
func (a *Adapter) HasLostEncoder() bool {
	return len(a.restored.Names) > 0 && !slices.ContainsFunc(a.listSources(), func(owner *source) bool { return owner.hasMissedStart })
}

// recordOwnHeads keeps the heads of grant, the first, that an earlier process of this publisher numbered from an HLS encoder.
func (a *Adapter) recordOwnHeads(grant sequencer.Grant) {
	a.ownHeads = map[string]segment.Record{}
	for name, head := range grant.Heads {
		if head.Kind != segment.KindEnd && head.Source != (segment.Source{}) && head.GetMediaEpoch().GetPublisherID() == grant.Epoch.GetPublisherID() {
			a.ownHeads[name] = head
		}
	}
}

// reportMissedSegments reports, once for each rendition, what a running encoder has numbered between the previous process's
// head and this one's first segment. That process may have acknowledged it without a receipt that survived.
func (a *Adapter) reportMissedSegments(owner *source) {
	name := a.names[owner.path]
	head, isOwn := a.ownHeads[name]
	if !isOwn || owner.firstAppended == nil {
		return
	}
	delete(a.ownHeads, name)
	current, firstNumber, endNumber := owner.getHistory(), head.Source.Number+1, owner.firstAppended.number
	if !a.followsCrash || !owner.hasMissedStart || firstNumber > endNumber {
		return
	}
	if firstNumber < endNumber {
		a.reportUnverifiedFiles(owner)
	}
	const reason = "the publisher was down, or crashed after it had received them"
	if listed := current.findEntry(head.Source.Number); listed != nil && len(head.Parts) > 0 && listed.duration > head.Duration+maxFrameDuration {
		a.output.ReportProblem("the parts of segment %s from number %d on were not published: %s", listed.getPath(), len(head.Parts), reason)
	}
	if last := current.findEntry(endNumber - 1); last != nil && firstNumber < endNumber {
		a.output.ReportProblem("segments %d to %d of %s, up to %s, were not published: %s", firstNumber, endNumber-1, owner.path, last.getPath(), reason)
	} else if firstNumber < endNumber {
		a.output.ReportProblem("segments %d to %d of %s were not published: %s", firstNumber, endNumber-1, owner.path, reason)
	}
}
