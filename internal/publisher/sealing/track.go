package sealing

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// timelineLength is the number of recent MSNs that the timeline describes.
	timelineLength = 64
	// maxCarriedTagCount bounds the ad markers that wait for the next record.
	maxCarriedTagCount = 8
)

// track is one published rendition.
type track struct {
	head *segment.Record // never nil
	// period is the period of the last media record, or nil.
	period *period
	// gapCount is the number of gaps since that record.
	gapCount    int
	carriedTags []string
	dateRanges  dateRangeTracker
}

// carryAdMarkers keeps the markers among the tags of a skipped segment, except progress markers.
func (t *track) carryAdMarkers(tags []string) {
	for _, tag := range tags {
		if isAdMarker(tag) && !strings.Contains(tag, "-CONT") && len(t.carriedTags) < maxCarriedTagCount {
			t.carriedTags = append(t.carriedTags, tag)
		}
	}
}

// slot holds the values of the first record with one MSN, which gaps and late renditions copy.
type slot struct {
	startTime             time.Time
	duration              time.Duration
	discontinuitySequence uint64
}

// timeline describes the recent MSNs over all tracks.
type timeline struct {
	slots map[uint64]slot
	// nextMSN is the least MSN that no track has, and endTime the program date-time at which it starts.
	nextMSN uint64
	endTime time.Time
}

func newTimeline() timeline { return timeline{slots: map[uint64]slot{}} }

func (t *timeline) add(record *segment.Record) {
	if record.MSN >= t.nextMSN {
		t.nextMSN, t.endTime = record.MSN+1, getEndTime(record)
		maps.DeleteFunc(t.slots, func(msn uint64, _ slot) bool { return msn+timelineLength < t.nextMSN })
	}
	if _, found := t.slots[record.MSN]; !found && record.Kind != segment.KindEnd && record.MSN+timelineLength >= t.nextMSN {
		t.slots[record.MSN] = slot{record.ProgramDateTime, record.Duration, record.DiscontinuitySequence}
	}
}

func getEndTime(record *segment.Record) time.Time { return record.ProgramDateTime.Add(record.Duration) }

// sealMedia drafts ready, an entry of current, as msn of the rendition name.
func (s *Stream) sealMedia(name string, msn uint64, current *run, ready *entry, now time.Time) {
	record := segment.Record{
		Kind: segment.KindMedia, MSN: msn, Duration: ready.duration, Title: ready.title, IngestedAt: ready.uploadedAt,
		Extension: getExtension(ready.path), Init: ready.resources.init, InitKeys: ready.resources.initKeys, Keys: ready.resources.keys,
		PlaylistTags: current.playlistTags,
	}
	if existing := s.tracks[name]; existing != nil && existing.period == s.period {
		record.ProgramDateTime, record.DiscontinuitySequence = getEndTime(existing.head), existing.head.DiscontinuitySequence
		if ready.discontinuity {
			record.DiscontinuitySequence++
		}
	} else {
		record.ProgramDateTime, record.DiscontinuitySequence = s.getJoinPosition(msn, ready.discontinuity)
	}
	if !ready.programDateTime.IsZero() {
		record.ProgramDateTime = ready.programDateTime
	}
	if existing, seconds := s.tracks[name], playlist.RoundToSeconds(ready.duration); existing != nil && existing.period == s.period && seconds > existing.head.TargetDuration {
		s.reportProblem("segment %s lasts %s, which raises EXT-X-TARGETDURATION to %d; give the encoder a fixed keyframe interval", ready.path, ready.duration, seconds)
	}
	if existing := s.tracks[name]; existing != nil && existing.head.Init != nil && record.Init == nil {
		s.reportProblem("segment %s has no EXT-X-MAP but earlier ones do, which HLS cannot express; players fail until those leave the window", ready.path)
	}
	extended := s.appendRecord(name, record, ready, now)
	extended.period, extended.gapCount = s.period, 0
}

// getJoinPosition returns the program date-time and the discontinuity sequence
// for a track's first media record in the current period.
func (s *Stream) getJoinPosition(msn uint64, isDiscontinuous bool) (time.Time, uint64) {
	if msn <= s.period.startMSN {
		return s.period.startTime, s.period.discontinuitySequence
	}
	if other, found := s.slots[msn]; found {
		return other.startTime, other.discontinuitySequence
	}
	sequence := max(s.period.discontinuitySequence, s.slots[msn-1].discontinuitySequence)
	if isDiscontinuous {
		sequence++
	}
	return getLaterTime(s.endTime, s.period.startTime), sequence
}

// sealGap drafts a gap after the head of the rendition name. missing is the entry that it replaces, or nil.
func (s *Stream) sealGap(name string, missing *entry, now time.Time) {
	extended := s.tracks[name]
	head := extended.head
	// The resources repeat those of the head, so the gap adds no EXT-X-MAP or EXT-X-KEY.
	record := segment.Record{
		Kind: segment.KindGap, MSN: head.MSN + 1, Duration: head.Duration, IngestedAt: now,
		ProgramDateTime: getEndTime(head), DiscontinuitySequence: head.DiscontinuitySequence,
		Extension: head.Extension, Init: head.Init, InitKeys: head.InitKeys, Keys: head.Keys, PlaylistTags: head.PlaylistTags,
	}
	if other, found := s.slots[record.MSN]; found {
		record.DiscontinuitySequence = max(record.DiscontinuitySequence, other.discontinuitySequence)
		// The slot has other media if this rendition's MSNs advance more slowly.
		if record.DiscontinuitySequence > head.DiscontinuitySequence || other.startTime.After(head.ProgramDateTime) {
			record.ProgramDateTime, record.Duration = other.startTime, other.duration
		}
	}
	s.appendRecord(name, record, missing, now)
	extended.gapCount++
}

// appendRecord completes record, makes it the head of the rendition name and drafts it. listed may be nil.
func (s *Stream) appendRecord(name string, record segment.Record, listed *entry, now time.Time) *track {
	extended := s.tracks[name]
	if extended == nil {
		extended = &track{}
		s.tracks[name] = extended
	} else {
		record.DiscontinuitySequence = max(record.DiscontinuitySequence, extended.head.DiscontinuitySequence)
		record.Discontinuity = record.DiscontinuitySequence > extended.head.DiscontinuitySequence
	}
	if listed == nil {
		listed = &entry{}
	}
	record.Stream, record.Rendition, record.Epoch = s.name, name, s.grant.Epoch
	s.timeline.add(&record)
	if record.Kind != segment.KindEnd {
		record.TargetDuration = max(s.computeTargetDuration(), playlist.RoundToSeconds(record.Duration))
		record.Multivariant = s.getMultivariant(now)
		extended.dateRanges.annotate(&record, slices.Concat(extended.carriedTags, listed.tags), listed.dateRanges)
		extended.carriedTags = nil
	}
	extended.head = &record
	s.drafts = append(s.drafts, Draft{Record: record, Body: listed.body})
	return extended
}

// computeTargetDuration returns the target duration in seconds that all renditions share.
// One long segment raises it for timelineLength segments, not for the rest of the
// broadcast, because players keep three target durations from the live edge.
func (s *Stream) computeTargetDuration() int {
	seconds := playlist.RoundToSeconds(s.getTargetDuration())
	for _, recent := range s.slots {
		seconds = max(seconds, playlist.RoundToSeconds(recent.duration))
	}
	return seconds
}
