package hlspull

import (
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/wakeup"
)

// An origin keeps serving the last playlist of a broadcast that is over. Its segments would look new to a publisher that has
// just started, and would reopen the stream that has ended.

// playlistEnd identifies the newest segment of a playlist. It omits the URI, which may belong to a session.
type playlistEnd struct {
	endMSN uint64
	// newestOffset is 0 unless listByteRanges has a result.
	newestOffset int64
	hasEndList   bool
	fetchedAt    time.Time
}

// sourceLiveness is what the followers of one stream have seen of its source. It is safe for concurrent use.
type sourceLiveness struct {
	// hasAdvanced is true once a playlist has had another segment. wasRunning is true if that continued a first playlist without a pause.
	hasAdvanced, wasRunning atomic.Bool
}

// awaitsProgress reports whether media may be left from an earlier broadcast: no playlist since the first has had another
// segment. If media is appended to such a playlist, it moves the cursor past the old segments.
func (f *follower) awaitsProgress(media *window) bool {
	if !f.mustProveLiveness {
		return false
	}
	shared, current := &f.puller.liveness, playlistEnd{endMSN: getEndMSN(media.Media), hasEndList: media.EndList, fetchedAt: time.Now()}
	if ranges := listByteRanges(media); len(ranges) > 0 {
		current.newestOffset = ranges[len(ranges)-1].offset
	}
	if f.firstEnd == nil {
		f.firstEnd, f.mustProveLiveness = &current, !shared.hasAdvanced.Load()
		return f.mustProveLiveness
	}
	first := f.firstEnd
	if current.endMSN == first.endMSN && current.newestOffset == first.newestOffset || current.hasEndList && first.hasEndList {
		f.mustProveLiveness = !shared.wasRunning.Load()
		return f.mustProveLiveness
	}
	hadPaused := first.hasEndList || current.fetchedAt.Sub(first.fetchedAt) > getRequestTimeout(media.Media)
	if hadPaused && current.endMSN > first.endMSN {
		f.cursor.nextMSN = first.endMSN
	} else if !hadPaused && current.endMSN >= first.endMSN && current.newestOffset >= first.newestOffset {
		shared.wasRunning.Store(true)
	}
	shared.hasAdvanced.Store(true)
	wakeup.Send(f.puller.needsJoin) // The next broadcast may have another ladder.
	f.mustProveLiveness = false
	return false
}
