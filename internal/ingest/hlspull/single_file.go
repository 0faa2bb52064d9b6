package hlspull

import (
	"maps"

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
func (c *cursor) renumberEntries(media *playlist.Media, ranges []byteRange) {
	if len(ranges) == 0 {
		return
	}
	first := ranges[0]
	shift, isKnown := c.rangeMSNs[first]
	if end := c.newestRange.offset + c.newestRange.length; !isKnown && first.fileName == c.newestRange.fileName && first.offset >= end {
		shift = c.rangeMSNs[c.newestRange] + 1 + uint64(min(first.offset-end, 1)) // One number stands for all that expired.
	} else if c.isResumed && getEndMSN(media) <= c.nextMSN {
		*c = cursor{} // The number of the earlier process may never be listed.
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
