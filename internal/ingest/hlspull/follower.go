package hlspull

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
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
	// backlogRetryTimeout applies to a segment that is fetched together with its successor, whose arrival ends its retries.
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
	// polledAt is the last time at which the origin is known to have had that playlist.
	polledAt time.Time
	// advancedAt is when a playlist last had a new segment. regression is nil unless the last playlist went back.
	advancedAt time.Time
	regression *regression
	// queue holds the entries before the cursor, and the open one, that have yet to be appended.
	queue     []*queuedSegment
	resources resourceTable
	hint      *request
	// isDescribed is true once the output has had a playlist of the run, and isDescriptionDue until it has had media.
	isDescribed, isDescriptionDue, hasSentEnd bool
	// hasBuiltSegment is true once a complete segment has left the queue for the output.
	hasBuiltSegment bool
	// firstPosition is the end of the first playlist.
	firstPosition position
	// mustProveLiveness is true until a playlist has another segment than firstEnd. See awaitsProgress.
	mustProveLiveness bool
	firstEnd          *playlistEnd
}

func (f *follower) run(ctx context.Context) {
	target, canBlock := f.newestURL.Load(), false
	for ctx.Err() == nil {
		if f.isOmitted.Load() {
			f.puller.reportError(ctx, f.appendSegments(ctx, 0))
			sleep(ctx, retryInterval)
			target, canBlock = f.newestURL.Load(), false
			continue
		}
		previous := f.cursor
		err := f.reloadPlaylist(ctx, *target, canBlock)
		f.puller.reportError(ctx, f.appendSegments(ctx, f.getBlockingTimeout()))
		f.puller.reportError(ctx, err)
		isFetching := slices.ContainsFunc(f.queue, func(queued *queuedSegment) bool { return queued.whole != nil && !queued.hasBody() })
		isCaughtUp := err == nil && f.regression == nil && !isFetching
		canBlock = isCaughtUp && f.media.ServerControl.Get("CAN-BLOCK-RELOAD") == "YES" && !f.media.EndList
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
	requestedAt := time.Now()
	fetched, err := f.puller.client.fetch(ctx, location{url: target.String()}, f.getTimeout(), hlspush.MaxPlaylistSize)
	if err != nil {
		return err
	}
	if f.polledAt = requestedAt; canBlock {
		f.polledAt = time.Now()
	}
	if isReleased := f.mustProveLiveness && f.puller.liveness.wasRunning.Load(); len(f.text) > 0 && bytes.Equal(fetched.body, f.text) && !isReleased {
		return nil
	}
	if err := f.relayPlaylist(ctx, fetched, playlistURL); err != nil {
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
	source, err := newWindow(media, fetched.url)
	if err != nil {
		return err
	}
	if f.awaitsProgress(source) {
		f.media.TargetDuration = media.TargetDuration // It determines the poll interval.
		return nil
	}
	if _, err := hlspush.DescribeMedia(media); err != nil {
		return err
	}
	ranges := listByteRanges(source)
	if err := f.renumberEntries(ctx, source, ranges); errors.Is(err, errOutdatedCopy) {
		return nil
	} else if err != nil {
		return err
	}
	if playlistURL != f.relayedURL {
		if err := f.adoptSessionNames(ctx, source); err != nil {
			return err
		}
	}
	expectedMSN, isResumed := f.cursor.nextMSN, f.cursor.isResumed
	result := f.cursor.classifyPlaylist(media)
	if result == progressRepeats {
		result, err = f.resolveRegression(ctx, source)
	} else if result == progressContinues {
		result, err = f.resolvePause(ctx, source)
	}
	if result == progressIsStale {
		return err
	} else if result == progressRestarts {
		f.flushQueue(ctx)
		f.isDescribed = false
	}
	f.cursor.moveInto(media, result == progressRestarts)
	f.cursor.recordRanges(media, ranges)
	if f.regression = nil; result == progressRestarts || getEndMSN(media) > expectedMSN {
		f.advancedAt = time.Now()
	}
	if isResumed && result != progressRestarts && f.cursor.nextMSN > expectedMSN+1 {
		f.reportExpiry(ctx, expectedMSN+1, len(ranges) > 0, "the publisher was down")
	} else if f.relayedURL != "" && (result == progressRestarts || f.cursor.nextMSN != expectedMSN || f.media.EndList) {
		if result != progressRestarts && f.cursor.nextMSN > expectedMSN {
			f.reportExpiry(ctx, expectedMSN, len(ranges) > 0, "the origin did not answer")
		}
		// A restarted encoder writes new files under the old names.
		f.resources.endSpans()
		f.hint = nil
		wakeup.Send(f.puller.needsJoin)
	}
	f.media, f.relayedURL, f.isDescriptionDue, f.hasSentEnd = *media, playlistURL, true, false
	f.readEntries(ctx, source)
	f.firstPosition = cmp.Or(f.firstPosition, f.cursor.getPosition())
	return nil
}

// reportExpiry reports the segments from firstMSN up to the cursor. With isCountUnknown, one number stands for any count of them.
func (f *follower) reportExpiry(ctx context.Context, firstMSN uint64, isCountUnknown bool, cause string) {
	missing := fmt.Sprintf("segments %d to %d", firstMSN, f.cursor.nextMSN-1)
	if isCountUnknown {
		missing = fmt.Sprintf("one or more segments after segment %d", firstMSN-1)
	}
	f.puller.reportError(ctx, fmt.Errorf("%s of %s were not published: they expired while %s", missing, f.path, cause))
}

// adoptSessionNames keeps the file names of a new session from counting as a restart, if the newest segment that media
// shares with the previous session has the same bytes or, where it was relayed as parts, the same date.
func (f *follower) adoptSessionNames(ctx context.Context, media *window) (err error) {
	for _, entry := range slices.Backward(media.Entries) {
		known, isKnown := f.cursor.identities[entry.MSN]
		_, hasChecksum := f.cursor.checksums[entry.MSN]
		if !isKnown || entry.Gap || known.fileName == getIdentity(entry).fileName || !hasChecksum && known.date.IsZero() {
			continue
		}
		isSame := known.date.Equal(entry.ProgramDateTime)
		if !isSame && hasChecksum {
			isSame, err = f.hasRelayedBytes(ctx, media, entry)
		}
		if isSame {
			f.cursor.forgetFileNames()
		}
		break
	}
	return err
}

// hasRelayedBytes fetches entry of media, and reports whether it equals the segment that was relayed with its MSN.
func (f *follower) hasRelayedBytes(ctx context.Context, media *window, entry playlist.Entry) (bool, error) {
	body, err := f.puller.fetchFile(ctx, media.locateSegment(entry), f.getTimeout())
	return err == nil && xxhash.Sum64(body) == f.cursor.checksums[entry.MSN], err
}
