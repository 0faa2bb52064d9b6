package session

import (
	"cmp"
	"time"
)

// playbackBuffer models the buffer of a player that starts with its first segment or part and never pauses.
type playbackBuffer struct {
	// segmentCount counts the requested segments of variants. The newest request is for requestedMSN, up to
	// requestedOffset. What it adds plays for playingTime from playsAt, unless it arrives later.
	segmentCount                 int
	requestedMSN                 uint64
	requestedOffset, playingTime time.Duration
	playsAt                      time.Time
	// pathTime is the longest recent time that a segment spent in the network.
	pathTime time.Duration
}

func (b *playbackBuffer) recordPathTime(pathTime time.Duration) {
	b.pathTime = max(pathTime, b.pathTime-b.pathTime/8)
}

// addRequest takes a request for a segment or part of a variant.
func (b *playbackBuffer) addRequest(media *Media, resumedAt, receivedAt, now time.Time) {
	isPart, endOffset := media.PartDuration > 0, cmp.Or(time.Duration(media.PartIndex+1)*media.PartDuration, media.Duration)
	if isPart && b.segmentCount <= 1 {
		b.playingTime = 0 // A player fetches parts from a keyframe on, and may start to play at any of them.
	}
	if media.MSN > b.requestedMSN || b.segmentCount == 0 {
		b.segmentCount, b.requestedMSN, b.requestedOffset = b.segmentCount+1, media.MSN, 0
	} else if media.MSN < b.requestedMSN || endOffset <= b.requestedOffset {
		return
	}
	bufferedTime := min(max(b.playsAt.Sub(now), receivedAt.Sub(now))+b.playingTime, holdBackCount*media.Duration)
	if isPart && !media.IsOlderPart && now.Sub(resumedAt) > media.Duration { // After a pause, the node itself is behind.
		bufferedTime = media.Duration // At the live edge the player keeps its hold-back.
	}
	b.playsAt, b.playingTime, b.requestedOffset = now.Add(bufferedTime), endOffset-b.requestedOffset, endOffset
}

// addSegment returns the time at which media is due. The previous segment arrived at receivedAt, and the node's latest
// pause ended at resumedAt. Audio, subtitles and repeated requests are due with the newest segment.
func (b *playbackBuffer) addSegment(media *Media, isStarting bool, resumedAt, receivedAt, now time.Time) time.Time {
	if b.segmentCount == 0 {
		b.playsAt = now
	}
	if media.IsVariant {
		b.addRequest(media, resumedAt, receivedAt, now)
	}
	// A player that has not started or has stalled already follows those that are about to stall.
	hasStalled := now.Sub(b.playsAt) > media.Duration/2 || b.playsAt.Before(resumedAt)
	switch isPart := media.PartDuration > 0; {
	case isPart && b.playsAt.Before(resumedAt):
		return resumedAt.Add(media.Duration) // It restarts with one part, so the others first fill their buffers.
	case isPart:
		return b.playsAt.Add(-media.Duration)
	case isStarting && b.segmentCount <= 1:
		return now.Add(media.Duration)
	case hasStalled:
		return now
	}
	// The margin of one segment covers the error of the model and packet loss, and lets a short buffer pass a whole burst.
	return b.playsAt.Add(-media.Duration - min(b.pathTime, media.Duration))
}
