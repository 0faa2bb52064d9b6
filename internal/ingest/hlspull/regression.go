package hlspull

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// An encoder that restarts with the same file names and without dates writes the playlists that a cache may still hold.
// Other bytes prove the restart. Otherwise time decides: an old copy stands still until a current one replaces it,
// whereas a restarted encoder lists its next segment. See journal/design/ingest/stale-pull.md.

// regression is the first of consecutive playlists that end before the cursor.
type regression struct {
	endMSN     uint64
	receivedAt time.Time
	// isInitial is true if it is as short as an encoder's first playlists.
	isInitial bool
}

// resolveRegression resolves progressRepeats to progressIsStale or progressRestarts.
func (f *follower) resolveRegression(ctx context.Context, media *window) (progress, error) {
	newest, endMSN := media.Entries[len(media.Entries)-1], getEndMSN(media.Media)
	_, hasChecksum := f.cursor.checksums[newest.MSN]
	if hasChecksum {
		if isSame, err := f.hasRelayedBytes(ctx, media, newest); err != nil {
			return progressIsStale, err
		} else if !isSame {
			return progressRestarts, nil
		}
	}
	if f.regression == nil || endMSN < f.regression.endMSN {
		f.regression = &regression{endMSN, time.Now(), len(media.Entries) <= maxInitialCount}
	}
	hasAdvanced := endMSN > f.regression.endMSN && time.Since(f.regression.receivedAt) >= newest.Duration/2
	// A backup origin that trails the first advances too. An encoder with a constant input repeats its bytes.
	mayTrail := (hasChecksum || !newest.ProgramDateTime.IsZero()) && !f.regression.isInitial && endMSN+maxResumedCount >= f.cursor.nextMSN
	if hasAdvanced && !mayTrail || media.EndList && !f.cursor.hasEnded {
		return progressRestarts, nil
	} else if hasAdvanced {
		f.puller.reportError(ctx, fmt.Errorf("%s has gone back to segments that were published, and advances: a backup origin trails, or the "+
			"encoder has restarted with the same bytes; the pull waits for segment %d; add dates to the playlist", f.path, f.cursor.nextMSN))
	}
	return progressIsStale, nil
}

// resolvePause resolves progressContinues for media, which may be the first playlist after a pause. The encoder has then restarted
// if the newest segment that was relayed has other bytes. Dates make that request unnecessary.
func (f *follower) resolvePause(ctx context.Context, media *window) (progress, error) {
	if f.advancedAt.IsZero() || time.Since(f.advancedAt) < max(f.media.TargetDuration, time.Second)*3/2 {
		return progressContinues, nil
	}
	for _, entry := range slices.Backward(media.Entries) {
		if _, hasChecksum := f.cursor.checksums[entry.MSN]; !hasChecksum || !entry.ProgramDateTime.IsZero() {
			continue
		}
		probeContext, cancel := context.WithTimeout(ctx, f.getBlockingTimeout())
		isSame, err := f.hasRelayedBytes(probeContext, media, entry)
		if cancel(); err == nil && !isSame {
			return progressRestarts, nil
		} else if err == nil {
			return progressContinues, nil
		}
		// A failure for an old segment alone must not delay the new ones.
		if _, err := f.puller.fetchFile(ctx, media.locateSegment(media.Entries[len(media.Entries)-1]), f.getTimeout()); err != nil {
			return progressIsStale, err
		}
		break
	}
	if media.Entries[0].ProgramDateTime.IsZero() && len(f.cursor.checksums) > 0 {
		f.resources.endSpans() // Nothing shows that the encoder has not restarted.
	}
	return progressContinues, nil
}
