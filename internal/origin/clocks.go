package origin

import (
	"maps"
	"slices"
	"time"
)

const (
	// clockSampleCount reports outlast the slow link that ends a lease, so one of them was not delayed by it.
	clockSampleCount = 30
	// clockTimeout is the time without a report after which a publisher's clock is forgotten.
	clockTimeout = time.Minute
)

// publisherClocks estimates the clock of each publisher process from its reports. A new writer needs that to read the
// times in the previous writer's records. See journal/design/players/takeover.md.
type publisherClocks map[string]publisherClock

type publisherClock struct {
	// samples holds protocol.Report.SentAt less the time of arrival: the clock's offset less the report's delay.
	samples    []time.Duration
	reportedAt time.Time
}

// addSample records a report that publisher sent at sentAt on its own clock. It ignores a zero sentAt.
func (c publisherClocks) addSample(publisher string, sentAt, now time.Time) {
	maps.DeleteFunc(c, func(_ string, clock publisherClock) bool { return now.Sub(clock.reportedAt) > clockTimeout })
	if _, isKnown := c[publisher]; !sentAt.IsZero() && (isKnown || len(c) < maxReportCount) {
		samples := append(c[publisher].samples, sentAt.Sub(now))
		c[publisher] = publisherClock{samples[max(len(samples)-clockSampleCount, 0):], now}
	}
}

// listOffsets returns replication.ClaimResponse.ClockOffsets.
func (c publisherClocks) listOffsets() map[string]time.Duration {
	offsets := map[string]time.Duration{}
	for publisher, clock := range c {
		offsets[publisher] = slices.Max(clock.samples)
	}
	return offsets
}

// measureDelay returns how much longer than its quickest recent report a message of publisher took, or 0 if that is unknown.
func (c publisherClocks) measureDelay(publisher string, sentAt, now time.Time) time.Duration {
	clock, isKnown := c[publisher]
	if !isKnown || sentAt.IsZero() {
		return 0
	}
	return max(slices.Max(clock.samples)-sentAt.Sub(now), 0)
}
