package hlspull

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
)

// rotatableKey is the AES-128 key of one segment.
type rotatableKey struct {
	file
	hexadecimalIV string
	// isCopied is true for a segment with versionCopied. The origin's file may then belong to a later encoder process.
	isCopied bool
}

// findRotatableKey returns the AES-128 key of entry that refreshKey may replace, or the zero value. It omits
// a key whose replacement would also become that of an encrypted initialization section.
func (m *mirror) findRotatableKey(entry playlist.Entry) rotatableKey {
	index := slices.IndexFunc(entry.Keys, isSegmentKey)
	if index < 0 || len(entry.MapKeys) > 0 {
		return rotatableKey{}
	}
	hexadecimalIV := cmp.Or(entry.Keys[index].Get("IV"), fmt.Sprintf("%032x", entry.MSN))
	return rotatableKey{m.findSegmentKey(entry), hexadecimalIV, m.versions[entry.MSN] == versionCopied}
}

// refreshKey fetches and uploads key again unless its copy decrypts body, a whole segment, because an origin may rotate a
// key under one name. The result may already be the key of the next segment; hlspush selects the upload that decrypts each.
func (f *follower) refreshKey(ctx context.Context, key rotatableKey, body []byte) {
	if !f.resources[key.localURI] {
		return
	}
	name := getResourceName(key.localURI)
	if !hlspush.MayBeWrongKey(f.copies.bodies[name], key.hexadecimalIV, body) {
		f.hasDecrypted = true
		return
	}
	present, err := f.puller.fetchFile(ctx, key.location, f.getBlockingTimeout())
	if err == nil && len(present) != len(f.copies.bodies[name]) {
		return // The origin may be rewriting the file. The next segment repeats the request.
	}
	isConfirmed := err == nil && !hlspush.MayBeWrongKey(present, key.hexadecimalIV, body)
	if key.isCopied && err == nil && !isConfirmed {
		return
	}
	if f.hasDecrypted = f.hasDecrypted || isConfirmed; !f.hasDecrypted || bytes.Equal(present, f.copies.bodies[name]) {
		return // A key file that only players parse may differ in each response.
	}
	if f.uploadFile(ctx, key.file, present, err) && isConfirmed {
		f.copies.bodies[name] = present
	}
}
