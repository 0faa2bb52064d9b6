package sequencer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// historyLength is the number of its newest segments that a track remembers.
	historyLength = 64
	// durationSampleCount is the number of segments from which a track's typical duration is taken.
	durationSampleCount = 9
	// maxCarriedTagCount bounds the ad markers and date ranges that wait for the next record.
	maxCarriedTagCount = 8
	// latenessSampleCount and maxLateness bound track.latenesses.
	latenessSampleCount = 16
	maxLateness         = 30 * time.Second
)

// mediaType classifies a rendition. A variant stream counts as video, whatever it contains.
type mediaType int

const (
	typeVideo mediaType = iota
	typeAudio
	typeSubtitles
	typeTrickPlay // I-frames or images
)

func (t mediaType) isAudioOrVideo() bool { return t == typeVideo || t == typeAudio }

// classifyRenditions returns the type of each rendition of multivariant, which may be nil.
func classifyRenditions(multivariant *segment.Multivariant) map[string]mediaType {
	types := map[string]mediaType{}
	for _, entry := range cmp.Or(multivariant, &segment.Multivariant{}).Entries {
		attributes, _ := playlist.ParseAttributes(entry.Attributes) // The adapter has validated them.
		entryType := typeVideo
		switch {
		case entry.Tag == playlist.TagIFrameStreamInf, entry.Tag == playlist.TagImageStreamInf:
			entryType = typeTrickPlay
		case attributes.Get("TYPE") == "SUBTITLES":
			entryType = typeSubtitles
		case attributes.Get("TYPE") == "AUDIO":
			entryType = typeAudio
		}
		// ffmpeg also lists an audio rendition as a variant stream.
		types[entry.Rendition] = max(types[entry.Rendition], entryType)
	}
	delete(types, "")
	return types
}

// queuedMedia waits for its position.
type queuedMedia struct {
	Media
	appendedAt time.Time
	// isGap makes absent media a gap although no other track has its time.
	isGap bool
	// isCommonOutage keeps absent media from becoming a gap, although another track may have some of its time.
	isCommonOutage bool
	// needsReport is true if the publisher was the writer at IngestedAt or appendedAt, until the loss of the media has been reported.
	needsReport bool
	// tracks is nil before the first getTracks.
	tracks *[]mediatime.Track
}

// getTracks is readTracks for a takeover, which examines the whole backlog repeatedly.
func (m *queuedMedia) getTracks() []mediatime.Track {
	if m.tracks == nil {
		m.tracks = new(m.readTracks())
	}
	return *m.tracks
}

func compareMedia(a, b *queuedMedia) int {
	return cmp.Or(cmp.Compare(a.Run.index, b.Run.index), cmp.Compare(a.Start, b.Start))
}

// track is one rendition.
type track struct {
	name      string
	mediaType mediaType
	queue     []*queuedMedia
	// durations belong to the newest segments of suppliedRun, and declaredTargetDuration to the last one.
	suppliedRun            *Run
	durations              []time.Duration
	declaredTargetDuration time.Duration
	// precedingDurations are those of the last media.
	precedingDurations []time.Duration
	// wasAbsent is true if the last media was.
	wasAbsent bool
	// suppliedEnd is the media time at which the last segment ends.
	suppliedEnd time.Duration
	// latenesses holds the media times by which the newest segments trailed the other tracks on arrival.
	latenesses  []time.Duration
	carriedTags []string
	// openSupply covers the admitted parts of a segment that has not ended. lastAdmitted is the newest of them, or nil.
	openSupply   Supply
	lastAdmitted *Media
	// joinedPartCount is subtracted from the indexes of the open segment's later parts, after a takeover within it.
	joinedPartCount int
	trackOutput
}

// trackOutput is what a track has sealed. It belongs to one epoch.
type trackOutput struct {
	// head is the newest record, or nil. next is the position that follows it.
	head *segment.Record
	next Position
	// period is that of head, or nil if an earlier epoch sealed head. end is the media time at which head ends.
	period  *period
	end     time.Duration
	history []sealedSegment
	// repeatingRun has supplied a segment that an earlier epoch published, or is nil.
	repeatingRun *Run
	// siblings dates from the start of the newest period, when the heads could be compared.
	siblings []*track
	// behindSince is when the other tracks were first a segment ahead since this one last supplied media, or zero.
	behindSince time.Time
	// filledCount is the number of gaps from fillStoppedTracks since the last media record.
	filledCount int
	// needsGap is true if head lacks its last parts, and no gap or discontinuity declares that yet.
	needsGap   bool
	dateRanges dateRangeTracker
	// resumePoint is nil unless the track has yet to continue after a takeover.
	resumePoint *resumePoint
}

// sealedSegment locates one MSN of a track on the timeline.
type sealedSegment struct {
	msn, discontinuitySequence uint64
	period                     *period
	startsPeriod, hasParts     bool
	start, duration            time.Duration
	programDateTime            time.Time
	sourceNumber               *uint64
	precedingDurations         []time.Duration
}

// locateSegment returns the fields of a sealedSegment that its first media determines.
func locateSegment(media *Media) sealedSegment {
	return sealedSegment{
		hasParts: media.isPart(), start: media.Start, duration: media.Duration, sourceNumber: media.SourceNumber, precedingDurations: media.PrecedingDurations,
	}
}

// isOpen reports whether t has a playlist that has not ended.
func (t *track) isOpen() bool    { return t.head != nil && t.head.Kind != segment.KindEnd }
func (t *track) isStopped() bool { return t.filledCount > 0 }

func (t *track) enqueue(media *queuedMedia) {
	t.queue, t.wasAbsent = append(t.queue, media), media.IsAbsent
	switch {
	case media.IsAbsent:
		return
	case media.Part > 0 && len(t.durations) > 0:
		t.durations[len(t.durations)-1] += media.Duration
	case media.Run != t.suppliedRun && !media.Run.isResumed:
		t.durations = []time.Duration{media.Duration}
	default:
		t.durations = appendBounded(t.durations, media.Duration, durationSampleCount)
	}
	t.suppliedRun, t.declaredTargetDuration, t.behindSince = media.Run, media.TargetDuration, time.Time{}
	t.suppliedEnd, t.precedingDurations = media.getEnd(), media.PrecedingDurations
}

func (t *track) recordLateness(lateness time.Duration) {
	t.latenesses = appendBounded(t.latenesses, min(lateness, maxLateness), latenessSampleCount)
}

// getLateness returns how far the track has recently trailed the others, as it does if the encoder sends it in batches.
// A track that has supplied nothing may be in its first batch.
func (t *track) getLateness() time.Duration {
	if len(t.latenesses) == 0 {
		return 2 * t.getSegmentInterval()
	}
	return slices.Max(t.latenesses)
}

func (t *track) dequeue() *Media {
	next := &t.queue[0].Media
	t.queue[0], t.queue = nil, t.queue[1:]
	return next
}

// skipNext removes the first queued media. No part after it can continue the head.
func (t *track) skipNext() {
	if t.carryTags(t.dequeue()); t.next.Part > 0 {
		t.next = Position{MSN: t.next.MSN + 1}
	}
}

// carryTags moves the tags of media that start or end an ad break to the next record.
func (t *track) carryTags(media *Media) {
	for _, tag := range media.Tags {
		if playlist.IsDateRange(tag) || playlist.IsAdMarker(tag) && !strings.Contains(tag, "-CONT") {
			t.carriedTags = appendBounded(t.carriedTags, tag, maxCarriedTagCount)
		}
	}
}

// findPresent returns the first queued media that is not absent, or nil.
func (t *track) findPresent() *queuedMedia {
	for _, queued := range t.queue {
		if !queued.IsAbsent {
			return queued
		}
	}
	return nil
}

// getMedianDuration returns the lower median of the newest segments' durations, or 0.
func (t *track) getMedianDuration() time.Duration {
	durations := t.durations
	if len(durations) == 0 {
		return 0
	}
	if t.lastAdmitted != nil && len(durations) > 1 {
		durations = durations[:len(durations)-1] // The open segment's is incomplete.
	}
	return slices.Sorted(slices.Values(durations))[(len(durations)-1)/2]
}

// getSegmentInterval returns the time within which a live encoder supplies the next segment of t.
func (t *track) getSegmentInterval() time.Duration {
	return max(t.getMedianDuration(), t.declaredTargetDuration, time.Second)
}

// appendBounded appends added to list and keeps the last maxLength elements.
func appendBounded[Element any](list []Element, added Element, maxLength int) []Element {
	return append(list[max(0, len(list)+1-maxLength):], added)
}
