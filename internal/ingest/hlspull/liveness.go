package hlspull

import "github.com/segrelay/segrelay/internal/playlist"

// An origin keeps serving the last playlist of a broadcast that is over. Its segments would look new to a publisher that has
// just started, and would reopen the stream that has ended.

// playlistEnd identifies the newest segment of a playlist. It omits the URI, which may belong to a session.
type playlistEnd struct {
	endMSN uint64
	// newestOffset is 0 unless listByteRanges has a result.
	newestOffset int64
	hasEndList   bool
}

// awaitsProgress reports whether media may be left from an earlier broadcast: no playlist since the first has had another segment.
func (f *follower) awaitsProgress(media *playlist.Media) bool {
	if !f.mustProveLiveness {
		return false
	}
	current := playlistEnd{endMSN: getEndMSN(media), hasEndList: media.EndList}
	if ranges := listByteRanges(media); len(ranges) > 0 {
		current.newestOffset = ranges[len(ranges)-1].offset
	}
	if f.firstEnd == nil {
		f.firstEnd = &current
	}
	hasOtherSegment := current.endMSN != f.firstEnd.endMSN || current.newestOffset != f.firstEnd.newestOffset
	f.mustProveLiveness = !hasOtherSegment || current.hasEndList && f.firstEnd.hasEndList
	return f.mustProveLiveness
}
