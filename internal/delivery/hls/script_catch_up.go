package hls

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
)

// Default Shaka Player waits 11 s for a silent edge before it repeats its reload on the backup. It then returns to the
// live edge only if its position is no longer listed. See journal/design/players/silent-edge.md.

// maxDelayMultiple is the delay that P5 permits, in target durations.
const maxDelayMultiple = 6

// FindCatchUpMSN returns the first MSN to list for a script that asks for requestedMSN, or 0 for all. If its first
// reload on this node asked for a segment beyond maxDelayMultiple, all of its playlists grow from where a new script starts.
func (p *PreparedWindow) FindCatchUpMSN(script *session.ScriptState, requestedMSN uint64) uint64 {
	segments := p.Segments
	if script.ListsFrom.Load() == nil {
		var listsFrom time.Time
		if first := segments[playlist.CountSegmentsBefore(segments, maxDelayMultiple)]; requestedMSN != 0 && requestedMSN < first.MSN {
			listsFrom = segments[p.startMSN-segments[0].MSN].IngestedAt
		}
		script.ListsFrom.CompareAndSwap(nil, &listsFrom)
	}
	listsFrom := *script.ListsFrom.Load()
	if index := slices.IndexFunc(segments, func(listed *segment.Segment) bool { return !listed.IngestedAt.Before(listsFrom) }); index > 0 {
		return segments[index].MSN
	}
	return 0
}
