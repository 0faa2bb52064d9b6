package sequencer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// Two encoders are locked if they give the same moment of the event the same timestamp, and have the same ladder and sections.
// A takeover between them continues every track at its next frame, without a discontinuity.
//
// Equal timestamps alone prove nothing: two encoders that count from 0 have them too, for different moments. They count only if
// they are Unix times, if the bytes are equal too, or if the arrivals confirm them so closely that a mistake would cost no more than
// an ordinary takeover. See journal/design/storage/one-time-axis.md.

const (
	// maxTimestampError covers RTMP's milliseconds and the rounding of EXTINF. maxAudioError covers one audio frame.
	maxTimestampError = 3 * time.Millisecond
	maxAudioError     = 50 * time.Millisecond
	// maxUnprovenRepetition is what an ordinary takeover repeats at best. maxTakeoverHole is what it may omit.
	maxUnprovenRepetition = 300 * time.Millisecond
	// maxUnixTimeError covers the delay of an encoder, a wrong clock, and the difference between TAI and UTC.
	maxUnixTimeError = time.Minute
)

// clockPeriods holds the times after which the timestamps of MPEG-TS and RTMP wrap. ffmpeg uses 31 bits of RTMP's.
var clockPeriods = [...]time.Duration{mediatime.TransportClockPeriod * time.Second / mediatime.TransportTimescale, 1 << 31 * time.Millisecond}

type matchOutcome int

const (
	timestampsDiffer matchOutcome = iota
	// timestampsAwaited means that they match so far, and that the standby's encoder has yet to reach the writer's end.
	timestampsAwaited
	timestampsMatch
)

// publishedEnd locates the end of a track's head in the standby's run.
type publishedEnd struct {
	mediaTime time.Duration
	// shift converts the timestamps in the standby's bodies to those in the head's.
	shift time.Duration
	// isProven is true if the timestamps are Unix times, or the standby holds the head's bytes.
	isProven bool
}

// unwrapUnixTime returns the Unix time near now for which timestamp stands, and false if there is none.
func unwrapUnixTime(timestamp time.Duration, now time.Time) (time.Duration, bool) {
	unixTime := time.Duration(now.UnixNano())
	difference := unwrapDifference(timestamp - unixTime)
	return unixTime + difference, difference.Abs() < maxUnixTimeError
}

// unwrapDifference returns the difference between two timestamps without the periods of a clock that has wrapped.
func unwrapDifference(difference time.Duration) time.Duration {
	least := difference
	for _, period := range clockPeriods {
		if unwrapped := difference - difference.Round(period); unwrapped.Abs() < least.Abs() {
			least = unwrapped
		}
	}
	return least
}

// findBodyEnd returns the timestamp at which the main track of described ends. Only MP4 states that, and otherwise duration does.
func findBodyEnd(described segment.Media, duration time.Duration, init *segment.Resource) (end time.Duration, isKnown bool) {
	main, isKnown := described.GetMainTrack()
	if init == nil {
		return main.GetStart() + duration, isKnown
	}
	return main.GetEnd(), isKnown
}

func hasSameSection(a, b *segment.Resource) bool {
	return (a == nil) == (b == nil) && (a == nil || mediatime.HaveSameFormat(a.Data, b.Data))
}

// listFormats returns the attributes of each rendition that cannot change without a discontinuity.
func listFormats(multivariant *segment.Multivariant) map[string][3]string {
	formats := map[string][3]string{}
	for _, entry := range cmp.Or(multivariant, &segment.Multivariant{}).Entries {
		attributes, _ := playlist.ParseAttributes(entry.Attributes) // The adapter has validated them.
		formats[entry.Tag+" "+entry.Rendition] = [3]string{attributes.Get("CODECS"), attributes.Get("RESOLUTION"), attributes.Get("CHANNELS")}
	}
	return formats
}

// locatePublishedEnd finds the end of the head of t by the timestamps of the nearest media that t has queued for run.
func (t *track) locatePublishedEnd(run *Run, now time.Time) (located publishedEnd, isLocated bool) {
	head := t.head
	headEnd, isKnown := findBodyEnd(head.Media, head.Duration, head.Init)
	headTime, isHeadUnixTime := unwrapUnixTime(headEnd+head.Media.EncoderOffset, now)
	var leastDistance time.Duration
	for _, queued := range t.queue {
		if !isKnown || queued.Run != run || queued.IsAbsent || !hasSameSection(queued.Init, head.Init) {
			continue
		}
		ownEnd, isOwnKnown := findBodyEnd(segment.Media{Tracks: queued.getTracks()}, queued.Duration, queued.Init)
		distance := unwrapDifference(headEnd + head.Media.EncoderOffset - ownEnd - queued.EncoderOffset)
		if ownTime, isUnixTime := unwrapUnixTime(ownEnd+queued.EncoderOffset, now); isUnixTime && isHeadUnixTime {
			distance, located.isProven = headTime-ownTime, true // The two may wrap differently.
		}
		located.isProven = located.isProven || head.Source.Matches(head.Source.Number, queued.Body)
		if isOwnKnown && (!isLocated || distance.Abs() < leastDistance) {
			located.mediaTime, located.shift = queued.getEnd()+distance, headEnd-ownEnd-distance
			leastDistance, isLocated = distance.Abs(), true
		}
	}
	return located, isLocated
}

// checkResumption returns whether t can continue its head at end, with the media that it has queued for run up to the media time until.
func (t *track) checkResumption(run *Run, end publishedEnd, until time.Duration) matchOutcome {
	tolerance := maxTimestampError
	if t.mediaType == typeAudio {
		tolerance = maxAudioError
	}
	if run.SpliceParts == nil && unwrapDifference(end.shift).Abs() > tolerance {
		return timestampsDiffer // The previous writer had packaged its frames, and these bytes cannot change.
	}
	queue := slices.DeleteFunc(slices.Clone(t.queue), func(queued *queuedMedia) bool { return queued.Run != run })
	last := queue[len(queue)-1]
	index := slices.IndexFunc(queue, func(queued *queuedMedia) bool { return queued.getEnd() > end.mediaTime+tolerance })
	switch {
	case last.getEnd() < until-tolerance:
		return timestampsAwaited
	case index < 0 && (run.SpliceParts != nil || !last.HasMoreParts):
		return timestampsMatch
	case index < 0:
		return timestampsAwaited
	}
	next := queue[index]
	hasSegmentStart := index >= next.Part && !next.IsAbsent && next.Start <= end.mediaTime+tolerance
	startsAtKeyframe := next.Start >= end.mediaTime-tolerance && (next.Part == 0 || next.IsIndependent)
	if hasSegmentStart && (run.SpliceParts != nil || startsAtKeyframe) {
		return timestampsMatch
	}
	return timestampsDiffer
}

// matchTimestamps returns the published end of every audio and video track if m.run can continue the previous writer's period.
func (s *Sequencer) matchTimestamps(m *runMapping, now time.Time) (ends map[*track]publishedEnd, outcome matchOutcome) {
	previous := s.takeover.previous
	mayContinue := !s.grant.SkipsMSNs && s.grant.MinimumDiscontinuitySequence <= s.findGreatestSequence()+1 && previous.Media.Period.ID != ""
	if !mayContinue || !maps.Equal(listFormats(previous.Multivariant), listFormats(s.multivariant)) {
		return nil, timestampsDiffer
	}
	ends = map[*track]publishedEnd{}
	for _, name := range s.ListAudioVideoRenditions() {
		current := s.tracks[name]
		if !s.hasCurrentHead(current) || s.getLowestMSN(current) != current.head.MSN+1 {
			return nil, timestampsDiffer
		}
		end, isLocated := current.locatePublishedEnd(m.run, now)
		if ends[current] = end; !isLocated || !s.agreesWithArrivals(m, current, end) {
			return nil, timestampsDiffer
		}
	}
	if len(ends) == 0 {
		return nil, timestampsDiffer
	}
	outcome = timestampsMatch
	for current, end := range ends {
		outcome = min(outcome, current.checkResumption(m.run, end, findLatestEnd(ends, current.mediaType)))
	}
	return ends, outcome
}

// agreesWithArrivals reports whether end, which the timestamps give for the head of owner, is near enough to what the arrivals give.
func (s *Sequencer) agreesWithArrivals(m *runMapping, owner *track, end publishedEnd) bool {
	lead := end.mediaTime - m.locateEnd(owner.head)
	if end.isProven || owner.mediaType != m.leadingType {
		return lead > -s.getMaxLag()-maxDeliveryDelay && lead < s.getMaxLag() // Viewers would stall while a later encoder catches up.
	}
	isHarmless := func(lead time.Duration) bool { return -maxUnprovenRepetition <= lead && lead <= maxTakeoverHole }
	return isHarmless(lead) || isHarmless(lead+m.offset-m.own.measurePunctualOffset(m.writer))
}

func findLatestEnd(ends map[*track]publishedEnd, selectedType mediaType) time.Duration {
	var times []time.Duration
	for current, end := range ends {
		if current.mediaType == selectedType {
			times = append(times, end.mediaTime)
		}
	}
	return slices.Max(times)
}

// continuePeriod ends the takeover without a discontinuity. ends is the result of matchTimestamps.
func (s *Sequencer) continuePeriod(m *runMapping, ends map[*track]publishedEnd) {
	run, tracks := m.run, s.listTracks()
	leading := tracks[slices.IndexFunc(tracks, func(current *track) bool {
		_, hasEnd := ends[current]
		return hasEnd && current.mediaType == m.leadingType
	})]
	start, sequence := ends[leading].mediaTime, leading.head.DiscontinuitySequence
	run.continueDates(getEndDate(leading.head), start, leading.queue)
	run.shift = timestampShift{common: ends[leading].shift, byTrack: map[shiftedTrack]time.Duration{}}
	continued := &period{index: 1, run: run, start: start, end: start, discontinuities: []discontinuity{{start, sequence}}, firstMSN: s.unusedMSN}
	s.periods, s.periodCount, s.continuedSequence = []*period{continued}, 1, &sequence
	for _, current := range tracks {
		point := &resumePoint{run: run, at: start, grantedAt: s.takeover.grantedAt, splice: &splice{starts: map[int64]int64{}}}
		current.resumePoint, current.siblings = point, s.listSiblings(current)
		if !current.isOpen() || current.head.DiscontinuitySequence != sequence {
			continue
		}
		point.at = getEndDate(current.head).Sub(run.dateOrigin)
		if end, hasEnd := ends[current]; hasEnd {
			point.at, point.splice.needsSplit = end.mediaTime, current.trailsSiblings(run, ends)
			if run.SpliceParts != nil {
				point.splice.starts = run.shift.adoptHead(current.name, current.head, end.shift)
			}
		}
		current.period, current.end = continued, point.at
	}
	if run.SpliceParts == nil {
		run.shift = timestampShift{}
	}
	s.grant = s.permitContinuedSequence(s.grant)
	run.hasTakenOver, s.takeover = true, nil
}

// trailsSiblings reports whether the MSNs of t would stay one below those of another variant. That one was interrupted within a
// segment, whose remainder takes a further MSN.
func (t *track) trailsSiblings(run *Run, ends map[*track]publishedEnd) bool {
	latest := findLatestEnd(ends, t.mediaType)
	countMSN := func(counted *track) uint64 {
		msn := counted.head.MSN
		for _, queued := range counted.queue {
			endsSegment := queued.Run == run && !queued.HasMoreParts
			if end := queued.getEnd() - maxTimestampError; endsSegment && ends[counted].mediaTime < end && end <= latest {
				msn++
			}
		}
		return msn
	}
	return t.mediaType == typeVideo && t.head.PartTarget > 0 && slices.ContainsFunc(t.siblings, func(other *track) bool {
		return countMSN(other) == countMSN(t)+1
	})
}

// permitContinuedSequence returns grant without its demand for a discontinuity after the period that continuePeriod has continued.
func (s *Sequencer) permitContinuedSequence(grant Grant) Grant {
	if s.continuedSequence != nil && grant.MinimumDiscontinuitySequence == *s.continuedSequence+1 {
		grant.MinimumDiscontinuitySequence--
	}
	return grant
}
