package hlspush

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// When ffmpeg cannot upload a segment, it discards the keyframe at which it cut, extends the segment, and tries again
// at the next keyframe. The segment that it uploads after an outage therefore starts with the bytes of its first
// attempt, which are intact. In audio nothing follows them, because every frame is a keyframe. In video, frames follow
// that cannot be decoded. See journal/design/ingest/outage-segment.md.

const (
	transportPacketSize = 188
	transportSyncByte   = 0x47
	transportClockRate  = 90_000
)

// intactPrefix is the part of a segment that can be decoded. duration is zero if it is the listed one.
type intactPrefix struct {
	size     int
	duration time.Duration
}

// repairOutageSegment removes the undecodable frames from next, an entry of current, if it is ffmpeg's outage segment.
// It returns false if next must be dropped, because it is twice as long as usual and its format hides the frames.
func (a *Adapter) repairOutageSegment(owner *source, current *history, next *entry) (isUsable bool) {
	first := current.firstListing
	isResuming := a.isRestored && current.restart == nil && current.anchor == nil
	isInFirstListing := first.getFirstNumber() < next.number && next.number <= first.getLastNumber()
	followsOutage := isResuming && isInFirstListing
	if !followsOutage || owner.isSubtitles || next.state != stateReady || len(next.parts) > 0 {
		return true
	}
	var durations []time.Duration
	for _, earlier := range first.entries[:next.number-first.getFirstNumber()] {
		durations = append(durations, earlier.duration)
	}
	slices.Sort(durations)
	usualDuration := durations[(len(durations)-1)/2]
	if next.duration <= usualDuration+maxFrameDuration {
		return true
	}
	intact, isKnown := findIntactFragment(next.Body, usualDuration)
	if !isKnown {
		intact, isKnown = findIntactPackets(next.Body, usualDuration)
	}
	if !isKnown && playlist.RoundToSeconds(next.duration) > 1 && max(slices.Max(durations), a.restored.LongestDurations[owner.path]) <= next.duration*11/20 {
		a.output.ReportProblem("segment %s was not published: it spans the publisher's outage and lasts %s, at least twice the usual duration; "+
			"ffmpeg omits keyframes from such a segment", next.getPath(), next.duration)
		return false
	}
	if intact.duration == 0 || intact.duration+maxFrameDuration >= next.duration {
		return true
	}
	next.outage = sequencer.Outage{Duration: next.duration - intact.duration, HasLostVideo: intact.size < len(next.Body)}
	if next.outage.HasLostVideo {
		a.output.ReportProblem("the last %s of segment %s were not published: the encoder discarded their keyframes during the publisher's outage",
			next.outage.Duration.Round(time.Millisecond), next.getPath())
		next.Body = next.Body[:intact.size]
	}
	return true
}

// findIntactFragment returns the first fragment of the fMP4 segment data if it lasts half of usualDuration or more, and
// either is the only one or precedes one that starts without a keyframe. It reads the segment index boxes
// (ISO/IEC 14496-12, section 8.16.3) of version 1, which ffmpeg writes. isKnown is false without one.
func findIntactFragment(data []byte, usualDuration time.Duration) (intact intactPrefix, isKnown bool) {
	const indexSize, timescaleOffset, durationOffset, accessPointOffset = 52, 16, 44, 48
	lacksKeyframe := false
	for offset := 0; offset < len(data); {
		box := data[offset:]
		if len(box) < 8 {
			return intactPrefix{}, false
		}
		size := int(binary.BigEndian.Uint32(box))
		offset += size
		switch boxType := string(box[4:8]); {
		case size < 8 || size > len(box):
			return intactPrefix{}, false
		case boxType == "mdat" && intact.size == 0:
			intact.size = offset
		case boxType != "sidx" || size != indexSize || box[8] != 1:
		case intact.size > 0:
			lacksKeyframe = lacksKeyframe || box[accessPointOffset]&0x80 == 0
		case !isKnown:
			timescale := max(binary.BigEndian.Uint32(box[timescaleOffset:]), 1)
			intact.duration, isKnown = time.Duration(binary.BigEndian.Uint32(box[durationOffset:]))*time.Second/time.Duration(timescale), true
		}
	}
	if intact.size == 0 || intact.duration < usualDuration/2 || intact.size < len(data) && !lacksKeyframe {
		return intactPrefix{}, isKnown
	}
	return intact, isKnown
}

// findIntactPackets returns the MPEG-TS segment data up to the first video frame, after half of usualDuration, that is
// no keyframe and follows a missing frame. Without video, it returns all of data with usualDuration.
func findIntactPackets(data []byte, usualDuration time.Duration) (intact intactPrefix, isKnown bool) {
	if len(data) == 0 || len(data)%transportPacketSize != 0 {
		return intactPrefix{}, false
	}
	var elapsed, longestInterval time.Duration
	var previousTimestamp *uint64
	for offset := 0; offset < len(data); offset += transportPacketSize {
		if data[offset] != transportSyncByte {
			return intactPrefix{}, false
		}
		timestamp, isKeyframe, isFrameStart := readVideoFrameStart(data[offset : offset+transportPacketSize])
		if !isFrameStart {
			continue
		}
		if previousTimestamp != nil {
			interval := time.Duration((timestamp-*previousTimestamp)%(1<<33)) * time.Second / transportClockRate
			if elapsed > usualDuration/2 && interval > longestInterval*3/2 && !isKeyframe {
				return intactPrefix{offset, elapsed + interval/2}, true
			}
			elapsed, longestInterval = elapsed+interval, max(longestInterval, interval)
		}
		previousTimestamp = &timestamp
	}
	if previousTimestamp == nil {
		return intactPrefix{len(data), usualDuration}, true
	}
	return intactPrefix{}, true
}

// readVideoFrameStart returns the decoding timestamp and the random access indicator of a transport packet that starts
// a video PES packet (ISO/IEC 13818-1, sections 2.4.3.2 and 2.4.3.6).
func readVideoFrameStart(packet []byte) (timestamp uint64, isKeyframe, isFrameStart bool) {
	startsPayload, hasAdaptationField, payload := packet[1]&0x40 != 0, packet[3]&0x20 != 0, packet[4:]
	if hasAdaptationField {
		isKeyframe, payload = payload[0] > 0 && payload[1]&0x40 != 0, payload[min(1+int(payload[0]), len(payload)):]
	}
	if !startsPayload || len(payload) < 19 || binary.BigEndian.Uint32(payload)&^0xf != 0x1e0 {
		return 0, false, false
	}
	hasPTS, hasDTS, field := payload[7]&0x80 != 0, payload[7]&0x40 != 0, payload[9:]
	if hasDTS {
		field = payload[14:]
	}
	return uint64(field[0]>>1&7)<<30 | uint64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | uint64(binary.BigEndian.Uint16(field[3:])>>1), isKeyframe, hasPTS
}
