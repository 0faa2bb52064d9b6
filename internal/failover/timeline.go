package failover

import (
	"slices"
	"time"
)

const maxTimelineLength = 128

// timeline remembers when an announced MSN first reached each value that the node still lacks.
type timeline []timelineEntry

type timelineEntry struct {
	msn uint64
	at  time.Duration
}

// update records that the MSNs below endMSN are announced at clock, and forgets those below nextMSN. It returns
// how long ago nextMSN was first announced, or -1 if it is not announced now.
func (t *timeline) update(nextMSN, endMSN uint64, clock time.Duration) time.Duration {
	if endMSN <= nextMSN {
		*t = (*t)[:0]
		return -1
	}
	*t = slices.DeleteFunc(*t, func(entry timelineEntry) bool { return entry.msn < nextMSN })
	switch count := len(*t); {
	case count > 0 && endMSN-1 <= (*t)[count-1].msn:
	case count == maxTimelineLength:
		(*t)[count-1].msn = endMSN - 1
	default:
		*t = append(*t, timelineEntry{endMSN - 1, clock})
	}
	return clock - (*t)[0].at
}
