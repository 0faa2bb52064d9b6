package hlspull

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/segrelay/segrelay/internal/playlist"
)

// ffmpeg's single_file playlist keeps EXT-X-MEDIA-SEQUENCE at 0 while its window slides. The byte ranges identify its segments.

// errOutdatedCopy marks a playlist from a cache, which ends before the published segment. It is no failure.
var errOutdatedCopy = errors.New("the playlist ends before the published segment")

// byteRange is a segment within a file.
type byteRange struct {
	fileName       string
	offset, length int64
}

// listByteRanges returns the ranges of the entries of media, or nil unless it starts at MSN 0 and with a range.
func listByteRanges(media *window) (ranges []byteRange) {
	if media.Entries[0].MSN != 0 || media.ranges[0].Length == 0 {
		return nil
	}
	for index, listed := range media.ranges {
		ranges = append(ranges, byteRange{getIdentity(media.Entries[index]).fileName, listed.Offset, listed.Length})
	}
	return ranges
}

// renumberEntries gives the entries of media, which has ranges, the MSNs that they had in earlier playlists.
func (f *follower) renumberEntries(ctx context.Context, media *window, ranges []byteRange) (err error) {
	if len(ranges) == 0 {
		return nil
	}
	c, first := &f.cursor, ranges[0]
	shift, isKnown := c.rangeMSNs[first]
	if end := c.newestRange.offset + c.newestRange.length; c.isResumed {
		if shift, err = f.findResumedShift(ctx, media); err != nil {
			return err
		}
	} else if !isKnown && first.fileName == c.newestRange.fileName && first.offset >= end {
		shift = c.rangeMSNs[c.newestRange] + 1 + uint64(min(first.offset-end, 1)) // One number stands for all that expired.
	}
	for index := range media.Entries {
		media.Entries[index].MSN += shift
	}
	if media.Open != nil {
		media.Open.MSN += shift
	}
	return nil
}

// recordRanges remembers ranges, those of media, into which the cursor has moved.
func (c *cursor) recordRanges(media *playlist.Media, ranges []byteRange) {
	for index := max(0, len(ranges)-maxChecksumCount); index < len(ranges); index++ {
		c.rangeMSNs[ranges[index]], c.newestRange = media.Entries[index].MSN, ranges[index]
	}
	maps.DeleteFunc(c.rangeMSNs, func(_ byteRange, msn uint64) bool { return msn+maxChecksumCount < getEndMSN(media) })
}

// findResumedShift returns what gives the segment with the bytes of f.published its number again. If that segment expired
// before the one that precedes media, the entries follow it after one missing number. It fails while an entry that may be
// that segment cannot be fetched, and returns errOutdatedCopy if that segment follows media.
func (f *follower) findResumedShift(ctx context.Context, media *window) (uint64, error) {
	number, size, entryCount := f.published.Number, int64(f.published.Size), uint64(len(media.Entries))
	isPublished := func(target location, offset int64) (bool, error) {
		target.offset, target.length = offset, size
		body, err := f.puller.fetchSegment(ctx, target, getRequestTimeout(media.Media), retryInterval)
		return err == nil && f.published.Matches(number, body), err
	}
	var lastError error
	candidates := media.Entries[:min(entryCount, number+1)]
	for _, entry := range slices.Backward(candidates[max(0, len(candidates)-maxResumedCount):]) {
		// With parts, size is that of the first part.
		if target := media.locateSegment(entry); target.length == size || target.length == 0 || target.length > size && media.PartTarget > 0 {
			isMatch, err := isPublished(target, target.offset)
			if lastError = cmp.Or(err, lastError); isMatch {
				return number - entry.MSN, nil
			}
		}
	}
	first, last := media.locateSegment(media.Entries[0]), media.locateSegment(media.Entries[entryCount-1])
	if !media.EndList && f.isPublishedAfter(ctx, last, getRequestTimeout(media.Media)) {
		return 0, errOutdatedCopy
	}
	if first.offset < size {
		return 0, nil // No segment has left the playlist, so its numbers are the encoder's.
	} else if lastError != nil {
		return 0, lastError
	}
	// A server need not serve ranges that it does not list, so a failure of this request counts as a mismatch.
	if isMatch, _ := isPublished(first, first.offset-size); isMatch {
		return number + 1, nil
	}
	return number + 2, nil
}
