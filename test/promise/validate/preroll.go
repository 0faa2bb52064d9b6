package validate

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// prerollDuration is the time into which a standby that takes over inside a keyframe interval compresses the earlier
// pictures of that interval. Players need them for decoding, and do not show them. It includes 0.1 ms for rounding.
const prerollDuration = 3100 * time.Microsecond

// getPlayedStart returns when the first picture of f is played or, without one, its first audio frame.
func (f *packagedFrames) getPlayedStart() time.Duration {
	return slices.Concat(f.video, f.audio)[0].played.Start
}

// findPreroll returns the number of pictures that begin in the first prerollDuration of f, and how much later than
// the first of them f begins on the encoder's timeline. Both are 0 if f begins at the time of its first picture.
func (f *packagedFrames) findPreroll() (count int, skipped time.Duration) {
	if len(f.video) == 0 || !f.video[0].isSync {
		return 0, 0
	}
	first, last := f.video[0], f.video[len(f.video)-1]
	count = slices.IndexFunc(f.video, func(frame packagedFrame) bool { return frame.played.Start > first.played.Start+prerollDuration })
	// The last compressed picture ends at its true time.
	playedAt, timestamp := last.played.End, last.GetTimestamp()+history.TickDuration/history.FramesPerSegment
	if count < 0 {
		count = len(f.video)
	} else {
		playedAt, timestamp = f.video[count].played.Start, f.video[count].GetTimestamp()
	}
	if skipped = timestamp - first.GetTimestamp() - (playedAt - first.played.Start); skipped <= timestampTolerance {
		return 0, 0
	}
	return count, skipped
}
