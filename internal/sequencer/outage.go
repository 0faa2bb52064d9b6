package sequencer

import (
	"slices"
	"time"
)

// Outage is the end of a segment's listed duration for which its body has no samples. See journal/design/ingest/outage-segment.md.
type Outage struct {
	Duration     time.Duration
	HasLostVideo bool
}

// splitOutage turns the outage of the first queued media of owner, if it has one, into absent media. An outage of all
// audio and video tracks then ends the period. Otherwise only video is split, and gets a gap that keeps its MSNs
// equal to those of its siblings. Audio keeps its listed duration, because players stall at a gap in it.
func (s *Sequencer) splitOutage(owner *track) {
	outage := owner.queue[0].Outage
	if outage.Duration == 0 {
		return
	}
	names := s.ListAudioVideoRenditions()
	isCommon := !slices.ContainsFunc(names, func(name string) bool {
		return len(s.tracks[name].queue) == 0 || s.tracks[name].queue[0].Outage.Duration == 0
	})
	if isCommon {
		for _, name := range names {
			s.tracks[name].splitFirstMedia(true)
		}
	} else if outage.HasLostVideo {
		owner.splitFirstMedia(false)
	}
}

func (t *track) splitFirstMedia(isCommonOutage bool) {
	first := t.queue[0]
	first.Duration -= first.Outage.Duration
	absent := Media{Run: first.Run, Rendition: first.Rendition, Start: first.getEnd(), Duration: first.Outage.Duration, IsAbsent: true}
	first.Outage = Outage{}
	t.queue = slices.Insert(t.queue, 1, &queuedMedia{Media: absent, appendedAt: first.appendedAt, isCommonOutage: isCommonOutage})
}

// sealInterruptedSegments seals the intact start of the first queued media of every audio and video track in its
// inherited period, if each has an outage and directly follows its head. It reports whether it did. first is the earliest.
func (s *Sequencer) sealInterruptedSegments(first *Media, now time.Time) bool {
	names := s.ListAudioVideoRenditions()
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool {
		owner := s.tracks[name]
		return len(owner.queue) == 0 || owner.queue[0].Outage.Duration == 0 || !s.followsHead(owner, &owner.queue[0].Media)
	}) {
		return false
	}
	s.chooseDateOrigin(first)
	for _, name := range names {
		owner := s.tracks[name]
		intact := owner.dequeue()
		intact.Duration -= intact.Outage.Duration
		owner.inheritPeriod(intact.Run)
		s.sealMedia(owner, intact, owner.period, now)
	}
	return true
}
