package failover

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const maxTimelineLength = 128

// position orders the parts and records of a rendition. A record without parts is part 0.
type position uint64

func newPosition(msn uint64, partIndex int) position {
	return position(msn*(segment.MaxPartCount+1) + uint64(min(max(partIndex, 0), segment.MaxPartCount)))
}

// timeline remembers when an announced position first reached each value that the node still lacks.
type timeline []timelineEntry

type timelineEntry struct {
	position position
	at       time.Duration
}

// update records that the positions below end are announced at clock, and forgets those below next. It returns
// how long ago next was first announced, or -1 if it is not announced now.
func (t *timeline) update(next, end position, clock time.Duration) time.Duration {
	if end <= next {
		*t = (*t)[:0]
		return -1
	}
	*t = slices.DeleteFunc(*t, func(entry timelineEntry) bool { return entry.position < next })
	switch count := len(*t); {
	case count > 0 && end-1 <= (*t)[count-1].position:
	case count == maxTimelineLength:
		(*t)[count-1].position = end - 1
	default:
		*t = append(*t, timelineEntry{end - 1, clock})
	}
	return clock - (*t)[0].at
}
