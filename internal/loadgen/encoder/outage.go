package encoder

import (
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// outageLog records an Encoder's pauses.
type outageLog struct {
	mu       sync.Mutex
	isPaused bool
	outages  []report.Interval
}

// Pause suspends the uploads. The numbering and the media time continue after Resume.
func (l *outageLog) Pause() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isPaused {
		l.isPaused, l.outages = true, append(l.outages, report.Interval{Start: time.Now()})
	}
}

// Resume ends a Pause at the next segment boundary.
func (l *outageLog) Resume() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isPaused {
		l.isPaused = false
		l.extendOutage()
	}
}

// ListOutages returns the interval from each Pause until media resumed, or until now.
func (l *outageLog) ListOutages() []report.Interval {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isPaused {
		l.extendOutage()
	}
	return slices.Clone(l.outages)
}

// checkPause reports whether an upload that is due must wait. wasPaused is the result of the stream's previous call.
func (l *outageLog) checkPause(wasPaused bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if wasPaused {
		l.extendOutage()
	}
	return l.isPaused
}

// extendOutage makes the latest outage last until now. The caller holds l.mu.
func (l *outageLog) extendOutage() { l.outages[len(l.outages)-1].End = time.Now() }
