package writer

import (
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// OriginState is what a publisher knows of a stream without a claim, which would fence the writer.
type OriginState struct {
	// IsReachable is true while an origin answers. The other fields keep the last answers.
	IsReachable bool
	// NewestMSNs holds the highest MSN of each rendition that any origin holds.
	NewestMSNs map[string]uint64
	// NewestEpoch is the highest with a record on an origin or in the spool. IsOwnEpoch is true if it belongs to any
	// process of this publisher.
	NewestEpoch segment.Epoch
	IsOwnEpoch  bool
	// HasOtherEncoder is true while another publisher's encoder supplies the stream. The Writer's owner sets it.
	HasOtherEncoder bool
	// IsOpen is true if another publisher wrote last and has not ended the stream. IsWriterLost is true if every origin
	// answers, and lacks that publisher's reports. The Writer's owner sets both.
	IsOpen, IsWriterLost bool
	// HasWriterEnded is true if an origin knows that the last writer's encoder has ended. The Writer's owner sets it.
	HasWriterEnded bool
}

// WatchOrigins returns the state of the origins, and postpones the time at which ExpireSpool finds the stream idle.
func (w *Writer) WatchOrigins(now time.Time) OriginState {
	w.postponeExpiry(now)
	state := OriginState{NewestMSNs: map[string]uint64{}, NewestEpoch: w.getSpoolEpoch()}
	for _, origin := range w.origins {
		state.IsReachable = state.IsReachable || origin.isReachable
		for name, rendition := range origin.inventory.Renditions {
			if len(rendition.Entries) == 0 {
				continue
			}
			newest := rendition.Entries[len(rendition.Entries)-1]
			if state.NewestMSNs[name] = max(state.NewestMSNs[name], newest.MSN); newest.Epoch.Compare(state.NewestEpoch) > 0 {
				state.NewestEpoch = newest.Epoch
			}
		}
	}
	state.IsOwnEpoch = state.NewestEpoch.GetPublisherID() == segment.Epoch{Publisher: w.options.Publisher}.GetPublisherID()
	return state
}

// postponeExpiry makes the stream count as used at now, without starting a claim.
func (w *Writer) postponeExpiry(now time.Time) {
	if w.demandUntil.Before(now) {
		w.demandUntil = now
	}
}
