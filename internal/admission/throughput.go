package admission

import "time"

const (
	binDuration = 10 * time.Millisecond
	binCount    = 400
	// historyDuration is the longest transfer that is measured.
	historyDuration = binCount * binDuration
	// A rate counts only if it delivered minVolumeShare of the bytes of the busiest second. A smaller
	// volume would show the burst of a traffic shaper, and a larger one the slowest viewers.
	minVolumeShare = 0.6
	// The present demand replaces the busiest second if it is smaller, by up to surgeFactor: a viewer who starts fetches that many segments.
	surgeFactor = 3
)

// throughputMeter finds the highest rates that viewers have provably received: the bytes that were
// both sent and confirmed within an interval, divided by its length.
type throughputMeter struct {
	// bins is a ring of confirmed bytes by the time at which their sending began. The bin at
	// newestIndex begins at newestStart.
	bins        [binCount]float64
	newestIndex int
	newestStart time.Time
	// peakRates holds the highest rate for each length of the interval, in bins.
	peakRates [binCount]float64
}

func (m *throughputMeter) advanceTo(now time.Time) {
	if now.Sub(m.newestStart) > historyDuration {
		clear(m.bins[:])
		m.newestStart = now
	}
	for ; now.Sub(m.newestStart) >= binDuration; m.newestStart = m.newestStart.Add(binDuration) {
		m.newestIndex = (m.newestIndex + 1) % binCount
		m.bins[m.newestIndex] = 0
	}
}

func (m *throughputMeter) getBin(age int) *float64 {
	return &m.bins[(m.newestIndex-age+binCount)%binCount]
}

// addBytes records that viewers received byteCount bytes between startedAt and now.
func (m *throughputMeter) addBytes(byteCount float64, startedAt, now time.Time) {
	m.advanceTo(now)
	if age := max(m.newestStart.Sub(startedAt)+binDuration-1, 0) / binDuration; age < binCount {
		*m.getBin(int(age)) += byteCount
	}
}

// measurePeakRate examines the intervals that end at now, and returns the highest rate so far in bytes a second.
// fetchedRate is what the present viewers fetch in a second, and burstShare the fraction of it that they fetch at once.
func (m *throughputMeter) measurePeakRate(fetchedRate, burstShare float64, now time.Time) float64 {
	m.advanceTo(now)
	var byteCount float64
	for age, interval := 0, now.Sub(m.newestStart); age < binCount; age, interval = age+1, interval+binDuration {
		byteCount += *m.getBin(age)
		m.peakRates[age] = max(m.peakRates[age], byteCount/max(interval, TickInterval).Seconds())
	}
	var peakRate float64
	busiestRate := m.peakRates[time.Second/binDuration]
	minByteCount := minVolumeShare * burstShare * min(max(fetchedRate, busiestRate/surgeFactor), busiestRate)
	for age, rate := range m.peakRates {
		if rate*(time.Duration(age)*binDuration).Seconds() >= minByteCount {
			peakRate = max(peakRate, rate)
		}
	}
	return peakRate
}

func (m *throughputMeter) scalePeaks(factor float64) {
	for age := range m.peakRates {
		m.peakRates[age] *= factor
	}
}

// resetPeaks replaces all earlier measurements by rate.
func (m *throughputMeter) resetPeaks(rate float64) {
	clear(m.bins[:])
	for age := range m.peakRates {
		m.peakRates[age] = rate
	}
}
