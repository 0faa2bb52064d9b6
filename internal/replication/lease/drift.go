package lease

import (
	"slices"
	"time"
)

// A source that is slower than real time by less than clockTolerance has its deficit cancelled, but still empties the
// viewers' buffers. Its slowdown shows only over minutes.
const (
	// A block is historyLength segments. The slowdown is the median of minDriftBlocks to maxDriftBlocks, which ignores lost segments and pauses.
	minDriftBlocks = 10
	maxDriftBlocks = 30
	// minSlowdown is five times the error of an ordinary clock.
	minSlowdown = 0.0005
	// maxDriftPeriods is the lateness at which a source that is slower still reaches maxDeficitPeriods.
	maxDriftPeriods = maxDeficitPeriods - 1
	// A claimant must have less than maxClaimantSlowdownRatio of the writer's slowdown, so that a common source causes no takeover.
	maxClaimantSlowdownRatio = 0.25
)

// driftMeter measures the slowdown of one rendition. Lateness is the elapsed time less the media time since the first arrival.
type driftMeter struct {
	arrivalCount  int
	mediaEnd      time.Time
	blockDuration time.Duration
	// minLateness is the least of the present block, and previousMinLateness that of the one before. Minima exclude jitter.
	minLateness, previousMinLateness time.Duration
	blockSlowdowns                   []float64
	// slowdown is the growth of the lateness per media time. drift is that growth since slowdown last was below minSlowdown.
	slowdown float64
	drift    time.Duration
}

func (m *driftMeter) isKnown() bool { return len(m.blockSlowdowns) >= minDriftBlocks }

func (m *driftMeter) addArrival(arrived arrival) {
	if m.mediaEnd = m.mediaEnd.Add(arrived.duration); m.arrivalCount == 0 {
		m.mediaEnd = arrived.at
	}
	if lateness := arrived.at.Sub(m.mediaEnd); m.arrivalCount%historyLength == 0 || lateness < m.minLateness {
		m.minLateness = lateness
	}
	m.blockDuration += arrived.duration
	if m.arrivalCount++; m.arrivalCount%historyLength != 0 {
		return
	}
	if m.arrivalCount > historyLength && m.blockDuration > 0 {
		kept := m.blockSlowdowns[max(0, len(m.blockSlowdowns)+1-maxDriftBlocks):]
		m.blockSlowdowns = append(kept, float64(m.minLateness-m.previousMinLateness)/float64(m.blockDuration))
		m.slowdown = slices.Sorted(slices.Values(m.blockSlowdowns))[(len(m.blockSlowdowns)-1)/2]
		if m.drift += time.Duration(min(m.slowdown, clockTolerance) * float64(m.blockDuration)); m.slowdown < minSlowdown {
			m.drift = 0
		}
	}
	m.previousMinLateness, m.blockDuration = m.minLateness, 0
}

// getPace returns Deficit.Pace.
func (l *Lease) getPace() (pace float64) {
	for _, rendition := range l.meters {
		if !rendition.drift.isKnown() {
			return 0
		}
		pace = max(pace, 1+rendition.drift.slowdown)
	}
	return pace
}

// hasDriftedBehind reports whether a rendition has lost maxDriftPeriods by a slowdown that claimant does not have.
func (l *Lease) hasDriftedBehind(claimant Deficit) bool {
	for _, rendition := range l.meters {
		if claimant.Pace > 0 && rendition.drift.drift >= rendition.scale(maxDriftPeriods) && claimant.Pace-1 < maxClaimantSlowdownRatio*rendition.drift.slowdown {
			return true
		}
	}
	return false
}
