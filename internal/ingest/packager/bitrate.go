package packager

import (
	"time"

	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	// The MP4 boxes of a part take at most these bytes for each track and each sample.
	boxBytesPerTrack  = 100
	boxBytesPerSample = 16
	// minAverageDuration is the media that must be published before its average replaces the first estimate.
	minAverageDuration = 10 * time.Second
)

// bitrateMeter derives the BANDWIDTH and AVERAGE-BANDWIDTH of one rendition from its segments.
type bitrateMeter struct {
	// peak is at least the bitrate of every segment so far. average is within a twentieth of theirs.
	peak, average int
	// segmentBytes and segmentDuration sum the parts of the newest segment, and the totals all earlier segments.
	segmentBytes, totalBytes       int
	segmentDuration, totalDuration time.Duration
}

func newBitrateMeter(estimate int) bitrateMeter {
	return bitrateMeter{peak: addHeadroom(estimate), average: estimate}
}

// addPart counts media, and reports whether peak or average has changed.
func (m *bitrateMeter) addPart(media sequencer.Media) (hasChanged bool) {
	if m.segmentBytes, m.segmentDuration = m.segmentBytes+len(media.Body), m.segmentDuration+media.Duration; media.HasMoreParts {
		return false
	}
	// HLS measures the peak bitrate over at least half a target duration.
	if bitrate := computeBitrate(m.segmentBytes, max(m.segmentDuration, media.TargetDuration/2)); bitrate > m.peak {
		m.peak, hasChanged = addHeadroom(bitrate), true
	}
	if !media.IsFiller {
		m.totalBytes, m.totalDuration = m.totalBytes+m.segmentBytes, m.totalDuration+m.segmentDuration
	}
	if m.segmentBytes, m.segmentDuration = 0, 0; m.totalDuration >= minAverageDuration {
		if average := min(computeBitrate(m.totalBytes, m.totalDuration), m.peak); max(average-m.average, m.average-average) > average/20 {
			m.average, hasChanged = average, true
		}
	}
	return hasChanged
}

// estimateBitrate returns the bitrate of t, which is measured, as MP4: the declared one, or that of its first segment if higher.
func (t *track) estimateBitrate(partDuration time.Duration) int {
	first := t.measureProbe()
	return max(first.bitrate, t.Bitrate) + computeBitrate(boxBytesPerTrack, partDuration) + computeBitrate(boxBytesPerSample, first.frameDuration)
}

// addHeadroom adds a tenth to bitrate, so that the usual variation between segments does not change BANDWIDTH.
func addHeadroom(bitrate int) int { return bitrate + bitrate/10 }

func computeBitrate(byteCount int, duration time.Duration) int {
	return int(float64(byteCount) * 8 / duration.Seconds())
}
