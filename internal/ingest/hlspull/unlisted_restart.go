package hlspull

import (
	"bytes"
	"context"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
)

// An encoder overwrites its initialization section up to one segment before it lists its restart. After an outage, a section
// that differs from the pull's copy may therefore belong to none of the listed segments.

// hasOtherSection reports whether the origin's initialization section of entry differs from the pull's copy.
func (f *follower) hasOtherSection(ctx context.Context, source *mirror, entry playlist.Entry) bool {
	_, files := source.localizeResources(playlist.Entry{MSN: entry.MSN, Map: entry.Map})
	if len(files) == 0 || f.copies.bodies[getResourceName(files[0].localURI)] == nil {
		return false
	}
	present, err := f.puller.fetchSegment(ctx, files[0].location, getRequestTimeout(source.media), backlogRetryTimeout)
	return err == nil && !bytes.Equal(present, f.copies.bodies[getResourceName(files[0].localURI)])
}

// precedesUnlistedRestart reports whether entry is the segment that an earlier process published, and the origin has overwritten
// only its section. The segments up to the next discontinuity then belong to the pull's copy.
func (f *follower) precedesUnlistedRestart(ctx context.Context, source *mirror, entry playlist.Entry) bool {
	if entry.MSN != f.published.Number || entry.URI == "" || !f.hasOtherSection(ctx, source, entry) {
		return false
	}
	body, err := f.puller.fetchSegment(ctx, source.getSegmentFile(entry).location, f.getTimeout(), backlogRetryTimeout)
	return err == nil && f.published.Matches(entry.MSN, body)
}

// awaitsRestartAfterExpiry reports whether the pull must wait for the playlist after media, which is parsed from fetched. That is
// the case if segments have expired and the section has changed, but no discontinuity is listed: the restart may have expired
// with them, or have yet to be listed. A playlist as short as an encoder's first is itself a restart, with higher numbers.
func (f *follower) awaitsRestartAfterExpiry(ctx context.Context, media *playlist.Media, fetched response) bool {
	if f.expiryText != nil {
		if bytes.Equal(fetched.body, f.expiryText) && time.Now().Before(f.restartDeadline) {
			return true
		}
		f.expiryText = nil
		return false
	}
	if _, isListed := findLastDiscontinuity(media.Entries); isListed || media.Entries[0].MSN <= f.cursor.nextMSN || len(media.Entries) <= maxInitialCount {
		return false
	}
	source, err := newMirror(media, fetched.url, "")
	if err != nil || !f.hasOtherSection(ctx, source, media.Entries[len(media.Entries)-1]) {
		return false // relayPlaylist reports err.
	}
	f.expiryText, f.restartDeadline = fetched.body, time.Now().Add(getRequestTimeout(media))
	f.media.TargetDuration = media.TargetDuration // It determines the poll interval.
	return true
}
