package hlspull

import (
	"bytes"
	"context"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
)

// findRotatableKey returns the AES-128 key of entry that refreshKey may replace, or the zero value. It omits the copy of
// an overwritten key, and a key whose replacement would also become that of an encrypted initialization section.
func (m *mirror) findRotatableKey(entry playlist.Entry) file {
	if m.versions[entry.MSN] != versionPresent || len(entry.MapKeys) > 0 {
		return file{}
	}
	return m.findSegmentKey(entry)
}

// refreshKey fetches and uploads key again unless its copy decrypts body, a whole segment, because an origin may rotate a
// key under one name. The result may already be the key of the next segment; hlspush selects the upload that decrypts each.
func (f *follower) refreshKey(ctx context.Context, key file, body []byte) {
	if !f.resources[key.localURI] {
		return
	}
	name := getResourceName(key.localURI)
	if !hlspush.MayBeWrongKey(f.copies.bodies[name], body) {
		f.hasDecrypted = true
		return
	}
	present, err := f.puller.fetchFile(ctx, key.location, f.getBlockingTimeout())
	if err == nil && len(present) != len(f.copies.bodies[name]) {
		return // The origin may be rewriting the file. The next segment repeats the request.
	}
	isConfirmed := err == nil && !hlspush.MayBeWrongKey(present, body)
	if f.hasDecrypted = f.hasDecrypted || isConfirmed; !f.hasDecrypted || bytes.Equal(present, f.copies.bodies[name]) {
		return // A key file that only players parse may differ in each response.
	}
	if f.uploadFile(ctx, key, present, err) && isConfirmed {
		f.copies.bodies[name] = present
	}
}
