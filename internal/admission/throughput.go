package admission

import (
	"sync/atomic"
	"time"
)

const (
	binDuration = 25 * time.Millisecond
	binCount    = 256
	// minMeasuredInterval keeps the burst allowance of a traffic shaper from passing for its rate.
	minMeasuredInterval = 250 * time.Millisecond
	// peakRetention is the least time for which a peak counts, and half of the longest.
	peakRetention = 30 * time.Second
	sendTickCount = 24
)

// throughputMeter finds the highest rate that viewers have provably received: the bytes of the
// transfers that both began and were confirmed within an interval, divided by its length.
type throughputMeter struct {
	origin atomic.Pointer[time.Time]
	// bins holds confirmed bytes by the start time of their transfers.
	bins [binCount]atomic.Int64

	// Controller.mu guards the remaining fields.
	clearedIndex       int64 // bins up to this index hold no bytes from an earlier cycle
	peak, previousPeak float64
	peakStartedAt      time.Time
}

// forget discards the peak. The caller holds Controller.mu.
func (m *throughputMeter) forget() { m.peak, m.previousPeak = 0, 0 }

// add counts a confirmed transfer. It takes no lock.
func (m *throughputMeter) add(startedAt, now time.Time, byteCount int64) {
	origin := m.origin.Load()
	if origin != nil && now.Sub(startedAt) < binCount/2*binDuration && !startedAt.Before(*origin) {
		m.bins[startedAt.Sub(*origin)/binDuration%binCount].Add(byteCount)
	}
}

// measurePeak examines the intervals that end at now, and returns the recent peak in bytes a second.
func (m *throughputMeter) measurePeak(now time.Time) float64 {
	if m.origin.Load() == nil {
		m.origin.Store(new(now))
	}
	if age := now.Sub(m.peakStartedAt); age > 2*peakRetention {
		m.peak, m.previousPeak, m.peakStartedAt = 0, 0, now
	} else if age > peakRetention {
		m.peak, m.previousPeak, m.peakStartedAt = 0, m.peak, now
	}
	elapsed := max(now.Sub(*m.origin.Load()), 0)
	currentIndex := int64(elapsed / binDuration)
	// Half of the ring is history. The other half is kept clear for transfers that start before the next call.
	m.clearedIndex = max(m.clearedIndex, currentIndex-binCount/2)
	for ; m.clearedIndex < currentIndex+binCount/2; m.clearedIndex++ {
		m.bins[(m.clearedIndex+1)%binCount].Store(0)
	}
	var byteCount int64
	for index := currentIndex; index >= 0 && index > currentIndex-binCount/2; index-- {
		byteCount += m.bins[index%binCount].Load()
		interval := max(elapsed-time.Duration(index)*binDuration, minMeasuredInterval)
		m.peak = max(m.peak, float64(byteCount)/interval.Seconds())
	}
	return max(m.peak, m.previousPeak)
}

// sendMeter finds the highest rate that the sockets have accepted over sendTickCount ticks. Buffers
// make that an upper bound of what viewers received.
type sendMeter struct {
	// samples holds the latest ticks, the oldest first.
	samples []sendSample
	peak    float64
}

type sendSample struct {
	bytesSent int64
	takenAt   time.Time
}

func (m *sendMeter) update(now time.Time, bytesSent int64) {
	m.samples = append(m.samples[max(len(m.samples)-sendTickCount, 0):], sendSample{bytesSent, now})
	oldest := m.samples[0]
	m.peak = max(m.peak, float64(bytesSent-oldest.bytesSent)/max(now.Sub(oldest.takenAt), sendTickCount*TickInterval).Seconds())
}
