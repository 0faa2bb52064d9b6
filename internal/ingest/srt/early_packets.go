package srt

import (
	"bytes"
	"encoding/binary"
)

// maxEarlyPacketCount covers the 0.5 s between two PMTs at 48 Mbit/s.
const maxEarlyPacketCount = 16 << 10

// awaitsTables reports whether the PAT, or the first PMT of one of its programs, has yet to arrive.
func (d *demuxer) awaitsTables() bool {
	for _, listed := range d.programs {
		if !listed.hasPMT {
			return true
		}
	}
	return len(d.programs) == 0
}

// keepEarlyPacket stores a packet from the start of the connection whose PID a table may still list. It may hold the only parameter sets.
func (d *demuxer) keepEarlyPacket(packet []byte) {
	if d.hasPassedStart = d.hasPassedStart || !d.awaitsTables() || len(d.earlyPackets) == maxEarlyPacketCount; d.hasPassedStart {
		d.earlyPackets = nil
	} else {
		d.earlyPackets = append(d.earlyPackets, bytes.Clone(packet))
	}
}

// replayEarlyPackets reads the stored packets of the streams that are known now.
func (d *demuxer) replayEarlyPackets() error {
	packets := d.earlyPackets
	d.earlyPackets, d.hasPassedStart = nil, d.hasPassedStart || !d.awaitsTables()
	for _, packet := range packets {
		if d.streams[binary.BigEndian.Uint16(packet[1:])&pidMask] == nil {
			d.keepEarlyPacket(packet)
		} else if err := d.readPacket(packet); err != nil {
			return err
		}
	}
	return nil
}
