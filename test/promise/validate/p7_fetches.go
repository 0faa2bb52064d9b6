package validate

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	// Framing, records and heartbeats may add this much to the bytes of the segments.
	wireOverheadPercent        = 5
	wireOverheadBytesPerSecond = 40_000
)

// snapshot holds one sample per node, taken while no counter changed anywhere.
type snapshot struct {
	history.Interval
	samples map[string]history.NodeSample
}

func (s snapshot) countRetries() int {
	retryCount := 0
	for _, sample := range s.samples {
		retryCount += sample.Retries
	}
	return retryCount
}

// validateFetches checks P7: each node fetches each segment once, apart from
// retries that it accounts for, by its own counters, its parents' and the wire.
func validateFetches(x *index, result *Result) {
	var periodStart *snapshot
	snapshots := x.listSnapshots()
	for index, current := range snapshots {
		isIdle := current.Start > x.IngestEnd+time.Second
		if !isIdle && x.hasProcessFault(current.Start-time.Second, current.End) {
			continue
		}
		for _, name := range sortKeys(current.samples) {
			validateNodeCounters(x, result, current.samples[name])
		}
		if periodStart == nil || x.hasProcessFault(periodStart.Start-time.Second, current.End) {
			periodStart = &snapshots[index]
			continue
		}
		if len(current.samples) == len(x.Nodes) && len(periodStart.samples) == len(x.Nodes) {
			validatePeriod(x, result, *periodStart, current)
		}
		if periodStart.countRetries() != current.countRetries() {
			periodStart = &snapshots[index] // A retry must not excuse a duplicate in a later interval.
		}
	}
}

// listSnapshots returns the ticks at which both rounds of samples agree.
func (x *index) listSnapshots() []snapshot {
	rounds := map[int]map[string]history.NodeSample{}
	for _, sample := range x.NodeSamples {
		if rounds[sample.Round] == nil {
			rounds[sample.Round] = map[string]history.NodeSample{}
		}
		rounds[sample.Round][sample.Node] = sample
	}
	var snapshots []snapshot
	for _, round := range sortKeys(rounds) {
		first, second := rounds[round], rounds[round+1]
		candidate := snapshot{samples: first}
		isStable := round%2 == 0 && len(first) == len(second)
		for name, sample := range first {
			later, found := second[name]
			isStable = isStable && found && later.Counters == sample.Counters
			candidate.Start, candidate.End = max(candidate.Start, sample.End), max(candidate.End, later.End)
		}
		for _, later := range second {
			// Every first reading must precede every second one.
			isStable = isStable && later.Start > candidate.Start
		}
		if isStable {
			snapshots = append(snapshots, candidate)
		}
	}
	return snapshots
}

func validateNodeCounters(x *index, result *Result, sample history.NodeSample) {
	result.require("fetched-once", sample.Fetches <= sample.Stored+sample.Retries, sample.End,
		"%s has begun %d fetches, stored %d segments and reported %d retries", sample.Node, sample.Fetches, sample.Stored, sample.Retries)
	result.require("retry-has-cause", sample.Retries == 0 || sample.Failovers > 0 || x.hasProcessFault(0, sample.End), sample.End,
		"%s reports %d retries, but no failover, and nothing has failed", sample.Node, sample.Retries)
	if !x.knowsAllSegments(sample.End) {
		return
	}
	startedAt, availableCount := x.findProcessStart(sample), 0
	for _, publications := range x.published {
		for msn, found := range publications {
			evictor := publications[msn+history.RetainedLength]
			if found.getStart() < sample.End && (evictor == nil || evictor.listing.End > startedAt) {
				availableCount++
				if found.isForked {
					availableCount++
				}
			}
		}
	}
	result.require("no-more-than-published", sample.Fetches <= availableCount+sample.Retries, sample.End,
		"%s has begun %d fetches and reported %d retries, but only %d segments were available since its start", sample.Node, sample.Fetches, sample.Retries, availableCount)
}

// findProcessStart returns when the last restart of the node before sample began, or 0.
func (x *index) findProcessStart(sample history.NodeSample) (startedAt time.Duration) {
	for _, fault := range x.Faults {
		if fault.Target == sample.Node && fault.IsRestart() && fault.Start < sample.End {
			startedAt = max(startedAt, fault.Start)
		}
	}
	return startedAt
}

// sumInterruptedBytes returns the size of the parts that precede the node's restart, and whose segment was still open at
// sample. If the upper tiers restarted too, the process can first fetch them when a takeover has copied them back.
func (x *index) sumInterruptedBytes(sample history.NodeSample) (byteCount int64) {
	startedAt := x.findProcessStart(sample)
	for key, part := range x.listedParts {
		if closed := x.published[key.Track][part.MSN]; part.upload != nil && part.upload.Start < startedAt && closed != nil && closed.listing.End > sample.Start {
			byteCount += part.upload.Size
		}
	}
	return byteCount
}

// knowsAllSegments reports whether the history holds every segment that the
// cluster carried until the instant at. The probes stop with the encoders.
func (x *index) knowsAllSegments(at time.Duration) bool {
	return x.Exclusive && at < x.IngestEnd-history.SegmentDuration
}

// getStart returns an instant before which no node can have fetched p.
func (p *publication) getStart() time.Duration {
	if p.upload != nil {
		return p.upload.Start
	}
	return p.listing.End - history.SegmentDuration
}

// validatePeriod compares two snapshots between which nothing failed. Each
// retry allows one extra body, and suspends the byte limit of its own node only.
func validatePeriod(x *index, result *Result, first, last snapshot) {
	var publishedBytes int64
	for _, publications := range x.published {
		for _, found := range publications {
			if found.upload != nil && found.upload.PartCount == 0 && found.listing.End > first.Start-history.SegmentDuration/2 && found.upload.Start < last.End {
				publishedBytes += found.upload.Size
			}
		}
	}
	for _, part := range x.listedParts {
		if part.upload != nil && part.listing.End > first.Start-history.SegmentDuration/2 && part.upload.Start < last.End {
			publishedBytes += part.upload.Size
		}
	}
	byteLimit := publishedBytes*(100+wireOverheadPercent)/100 + int64((last.End-first.Start).Seconds()*wireOverheadBytesPerSecond)
	sentCount, fetchCount := 0, 0
	for _, name := range sortKeys(last.samples) {
		before, after := first.samples[name], last.samples[name]
		sentCount += after.Sent - before.Sent
		fetchCount += after.Fetches - before.Fetches
		if receivedBytes := after.ReceivedBytes - before.ReceivedBytes; x.knowsAllSegments(last.End) && after.ReceivedBytes > 0 && after.Retries == before.Retries {
			result.require("bytes-on-the-wire", receivedBytes <= byteLimit || receivedBytes <= byteLimit+x.sumInterruptedBytes(before), last.End,
				"%s received %d bytes since %.1fs, while %d bytes were published", name, receivedBytes, first.End.Seconds(), publishedBytes)
		}
	}
	retryCount := last.countRetries() - first.countRetries()
	result.require("both-ends-agree", fetchCount <= sentCount && sentCount <= fetchCount+retryCount, last.End,
		"since %.1fs, nodes began to send %d segments and to receive %d, with %d retries", first.End.Seconds(), sentCount, fetchCount, retryCount)
}

// listNodeSamples returns the samples of node in order.
func (x *index) listNodeSamples(node string) []history.NodeSample {
	return slices.DeleteFunc(slices.Clone(x.NodeSamples), func(sample history.NodeSample) bool { return sample.Node != node })
}
