package srt

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/mediatime"
)

// Constants of ISO 13818-1.
const (
	packetSize    = 188
	syncByte      = 0x47
	pidMask       = 0x1fff
	nullPID       = 0x1fff
	timescale     = 90000
	timestampBits = 33
	// counterModulus is that of the continuity counter.
	counterModulus = 16
)

// maxPictureDelay is less than the time after which the packager continues without a paused track.
const maxPictureDelay = 500 * time.Millisecond

// demuxer converts a transport stream to frames. Unlike the demuxer of mediacommon, it passes each AAC frame on at
// its last byte, and gives each video frame its duration, which saves the packager one frame of delay.
type demuxer struct {
	sink packager.Sink
	framing
	// earlyPackets precede the tables that list their PIDs. None is kept once hasPassedStart.
	earlyPackets   [][]byte
	hasPassedStart bool
	// sections holds the incomplete section of the PAT, of each PMT and of each SCTE-35 stream, by PID.
	sections map[uint16][]byte
	// programs holds the streams that the PMT of each program of the PAT lists, and streams the carried ones by PID.
	programs map[uint16]*program
	streams  map[uint16]*elementaryStream
	// ticks is the last timestamp without its wraparound.
	ticks int64
}

func newDemuxer(sink packager.Sink) *demuxer {
	return &demuxer{sink: sink, sections: map[uint16][]byte{0: nil}, programs: map[uint16]*program{}, streams: map[uint16]*elementaryStream{}}
}

func (d *demuxer) readPacket(packet []byte) error {
	pid, payload := binary.BigEndian.Uint16(packet[1:])&pidMask, packet[4:]
	isCorrupt, isStart, hasAdaptation, hasPayload := packet[1]&0x80 != 0, packet[1]&0x40 != 0, packet[3]&0x20 != 0, packet[3]&0x10 != 0
	if isCorrupt || !hasPayload {
		return nil
	}
	resetsCounter := false
	if hasAdaptation {
		length := int(payload[0])
		if length >= len(payload) {
			// The continuity counter of the next packet shows the loss.
			return d.sink.SkipTrack(formatStreamName(pid), fmt.Sprintf("an adaptation field of %d bytes exceeds its packet", length))
		}
		resetsCounter, payload = length > 0 && payload[1]&0x80 != 0, payload[1+length:]
	}
	if _, isTable := d.sections[pid]; isTable {
		return d.readTablePayload(pid, isStart, payload)
	}
	stream := d.streams[pid]
	if stream == nil && pid != nullPID {
		d.keepEarlyPacket(packet)
	}
	if stream == nil || bytes.Equal(packet, stream.lastPacket) { // A multiplexer may send a packet twice.
		return nil
	}
	if len(stream.lastPacket) > 0 && (packet[3]-stream.lastPacket[3])%counterModulus != 1 && !resetsCounter {
		if stream.isComplete() {
			if err := stream.flush(); err != nil {
				return err
			}
		}
		stream.declareLoss()
	}
	stream.lastPacket, stream.isPadded = append(stream.lastPacket[:0], packet...), hasAdaptation && hasStuffing(packet[4], packet[5])
	if err := stream.readPayload(isStart, payload); err != nil || !isStart {
		return err
	}
	return d.flushPausedStreams(stream)
}

func formatStreamName(pid uint16) string { return fmt.Sprintf("PID %d", pid) }

// flushPausedStreams passes on each complete picture that running has left behind. It would otherwise wait for the next
// picture, which gives its duration, and so until the end of a pause.
func (d *demuxer) flushPausedStreams(running *elementaryStream) (err error) {
	for _, stream := range d.streams {
		if running.hasTimestamp && stream.isComplete() && running.frame.DTS-stream.frame.DTS > maxPictureDelay {
			err = cmp.Or(err, stream.flush())
		}
	}
	return err
}

// hasStuffing reports whether an adaptation field with length and flags certainly fills unused space.
func hasStuffing(length, flags byte) bool {
	const pcrFlag, laterFieldFlags, pcrSize = 0x10, 0x0f, 6
	return length == 0 || flags == 0 || flags&laterFieldFlags == 0 && length > 1+flags&pcrFlag/pcrFlag*pcrSize
}

// readTimestamp converts the 5 bytes of a PTS or DTS to the value nearest to the previous timestamp.
func (d *demuxer) readTimestamp(field []byte) time.Duration {
	ticks := int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
	d.ticks = d.unwrapTicks(ticks)
	return mediatime.ConvertToDuration(d.ticks, timescale)
}

func (d *demuxer) unwrapTicks(ticks int64) int64 {
	return d.ticks + (ticks-d.ticks)<<(64-timestampBits)>>(64-timestampBits)
}

// flush passes on the last frame of each stream.
func (d *demuxer) flush() (err error) {
	for _, pid := range slices.Sorted(maps.Keys(d.streams)) {
		err = cmp.Or(err, d.streams[pid].flush())
	}
	return err
}
