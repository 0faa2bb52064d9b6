// Package report holds, merges and formats what simulated viewers measured. docs/load.md defines the figures.
package report

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Promise names a guarantee of the relay (docs/guarantees.md).
type Promise string

// The promises that a viewer can check. P7, one fetch per node, is visible only
// in the nodes' metrics.
const (
	RightBytes        Promise = "P1"
	StaysFetchable    Promise = "P2"
	IncreasingNumbers Promise = "P3"
	ListedDeliverable Promise = "P4"
	BoundedDelay      Promise = "P5"
	RefusesJoinsOnly  Promise = "P6"
)

// IncidentDuration is the time in which a viewer's failures and stalls are attributed to one fault.
const IncidentDuration = 10 * time.Second

// maxExampleCount bounds the messages kept per promise and for errors.
const maxExampleCount = 5

// Counters are the events of a run, of an edge or of one second.
type Counters struct {
	// Joins counts the sessions that received a first segment.
	Joins int64 `json:"joins,omitzero"`
	// Refusals counts joins answered with 503 or 429 and Retry-After.
	Refusals int64 `json:"refusals,omitzero"`
	// NeverStarted counts the sessions that ended without a segment.
	NeverStarted int64 `json:"never_started,omitzero"`
	// Completions counts the sessions that started and have ended.
	Completions int64 `json:"completions,omitzero"`
	// Segments and Bytes count verified segment responses.
	Segments int64 `json:"segments,omitzero"`
	Bytes    int64 `json:"bytes,omitzero"`
	// Stalls counts empty playback buffers, except those of slow viewers.
	// FailoverStalls and EncoderStalls are the ones among them that began with
	// a failover or that an encoder outage exempts.
	Stalls         int64 `json:"stalls,omitzero"`
	FailoverStalls int64 `json:"failover_stalls,omitzero"`
	EncoderStalls  int64 `json:"encoder_stalls,omitzero"`
	// StallTime is the total duration of Stalls, the exempt time included.
	StallTime time.Duration `json:"stall_time_ns,omitzero"`
	// RepeatedStalls counts the stalls within IncidentDuration of the session's previous one, if no outage exempts either.
	RepeatedStalls int64 `json:"repeated_stalls,omitzero"`
	// StalledViewers counts the sessions with at least one stall.
	StalledViewers int64 `json:"stalled_viewers,omitzero"`
	// SlowViewerStalls counts the stalls of rate-limited viewers.
	SlowViewerStalls int64 `json:"slow_viewer_stalls,omitzero"`
	// Errors counts failed requests other than refusals.
	Errors          int64 `json:"errors,omitzero"`
	Failovers       int64 `json:"failovers,omitzero"`
	Switches        int64 `json:"switches,omitzero"`
	SwitchesRefused int64 `json:"switches_refused,omitzero"`
	Discontinuities int64 `json:"discontinuities,omitzero"`
	Gaps            int64 `json:"gaps,omitzero"`
	// StepDowns counts the answers of 410 that made a viewer leave its rendition for a lower one.
	StepDowns int64 `json:"step_downs,omitzero"`
	// Parts counts verified parts, whose bytes and completed segments also count above. PartJoins and PartStalls
	// are the Joins and Stalls of the viewers that play parts.
	Parts      int64 `json:"parts,omitzero"`
	PartJoins  int64 `json:"part_joins,omitzero"`
	PartStalls int64 `json:"part_stalls,omitzero"`
}

func (c *Counters) add(other Counters) {
	c.Joins += other.Joins
	c.Refusals += other.Refusals
	c.NeverStarted += other.NeverStarted
	c.Completions += other.Completions
	c.RepeatedStalls += other.RepeatedStalls
	c.Segments += other.Segments
	c.Bytes += other.Bytes
	c.Stalls += other.Stalls
	c.StallTime += other.StallTime
	c.FailoverStalls += other.FailoverStalls
	c.EncoderStalls += other.EncoderStalls
	c.StalledViewers += other.StalledViewers
	c.SlowViewerStalls += other.SlowViewerStalls
	c.Errors += other.Errors
	c.Failovers += other.Failovers
	c.Switches += other.Switches
	c.SwitchesRefused += other.SwitchesRefused
	c.Discontinuities += other.Discontinuities
	c.StepDowns += other.StepDowns
	c.Gaps += other.Gaps
	c.Parts += other.Parts
	c.PartJoins += other.PartJoins
	c.PartStalls += other.PartStalls
}

// Measurements are the counters and the delivery delay of a part of a run.
type Measurements struct {
	Counters
	// Delay runs from the start of a segment's upload to the receipt of its
	// last byte. It omits slow viewers and the segments that were already
	// listed when a viewer joined, which count towards Report.Startup.
	Delay Histogram `json:"delay"`
	// PartDelay replaces Delay for the viewers that play parts, with one sample per part.
	PartDelay Histogram `json:"part_delay,omitzero"`
	// ListingDelay runs from the start of a synthetic segment's upload to the
	// first playlist that lists it, with one sample per server and segment. For
	// a server that lists only what it holds, it bounds the upload-to-edge delay.
	ListingDelay Histogram `json:"listing_delay,omitzero"`
	// StallDuration has one sample per stall, without the time that an encoder outage exempts, and none for EncoderStalls.
	StallDuration Histogram `json:"stall_duration,omitzero"`
	// HandoffDelay is the time that a viewer took to move between two load generators. The other delays include it.
	HandoffDelay Histogram `json:"handoff_delay,omitzero"`
}

// Merge adds other to m.
func (m *Measurements) Merge(other *Measurements) {
	m.add(other.Counters)
	m.Delay.Merge(other.Delay)
	m.PartDelay.Merge(other.PartDelay)
	m.ListingDelay.Merge(other.ListingDelay)
	m.StallDuration.Merge(other.StallDuration)
	m.HandoffDelay.Merge(other.HandoffDelay)
}

// computeWorstDelay returns the greater of the quantiles of Delay and PartDelay.
func (m *Measurements) computeWorstDelay(fraction float64) time.Duration {
	return max(m.Delay.Quantile(fraction), m.PartDelay.Quantile(fraction))
}

// Findings counts occurrences and keeps the first few messages.
type Findings struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

func (f Findings) merge(other Findings) Findings {
	f.Count += other.Count
	for _, example := range other.Examples {
		if len(f.Examples) < maxExampleCount && !slices.Contains(f.Examples, example) {
			f.Examples = append(slices.Clip(f.Examples), example)
		}
	}
	return f
}

// Report is the result of one run, or of several merged with Merge.
type Report struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// Viewers is the number of concurrent viewers that were offered.
	Viewers int `json:"viewers"`
	Measurements
	// BlockingDelay is the part of Delay from viewers that use blocking reloads.
	BlockingDelay Histogram `json:"blocking_delay"`
	// Startup runs from the first join request after the last refusal to the
	// first complete segment.
	Startup Histogram `json:"startup"`
	// DelayFromListing is set if segments were not synthetic. Their delay runs
	// from the time at which any viewer first saw them listed.
	DelayFromListing bool `json:"delay_from_listing"`
	// ClockOffsets holds Options.ClockOffset of every merged run.
	ClockOffsets []time.Duration `json:"clock_offsets_ns"`
	// Violations has one entry per checked promise.
	Violations    map[Promise]Findings `json:"violations"`
	ErrorMessages Findings             `json:"error_messages"`
	// Edges is keyed by the host and port at which the viewers joined. A viewer
	// that fails over stays with that edge.
	Edges map[string]*Measurements `json:"edges"`
	// Seconds is keyed by Unix time on the encoder's clock. A delay belongs to
	// the second in which the upload started.
	Seconds map[int64]*Measurements `json:"seconds"`
	// Checksums holds the CRC-32 of each recent segment by rendition and MSN,
	// so that Merge can compare what different machines received.
	Checksums map[string]map[int64]uint32 `json:"checksums,omitempty"`
	// Displaced, if not nil, holds instead of this Report the events within IncidentDuration after a viewer's
	// failed request, under the edge that failed. Merge ignores it.
	Displaced *Report `json:"displaced,omitempty"`
}

// New returns an empty Report.
func New() *Report {
	report := &Report{
		Violations: map[Promise]Findings{}, Edges: map[string]*Measurements{},
		Seconds: map[int64]*Measurements{}, Checksums: map[string]map[int64]uint32{},
	}
	for _, promise := range listPromises() {
		report.Violations[promise.name] = Findings{}
	}
	return report
}

// Merge adds other, the report of viewers that ran at the same time, to r.
func (r *Report) Merge(other *Report) {
	if r.Start.IsZero() || !other.Start.IsZero() && other.Start.Before(r.Start) {
		r.Start = other.Start
	}
	if other.End.After(r.End) {
		r.End = other.End
	}
	r.Viewers += other.Viewers
	r.Measurements.Merge(&other.Measurements)
	r.BlockingDelay.Merge(other.BlockingDelay)
	r.Startup.Merge(other.Startup)
	r.DelayFromListing = r.DelayFromListing || other.DelayFromListing
	r.ClockOffsets = append(r.ClockOffsets, other.ClockOffsets...)
	r.ErrorMessages = r.ErrorMessages.merge(other.ErrorMessages)
	for promise, findings := range other.Violations {
		r.Violations[promise] = r.Violations[promise].merge(findings)
	}
	mergeMeasurements(r.Edges, other.Edges)
	mergeMeasurements(r.Seconds, other.Seconds)
	for rendition, checksums := range other.Checksums {
		for msn, checksum := range checksums {
			r.addChecksum(rendition, msn, checksum)
		}
	}
}

func mergeMeasurements[K comparable](destination, source map[K]*Measurements) {
	for key, measurements := range source {
		if measurements != nil {
			getMeasurements(destination, key).Merge(measurements)
		}
	}
}

// getMeasurements returns table[key], which it creates if necessary.
func getMeasurements[K comparable](table map[K]*Measurements, key K) *Measurements {
	if table[key] == nil {
		table[key] = &Measurements{}
	}
	return table[key]
}

func (r *Report) addViolation(promise Promise, message string) {
	r.Violations[promise] = r.Violations[promise].merge(Findings{Count: 1, Examples: []string{message}})
}

func (r *Report) addChecksum(rendition string, msn int64, checksum uint32) {
	if r.Checksums[rendition] == nil {
		r.Checksums[rendition] = map[int64]uint32{}
	}
	if expected, isKnown := r.Checksums[rendition][msn]; isKnown && expected != checksum {
		r.addViolation(RightBytes, fmt.Sprintf("segment %d of %s has two bodies, with checksums %08x and %08x", msn, rendition, expected, checksum))
	}
	r.Checksums[rendition][msn] = checksum
}

// MergeSeconds returns the sum of the entries of r.Seconds that begin in the
// interval from the second of start up to, but excluding, the second of end.
func (r *Report) MergeSeconds(start, end time.Time) *Measurements {
	var sum Measurements
	for second, measurements := range r.Seconds {
		if second >= start.Unix() && second < end.Unix() {
			sum.Merge(measurements)
		}
	}
	return &sum
}

// Err returns nil if segments were received and no promise was broken.
func (r *Report) Err() error {
	var failures []error
	for _, promise := range listPromises() {
		if findings := r.Violations[promise.name]; findings.Count > 0 {
			failures = append(failures, fmt.Errorf("%s (%s) broken %d times: %s",
				promise.name, promise.title, findings.Count, strings.Join(findings.Examples, "; ")))
		}
	}
	if r.Segments == 0 {
		failures = append(failures, fmt.Errorf("no viewer received a segment: %d refusals, %d errors %q",
			r.Refusals, r.Errors, r.ErrorMessages.Examples))
	}
	return errors.Join(failures...)
}

type promiseTitle struct {
	name  Promise
	title string
}

func listPromises() []promiseTitle {
	return []promiseTitle{
		{RightBytes, "right bytes"}, {StaysFetchable, "the window stays fetchable"},
		{IncreasingNumbers, "increasing numbers"}, {ListedDeliverable, "listed means deliverable"},
		{BoundedDelay, "bounded delay"}, {RefusesJoinsOnly, "overload refuses joins only"},
	}
}
