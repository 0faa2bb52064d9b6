package srt

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
)

// maxSkippedBytes bounds the search for the next transport packet.
const maxSkippedBytes = 1 << 20

// framing is a demuxer's position within the transport packets.
type framing struct {
	// remainder is the start of a packet, or the bytes in which the search for one continues.
	remainder []byte
	// isSearching is true while the position of the next packet is unknown, and skippedBytes counts that search.
	isSearching  bool
	skippedBytes int
	// isUnaligned is true once a payload has ended within a packet.
	isUnaligned bool
}

// write reads the payload of one SRT packet, which need not end at a packet boundary.
func (d *demuxer) write(data []byte) error {
	if d.isUnaligned = d.isUnaligned || len(data)%packetSize != 0; len(d.remainder) > 0 {
		data = append(d.remainder, data...)
	}
	for len(data) >= packetSize && (!d.isSearching || len(data) > 2*packetSize) {
		if data[0] == syncByte && (!d.isSearching || data[packetSize] == syncByte && data[2*packetSize] == syncByte) {
			if err := d.readPacket(data[:packetSize]); err != nil {
				return err
			}
			data, d.isSearching, d.skippedBytes = data[packetSize:], false, 0
			continue
		}
		if d.skippedBytes++; d.skippedBytes > maxSkippedBytes || !d.isSearching && len(d.programs) == 0 {
			return fmt.Errorf("a packet starts with 0x%02x, expected MPEG-TS with the sync byte 0x%02x", data[0], syncByte)
		}
		if !d.isSearching {
			d.sink.ReportProblem("a transport packet lacks its sync byte, and is skipped")
			d.interruptStreams()
		}
		data, d.isSearching = data[1:], true
	}
	d.remainder = bytes.Clone(data)
	return nil
}

// skipLostBytes tells d that the transport lost up to byteCount bytes. A continuity counter cannot show the loss of a
// multiple of counterModulus packets, so a loss of that size interrupts every stream.
func (d *demuxer) skipLostBytes(byteCount int) {
	if byteCount == 0 {
		return
	}
	if d.isUnaligned { // The packets at both ends of the loss are incomplete.
		d.remainder, d.isSearching, byteCount = nil, true, byteCount+2*packetSize
	}
	if byteCount >= counterModulus*packetSize && len(d.streams) > 0 {
		d.interruptStreams()
	} else {
		d.sink.ReportProblem("SRT packets with media, tables or ad markers were lost: raise the encoder's SRT latency")
	}
}

func (d *demuxer) interruptStreams() {
	for _, pid := range slices.Sorted(maps.Keys(d.streams)) {
		d.streams[pid].declareLoss()
	}
}
