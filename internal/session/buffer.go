package session

import "time"

// playbackBuffer models the buffer of a player that starts with its first segment and never pauses.
type playbackBuffer struct {
	// segmentCount counts the requested segments of variants. The newest has requestedMSN, and plays from dueAt.
	segmentCount int
	requestedMSN uint64
	dueAt        time.Time
}

// addSegment returns the time at which the player needs media, less half a segment for the error of the model.
// Audio, subtitles and repeated requests
// are due with the newest segment. A player that arrives from another edge may have an empty buffer.
func (b *playbackBuffer) addSegment(media *Media, isStarting bool, now time.Time) time.Time {
	bufferedTime := max(b.dueAt.Sub(now), -media.Duration)
	if media.IsVariant && (media.MSN > b.requestedMSN || b.segmentCount == 0) {
		if isStarting && b.segmentCount == 1 {
			bufferedTime = 0 // The first segment has just arrived.
		}
		b.segmentCount, b.requestedMSN, bufferedTime = b.segmentCount+1, media.MSN, bufferedTime+media.Duration
		b.dueAt = now.Add(min(bufferedTime, holdBackCount*media.Duration))
	}
	return now.Add(min(max(bufferedTime-media.Duration/2, 0), holdBackCount*media.Duration))
}
