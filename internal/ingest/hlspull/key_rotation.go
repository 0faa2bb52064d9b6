package hlspull

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
)

// An origin may rotate a key under one name, without a discontinuity. The file that it serves may then be the key of any
// segment, including one that it has yet to list.

const (
	// maxKeyCount bounds keyHistory.bodies.
	maxKeyCount = 16
	// After delegationCount decrypted segments, hlspush itself withholds one that no uploaded key decrypts, until that key arrives.
	delegationCount = 2
)

// keyHistory holds the versions of one AES-128 key file that the pull has fetched. It does no I/O.
type keyHistory struct {
	// name is a result of getResourceName.
	name string
	// bodies has the newest first.
	bodies [][]byte
	// isRaw is true once one of bodies has decrypted a segment. A key file that only players parse decrypts none.
	isRaw bool
	// hasRotated is true once the uploaded version has failed to decrypt a segment.
	hasRotated bool
	// decryptedCount counts the segments that were uploaded with a version that decrypts them.
	decryptedCount int
}

// addVersion records body as a version of key, unless it is empty. Another key starts a new history.
func (h *keyHistory) addVersion(key file, body []byte) {
	if name := getResourceName(key.localURI); name != h.name {
		*h = keyHistory{name: name}
	}
	if len(body) > 0 && !slices.ContainsFunc(h.bodies, func(known []byte) bool { return bytes.Equal(known, body) }) {
		h.bodies = slices.Insert(h.bodies[:min(len(h.bodies), maxKeyCount-1)], 0, body)
	}
}

// observeSegment updates isRaw with body, a whole segment.
func (h *keyHistory) observeSegment(body []byte) {
	h.isRaw = h.isRaw || slices.ContainsFunc(h.bodies, func(known []byte) bool { return hlspush.IsProvenKey(known, body) })
}

// findVersion returns the version that decrypts body, a whole segment with hexadecimalIV, or nil. It prefers one that chance
// does not explain, and of those the newest.
func (h *keyHistory) findVersion(hexadecimalIV string, body []byte) (found []byte) {
	for _, known := range h.bodies {
		if len(known) != aes.BlockSize || hlspush.MayBeWrongKey(known, hexadecimalIV, body) {
			continue
		}
		if hlspush.IsProvenKey(known, body) {
			return known
		} else if found == nil {
			found = known
		}
	}
	return found
}

// rotatableKey is the AES-128 key of one segment.
type rotatableKey struct {
	file
	hexadecimalIV string
	// uploadedBody is the version that was uploaded when the segment was queued.
	uploadedBody []byte
	// isOnlyKey is false if the segment has a key in another format too. hlspush then verifies neither.
	isOnlyKey bool
}

// findRotatableKey returns the AES-128 key of entry, for which relayResources has just run, or the zero value.
func (f *follower) findRotatableKey(source *mirror, entry playlist.Entry) rotatableKey {
	key := source.findSegmentKey(entry)
	if !f.resources[key.localURI] {
		return rotatableKey{}
	}
	hexadecimalIV := cmp.Or(entry.Keys[slices.IndexFunc(entry.Keys, isSegmentKey)].Get("IV"), fmt.Sprintf("%032x", entry.MSN))
	return rotatableKey{key, hexadecimalIV, f.copies.bodies[getResourceName(key.localURI)], len(entry.Keys) == 1}
}

// refreshKey uploads the version of key that decrypts body, a whole segment, unless that is the uploaded one. It fetches key
// again if no known version does, and reports whether the pull must withhold the segment because its key is missing even so.
func (f *follower) refreshKey(ctx context.Context, key rotatableKey, body []byte) (isLost bool) {
	if key.localURI == "" {
		return false
	}
	name, uploadedBody := getResourceName(key.localURI), key.uploadedBody
	if f.resources[key.localURI] {
		uploadedBody = f.copies.bodies[name]
	}
	f.keys.addVersion(key.file, uploadedBody)
	defer f.prefetchNextKey(ctx, key)
	defer f.keys.observeSegment(body)
	if !hlspush.MayBeWrongKey(uploadedBody, key.hexadecimalIV, body) {
		f.keys.decryptedCount++
		return false
	}
	f.collectNextKey(key)
	f.keys.hasRotated = f.keys.hasRotated || hlspush.IsWrongKey(uploadedBody, body)
	version := f.keys.findVersion(key.hexadecimalIV, body)
	if version == nil {
		present, err := f.puller.fetchFile(ctx, key.location, f.getBlockingTimeout())
		f.keys.addVersion(key.file, present)
		if version = f.keys.findVersion(key.hexadecimalIV, body); version == nil {
			// One byte of padding in a segment of an unknown format neither confirms nor refutes uploadedBody.
			if isLost = f.keys.isRaw && (f.keys.hasRotated || err == nil && !bytes.Equal(present, uploadedBody)); isLost {
				f.puller.reportError(ctx, err)
			}
			return isLost && (f.keys.decryptedCount < delegationCount || !key.isOnlyKey)
		}
	}
	f.keys.decryptedCount++
	if f.uploadFile(ctx, key.file, version, nil) && f.resources[key.localURI] {
		f.copies.bodies[name] = version
	}
	return false
}

// prefetchNextKey requests key if it has rotated before. The origin now serves the version of its unlisted segment, and may
// overwrite that before it lists the segment.
func (f *follower) prefetchNextKey(ctx context.Context, key rotatableKey) {
	if f.collectNextKey(key); f.keys.hasRotated && f.keys.isRaw && f.nextKey == nil {
		f.nextKey = f.prefetchFile(ctx, key.location)
	}
}

// collectNextKey clears f.nextKey if it has finished, and records its body if it is a version of key.
func (f *follower) collectNextKey(key rotatableKey) {
	if f.nextKey == nil || !waitUntilClosed(f.nextKey.done, time.Now()) {
		return
	}
	if f.nextKey.location == key.location {
		f.keys.addVersion(key.file, f.nextKey.body)
	}
	f.nextKey = nil
}

func isSampleKey(key playlist.Attributes) bool {
	return key.Get("METHOD") != "AES-128" && playlist.GetKeyFormat(key) == playlist.IdentityKeyFormat
}

// keyChange is a new version of a SAMPLE-AES key. Either version may be that of the segments in lost.
type keyChange struct {
	key  file
	body []byte
	lost []playlist.Entry
	// deadline ends the wait for the entry after lost, whose discontinuity would show that lost has the previous version.
	deadline time.Time
}

// refreshSampleKey fetches the SAMPLE-AES key of the new ones of entries, because no segment shows that it has rotated.
// If it has, it reports whether the pull must wait for the next entry. Unless that has a discontinuity, the segments that were
// completed since the previous request get versionLost.
func (f *follower) refreshSampleKey(ctx context.Context, source *mirror, entries []playlist.Entry) (mustWait bool) {
	for canWait := !source.media.EndList; ; canWait = false { // A wait would forget the omissions of an earlier iteration.
		added := slices.DeleteFunc(slices.Clone(entries), func(entry playlist.Entry) bool { return entry.MSN <= f.copies.msn || entry.MSN < f.cursor.nextMSN })
		if len(added) == 0 || slices.ContainsFunc(added, func(entry playlist.Entry) bool { return entry.Discontinuity }) {
			f.copies.change = nil
			return false
		}
		if f.copies.change == nil {
			f.copies.change = f.detectKeyChange(ctx, source, added)
		}
		change := f.copies.change
		if change == nil {
			return false
		}
		if canWait && len(change.lost) > 0 && change.lost[len(change.lost)-1].MSN == added[len(added)-1].MSN && time.Now().Before(change.deadline) {
			return true
		}
		f.omitEntries(ctx, source.versions, change.lost)
		if f.cursor.nextMSN <= f.copies.msn && f.cursor.partCount == 0 {
			source.versions[f.copies.msn] = versionLost // An earlier process has published it, so there is no loss to report.
		}
		f.copies.bodies[getResourceName(change.key.localURI)], f.copies.change = change.body, nil
		if delete(f.resources, change.key.localURI); len(change.lost) == 0 {
			return false
		}
		f.copies.msn = change.lost[len(change.lost)-1].MSN
	}
}

// detectKeyChange returns nil unless the SAMPLE-AES key of added, which is not empty, differs from the pull's copy. It ignores
// the copy after segments have expired, because a discontinuity may have expired with them.
func (f *follower) detectKeyChange(ctx context.Context, source *mirror, added []playlist.Entry) *keyChange {
	key := source.findKey(added[0], isSampleKey)
	copied := f.copies.bodies[getResourceName(key.localURI)]
	if key.localURI == "" || len(copied) != aes.BlockSize || f.resources == nil && added[0].MSN > f.copies.msn+1 {
		return nil
	}
	present, err := f.puller.fetchFile(ctx, key.location, f.getBlockingTimeout()/2)
	if err != nil || len(present) != aes.BlockSize || bytes.Equal(present, copied) {
		return nil
	}
	if repeated, err := f.puller.fetchFile(ctx, key.location, f.getBlockingTimeout()/2); err == nil && !bytes.Equal(repeated, present) {
		return nil // A key file that only players parse may differ in each response.
	}
	lost := slices.DeleteFunc(slices.Clone(added), func(entry playlist.Entry) bool { return entry.URI == "" || source.findKey(entry, isSampleKey) != key })
	return &keyChange{key, present, lost, time.Now().Add(f.getTimeout())}
}
