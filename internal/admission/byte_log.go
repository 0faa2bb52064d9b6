package admission

import (
	"sync/atomic"
	"time"
)

const (
	byteLogSlotCount = 512
	// maxReceiptAge leaves the slots of the next ticks empty.
	maxReceiptAge = byteLogSlotCount*TickInterval - 2*maxTickInterval
)

// byteLog counts the bytes of responses by the TickInterval in which they began. It is safe for concurrent use.
type byteLog [byteLogSlotCount]atomic.Int64

func (l *byteLog) getSlot(unixNanoseconds int64) *atomic.Int64 {
	return &l[uint64(unixNanoseconds/int64(TickInterval))%byteLogSlotCount]
}

func (l *byteLog) addBytes(byteCount int64, startedAt time.Time) {
	l.getSlot(startedAt.UnixNano()).Add(byteCount)
}

func (l *byteLog) eraseOlderSlots(maxAge time.Duration, now time.Time) {
	for age, end := maxAge, now.UnixNano(); age < byteLogSlotCount*TickInterval; age += TickInterval {
		l.getSlot(end - int64(age)).Store(0)
	}
}

// computePeakRate returns the highest bytes a second over any period of at least minPeriod that ends now.
func (l *byteLog) computePeakRate(minPeriod time.Duration, now time.Time) (peakRate float64) {
	byteCount, end := int64(0), now.UnixNano()
	for period := time.Duration(end) % TickInterval; period < maxReceiptAge; period += TickInterval {
		byteCount += l.getSlot(end - int64(period)).Load()
		peakRate = max(peakRate, float64(byteCount)/max(period, minPeriod).Seconds())
	}
	return peakRate
}
