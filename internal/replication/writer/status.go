package writer

import (
	"fmt"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// The values of StreamStatus.Role.
const (
	RoleActive  = "active"
	RoleStandby = "standby"
)

// StreamStatus reports a Writer's role and how far each rendition in its spool has come.
type StreamStatus struct {
	Role string `json:"role"`
	// Epoch is the highest that the publisher knows.
	Epoch         segment.Epoch              `json:"epoch"`
	StandbyReason string                     `json:"standby_reason,omitempty"`
	Renditions    map[string]RenditionStatus `json:"renditions"`
}

// RenditionStatus holds MSNs, each of which is nil before the first.
type RenditionStatus struct {
	// SealedMSN is the newest that this publisher numbered.
	SealedMSN *uint64 `json:"sealed_msn"`
	// PublishedMSN is the newest that reached an origin.
	PublishedMSN *uint64 `json:"published_msn"`
	// SavedMSN is the newest up to which the whole window is fsynced on two origins. It keeps its value
	// while fewer than two origins answer, and falls if an origin returns without its data.
	SavedMSN *uint64 `json:"saved_msn"`
}

// BuildStatus returns the writer's status.
func (w *Writer) BuildStatus() StreamStatus {
	status := StreamStatus{Role: RoleActive, Epoch: w.progress.Epoch, Renditions: map[string]RenditionStatus{}}
	if !w.IsActive() {
		status.Role, status.StandbyReason = RoleStandby, w.standbyReason
		if w.isGranted && w.standbyReason == "" {
			status.StandbyReason = fmt.Sprintf("epoch %s replaced this publisher's epoch %s", w.progress.Epoch, w.epoch)
		}
	}
	for name, rendition := range w.renditions {
		sealedMSN := rendition.segments.GetNewest().MSN
		status.Renditions[name] = RenditionStatus{SealedMSN: &sealedMSN, PublishedMSN: rendition.publishedMSN, SavedMSN: rendition.savedMSN}
	}
	return status
}

// updateStatus derives the published and saved MSNs from the inventories of the reachable origins. A
// fenced writer keeps its last values, because the origins' newer records are not its own.
func (w *Writer) updateStatus() {
	if w.isFenced() {
		return
	}
	for name, rendition := range w.renditions {
		inventories := make([]replication.RenditionInventory, 0, replication.SavedCopyCount)
		for _, origin := range w.origins {
			if origin.isReachable {
				inventories = append(inventories, origin.inventory.Renditions[name])
			}
		}
		for spooled := range rendition.segments.IterateCurrent() {
			if rendition.isPublished(spooled) {
				continue
			}
			for _, inventory := range inventories {
				if _, isHeld := inventory.Find(replication.DescribeSegment(spooled)); isHeld {
					rendition.markPublished(spooled.MSN)
				}
			}
		}
		if len(inventories) >= replication.SavedCopyCount {
			rendition.savedMSN = findSavedMSN(rendition.segments, inventories, uint64(w.options.ListedSegments))
		}
		if rendition.savedMSN != nil {
			rendition.markPublished(*rendition.savedMSN) // After a takeover, it may be the previous writer's record.
		}
	}
}

func (s *spooledRendition) markPublished(msn uint64) {
	if s.publishedMSN == nil || msn > *s.publishedMSN {
		s.publishedMSN = &msn
	}
}

// findSavedMSN returns the highest MSN, up to the spool's newest, that ends windowLength MSNs in which
// every known record is durable in SavedCopyCount inventories. The window may include records of an
// earlier writer, which only the inventories know. A superseded record counts if an origin holds it, because nodes may list it.
func findSavedMSN(spool replication.History, inventories []replication.RenditionInventory, windowLength uint64) *uint64 {
	// The spool and the inventories are sorted, so one pass merges them.
	remaining := make([][]replication.Entry, 0, replication.SavedCopyCount)
	for _, inventory := range inventories {
		remaining = append(remaining, inventory.ListAllEntries())
	}
	// savedEnd is one above the result so far, or 0. previousEnd is its value before the present MSN.
	var savedEnd, previousEnd, firstEligibleMSN uint64
	var highestEpoch segment.Epoch
	sealedMSN := spool.GetNewest().MSN
	for {
		next := replication.Entry{MSN: sealedMSN + 1}
		if len(spool) > 0 {
			next = replication.DescribeSegment(spool[0])
		}
		for _, entries := range remaining {
			if len(entries) == 0 || entries[0].FileName == next.FileName {
				continue
			}
			if entries[0].MSN < next.MSN || entries[0].MSN == next.MSN && entries[0].Epoch.Compare(next.Epoch) > 0 {
				next = entries[0]
			}
		}
		if next.MSN > sealedMSN {
			break
		}
		if len(spool) > 0 && spool[0].FileName() == next.FileName {
			spool = spool[1:]
		}
		copyCount, isHeld := 0, false
		for index, entries := range remaining {
			if len(entries) > 0 && entries[0].FileName == next.FileName {
				if remaining[index], isHeld = entries[1:], true; entries[0].IsDurable {
					copyCount++
				}
			}
		}
		isCurrent := next.Epoch.Compare(highestEpoch) >= 0
		if isCurrent {
			highestEpoch = next.Epoch
		}
		switch {
		case copyCount < replication.SavedCopyCount && (isCurrent || isHeld):
			if firstEligibleMSN = next.MSN + windowLength; savedEnd > next.MSN {
				savedEnd = previousEnd
			}
		case isCurrent && next.MSN >= firstEligibleMSN:
			savedEnd, previousEnd = next.MSN+1, savedEnd
		}
	}
	if savedEnd == 0 {
		return nil
	}
	return new(savedEnd - 1)
}

func (s *spooledRendition) isPublished(spooled *segment.Segment) bool {
	return s.publishedMSN != nil && spooled.MSN <= *s.publishedMSN
}

// HasUnpublishedSegment reports whether the writer is active, and no origin is known to hold some rendition's newest segment.
func (w *Writer) HasUnpublishedSegment() bool {
	for _, rendition := range w.renditions {
		if newest := rendition.segments.GetNewest(); newest.Epoch == w.epoch && !rendition.isPublished(newest) {
			return w.IsActive()
		}
	}
	return false
}
