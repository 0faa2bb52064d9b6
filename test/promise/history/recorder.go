package history

import (
	"slices"
	"sync"
	"time"
)

// Recorder builds a History from concurrent observers.
type Recorder struct {
	startedAt time.Time

	mu      sync.Mutex
	history History
	// exchangeBlocks holds History.Exchanges. Growing one slice would pause the encoders and viewers for up to a second.
	exchangeBlocks [][]Exchange
}

// NewRecorder starts the clock of a history whose fixed fields are in initial.
func NewRecorder(initial History) *Recorder {
	initial.StartedAt = time.Now()
	return &Recorder{startedAt: initial.StartedAt, history: initial}
}

// Now returns the current offset from the start of the history.
func (r *Recorder) Now() time.Duration { return time.Since(r.startedAt) }

// ToTime converts an offset to wall-clock time.
func (r *Recorder) ToTime(offset time.Duration) time.Time { return r.startedAt.Add(offset) }

// Update calls change with exclusive access to the history, apart from its Exchanges.
func (r *Recorder) Update(change func(*History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.history)
}

// AddExchange appends exchange to the history.
func (r *Recorder) AddExchange(exchange Exchange) {
	const blockLength = 1024
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.exchangeBlocks) == 0 || len(r.exchangeBlocks[len(r.exchangeBlocks)-1]) == blockLength {
		r.exchangeBlocks = append(r.exchangeBlocks, make([]Exchange, 0, blockLength))
	}
	block := &r.exchangeBlocks[len(r.exchangeBlocks)-1]
	*block = append(*block, exchange)
}

// AddFault appends fault to the history.
func (r *Recorder) AddFault(fault Fault) {
	r.Update(func(h *History) { h.Faults = append(h.Faults, fault) })
}

// AddIncident records that process failed now, as message describes.
func (r *Recorder) AddIncident(process, message string) {
	r.Update(func(h *History) { h.Incidents = append(h.Incidents, Incident{r.Now(), process, message}) })
}

// Snapshot returns the history so far. Later observations do not change it.
func (r *Recorder) Snapshot() *History {
	r.mu.Lock()
	defer r.mu.Unlock()
	snapshot := r.history
	snapshot.Exchanges = slices.Concat(r.exchangeBlocks...)
	return &snapshot
}
