package hlspull

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// An origin without blocking reloads is polled pollCount times per segment or part, but not within minPollInterval.
	pollCount       = 10
	minPollInterval = 50 * time.Millisecond
	// retryInterval follows a failed request, and idlePollInterval a playlist that has stopped changing.
	retryInterval    = 200 * time.Millisecond
	idlePollInterval = time.Second
	// backlogRetryTimeout applies to a segment that is fetched together with its successor, so that retryFailedFiles omits it.
	backlogRetryTimeout = 4 * retryInterval
)

// follower relays one media playlist. Other goroutines use only stop, newestURL and isOmitted.
type follower struct {
	puller *puller
	// path is that of the local playlist.
	path string
	stop context.CancelFunc
	// newestURL is from the last multivariant playlist. It replaces the URL in use when that fails.
	newestURL atomic.Pointer[url.URL]
	// isOmitted is true while the multivariant playlist does not list this one.
	isOmitted atomic.Bool
	cursor    cursor
	// published is from Options.PublishedRecords while cursor.isResumed.
	published segment.Source
	// relayedURL is the URL, without directives, from which media came.
	relayedURL string
	// media is the last playlist that was relayed, and text its source, which first appeared at changedAt.
	media     playlist.Media
	text      []byte
	changedAt time.Time
	// advancedAt is when a playlist last had a new segment. regression is nil unless the last playlist went back.
	advancedAt time.Time
	regression *regression
	// resources holds the local URIs of the uploaded keys and initialization sections that the last segment uses.
	resources map[string]bool
	copies    resourceCopies
	hint      *prefetch
	keys      keyHistory
	// nextKey is the request of prefetchNextKey that has yet to be collected, or nil.
	nextKey *prefetch
	// mustProveLiveness is true until a playlist has another segment than firstEnd. See awaitsProgress.
	mustProveLiveness bool
	firstEnd          *playlistEnd
	// start is nil in a resumed stream, and after the first playlist was relayed. awaitedText is the last playlist of
	// awaitsRestart, awaitedCount the number of its predecessors, and restartDeadline ends the wait for another.
	start           *streamStart
	awaitedText     []byte
	awaitedCount    int
	restartDeadline time.Time
	// failedFiles holds the listed segments that could not be fetched, and that no fetched segment follows.
	failedFiles []segmentFile
	uploads     []queuedUpload
	// listedCount is the number of entries in the last local playlist. See also chooseResourceVersion.
	listedCount int
}

func (f *follower) run(ctx context.Context) {
	target, canBlock := f.newestURL.Load(), false
	for ctx.Err() == nil {
		if f.isOmitted.Load() {
			f.puller.reportError(ctx, f.runUploads(0))
			sleep(ctx, retryInterval)
			target, canBlock = f.newestURL.Load(), false
			continue
		}
		previous := f.cursor
		err := cmp.Or(f.runUploads(0), f.reloadPlaylist(ctx, *target, canBlock))
		f.puller.reportError(ctx, err)
		canBlock = err == nil && f.regression == nil && len(f.failedFiles) == 0 && len(f.uploads) == 0 && f.media.ServerControl.Get("CAN-BLOCK-RELOAD") == "YES" && !f.media.EndList
		switch hasAdvanced := f.cursor.nextMSN != previous.nextMSN || f.cursor.partCount != previous.partCount; {
		case err != nil:
			target = f.renewURL(ctx, retryInterval)
		case time.Since(f.changedAt) > f.getTimeout():
			target = f.renewURL(ctx, idlePollInterval)
		case !canBlock || !hasAdvanced:
			sleep(ctx, min(max(cmp.Or(f.media.PartTarget, f.media.TargetDuration)/pollCount, minPollInterval), idlePollInterval))
		}
	}
}

// renewURL waits for delay while the puller fetches the source, since the origin may have moved the playlist.
func (f *follower) renewURL(ctx context.Context, delay time.Duration) *url.URL {
	wakeup.Send(f.puller.needsJoin)
	sleep(ctx, delay)
	return f.newestURL.Load()
}

// getRequestTimeout bounds one request for media or its files. An origin holds a blocking reload for at most three target durations.
func getRequestTimeout(media *playlist.Media) time.Duration {
	return 3*max(media.TargetDuration, time.Second) + time.Second
}

func (f *follower) getTimeout() time.Duration { return getRequestTimeout(&f.media) }

// getBlockingTimeout bounds how long one part or batch of segments delays the next reload.
func (f *follower) getBlockingTimeout() time.Duration {
	return max(f.media.TargetDuration, time.Second)
}

func (f *follower) reloadPlaylist(ctx context.Context, target url.URL, canBlock bool) error {
	playlistURL := target.String()
	if canBlock {
		directives := fmt.Sprintf("&_HLS_msn=%d", f.cursor.nextMSN)
		if f.media.PartTarget > 0 {
			directives += fmt.Sprintf("&_HLS_part=%d", f.cursor.partCount)
		}
		target.RawQuery = strings.TrimPrefix(target.RawQuery+directives, "&")
	}
	fetched, err := f.puller.client.fetch(ctx, location{url: target.String()}, f.getTimeout(), hlspush.MaxPlaylistSize)
	if err != nil {
		return err
	}
	if isReleased := f.mustProveLiveness && f.puller.liveness.wasRunning.Load(); len(f.text) > 0 && bytes.Equal(fetched.body, f.text) && !isReleased {
		return f.retryFailedFiles(ctx)
	}
	if err := f.relayPlaylist(ctx, fetched, playlistURL); errors.Is(err, errAwaitsRestart) {
		f.changedAt = time.Now()
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", redactURL(fetched.url), err)
	}
	f.text, f.changedAt = fetched.body, time.Now()
	return nil
}

func (f *follower) relayPlaylist(ctx context.Context, fetched response, playlistURL string) error {
	media, err := playlist.ParseMedia(fetched.body)
	if err != nil || len(media.Entries) == 0 {
		return err
	}
	if f.awaitsProgress(media) {
		f.media.TargetDuration = media.TargetDuration // It determines the poll interval.
		return nil
	}
	if f.awaitsRestart(ctx, media, fetched) {
		return errAwaitsRestart
	}
	ranges := listByteRanges(media)
	if err := f.renumberEntries(ctx, media, fetched.url, ranges); errors.Is(err, errOutdatedCopy) {
		return nil
	} else if err != nil {
		return err
	}
	if playlistURL != f.relayedURL {
		if err := f.adoptSessionNames(ctx, media, fetched.url); err != nil {
			return err
		}
	}
	expectedMSN, isResumed := f.cursor.nextMSN, f.cursor.isResumed
	result := f.cursor.applyPlaylist(media)
	if result == progressRepeats {
		if result, err = f.resolveRegression(ctx, media, fetched.url); result == progressRestarts {
			f.cursor.moveInto(media, true)
		}
	} else if result == progressContinues && f.hasRestartedDuringPause(ctx, media, fetched.url) {
		result = progressRestarts
		f.cursor.moveInto(media, true)
	}
	if result == progressIsStale {
		return err
	}
	if f.cursor.recordRanges(media, ranges); result == progressRestarts {
		f.copies, f.keys = resourceCopies{}, keyHistory{}
	}
	if f.regression = nil; result == progressRestarts || getEndMSN(media) > expectedMSN {
		f.advancedAt = time.Now()
	}
	if isResumed && f.cursor.nextMSN > expectedMSN {
		f.probeKey(ctx, media, fetched.url) // The published segment has expired, so it cannot show that the key file is a raw key.
	}
	if isResumed && f.cursor.nextMSN > expectedMSN+1 {
		missing := fmt.Sprintf("segments %d to %d", expectedMSN+1, f.cursor.nextMSN-1)
		if len(ranges) > 0 { // renumberEntries skips one MSN for any number of expired ranges.
			missing = fmt.Sprintf("one or more segments after segment %d", expectedMSN)
		}
		f.puller.reportError(ctx, fmt.Errorf("%s of %s were not published: they expired while the publisher was down", missing, f.path))
	} else if f.relayedURL != "" && (result == progressRestarts || f.cursor.nextMSN != expectedMSN || f.media.EndList) {
		// A restarted encoder writes new files under the old names.
		f.puller.reportError(ctx, f.runUploads(f.getTimeout()))
		if result == progressRestarts {
			clear(f.cursor.checksums) // The uploads were those of the previous run.
		}
		f.resources, f.hint, f.failedFiles = nil, nil, nil
		wakeup.Send(f.puller.needsJoin)
	}
	f.media, f.relayedURL = *media, playlistURL
	f.puller.reportError(ctx, f.retryFailedFiles(ctx))
	translated, err := newMirror(media, fetched.url, fmt.Sprintf("%s-%d/", path.Base(f.path), f.cursor.restartCount))
	if err != nil {
		return err
	}
	translated.fileNames = f.cursor.fileNames
	return f.relayEntries(ctx, translated)
}

// adoptSessionNames keeps the file names of a new session from counting as a restart, if the newest segment that media
// shares with the previous session has the same bytes or, where it was relayed as parts, the same date.
func (f *follower) adoptSessionNames(ctx context.Context, media *playlist.Media, base *url.URL) (err error) {
	for _, entry := range slices.Backward(media.Entries) {
		known, isKnown := f.cursor.identities[entry.MSN]
		_, hasChecksum := f.cursor.checksums[entry.MSN]
		if !isKnown || entry.Gap || known.fileName == getIdentity(entry).fileName || !hasChecksum && known.date.IsZero() {
			continue
		}
		isSame := known.date.Equal(entry.ProgramDateTime)
		if !isSame && hasChecksum {
			isSame, err = f.hasRelayedBytes(ctx, media, base, entry)
		}
		if isSame {
			f.cursor.forgetFileNames()
		}
		break
	}
	return err
}

// hasRelayedBytes fetches entry of media, and reports whether it equals the segment that was relayed with its MSN.
func (f *follower) hasRelayedBytes(ctx context.Context, media *playlist.Media, base *url.URL, entry playlist.Entry) (bool, error) {
	translated, err := newMirror(media, base, "")
	if err != nil {
		return false, err
	}
	body, err := f.puller.fetchFile(ctx, translated.getSegmentFile(entry).location, f.getTimeout())
	return err == nil && xxhash.Sum64(body) == f.cursor.checksums[entry.MSN], err
}
