package hlspull

import (
	"context"
	"hash/crc32"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// A record holds a segment's size and checksum, but not its offset. A resumed pull therefore recognizes an old copy of a
// single-file playlist by finding that segment in the part of the file which the playlist does not list yet.

// isPublishedAfter reports whether the file of last contains f.published after that range, within maxChecksumCount
// segments. A server need not serve ranges that it does not list, so a failed request counts as the end of the file.
func (f *follower) isPublishedAfter(ctx context.Context, last location, timeout time.Duration) bool {
	size := int64(f.published.Size)
	if last.length == 0 || size <= 0 {
		return false
	}
	segmentSize, chunk := max(size, last.length), last
	chunk.offset, chunk.length, chunk.mayBeShort = last.offset+last.length, min(maxFetchCount*segmentSize, f.puller.output.GetMaxFileSize()), true
	var unsearched []byte
	for end := chunk.offset + maxChecksumCount*segmentSize; chunk.offset < end; chunk.offset += chunk.length {
		body, _ := f.puller.fetchSegment(ctx, chunk, timeout, retryInterval)
		if unsearched = append(unsearched, body...); containsSource(unsearched, f.published) {
			return true
		} else if int64(len(body)) < chunk.length {
			break
		}
		unsearched = unsearched[max(0, len(unsearched)-f.published.Size+1):]
	}
	return false
}

// containsSource reports whether any source.Size consecutive bytes of data have source.Checksum. source.Size is positive.
func containsSource(data []byte, source segment.Source) bool {
	if len(data) < source.Size {
		return false
	}
	// CRC-32 is affine: removals[b] turns the checksum of the byte b followed by a window into that of the window alone.
	var removals [256]uint32
	zeros := make([]byte, source.Size)
	windowChecksum := crc32.ChecksumIEEE(zeros)
	for value := range removals {
		if lowestBit := value & -value; value == lowestBit {
			removals[value] = crc32.Update(crc32.ChecksumIEEE([]byte{byte(value)}), crc32.IEEETable, zeros) ^ windowChecksum
		} else {
			removals[value] = removals[lowestBit] ^ removals[value^lowestBit] ^ removals[0]
		}
	}
	checksum := crc32.ChecksumIEEE(data[:source.Size])
	for index := source.Size; index < len(data) && checksum != source.Checksum; index++ {
		checksum = ^(crc32.IEEETable[byte(^checksum)^data[index]] ^ ^checksum>>8) ^ removals[data[index-source.Size]]
	}
	return checksum == source.Checksum
}
