package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// A new writer resumes each track from its backlog where the previous writer has left it. A later start would omit media and
// empty the viewers' buffers, and an earlier one adds to their latency.
//
//   - event_clock.go relates the two encoders by the time of arrival.
//   - locked_encoders.go relates them exactly if their timestamps match. The period then continues.
//   - resume_point.go starts one track at its media time.
//
// See journal/design/players/takeover.md and journal/design/storage/one-time-axis.md.

const (
	// maxTakeoverIntervals is the lateness of a rendition, in segment intervals, at which a writer's lease ends.
	maxTakeoverIntervals = 2.5
	// maxDeliveryDelay covers the further lateness that a writer with a slow link reaches until it is fenced.
	maxDeliveryDelay = 6 * time.Second
	// maxTakeoverHole covers the jitter between two encoders that cut their segments at the same times.
	maxTakeoverHole = 100 * time.Millisecond
	// maxDateHole is the longest hole that a browser plays through. Shaka Player places media by its date, and freezes
	// for 0.3 s before it jumps over a longer one.
	maxDateHole = 30 * time.Millisecond
	// minJoinedDuration keeps a joined part longer than a few frames, because hls.js can skip a shorter one.
	minJoinedDuration = 100 * time.Millisecond
)

// pendingTakeover lasts from a grant that replaces another publisher until the backlog shows where to resume. Nothing is sealed meanwhile.
type pendingTakeover struct {
	// previous is that publisher's last record.
	previous  *segment.Record
	grantedAt time.Time
}

// runMapping relates the previous writer's records to the media of run.
type runMapping struct {
	run *Run
	// leadingType is that of the media behind both clocks: video, unless either encoder has none at present.
	leadingType mediaType
	own, writer eventClock
	// dateOrigin is the writer's date for media time 0 of writer, and offset converts that media time to the one of run.
	dateOrigin time.Time
	offset     time.Duration
	// omitted is how much later the writer's records are taken to have arrived, because they are older than a lease permits.
	// Unless isClockKnown, the cause may be the writer's clock.
	omitted      time.Duration
	isClockKnown bool
}

// locateEnd returns the media time of m.run at which head ends.
func (m *runMapping) locateEnd(head *segment.Record) time.Duration {
	return getEndDate(head).Sub(m.dateOrigin) + m.offset
}

func (s *Sequencer) getMaxLag() time.Duration {
	return time.Duration(maxTakeoverIntervals * float64(s.getSegmentInterval()))
}

// resolveTakeover ends the pending takeover unless media that is yet to arrive may move its start, and reports whether none is pending.
func (s *Sequencer) resolveTakeover(now time.Time) bool {
	if s.takeover == nil {
		return true
	}
	isFinal := s.isDraining || s.isEndDue(now)
	mayWait := !isFinal && now.Sub(s.takeover.grantedAt) < s.getMaxLag()
	runs := s.listQueuedRuns()
	for index, run := range runs {
		mapping, isNewest := s.mapRun(run, now), index == len(runs)-1
		isArriving := isNewest && now.Sub(s.suppliedAt) < min(s.getSegmentInterval()/2, maxBurstPause)
		if mayWait && isArriving && mapping.own.isCatchingUp(s.getSegmentInterval()) {
			return false
		}
		switch ends, outcome := s.matchTimestamps(mapping, now); {
		case outcome == timestampsMatch:
			s.continuePeriod(mapping, ends)
			return true
		case outcome == timestampsAwaited && mayWait && isNewest:
			return false
		}
		if start, hasMedia := s.chooseStart(mapping, isNewest); hasMedia || isNewest && isFinal {
			s.resumeTracks(mapping, start)
			return true
		}
	}
	if len(runs) == 0 && (isFinal || !mayWait) {
		s.takeover = nil
	}
	return s.takeover == nil
}

// listQueuedRuns returns the runs that have queued audio or video, oldest first.
func (s *Sequencer) listQueuedRuns() (runs []*Run) {
	for _, current := range s.listQueuedTracks() {
		for _, queued := range current.queue {
			if current.mediaType.isAudioOrVideo() && !queued.IsAbsent && !slices.Contains(runs, queued.Run) {
				runs = append(runs, queued.Run)
			}
		}
	}
	slices.SortFunc(runs, func(a, b *Run) int { return cmp.Compare(a.index, b.index) })
	return runs
}

// listCurrentHeads returns, by rendition, the heads of selectedType that are media of the previous writer's last period.
func (s *Sequencer) listCurrentHeads(selectedType mediaType) map[string]*segment.Record {
	heads := map[string]*segment.Record{}
	for name, current := range s.tracks {
		if current.mediaType == selectedType && s.hasCurrentHead(current) {
			heads[name] = current.head
		}
	}
	return heads
}

func (s *Sequencer) hasCurrentHead(owner *track) bool {
	return owner.head != nil && owner.head.Kind == segment.KindMedia && owner.head.DiscontinuitySequence == s.findGreatestSequence()
}

// mapRun requires that run is in listQueuedRuns.
func (s *Sequencer) mapRun(run *Run, now time.Time) *runMapping {
	previous := s.takeover.previous
	m := &runMapping{run: run, leadingType: typeVideo, own: s.buildOwnClock(run, typeVideo), dateOrigin: previous.ProgramDateTime}
	if audio := s.buildOwnClock(run, typeAudio); audio != nil && (m.own == nil || audio[len(audio)-1].end-m.own[len(m.own)-1].end > s.getMaxLag()) {
		m.leadingType, m.own = typeAudio, audio
	}
	heads := map[string]*segment.Record{previous.Rendition: previous}
	for _, selectedType := range []mediaType{typeAudio, typeVideo, m.leadingType} {
		if current := s.listCurrentHeads(selectedType); len(current) > 0 {
			heads = current
		}
	}
	m.writer = buildWriterClock(heads, s.grant, m.dateOrigin, now.Add(-s.getBacklogTimeout()))

	// Without the clocks' offset, only the origin's time of the last delivery bounds the writer's times.
	latest := cmp.Or(s.grant.SilentSince, s.takeover.grantedAt)
	earliest, lastAt := latest.Add(-s.getMaxLag()), m.writer[len(m.writer)-1].at
	if _, m.isClockKnown = s.grant.ClockOffsets[previous.GetMediaEpoch().Publisher]; m.isClockKnown {
		earliest = earliest.Add(-maxDeliveryDelay)
	}
	m.omitted = max(earliest.Sub(lastAt), 0)
	correction := min(m.omitted, latest.Sub(lastAt))
	for index := range m.writer {
		m.writer[index].at = m.writer[index].at.Add(correction)
	}
	m.offset = m.own.measureOffset(m.writer)
	return m
}

// findShownEnd returns the media time of m.run up to which the previous writer has shown the event: the end of its leading
// tracks, unless their audio went on for longer than a lease permits.
func (s *Sequencer) findShownEnd(m *runMapping) time.Duration {
	end := m.writer[len(m.writer)-1].end + m.offset
	for _, head := range s.listCurrentHeads(typeAudio) {
		end = max(end, m.locateEnd(head)-s.getMaxLag())
	}
	return end
}

// chooseStart returns the media time at which the leading tracks of m.run start a new period. hasMedia is false if none is queued from there on.
func (s *Sequencer) chooseStart(m *runMapping, isNewest bool) (start time.Duration, hasMedia bool) {
	shownEnd, queuedEnd := s.findShownEnd(m), m.own[len(m.own)-1].end
	if m.run.JoinParts == nil {
		start = s.findSegmentStart(m, shownEnd)
		return start, start < queuedEnd
	}
	start = shownEnd
	if end, isKnown := s.locateCommonEnd(m, m.leadingType, shownEnd); isKnown {
		start = end
	}
	// Viewers of parts cannot wait for the next one. An encoder that stopped well before the writer has only old media to join.
	hasStopped := !isNewest
	for _, current := range s.listQueuedTracks() {
		if last := current.queue[len(current.queue)-1]; last.Run == m.run && last.getEnd() == queuedEnd {
			age := shownEnd - queuedEnd
			hasStopped = hasStopped || age > s.getSegmentInterval() || !last.HasMoreParts && age > 2*last.getPartTarget()
		}
	}
	if hasStopped {
		return start, start+minJoinedDuration/2 <= queuedEnd
	}
	return s.limitToQueuedParts(m.run, min(start, queuedEnd)), true
}

// findSegmentStart returns the start of the leading segment of m.run that contains mediaTime. It may not be queued yet.
func (s *Sequencer) findSegmentStart(m *runMapping, mediaTime time.Duration) time.Duration {
	var starts []time.Duration
	for _, current := range s.listQueuedTracks() {
		for _, queued := range current.queue {
			if current.mediaType != m.leadingType || queued.Run != m.run || queued.IsAbsent {
				continue
			}
			addStart := func(boundary time.Duration) {
				maxHole := min(maxTakeoverHole, queued.Duration/4)
				if current.leavesDateHole(&queued.Media, boundary) {
					maxHole = min(maxHole, maxDateHole)
				}
				if boundary <= mediaTime+maxHole {
					starts = append(starts, boundary)
				}
			}
			if queued.Part == 0 {
				addStart(queued.Start)
			}
			if !queued.HasMoreParts {
				addStart(queued.getEnd())
			}
		}
	}
	if len(starts) == 0 {
		return mediaTime
	}
	return slices.Max(starts)
}

// leavesDateHole reports whether the encoder of media dates mediaTime more than maxDateHole after the head of t.
func (t *track) leavesDateHole(media *Media, mediaTime time.Duration) bool {
	return t.head != nil && !media.ProgramDateTime.IsZero() && media.ProgramDateTime.Add(mediaTime-media.Start).Sub(getEndDate(t.head)) > maxDateHole
}

// limitToQueuedParts returns the latest media time up to start at which every running track of run can join its parts.
func (s *Sequencer) limitToQueuedParts(run *Run, start time.Duration) time.Duration {
	limited := start
	for _, current := range s.listQueuedTracks() {
		last := current.queue[len(current.queue)-1]
		if last.Run == run && current.mediaType.isAudioOrVideo() && start-last.getEnd() < s.getSegmentInterval()/2 {
			limited = min(limited, last.getEnd()-minJoinedDuration)
		}
	}
	return limited
}

// locateCommonEnd returns the media time up to which the previous writer has published every track of selectedType. Those share one
// start, because they may have to number their segments alike. A track that ends over one upload before shownEnd had stopped, and replays nothing.
func (s *Sequencer) locateCommonEnd(m *runMapping, selectedType mediaType, shownEnd time.Duration) (commonEnd time.Duration, isKnown bool) {
	maxLag := s.getSegmentInterval() * 3 / 2
	if selectedType == typeVideo {
		maxLag = s.getSegmentInterval() / 2 // The viewers of the other variants see that time twice.
	}
	for _, head := range s.listCurrentHeads(selectedType) {
		if end := m.locateEnd(head); shownEnd-end < maxLag && (!isKnown || end < commonEnd) {
			commonEnd, isKnown = end, true
		}
	}
	return commonEnd, isKnown
}

// resumeTracks ends the takeover with a new period, in which the leading tracks start at the media time start. The others
// resume at their own end, or with the leading ones if those repeat its time.
func (s *Sequencer) resumeTracks(m *runMapping, start time.Duration) {
	shownEnd := s.findShownEnd(m)
	if m.isClockKnown && m.omitted > maxTakeoverHole && m.own[0].end < shownEnd {
		s.ReportProblem("the takeover omitted %s of media, because the previous writer's last segment was that much older than its lease permits",
			m.omitted.Round(time.Millisecond))
	}
	for _, current := range s.tracks {
		resumeAt := start
		followsLeading := current.mediaType == typeVideo || current.mediaType == m.leadingType
		if end, isKnown := s.locateCommonEnd(m, current.mediaType, shownEnd); isKnown && !followsLeading {
			if resumeAt = min(start, end); end-shownEnd > maxTakeoverHole {
				resumeAt = max(start, min(end, shownEnd+maxLateness)-m.omitted)
			}
		}
		current.resumePoint = &resumePoint{run: m.run, at: resumeAt, grantedAt: s.takeover.grantedAt}
	}
	m.run.hasTakenOver, s.takeover = true, nil
}
