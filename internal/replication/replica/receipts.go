package replica

import (
	"cmp"
	"maps"
	"slices"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// maxReceiptCount bounds the publishers in a receiptTable.
const maxReceiptCount = 8

// receiptTable holds, by segment.Epoch.GetPublisherID, the newest records that an origin has stored of that publisher. It outlives
// the records, so that a restarted publisher can tell whether the segments in its spool were published.
type receiptTable map[string]*replication.Position

// addReceipt raises the position of publisherID. A full table gives up the lowest position.
func (t receiptTable) addReceipt(publisherID string, stored *replication.Position) {
	if stored == nil {
		return
	}
	if t[publisherID] = replication.MergePositions(t[publisherID], stored); len(t) > maxReceiptCount {
		delete(t, slices.MinFunc(slices.Sorted(maps.Keys(t)), func(a, b string) int { return cmp.Compare(t[a].MSN, t[b].MSN) }))
	}
}

// getPublishedMSNs returns the replication.ClaimResponse.PublishedMSNs of a grant of epoch.
func (t receiptTable) getPublishedMSNs(epoch segment.Epoch) map[string]uint64 {
	if stored := t[epoch.GetPublisherID()]; stored != nil {
		return stored.MSNs
	}
	return nil
}
