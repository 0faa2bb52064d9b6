package writer

import (
	"errors"
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

// streamLimitDuration is how long a refusal applies without a further answer. It exceeds the interval between two segments.
const streamLimitDuration = time.Minute

// ErrStreamLimit means that an origin has no room for the stream.
var ErrStreamLimit = errors.New("the stream cannot be published")

func (w *Writer) observeStreamLimit(response *replication.ClaimResponse, now time.Time) {
	wasRefused := w.streamLimitError != nil
	if w.streamLimitError = nil; !response.IsAtStreamLimit || w.IsActive() {
		return
	}
	w.streamLimitError, w.streamLimitAt = fmt.Errorf("%w: %s", ErrStreamLimit, response.Refusal), now
	if !wasRefused && w.options.ReportLoss != nil {
		w.options.ReportLoss(w.streamLimitError.Error())
	}
}

// CheckStreamLimit returns an error that wraps ErrStreamLimit if the encoder's media must be refused. That media
// counts as demand, so the claims continue until an origin has room.
func (w *Writer) CheckStreamLimit(now time.Time) error {
	if w.streamLimitError == nil || w.IsActive() || now.Sub(w.streamLimitAt) >= streamLimitDuration {
		return nil
	}
	w.RecordDemand(now)
	return w.streamLimitError
}
