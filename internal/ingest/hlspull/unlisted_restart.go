package hlspull

import (
	"bytes"
	"context"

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
