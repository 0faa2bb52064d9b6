package report

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// retainedChecksumCount bounds Report.Checksums for each rendition.
const retainedChecksumCount = 1024

// Recorder adds the events of all viewers to one Report.
type Recorder struct {
	clockOffset time.Duration

	mu     sync.Mutex
	report *Report
	// playingCount is the number of sessions that have started and not ended.
	playingCount int
}

// NewRecorder starts the Report of viewerCount viewers. clockOffset is this machine's clock minus the encoder's.
func NewRecorder(viewerCount int, clockOffset time.Duration) *Recorder {
	report := New()
	report.Start, report.Viewers, report.ClockOffsets = time.Now(), viewerCount, []time.Duration{clockOffset}
	return &Recorder{clockOffset: clockOffset, report: report}
}

// FinishReport returns the Report of a run that ended at endTime. No event may follow.
func (r *Recorder) FinishReport(endTime time.Time) *Report {
	r.report.End = endTime
	return r.report
}

// CopyReport returns the events so far as the Report of a run that ended at endTime. More events may follow.
func (r *Recorder) CopyReport(endTime time.Time) *Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	copied := New()
	copied.Merge(r.report)
	copied.End = endTime
	return copied
}

// listMeasurements returns the parts of the report to which an event of edge at
// the local time eventTime belongs. The caller holds r.mu.
func (r *Recorder) listMeasurements(edge string, eventTime time.Time) [3]*Measurements {
	return [3]*Measurements{
		&r.report.Measurements, getMeasurements(r.report.Edges, edge),
		getMeasurements(r.report.Seconds, eventTime.Add(-r.clockOffset).Unix()),
	}
}

func (r *Recorder) AddCounters(edge string, counters Counters) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, measurements := range r.listMeasurements(edge, time.Now()) {
		measurements.add(counters)
	}
}

// DelaySample is the delay of Count segments whose upload started at UploadStart.
type DelaySample struct {
	UploadStart time.Time
	Delay       time.Duration
	Count       int64
	Blocking    bool
	UsesParts   bool
	FromListing bool
}

func (r *Recorder) AddDelay(edge string, sample DelaySample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, measurements := range r.listMeasurements(edge, sample.UploadStart) {
		if sample.UsesParts {
			measurements.PartDelay.Record(sample.Delay, sample.Count)
		} else {
			measurements.Delay.Record(sample.Delay, sample.Count)
		}
	}
	if sample.Blocking && !sample.UsesParts {
		r.report.BlockingDelay.Record(sample.Delay, sample.Count)
	}
	r.report.DelayFromListing = r.report.DelayFromListing || sample.FromListing
}

// addSample records value, which belongs to eventTime, in the histograms that selectHistogram returns.
func (r *Recorder) addSample(edge string, eventTime time.Time, value time.Duration, selectHistogram func(*Measurements) *Histogram) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, measurements := range r.listMeasurements(edge, eventTime) {
		selectHistogram(measurements).Record(value, 1)
	}
}

func (r *Recorder) AddListingDelay(edge string, uploadStart, listingTime time.Time) {
	r.addSample(edge, uploadStart, listingTime.Sub(uploadStart), func(m *Measurements) *Histogram { return &m.ListingDelay })
}

func (r *Recorder) AddStall(edge string, duration time.Duration) {
	r.addSample(edge, time.Now(), duration, func(m *Measurements) *Histogram { return &m.StallDuration })
}

func (r *Recorder) AddHandoff(edge string, delay time.Duration) {
	r.addSample(edge, time.Now(), delay, func(m *Measurements) *Histogram { return &m.HandoffDelay })
}

func (r *Recorder) AddStartup(startup time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Startup.Record(startup, 1)
}

func (r *Recorder) AddPlaying(difference int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.playingCount += difference
}

func (r *Recorder) AddViolation(promise Promise, edge, format string, arguments ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.addViolation(promise, edge+": "+fmt.Sprintf(format, arguments...))
}

func (r *Recorder) AddError(edge string, err error) {
	r.AddCounters(edge, Counters{Errors: 1})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.ErrorMessages = r.report.ErrorMessages.merge(Findings{Count: 1, Examples: []string{err.Error()}})
}

func (r *Recorder) AddChecksum(rendition string, msn int64, checksum uint32) {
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
	// Messages has examples of the errors and violations.
	Messages []string
}

func (r *Recorder) GetProgress() Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	progress := Progress{Playing: r.playingCount, Counters: r.report.Counters, DelayP99: r.report.computeWorstDelay(0.99)}
	progress.Messages = slices.Clone(r.report.ErrorMessages.Examples)
	for _, findings := range r.report.Violations {
		progress.Messages = append(progress.Messages, findings.Examples...)
		progress.Violations += findings.Count
	}
	return progress
}
