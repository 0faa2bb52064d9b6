package validate

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// prerollDuration is the time into which a standby that takes over inside a keyframe interval compresses the earlier
// pictures of that interval. Players need them for decoding, and do not show them. It includes keyframeCopyDuration.
const prerollDuration = 6 * time.Millisecond

// keyframeCopyDuration is that of the copy of its keyframe with which such a standby starts, and the rounding of one tick.
const keyframeCopyDuration = 3020 * time.Microsecond

// followsKeyframeCopy reports whether frame repeats previous, which is such a copy and the first picture of one of files.
func followsKeyframeCopy(frame packagedFrame, previous *packagedFrame, files [2][]packagedFrame) bool {
	isFirst := slices.ContainsFunc(files[:], func(frames []packagedFrame) bool { return len(frames) > 0 && frames[0] == *previous })
	return isFirst && !frame.IsAudio && frame.isSync && frame.Frame == previous.Frame && previous.played.End-previous.played.Start <= keyframeCopyDuration
}

// getPlayedStart returns when the first picture of f is played or, without one, its first audio frame.
func (f *packagedFrames) getPlayedStart() time.Duration {
	return slices.Concat(f.video, f.audio)[0].played.Start
}

// findPreroll returns the number of pictures that begin in the first prerollDuration of f, and how much later than
// the first of them f begins on the encoder's timeline. Both are 0 if f begins at the time of its first picture, without a copy.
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
	hasCopy := count > 1 && f.video[1].Frame == first.Frame
	if skipped = timestamp - first.GetTimestamp() - (playedAt - first.played.Start); skipped <= timestampTolerance && !hasCopy {
		return 0, 0
	}
	return count, skipped
}
