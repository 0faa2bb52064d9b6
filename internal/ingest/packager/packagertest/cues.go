package packagertest

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
)

const (
	packetSize = 188
	// mapPID is that of ffmpeg's PMT.
	mapPID = 0x1000
	cuePID = 0x1f0
)

// sealSection sets the length of section, and appends its CRC.
func sealSection(section []byte) []byte {
	binary.BigEndian.PutUint16(section[1:], uint16(section[1]&0xf0)<<8|uint16(len(section)+1))
	checksum := ^uint32(0)
	for _, value := range section {
		checksum ^= uint32(value) << 24
		for range 8 {
			checksum = checksum<<1 ^ checksum>>31*0x04c11db7
		}
	}
	return binary.BigEndian.AppendUint32(section, checksum)
}

// appendTicks appends duration as 33 bits after flags.
func appendTicks(data []byte, flags byte, duration time.Duration) []byte {
	ticks := uint64(duration.Microseconds() * 9 / 100)
	return binary.BigEndian.AppendUint32(append(data, flags|byte(ticks>>32&1)), uint32(ticks))
}

// buildCue returns an SCTE-35 section whose pts_adjustment is 1 s.
func buildCue(commandType byte, command, descriptors []byte) []byte {
	section := append(appendTicks([]byte{0xfc, 0x30, 0, 0}, 0, time.Second), 0, 0xff, 0xf0, byte(len(command)), commandType)
	return sealSection(slices.Concat(section, command, []byte{0, byte(len(descriptors))}, descriptors))
}

// BuildSpliceInsert returns a section that starts a break of duration at pts, or ends one if duration is 0.
func BuildSpliceInsert(eventID uint32, pts, duration time.Duration) []byte {
	command := append(binary.BigEndian.AppendUint32(nil, eventID), 0x7f, 0x4f)
	if command = appendTicks(command, 0xfe, pts-time.Second); duration > 0 {
		command = appendTicks(command, 0xfe, duration)
		command[5] = 0xef
	}
	return buildCue(0x05, append(command, 0, 1, 0, 0), nil)
}

// BuildTimeSignal returns a section with one segmentation descriptor.
func BuildTimeSignal(eventID uint32, segmentationType byte, pts, duration time.Duration) []byte {
	descriptor := append(appendTicks(append(binary.BigEndian.AppendUint32([]byte("CUEI"), eventID), 0x7f, 0xff), 0, duration), 0, 0, segmentationType, 0, 0)
	return buildCue(0x06, appendTicks(nil, 0xfe, pts-time.Second), append([]byte{0x02, byte(len(descriptor))}, descriptor...))
}

// InsertCues adds an SCTE-35 PID to a transport stream from ffmpeg. Each of sections follows the PMT with its index,
// which ffmpeg repeats ten times a second.
func InsertCues(stream []byte, sections map[int][]byte) (edited []byte) {
	formatPacket := func(pid uint16, counter int, section []byte) []byte {
		packet := append([]byte{0x47, 0x40 | byte(pid>>8), byte(pid), 0x10 | byte(counter%16), 0}, section...)
		return append(packet, bytes.Repeat([]byte{0xff}, packetSize-len(packet))...)
	}
	mapCount, cueCount := 0, 0
	for packet := range slices.Chunk(stream, packetSize) {
		if binary.BigEndian.Uint16(packet[1:])&0x1fff != mapPID {
			edited = append(edited, packet...)
			continue
		}
		table := append(bytes.Clone(packet[5:4+int(packet[7])]), 0x86, 0xe0|cuePID>>8, cuePID&0xff, 0xf0, 0)
		edited = append(edited, formatPacket(mapPID, mapCount, sealSection(table))...)
		if section := sections[mapCount]; section != nil {
			edited, cueCount = append(edited, formatPacket(cuePID, cueCount, section)...), cueCount+1
		}
		mapCount++
	}
	return edited
}
