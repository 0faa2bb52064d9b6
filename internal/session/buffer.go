package session

import "time"

// playbackBuffer models the buffer of a player that starts with its first segment and never pauses.
type playbackBuffer struct {
	// segmentCount counts the requested segments of variants. The newest has requestedMSN. It plays
	// from playsAt, unless it arrives later.
	segmentCount int
	requestedMSN uint64
	playsAt      time.Time
	// pathTime is the longest recent time that a segment spent in the network.
	pathTime time.Duration
}

func (b *playbackBuffer) recordPathTime(pathTime time.Duration) {
	b.pathTime = max(pathTime, b.pathTime-b.pathTime/8)
}

// addSegment returns the time at which media is due. The previous segment arrived at receivedAt.
// Audio, subtitles and repeated requests are due with the newest segment.
func (b *playbackBuffer) addSegment(media *Media, isStarting bool, resumedAt, receivedAt, now time.Time) time.Time {
	if b.segmentCount == 0 {
		b.playsAt = now
	}
	if media.IsVariant && (media.MSN > b.requestedMSN || b.segmentCount == 0) {
		if b.segmentCount++; b.segmentCount > 1 {
			b.playsAt = now.Add(min(max(b.playsAt.Sub(now), receivedAt.Sub(now))+media.Duration, holdBackCount*media.Duration))
		}
		b.requestedMSN = media.MSN
	}
	if media.PartDuration > 0 {
		return now // The player holds back only three part targets.
	}
	if isStarting && b.segmentCount <= 1 {
		return now.Add(media.Duration) // A player that has not started cannot stall.
	}
	if now.Sub(b.playsAt) > media.Duration/2 || b.playsAt.Before(resumedAt) {
		return now // The player has stalled already, so those that are about to stall precede it.
	}
	// The margin of one segment covers the error of the model and packet loss, and lets a short buffer pass a whole burst.
	return b.playsAt.Add(-media.Duration - min(b.pathTime, media.Duration))
}
