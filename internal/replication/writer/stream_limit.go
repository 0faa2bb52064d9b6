package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

// streamLimitDuration is how long a refusal applies without a further answer. It exceeds the interval between two segments.
const streamLimitDuration = time.Minute

// ErrStreamLimit means that an origin has no room for the stream.
var ErrStreamLimit = errors.New("the stream cannot be published")

// observeStreamLimit applies the answer to a claim. For an active writer, only the answers to its uploads count.
func (w *Writer) observeStreamLimit(response *replication.ClaimResponse, now time.Time) {
	switch {
	case w.IsActive():
	case response.IsAtStreamLimit:
		w.refuseStream(response.Refusal, now)
	default:
		w.streamLimitError = nil
	}
}

// observeUploadLimit applies the answer to an upload of a spooled rendition. The refused segments stay in the spool.
func (w *Writer) observeUploadLimit(renditionName string, response *replication.UploadResponse, now time.Time) {
	rendition := w.renditions[renditionName]
	switch {
	case response.Outcome == replication.OutcomeStored:
		w.streamLimitError, rendition.isLimitReported = nil, false
	case response.LimitRefusal == "" || w.mayPublishRendition(renditionName):
	case response.IsAtStreamLimit:
		w.refuseStream(response.LimitRefusal, now)
	case !rendition.isLimitReported && w.options.ReportLoss != nil:
		rendition.isLimitReported = true
		w.options.ReportLoss(fmt.Sprintf("rendition %s cannot be published: %s", renditionName, response.LimitRefusal))
	}
}

// mayPublishRendition reports whether some origin holds the rendition, or answers and has not refused it for a limit.
func (w *Writer) mayPublishRendition(name string) bool {
	return slices.ContainsFunc(w.origins, func(origin *originView) bool {
		queue := origin.queues[name]
		return len(origin.inventory.Renditions[name].Entries) > 0 || origin.isTimely() && (queue == nil || !queue.isAtLimit)
	})
}

// refuseStream makes CheckStreamLimit fail, and reports refusal unless an earlier one still applies.
func (w *Writer) refuseStream(refusal string, now time.Time) {
	wasRefused := w.isStreamRefused(now)
	w.streamLimitError, w.streamLimitAt = fmt.Errorf("%w: %s", ErrStreamLimit, refusal), now
	if !wasRefused && w.options.ReportLoss != nil {
		w.options.ReportLoss(w.streamLimitError.Error())
	}
}

func (w *Writer) isStreamRefused(now time.Time) bool {
	return w.streamLimitError != nil && now.Sub(w.streamLimitAt) < streamLimitDuration
}

// CheckStreamLimit returns an error that wraps ErrStreamLimit if the encoder's media must be refused. That media
// counts as demand, so the claims continue until an origin has room.
func (w *Writer) CheckStreamLimit(now time.Time) error {
	if !w.isStreamRefused(now) {
		return nil
	}
	w.RecordDemand(now)
	return w.streamLimitError
}
