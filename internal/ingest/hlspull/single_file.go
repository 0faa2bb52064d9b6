package hlspull

import (
	"context"
	"maps"
	"net/url"
	"slices"

	"github.com/segrelay/segrelay/internal/playlist"
)

// ffmpeg's single_file playlist keeps EXT-X-MEDIA-SEQUENCE at 0 while its window slides. The byte ranges identify its segments.

// byteRange is a segment within a file.
type byteRange struct {
	fileName       string
	offset, length int64
}

// listByteRanges returns the ranges of the entries of media, or nil unless it starts at MSN 0 and with a range.
func listByteRanges(media *playlist.Media) (ranges []byteRange) {
	translated, err := newMirror(media, nil, "")
	if err != nil || media.Entries[0].MSN != 0 || translated.segmentRanges[0].Length == 0 {
		return nil // relayPlaylist reports err.
	}
	for index, listed := range translated.segmentRanges {
		ranges = append(ranges, byteRange{getIdentity(media.Entries[index]).fileName, listed.Offset, listed.Length})
	}
	return ranges
}

// renumberEntries gives the entries of media, which has ranges, the MSNs that they had in earlier playlists.
func (f *follower) renumberEntries(ctx context.Context, media *playlist.Media, base *url.URL, ranges []byteRange) {
	if len(ranges) == 0 {
		return
	}
	c, first := &f.cursor, ranges[0]
	shift, isKnown := c.rangeMSNs[first]
	if end := c.newestRange.offset + c.newestRange.length; c.isResumed {
		shift = f.findResumedShift(ctx, media, base)
	} else if !isKnown && first.fileName == c.newestRange.fileName && first.offset >= end {
		shift = c.rangeMSNs[c.newestRange] + 1 + uint64(min(first.offset-end, 1)) // One number stands for all that expired.
	}
	for index := range media.Entries {
		media.Entries[index].MSN += shift
	}
	if media.Open != nil {
		media.Open.MSN += shift
	}
}

// recordRanges remembers ranges, those of media, into which the cursor has moved.
func (c *cursor) recordRanges(media *playlist.Media, ranges []byteRange) {
	for index := max(0, len(ranges)-maxChecksumCount); index < len(ranges); index++ {
		c.rangeMSNs[ranges[index]], c.newestRange = media.Entries[index].MSN, ranges[index]
	}
	maps.DeleteFunc(c.rangeMSNs, func(_ byteRange, msn uint64) bool { return msn+maxChecksumCount < getEndMSN(media) })
}

// findResumedShift returns what gives the entry of media with the bytes of f.published its number again. If that segment
// has expired, the entries follow it after one missing number.
func (f *follower) findResumedShift(ctx context.Context, media *playlist.Media, base *url.URL) uint64 {
	translated, _ := newMirror(media, base, "") // listByteRanges has succeeded.
	number := f.published.Number
	candidates := media.Entries[:min(uint64(len(media.Entries)), number+1)]
	for _, entry := range slices.Backward(candidates[max(0, len(candidates)-maxResumedCount):]) {
		if body, err := f.puller.fetchFile(ctx, translated.getSegmentFile(entry).location, f.getBlockingTimeout()); err == nil && f.published.Matches(number, body) {
			return number - entry.MSN
		}
	}
	if number < getEndMSN(media) {
		return 0 // The playlist may be one that only grows, whose numbers are right.
	}
	return number + 2
}
