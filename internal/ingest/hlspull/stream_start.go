package hlspull

import (
	"bytes"
	"context"
	"errors"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
)

// A new stream has no copy of a key or initialization section that a restarted encoder has overwritten, so it starts after
// that restart. Renditions without such a file do so too, or their discontinuity sequence numbers would be higher.

// verdictTimeout bounds a follower's wait for the first playlists of the others.
const verdictTimeout = 500 * time.Millisecond

// maxAwaitedCount bounds the playlists after the first for which a new stream waits. A key that is written during one segment
// applies from the next, which the second of them lists.
const maxAwaitedCount = 2

// errAwaitsRestart marks a playlist that must be examined again, even if it does not change. It is no failure.
var errAwaitsRestart = errors.New("the playlist has yet to list the encoder's restart")

// streamStart collects the verdicts of followers that start together. It is safe for concurrent use.
type streamStart struct {
	// pendingCount is the number of missing verdicts. done is closed when it reaches 0.
	pendingCount atomic.Int64
	done         chan struct{}
	hasRestart   atomic.Bool
}

// newStreamStart returns a streamStart that awaits one verdict, which its creator adds after it has counted the followers.
func newStreamStart() *streamStart {
	created := &streamStart{done: make(chan struct{})}
	created.pendingCount.Store(1)
	return created
}

func (s *streamStart) addVerdict(hasRestart bool) {
	if hasRestart {
		s.hasRestart.Store(true)
	}
	if s.pendingCount.Add(-1) == 0 {
		close(s.done)
	}
}

// awaitsRestart reports whether a new stream must wait for the playlist after media, which is parsed from fetched. Otherwise it
// moves the cursor to the restart, if there is one. The wait has a timeout, because a key file may have a form that only players parse.
func (f *follower) awaitsRestart(ctx context.Context, media *playlist.Media, fetched response) bool {
	if f.start == nil {
		return false
	}
	entries := media.Entries[max(0, len(media.Entries)-initialSegmentCount):]
	if f.awaitedText == nil {
		f.start.addVerdict(hasSharedResource(entries) || f.probeKey(ctx, media, fetched.url))
		waitUntilClosed(f.start.done, time.Now().Add(verdictTimeout))
		f.awaitedText, f.restartDeadline = fetched.body, time.Now().Add(getRequestTimeout(media))
	}
	if !bytes.Equal(fetched.body, f.awaitedText) {
		if f.awaitedText, f.awaitedCount = fetched.body, f.awaitedCount+1; len(f.keys.bodies) > 0 && !f.keys.isRaw {
			f.probeKey(ctx, media, fetched.url) // The key that was too new for the first playlist may decrypt this one's newest segment.
		}
	}
	if restartMSN, isListed := findLastDiscontinuity(entries); isListed && f.start.hasRestart.Load() {
		f.cursor.nextMSN = max(f.cursor.nextMSN, restartMSN)
	} else if f.start.hasRestart.Load() && !media.EndList && f.awaitedCount < maxAwaitedCount && time.Now().Before(f.restartDeadline) {
		return true
	}
	f.cursor.extraStartCount = uint64(max(f.awaitedCount-1, 0))
	f.start, f.awaitedText = nil, nil
	return false
}

func findLastDiscontinuity(entries []playlist.Entry) (msn uint64, isFound bool) {
	for _, entry := range slices.Backward(entries) {
		if entry.Discontinuity {
			return entry.MSN, true
		}
	}
	return 0, false
}

// hasSharedResource reports whether one of entries has a discontinuity, and names a file that an earlier one names too.
func hasSharedResource(entries []playlist.Entry) bool {
	var namedURIs []string
	for _, entry := range entries {
		uris := listResourceURIs(entry)
		if entry.Discontinuity && slices.ContainsFunc(uris, func(uri string) bool { return slices.Contains(namedURIs, uri) }) {
			return true
		}
		namedURIs = append(namedURIs, uris...)
	}
	return false
}

// listResourceURIs returns the URIs of the initialization section and the keys of entry that the pull fetches.
func listResourceURIs(entry playlist.Entry) (uris []string) {
	for _, key := range slices.Concat(entry.MapKeys, entry.Keys) {
		if !isAbsoluteURI(key.Get("URI")) {
			uris = append(uris, key.Get("URI"))
		}
	}
	if entry.Map != nil {
		uris = append(uris, entry.Map.Get("URI"))
	}
	return uris
}

// probeKey reports whether the origin's key does not decrypt the newest segment of media, a live playlist from base.
// An encoder writes its key one segment before it lists its restart. It records both responses in f.keys.
func (f *follower) probeKey(ctx context.Context, media *playlist.Media, base *url.URL) (isWrong bool) {
	source, err := newMirror(media, base, "")
	if err != nil || media.EndList {
		return false // relayPlaylist reports err.
	}
	newest, timeout := media.Entries[len(media.Entries)-1], getRequestTimeout(media)
	key := source.findSegmentKey(newest)
	if key == (file{}) || newest.Gap {
		return false
	}
	keyBody, _ := f.puller.fetchFile(ctx, key.location, timeout) // relayEntries repeats both requests, and reports their failures.
	body, _ := f.puller.fetchFile(ctx, source.getSegmentFile(newest).location, timeout)
	f.keys.addVersion(key, keyBody)
	f.keys.observeSegment(body)
	return hlspush.IsWrongKey(keyBody, body)
}
