package hlspull

import (
	"context"
	"net/url"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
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
func (f *follower) resolveRegression(ctx context.Context, media *playlist.Media, base *url.URL) (progress, error) {
	newest, endMSN := media.Entries[len(media.Entries)-1], getEndMSN(media)
	_, hasChecksum := f.cursor.checksums[newest.MSN]
	if hasChecksum {
		if isSame, err := f.hasRelayedBytes(ctx, media, base, newest); err != nil {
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
	}
	return progressIsStale, nil
}

// hasRestartedDuringPause reports whether media, which continues the numbers, is the first playlist after a pause and
// has other bytes in the newest segment that was relayed. Dates make that request unnecessary.
func (f *follower) hasRestartedDuringPause(ctx context.Context, media *playlist.Media, base *url.URL) bool {
	if f.advancedAt.IsZero() || time.Since(f.advancedAt) < max(f.media.TargetDuration, time.Second)*3/2 {
		return false
	}
	for _, entry := range slices.Backward(media.Entries) {
		if _, hasChecksum := f.cursor.checksums[entry.MSN]; hasChecksum && entry.ProgramDateTime.IsZero() {
			ctx, cancel := context.WithTimeout(ctx, f.getBlockingTimeout())
			defer cancel()
			isSame, err := f.hasRelayedBytes(ctx, media, base, entry)
			return err == nil && !isSame // A failure for an old segment must not delay the new ones.
		}
	}
	return false
}
