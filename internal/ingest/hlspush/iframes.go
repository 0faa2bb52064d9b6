package hlspush

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
)

// An I-frame playlist lists byte ranges of another playlist's segments. Each range is cut out of the segment that was appended
// under that name, and so has its run, section and keys.

const byteRangePrefix = "#EXT-X-BYTERANGE:"

// TakeByteRanges removes the EXT-X-BYTERANGE tags from the entries of media, and returns the range of each entry.
func TakeByteRanges(media *playlist.Media) (ranges []playlist.Part, err error) {
	isRange := func(tag string) bool { return strings.HasPrefix(tag, byteRangePrefix) }
	for index, entry := range media.Entries {
		whole := playlist.Part{URI: entry.URI}
		if tagIndex := slices.IndexFunc(entry.Tags, isRange); tagIndex >= 0 {
			if err := whole.ParseByteRange(entry.Tags[tagIndex][len(byteRangePrefix):], ranges); err != nil {
				return nil, fmt.Errorf("segment %d: %w", entry.MSN, err)
			}
			media.Entries[index].Tags = slices.DeleteFunc(slices.Clone(entry.Tags), isRange)
		}
		ranges = append(ranges, whole)
	}
	return ranges, nil
}

// cutFrames applies owner.frames once the newest run has appended the segment of its last range. A superseded run's never is.
func (a *Adapter) cutFrames(owner *source, now time.Time) {
	received := owner.frames
	findWhole := func(listed listedEntry) *pairedFile {
		if whole := a.files.paired.find(a.files.resolvePath(listed.paths)); whole != nil && whole.appended != nil && whole.run == a.newestRun {
			return whole
		}
		return nil
	}
	last := findWhole(received.entries[len(received.entries)-1])
	if last == nil || received.receivedAt.Sub(last.completedAt) > 2*computeListingTimeout(received.targetDuration) {
		return
	}
	var frames []Segment
	for _, listed := range received.entries {
		if whole := findWhole(listed); whole != nil && listed.frame.Offset <= int64(len(whole.data))-listed.frame.Length {
			frame := *whole.appended
			if frame.Number, frame.Body = listed.number, whole.data[listed.frame.Offset:][:listed.frame.Length]; frame.Init == nil {
				frame.Body = slices.Concat(findProgramTables(whole.data[:listed.frame.Offset], frame.Body), frame.Body)
			}
			frames = append(frames, frame)
		}
	}
	owner.frames, received.runID = nil, fmt.Sprint("frames-", a.newestRun.startedAt.UnixNano())
	a.applySegments(owner, received, frames, now)
	if current := owner.getHistory(); current.run == nil {
		current.run, current.hasChangedRun = a.newestRun, len(frames) < len(received.entries)
	}
}

// findProgramTables returns the PAT and the PMT with which an MPEG-TS segment starts with prefix, unless frame has its own. A player
// would read them from the start of the file that the range is in (HLS section 4.4.3.6).
func findProgramTables(prefix, frame []byte) []byte {
	isPAT := func(packet []byte) bool {
		return len(packet) >= transportPacketSize && packet[0] == transportSyncByte && packet[1]&0x1f == 0 && packet[2] == 0
	}
	for offset := 0; offset+2*transportPacketSize <= len(prefix) && !isPAT(frame); offset += transportPacketSize {
		if isPAT(prefix[offset:]) {
			return prefix[offset : offset+2*transportPacketSize]
		}
	}
	return nil
}
