package player

import (
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/transport"
)

// A new writer or a discontinuity withdraws the preload hint. Shaka Player avoids an edge for 60 s after any error
// status, so a script gets 204 for that hint. Shaka Player then continues with the next index in its list of the segment's
// parts and hints. A script's playlist therefore keeps a withdrawn hint at index 0, or the player would skip the
// keyframe. See playlist.PartOptions.KeepsWithdrawnHints and journal/design/players/takeover.md.

// GetAwaitedPartIndex returns the index of the part that ends the blocking reload request. Shaka Player and video.js count a
// withdrawn hint in _HLS_part and hls.js does not, so in such a segment a script's reload that has waited needs one part less.
func GetAwaitedPartIndex(request *transport.Request, directives inbound.ReloadDirectives, listed *cache.PartWindow) int {
	if request.WaitCount > 0 && directives.PartIndex > 0 && hasWithdrawnHint(listed, directives.MSN) && IdentifyRecipient(request) == Script {
		return directives.PartIndex - 1
	}
	return directives.PartIndex
}

// hasWithdrawnHint reports whether msn is the open or last segment of listed, and does not start with the hinted part.
func hasWithdrawnHint(listed *cache.PartWindow, msn uint64) bool {
	segments, last := listed.Window.Segments, listed.Window.Last()
	if msn == last.MSN {
		return len(segments) > 1 && last.WithdrawsHint(&segments[len(segments)-2].Record)
	}
	return msn == last.MSN+1 && len(listed.Open) > 0 && listed.Open[0].WithdrawsHint(&last.Record)
}
