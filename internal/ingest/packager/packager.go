// Package packager cuts the frames of an encoder's connections into fMP4 parts and segments for the sequencer,
// without transcoding. It takes the time as a parameter and does no I/O.
//
// The model:
//
//   - A Source is one connection. It holds its first segment back to measure the frame rate, the keyframe interval and
//     the bitrate. After that, each part leaves as soon as its last frame has a known duration.
//   - A run is the time during which some source is active. It has one media time, one part target and one list of
//     segment boundaries. A source that joins a run is shifted onto those boundaries.
//   - A rendition is one video track, with the connection's audio track if there is exactly one, or any other audio track.
//     A variant neither gains nor loses its audio during a broadcast.
//   - Tracks are independent. Each one probes, joins, changes its format, pauses and fails by itself, and the others
//     lose no frame. Source time is the timeline that the tracks of a connection share.
//   - Each frame of a source is appended once, or counted in a report.
package packager

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	// ladderTimeout is how long the start of a run waits for connections that are still probing.
	ladderTimeout = time.Second
	// silenceMargin, added to a segment duration, is the silence after which another connection may replace a source.
	silenceMargin = 500 * time.Millisecond
)

// Output is the part of sequencer.Input that a Packager uses.
type Output interface {
	StartRun(isResumed bool, now time.Time) *sequencer.Run
	Describe(*segment.Multivariant)
	Append(media sequencer.Media, now time.Time) error
	SetEncoderEnded(hasEnded bool, now time.Time)
	IsBroadcastOver(now time.Time) bool
	DiscardQueuedMedia(reason string)
	ReportProblem(format string, arguments ...any)
}

// Packager packages the connections of one stream. It and its sources are not safe for concurrent use.
type Packager struct {
	// PartDuration applies from the start of the next run.
	PartDuration time.Duration
	// MaxSegmentSize is in bytes.
	MaxSegmentSize int

	output  Output
	sources []*Source
	run     *run
	// audioLayouts belong to the addresses that have had video in this broadcast.
	audioLayouts []audioLayout
	// epoch is that of the last ObserveGrant.
	epoch segment.Epoch
}

// New returns a packager without sources. The caller sets its exported fields.
func New(output Output) *Packager { return &Packager{output: output} }

// AddSource registers a connection. label passes segment.ValidateName or is empty, and description names the
// connection in messages. The stream is unaffected until the connection has supplied a valid segment.
func (p *Packager) AddSource(label, description string) *Source {
	added := &Source{packager: p, label: label, description: description}
	added.reportedAt, added.rejections = map[string]time.Time{}, map[string]rejection{}
	p.sources = append(p.sources, added)
	return added
}

func (p *Packager) isRunning(source *Source, now time.Time) bool {
	return source.isActive && now.Sub(source.newestAt) < p.run.segmentDuration+silenceMargin
}

// findRunningSource returns the running source with the newest frame, or nil.
func (p *Packager) findRunningSource(now time.Time) (found *Source) {
	for _, candidate := range p.sources {
		if p.isRunning(candidate, now) && (found == nil || candidate.newestAt.After(found.newestAt)) {
			found = candidate
		}
	}
	return found
}

// admitSource activates candidate, which is measured, or refuses it, or leaves it to wait. With isFinal, it
// waits only for the holder of its address.
func (p *Packager) admitSource(candidate *Source, isFinal bool, now time.Time) {
	for _, holder := range p.sources {
		if holder.label != candidate.label || !p.isRunning(holder, now) {
			continue
		}
		// Until holder sends a frame or times out, a second encoder looks like a reconnection.
		if holder.newestAt.After(candidate.measuredAt) {
			candidate.err = fmt.Errorf("%s is already publishing to this address: use STREAM/RENDITION for a ladder, and a second publisher for a standby", holder.description)
		}
		return
	}
	if !isFinal && slices.ContainsFunc(p.sources, func(other *Source) bool { return candidate.awaitsBacklog(other, now) }) {
		return
	}
	if reference := p.findRunningSource(now); reference != nil {
		p.activateSources([]*Source{candidate}, reference, now)
	} else if closed := candidate.closedSibling; closed != nil && now.Sub(closed.newestAt) < ladderTimeout {
		p.activateSources([]*Source{candidate}, closed, now)
	} else if isFinal || !slices.ContainsFunc(p.sources, func(other *Source) bool { return candidate.awaitsSource(other, now) }) {
		p.startRun(now)
	}
}

// awaitsSource reports whether the run of s, which is measured, should not start without other. Audio waits for video of
// any keyframe interval, because the first segments set the stream's target duration.
func (s *Source) awaitsSource(other *Source, now time.Time) bool {
	isProbing := other.err == nil && !other.isActive && other.measuredAt.IsZero()
	sendsVideo := now.Sub(other.newestAt) < maxForwardStep && slices.ContainsFunc(other.tracks, func(candidate *track) bool {
		return candidate.isVideo() && other.isSending(candidate, now)
	})
	return isProbing && (now.Sub(s.measuredAt) < ladderTimeout || sendsVideo && !s.listMeasuredTracks()[0].isVideo())
}

func (p *Packager) describeRun() { p.output.Describe(p.run.buildMultivariant()) }

// startRun replaces the run with one of all measured sources.
func (p *Packager) startRun(now time.Time) {
	var measured []*Source
	for _, current := range p.sources {
		current.closedSibling = nil
		if current.deactivate(now); current.err == nil && !current.measuredAt.IsZero() {
			measured = append(measured, current)
		}
	}
	slices.SortStableFunc(measured, func(a, b *Source) int { return compareTracks(a.listMeasuredTracks()[0], b.listMeasuredTracks()[0]) })
	if p.output.IsBroadcastOver(now) {
		p.audioLayouts = nil
	}
	previous := p.run
	if p.run = newRun(p.output.StartRun(false, now), measured, p.PartDuration, now); previous != nil {
		p.run.followRun(previous)
	}
	if len(measured) > 0 { // The probe may have spanned an operator's end. activateSources raises it to the newest source's start.
		p.run.output.StartedAt = measured[0].firstSampleAt
	}
	p.activateSources(measured, nil, now)
}

// activateSources gives sources their renditions and publishes their probes. reference is an active source or nil.
func (p *Packager) activateSources(sources []*Source, reference *Source, now time.Time) {
	type probedSample struct {
		source *Source
		owner  *track
		sample
	}
	var samples []probedSample
	for _, current := range sources {
		for _, holder := range p.sources {
			if holder.label == current.label && holder.hasPublished && !slices.Contains(sources, holder) {
				holder.deactivate(now)
				holder.err = errors.New("the connection was replaced by " + current.description)
			}
		}
		current.offset = p.run.chooseOffset(current, reference)
		hasRunningVideo := func(other *Source) bool { return other.hasVideo && p.isRunning(other, now) }
		if current.listMeasuredTracks()[0].isVideo() && !slices.ContainsFunc(p.sources, hasRunningVideo) {
			p.run.measureSegmentDuration(sources)
		}
		if current.err = current.createRenditions(p.run, now); current.err != nil {
			continue
		}
		p.run.output.AddEncoder(current.firstSampleAt)
		current.hasPublished, current.measuredAt, current.closedSibling, reference = true, time.Time{}, nil, cmp.Or(reference, current)
		for _, owner := range current.listMeasuredTracks() {
			for _, probed := range owner.takeProbe() {
				samples = append(samples, probedSample{current, owner, probed})
			}
		}
	}
	p.describeRun()
	p.output.SetEncoderEnded(false, now)
	// The order of media time makes the boundaries independent of the order of arrival.
	slices.SortStableFunc(samples, func(a, b probedSample) int { return cmp.Compare(a.dts+a.source.offset, b.dts+b.source.offset) })
	for _, next := range samples {
		next.source.routeSample(next.owner, next.sample, now)
	}
}
