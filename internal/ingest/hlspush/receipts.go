package hlspush

import "github.com/segrelay/segrelay/internal/publisher/sequencer"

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
