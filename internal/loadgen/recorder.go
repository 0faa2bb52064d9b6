package loadgen

import (
	"fmt"
	"sync"
	"time"
)

// retainedChecksumCount bounds Report.Checksums for each rendition.
const retainedChecksumCount = 1024

// recorder adds the events of all viewers to one Report.
type recorder struct {
	clockOffset time.Duration

	mu     sync.Mutex
	report *Report
	// playingCount is the number of sessions that have started and not ended.
	playingCount int
}

// listMeasurements returns the parts of the report to which an event of edge at
// the local time eventTime belongs. The caller holds r.mu.
func (r *recorder) listMeasurements(edge string, eventTime time.Time) [3]*Measurements {
	return [3]*Measurements{
		&r.report.Measurements, getMeasurements(r.report.Edges, edge),
		getMeasurements(r.report.Seconds, eventTime.Add(-r.clockOffset).Unix()),
	}
}

func (r *recorder) addCounters(edge string, counters Counters) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, measurements := range r.listMeasurements(edge, time.Now()) {
		measurements.add(counters)
	}
}

// delaySample is the delay of count segments whose upload started at uploadStart.
type delaySample struct {
	uploadStart time.Time
	delay       time.Duration
	count       int64
	blocking    bool
	fromListing bool
}

func (r *recorder) addDelay(edge string, sample delaySample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, measurements := range r.listMeasurements(edge, sample.uploadStart) {
		measurements.Delay.Record(sample.delay, sample.count)
	}
	if sample.blocking {
		r.report.BlockingDelay.Record(sample.delay, sample.count)
	}
	r.report.DelayFromListing = r.report.DelayFromListing || sample.fromListing
}

func (r *recorder) addListingDelay(edge string, uploadStart, listingTime time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, measurements := range r.listMeasurements(edge, uploadStart) {
		measurements.ListingDelay.Record(listingTime.Sub(uploadStart), 1)
	}
}

func (r *recorder) addStartup(startup time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Startup.Record(startup, 1)
}

func (r *recorder) addPlaying(difference int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.playingCount += difference
}

func (r *recorder) addViolation(promise Promise, edge, format string, arguments ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.addViolation(promise, edge+": "+fmt.Sprintf(format, arguments...))
}

func (r *recorder) addError(edge string, err error) {
	r.addCounters(edge, Counters{Errors: 1})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.ErrorMessages = r.report.ErrorMessages.merge(Findings{Count: 1, Examples: []string{err.Error()}})
}

func (r *recorder) addChecksum(rendition string, msn int64, checksum uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.addChecksum(rendition, msn, checksum)
	delete(r.report.Checksums[rendition], msn-retainedChecksumCount)
}

// Progress is the state of a running Load.
type Progress struct {
	// Playing is the number of sessions that have started and not ended.
	Playing int
	Counters
	DelayP99   time.Duration
	Violations int64
}

func (r *recorder) getProgress() Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	progress := Progress{Playing: r.playingCount, Counters: r.report.Counters, DelayP99: r.report.Delay.Quantile(0.99)}
	for _, findings := range r.report.Violations {
		progress.Violations += findings.Count
	}
	return progress
}
