package sequencer

import (
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/segment"
)

// resumePoint is where one track continues after a takeover. It applies to media that is queued later too.
type resumePoint struct {
	run *Run
	// at is a media time of run. hasPassed is true once the track has media from there on.
	at        time.Duration
	hasPassed bool
	grantedAt time.Time
	// recent holds copies of the media of the newest two segments, with their original indexes. It ends with the last that was examined.
	recent   []*queuedMedia
	examined *queuedMedia
	// splice is nil unless the track continues the previous writer's period.
	splice *splice
}

// JoinedPart is an independent part that starts a segment.
type JoinedPart struct {
	Body []byte
	// Delay is the time by which it begins after the requested start. It is at most one audio frame.
	Delay time.Duration
}

// skipPublishedMedia removes the first queued media of owner while it precedes its resumePoint, and makes the next start a segment.
func (s *Sequencer) skipPublishedMedia(owner *track) {
	for point := owner.resumePoint; point != nil && len(owner.queue) > 0 && owner.queue[0] != point.examined; point = owner.resumePoint {
		next := owner.queue[0]
		if next.Run.index > point.run.index {
			owner.resumePoint = nil
			return
		}
		point.remember(next)
		if !point.hasPassed && (next.Run != point.run || next.getEnd() <= point.at+point.getTolerance(next) || !owner.startSegment(point)) {
			s.reportSkipped(point, owner.queue[0])
			owner.dequeue()
			continue
		}
		if point.hasPassed && point.splice != nil {
			owner.continueSplice(point)
		}
		if point.hasPassed = true; point.splice.isComplete() {
			owner.resumePoint = nil
		}
	}
}

func (p *resumePoint) remember(next *queuedMedia) {
	if next.Part == 0 {
		p.recent = p.recent[max(0, p.findSegmentStart()):]
	}
	p.recent, p.examined = append(p.recent, new(*next)), next
}

// findSegmentStart returns the index in p.recent of the first part of its last segment, or -1 if any part of that is missing.
func (p *resumePoint) findSegmentStart() int {
	for index, part := range slices.Backward(p.recent) {
		if part.IsAbsent || part.Run != p.run {
			break
		}
		if part.Part == 0 {
			return index
		}
	}
	return -1
}

// getTolerance returns how far media may extend beyond p.at, and still count as published.
func (p *resumePoint) getTolerance(media *queuedMedia) time.Duration {
	switch {
	case p.splice != nil && p.run.SpliceParts != nil:
		return maxTimestampError
	case p.splice == nil && p.run.JoinParts != nil:
		return minJoinedDuration/2 - 1
	}
	return min(maxTakeoverHole, media.Duration/4)
}

// reportSkipped reports media that this publisher accepted as the writer. The same frames of a locked encoder have been published.
func (s *Sequencer) reportSkipped(point *resumePoint, skipped *queuedMedia) {
	switch {
	case point.splice != nil && skipped.Run == point.run:
	case skipped.appendedAt.After(point.grantedAt):
		s.reportLoss(&skipped.Media, "it precedes the takeover by this publisher")
	default:
		s.reportDemotion(skipped)
	}
}

// startSegment makes the first queued media of t, which contains point.at or follows it, the start of a segment. If that is
// impossible within a segment, it queues the segment's earlier parts again. It returns false if those are missing or have too few frames.
func (t *track) startSegment(point *resumePoint) bool {
	next, firstIndex := t.queue[0], point.findSegmentStart()
	if next.IsAbsent || firstIndex < 0 {
		return next.Part == 0
	}
	first := *point.recent[firstIndex]
	first.Start, first.Duration, first.Body, first.HasMoreParts = next.Start, next.Duration, next.Body, next.HasMoreParts
	first.IngestedAt = next.IngestedAt
	switch {
	case point.splice != nil && point.run.SpliceParts != nil:
		if !t.spliceParts(point, &first.Media) {
			return false
		}
		first.Start = max(point.at, next.Start)
	case point.run.JoinParts != nil && next.isPart():
		joined, err := point.run.JoinParts(listMedia(point.recent[firstIndex:]), max(point.at, next.Start))
		if first.Start, first.Body = max(point.at, next.Start)+joined.Delay, joined.Body; err != nil || first.Start >= next.getEnd() {
			return false
		}
	case next.Part == 0:
		return true
	case !next.IsIndependent || t.mediaType != typeAudio && point.splice == nil:
		t.queue = slices.Insert(t.queue, 0, point.recent[firstIndex:len(point.recent)-1]...)
		return true
	}
	if first.Duration = next.getEnd() - first.Start; !first.ProgramDateTime.IsZero() {
		first.ProgramDateTime = first.ProgramDateTime.Add(first.Start - point.recent[firstIndex].Start)
	}
	if point.splice != nil && first.Start > point.recent[firstIndex].Start {
		first.Tags, first.Discontinuity = nil, false // The start of the segment has been published with them.
	}
	t.replaceFirstPart(&first)
	point.examined = &first
	return true
}

// replaceFirstPart replaces the first queued media of t with first, which starts a segment, and renumbers the later parts of that segment.
func (t *track) replaceFirstPart(first *queuedMedia) {
	removedCount := t.queue[0].Part
	t.queue[0] = first
	for _, following := range t.queue[1:] {
		if following.Part == 0 {
			return
		}
		following.Part -= removedCount
	}
	t.joinedPartCount += removedCount
}

func listMedia(queue []*queuedMedia) (listed []*Media) {
	for _, queued := range queue {
		if !queued.IsAbsent {
			listed = append(listed, &queued.Media)
		}
	}
	return listed
}

// resumesAfter reports whether t has supplied audio for the time of media, all of which the previous writer had published.
func (t *track) resumesAfter(media *Media) bool {
	return t.mediaType == typeAudio && t.resumePoint != nil && t.suppliedRun == media.Run && len(t.queue) == 0 && t.suppliedEnd > media.getMidpoint()
}

// splice is the state of a track that continues the frames of a locked encoder.
type splice struct {
	// starts holds, by MP4 track ID, the decode time in ticks from which the run's samples are unpublished, until one has been queued.
	starts map[int64]int64
	// needsSplit is true while the track must end one segment early, to keep the MSNs of its siblings.
	needsSplit bool
}

func (s *splice) isComplete() bool { return s == nil || len(s.starts) == 0 && !s.needsSplit }

// spliceParts gives media, the last of point.recent, only the unpublished samples, and makes their timestamps continue the published ones.
func (t *track) spliceParts(point *resumePoint, media *Media) (isSpliced bool) {
	body, firstTimes, err := point.run.SpliceParts(listMedia(point.recent), point.splice.starts)
	main, _ := segment.Media{Tracks: media.readTracks()}.GetMainTrack()
	start, isAwaited := point.splice.starts[main.ID]
	firstTime, hasSample := firstTimes[main.ID]
	if err != nil || isAwaited && !hasSample {
		return false
	}
	if media.Body = body; isAwaited { // Shaka Player needs the duration of the samples, to 1 ms.
		point.at += mediatime.ConvertToDuration(firstTime-start, main.Timescale)
	}
	for _, described := range media.readTracks() {
		if firstTime, hasSample := firstTimes[described.ID]; hasSample {
			point.run.shift.closeHole(t.name, described, point.splice.starts[described.ID]-firstTime)
		}
	}
	maps.DeleteFunc(point.splice.starts, func(id, _ int64) bool { _, hasSample := firstTimes[id]; return hasSample })
	return true
}

// continueSplice handles the first queued media of t, which follows point.at.
func (t *track) continueSplice(point *resumePoint) {
	next := t.queue[0]
	switch {
	case next.IsAbsent || len(next.Body) == 0:
	case len(point.splice.starts) > 0: // The previous writer's audio may outlast its video.
		if !t.spliceParts(point, &next.Media) {
			clear(point.splice.starts)
		}
	case next.Part > 0 && (next.IsIndependent || point.run.SpliceParts != nil):
		for _, described := range next.readTracks() {
			point.splice.starts[described.ID] = described.DecodeTime
		}
		point.at = next.Start
		t.startSegment(point)
		*point.splice = splice{}
	}
}
