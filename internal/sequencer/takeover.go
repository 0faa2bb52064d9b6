package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// A new writer continues from its backlog at the media time up to which the previous one has shown the event. A later
// start would empty the viewers' buffers, and an earlier one adds to their latency. Media that cannot start there
// starts at the beginning of that segment. See journal/design/players/takeover.md.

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

// JoinedPart is an independent part that starts a segment.
type JoinedPart struct {
	Body []byte
	// Delay is the time by which it begins after the requested start. It is at most one audio frame.
	Delay time.Duration
}

// prepareTakeover drops the media that the previous writer has already shown, at one media time in all tracks except
// subtitles and audio that were ahead. previous is that writer's last record.
func (s *Sequencer) prepareTakeover(previous *segment.Record, grant Grant, now time.Time) {
	interval := s.getSegmentInterval()
	s.expiredCount = 0
	if s.newestRun == nil {
		return
	}
	maxLag := time.Duration(maxTakeoverIntervals * float64(interval))
	leadingType, leading := typeVideo, s.listLeadingMedia(typeVideo)
	if audio := s.listLeadingMedia(typeAudio); len(audio) > 0 && (len(leading) == 0 || audio[len(audio)-1].IngestedAt.Sub(leading[len(leading)-1].IngestedAt) > maxLag) {
		leadingType, leading = typeAudio, audio
	}
	leading = s.prependEarlierMedia(leading, leadingType)
	lastVideoAt, shownUntil := s.findShownTime(previous, grant, leadingType, maxLag, now)
	leading = backdateBurst(leading, maxLag)
	if len(leading) == 0 || leading[0].IngestedAt.Add(-leading[0].Duration).After(shownUntil) {
		return
	}
	run, start := locateArrivalTime(leading, shownUntil)
	if shownUntil.Equal(lastVideoAt) {
		head := s.findLastHead(previous.Epoch, leadingType)
		// Only the arrivals show whether the writer was late too. Joined parts would omit what a muxer's usual batches make look late.
		if len(grant.Arrivals[head.Rendition]) > 0 && run.JoinParts == nil {
			start += measureOwnLateness(leading, run, start, shownUntil)
		}
		lateness := s.measureWriterLateness(head, grant, leading, run, start)
		start, lastVideoAt, shownUntil = start-lateness, lastVideoAt.Add(-lateness), shownUntil.Add(-lateness)
	}
	run.publishedSubtitleEnd = s.locatePublishedEnd(typeSubtitles, previous.Epoch, leading, run, start, shownUntil.Sub(lastVideoAt))
	if run.publishedAudioEnd = nil; leadingType == typeVideo && run.JoinParts == nil {
		run.publishedAudioEnd = s.locatePublishedEnd(typeAudio, previous.Epoch, leading, run, start, shownUntil.Sub(lastVideoAt))
	}
	// An encoder that stopped well before the writer has nothing but old media to join.
	last := leading[len(leading)-1]
	age := shownUntil.Sub(last.IngestedAt)
	hasStopped := age > interval || !last.HasMoreParts && age > 2*last.getPartTarget()
	if run.JoinParts == nil {
		start = s.findSegmentStart(leading, run, start-s.measureMissingAudio(previous.Epoch, interval))
	} else if !hasStopped {
		start = s.limitToQueuedParts(run, start)
	}
	run.takeoverTime = &start
	for _, current := range s.listTracks() {
		if !hasStopped {
			s.joinLeadingParts(current, run)
		}
		for len(current.queue) > 0 && (current.queue[0].precedesTakeover(run) || current.repeatsSubtitles(&current.queue[0].Media) || current.repeatsAudio()) {
			s.reportDemotion(current.queue[0])
			current.dequeue()
		}
	}
}

// backdateBurst returns queue, unless some of it was read at once after a silence of over maxLag, as from a connection that
// stayed open during a pause of the publisher. It then returns copies with the times at which a live encoder sent them.
func backdateBurst(queue []*queuedMedia, maxLag time.Duration) []*queuedMedia {
	backdated, hasBurst := make([]*queuedMedia, len(queue)), false
	for index, queued := range slices.Backward(queue) {
		backdated[index] = new(*queued)
		if index+1 < len(queue) && queue[index+1].Run == queued.Run {
			if interval := queue[index+1].getEnd() - queued.getEnd(); queue[index+1].IngestedAt.Sub(queued.IngestedAt) < interval/3 {
				backdated[index].IngestedAt = backdated[index+1].IngestedAt.Add(-interval)
			}
		}
	}
	for index, queued := range queue {
		if index > 0 { // An encoder that catches up had not sent the media before its predecessor.
			backdated[index].IngestedAt = getLaterTime(backdated[index].IngestedAt, backdated[index-1].IngestedAt)
		}
		hasBurst = hasBurst || queued.IngestedAt.Sub(backdated[index].IngestedAt) > maxLag
	}
	if hasBurst {
		return backdated
	}
	return queue
}

// findShownTime returns, on this publisher's clock, when the previous writer's last media of leadingType was ingested, and the
// arrival time at which this writer continues. That is later only if it would precede the previous writer's last delivery
// or audio by more than a lease permits. The duration of the takeover itself does not count.
func (s *Sequencer) findShownTime(previous *segment.Record, grant Grant, leadingType mediaType, maxLag time.Duration, now time.Time) (ingestedAt, shownUntil time.Time) {
	epoch, silentSince := previous.GetMediaEpoch(), cmp.Or(grant.SilentSince, now)
	convertTime := func(writerTime time.Time) time.Time {
		return slices.MinFunc([]time.Time{grant.ConvertTime(epoch, writerTime), silentSince}, time.Time.Compare)
	}
	ingestedAt = convertTime(cmp.Or(s.findLastIngestTime(previous.Epoch, leadingType), previous.IngestedAt))
	shownUntil = ingestedAt
	if audioAt := s.findLastIngestTime(previous.Epoch, typeAudio); !audioAt.IsZero() {
		shownUntil = getLaterTime(shownUntil, convertTime(audioAt).Add(-maxLag))
	}
	earliest := silentSince.Add(-maxLag)
	if _, isClockKnown := grant.ClockOffsets[epoch.Publisher]; isClockKnown {
		earliest = earliest.Add(-maxDeliveryDelay)
		if slices.ContainsFunc(s.listLeadingMedia(leadingType), func(queued *queuedMedia) bool {
			return queued.IngestedAt.Sub(shownUntil) > maxTakeoverHole && queued.IngestedAt.Before(earliest)
		}) {
			s.ReportProblem("the takeover omitted %s of media, because the previous writer's last segment was that much older than its lease permits", earliest.Sub(shownUntil).Round(time.Millisecond))
		}
	}
	return ingestedAt, getLaterTime(shownUntil, earliest)
}

// measureMissingAudio returns the time by which the writer of epoch has published less audio than video, if that is most of a
// whole audio segment, as after a failure between two uploads. It ignores audio that had stopped over 1.5 intervals earlier.
func (s *Sequencer) measureMissingAudio(epoch segment.Epoch, interval time.Duration) (missing time.Duration) {
	video := s.findLastHead(epoch, typeVideo)
	for _, current := range s.listQueuedTracks() {
		if head := current.head; current.mediaType == typeAudio && head != nil && head.Kind == segment.KindMedia && head.Epoch == epoch && head.PartTarget == 0 &&
			head.DiscontinuitySequence == video.DiscontinuitySequence && !video.ProgramDateTime.IsZero() {
			if lag := getEndDate(video).Sub(getEndDate(head)); lag > head.Duration*3/4 && lag < interval*3/2 {
				missing = max(missing, lag)
			}
		}
	}
	return missing
}

// findLastIngestTime returns when the newest media of selectedType among the heads of epoch was ingested, or the zero time.
func (s *Sequencer) findLastIngestTime(epoch segment.Epoch, selectedType mediaType) time.Time {
	return s.findLastHead(epoch, selectedType).IngestedAt
}

// findLastHead returns the media of selectedType that was ingested last among the heads of epoch, or the zero record.
func (s *Sequencer) findLastHead(epoch segment.Epoch, selectedType mediaType) *segment.Record {
	last := &segment.Record{}
	for _, current := range s.listTracks() {
		if head := current.head; head != nil && current.mediaType == selectedType && head.Kind == segment.KindMedia && head.Epoch == epoch && head.IngestedAt.After(last.IngestedAt) {
			last = head
		}
	}
	return last
}

// listLeadingMedia returns the queued media, without the absent, of the track of selectedType that is furthest ahead.
func (s *Sequencer) listLeadingMedia(selectedType mediaType) []*queuedMedia {
	return s.listLeadingMediaBefore(selectedType, nil)
}

// listLeadingMediaBefore is listLeadingMedia for the media that precedes limit, unless that is nil.
func (s *Sequencer) listLeadingMediaBefore(selectedType mediaType, limit *queuedMedia) (leading []*queuedMedia) {
	for _, current := range s.listQueuedTracks() {
		present := slices.DeleteFunc(slices.Clone(current.queue), func(queued *queuedMedia) bool {
			return queued.IsAbsent || limit != nil && cmp.Or(cmp.Compare(queued.Run.index, limit.Run.index), cmp.Compare(queued.getMidpoint(), limit.Start)) >= 0
		})
		if len(present) > 0 && current.mediaType == selectedType && (leading == nil || compareMedia(present[len(present)-1], leading[len(leading)-1]) > 0) {
			leading = present
		}
	}
	return leading
}

// prependEarlierMedia extends leading, whose track may be new, with the video and audio that any track holds from before
// its start. It prefers leadingType.
func (s *Sequencer) prependEarlierMedia(leading []*queuedMedia, leadingType mediaType) []*queuedMedia {
	for len(leading) > 0 {
		var earlier []*queuedMedia
		for _, selectedType := range []mediaType{leadingType, typeVideo, typeAudio} {
			if earlier = s.listLeadingMediaBefore(selectedType, leading[0]); len(earlier) > 0 {
				break
			}
		}
		if len(earlier) == 0 {
			break
		}
		leading = append(earlier, leading...)
	}
	return leading
}

// locateArrivalTime returns the media time that the encoder of queue had reached at arrivalTime, at most the end of queue.
func locateArrivalTime(queue []*queuedMedia, arrivalTime time.Time) (*Run, time.Duration) {
	for _, queued := range queue {
		if delay := queued.IngestedAt.Sub(arrivalTime); delay >= 0 {
			return queued.Run, max(queued.getEnd()-delay, queued.Start)
		}
	}
	last := queue[len(queue)-1]
	return last.Run, last.getEnd()
}

// findSegmentStart returns the start of the segment of run that contains mediaTime. That segment may follow queue.
func (s *Sequencer) findSegmentStart(queue []*queuedMedia, run *Run, mediaTime time.Duration) time.Duration {
	start := mediaTime
	for _, queued := range queue {
		mayStartAt := func(boundary time.Duration) bool {
			maxHole := min(maxTakeoverHole, queued.Duration/4)
			if s.leavesDateHole(&queued.Media, boundary) {
				maxHole = min(maxHole, maxDateHole)
			}
			return queued.Run == run && boundary <= mediaTime+maxHole
		}
		if queued.Part == 0 && mayStartAt(queued.Start) {
			start = queued.Start
		}
		if !queued.HasMoreParts && mayStartAt(queued.getEnd()) {
			start = queued.getEnd()
		}
	}
	return start
}

// leavesDateHole reports whether the encoder of media dates mediaTime more than maxDateHole after the head of its track.
func (s *Sequencer) leavesDateHole(media *Media, mediaTime time.Duration) bool {
	head := s.tracks[media.Rendition].head
	return head != nil && !media.ProgramDateTime.IsZero() && media.ProgramDateTime.Add(mediaTime-media.Start).Sub(getEndDate(head)) > maxDateHole
}

// limitToQueuedParts returns the latest media time up to start at which every running track of run can join its parts.
func (s *Sequencer) limitToQueuedParts(run *Run, start time.Duration) time.Duration {
	limited := start
	for _, current := range s.listQueuedTracks() {
		if last := current.queue[len(current.queue)-1]; last.Run == run && current.mediaType.isAudioOrVideo() && start-last.getEnd() < s.getSegmentInterval()/2 {
			limited = min(limited, last.getEnd()-minJoinedDuration)
		}
	}
	return limited
}

// joinLeadingParts replaces the queued parts of owner, from the start of their segment through the takeoverTime of
// run, with one part that starts the segment at that time. Without Run.JoinParts, it can only drop whole parts of audio.
func (s *Sequencer) joinLeadingParts(owner *track, run *Run) {
	start := *run.takeoverTime
	lastIndex := slices.IndexFunc(owner.queue, func(queued *queuedMedia) bool {
		return queued.Run == run && queued.getEnd() >= start+minJoinedDuration/2
	})
	if lastIndex < 0 {
		return
	}
	last := owner.queue[lastIndex]
	firstIndex := lastIndex - last.Part
	if firstIndex < 0 || !last.isPart() {
		return
	}
	var parts []*Media
	for index, queued := range owner.queue[firstIndex : lastIndex+1] {
		if parts = append(parts, &queued.Media); queued.IsAbsent || queued.Part != index {
			return
		}
	}
	first := *owner.queue[firstIndex]
	first.Start, first.Duration, first.Body, first.HasMoreParts = last.Start, last.Duration, last.Body, last.HasMoreParts
	first.IngestedAt, first.isJoined = last.IngestedAt, true
	if run.JoinParts == nil && (owner.mediaType != typeAudio || !last.IsIndependent) {
		return
	}
	if run.JoinParts != nil {
		first.Start = max(start, last.Start)
		joined, err := run.JoinParts(parts, first.Start)
		if first.Start += joined.Delay; err != nil || first.Start >= last.getEnd() {
			return // The parts have too few frames, and the track starts at its next segment.
		}
		first.Body, first.Duration = joined.Body, last.getEnd()-first.Start
	}
	if !first.ProgramDateTime.IsZero() {
		first.ProgramDateTime = first.ProgramDateTime.Add(first.Start - parts[0].Start)
	}
	removedCount := len(parts) - 1
	owner.queue = slices.Replace(owner.queue, firstIndex, lastIndex+1, &first)
	for _, following := range owner.queue[firstIndex+1:] {
		if following.Part == 0 {
			return
		}
		following.Part -= removedCount
	}
	owner.joinedPartCount += removedCount
}

// precedesTakeover reports whether m, the first of its queue, is older than the takeoverTime of run. A leading part
// belongs to a dropped segment.
func (m *queuedMedia) precedesTakeover(run *Run) bool {
	return m.Part > 0 || m.Run.index < run.index || m.Run == run && m.precedesTakeoverTime()
}

// precedesTakeoverTime reports whether most of m, which starts a segment, precedes the takeoverTime of its run, if any.
func (m *Media) precedesTakeoverTime() bool {
	return m.Run.takeoverTime != nil && !m.isJoined && m.getMidpoint() < *m.Run.takeoverTime
}
