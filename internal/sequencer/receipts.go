package sequencer

import "time"

// Receipt identifies accepted media without its bytes. The fields are those of Media.
type Receipt struct {
	Label      string    `json:"label"`
	IngestedAt time.Time `json:"ingested_at"`
}

// ListReceipts returns the whole segments whose loss would need a report: the queued ones, and those that listHeld
// returns for an adapter. A standby's do not.
func (s *Sequencer) ListReceipts(listHeld func() []Receipt) (receipts []Receipt) {
	if s.isWriter {
		receipts = listHeld()
	}
	for _, current := range s.tracks {
		for _, queued := range current.queue {
			if !queued.IsAbsent && !queued.isPart() && (s.isWriter || queued.needsReport) {
				receipts = append(receipts, Receipt{queued.Label, queued.IngestedAt})
			}
		}
	}
	return receipts
}

// GetReceipt returns the receipt of the media of d.
func (d *Draft) GetReceipt() Receipt { return Receipt{d.Label, d.Record.IngestedAt} }
