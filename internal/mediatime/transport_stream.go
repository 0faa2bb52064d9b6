package mediatime

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	// TransportTimescale is the rate of the timestamps of MPEG-TS and packed audio, and TransportClockPeriod the value at which they wrap.
	TransportTimescale   = 90000
	TransportClockPeriod = 1 << 33

	packetSize = 188
	syncByte   = 0x47
	// pesHeaderSize covers the fields of a PES packet that precede its timestamps.
	pesHeaderSize, timestampSize = 9, 5
	// packedAudioOwner names the ID3 PRIV frame with the timestamp of packed audio (RFC 8216, section 3.4).
	packedAudioOwner = "com.apple.streaming.transportStreamTimestamp\x00"
)

func isTransportStream(body []byte) bool {
	return len(body) >= packetSize && len(body)%packetSize == 0 && body[0] == syncByte
}

// readTransportStream needs no PMT, which a part or a byte range may lack: the stream ID of a PES packet gives its kind.
func readTransportStream(body []byte) (tracks []Track, err error) {
	var timestampCounts []int64
	for packet := range slices.Chunk(body, packetSize) {
		if packet[0] != syncByte {
			return nil, fmt.Errorf("an MPEG-TS packet starts with 0x%02x, expected 0x%02x", packet[0], syncByte)
		}
		kind, decodeTime, hasTimestamp := readPacketTimestamp(packet)
		if !hasTimestamp {
			continue
		}
		id := int64(binary.BigEndian.Uint16(packet[1:]) & 0x1fff)
		index := findTrack(tracks, id)
		if index < 0 {
			if index = len(tracks); index == MaxTrackCount {
				return nil, errTooManyTracks
			}
			tracks = append(tracks, Track{ID: id, Kind: kind, Timescale: TransportTimescale, DecodeTime: decodeTime})
			timestampCounts = append(timestampCounts, 0)
		}
		tracks[index].Duration = measureElapsedTicks(tracks[index].DecodeTime, decodeTime)
		timestampCounts[index]++
	}
	for index, count := range timestampCounts {
		if tracks[index].Duration > TransportClockPeriod/2 { // The timestamps went back.
			tracks[index].Duration = 0
		}
		tracks[index].Duration += tracks[index].Duration / max(count-1, 1)
	}
	return tracks, nil
}

// readPacketTimestamp returns the DTS, or else the PTS, of the PES packet that starts in packet (ISO 13818-1, section 2.4.3).
func readPacketTimestamp(packet []byte) (kind Kind, ticks int64, hasTimestamp bool) {
	isStart, isClearPayload := packet[1]&0xc0 == 0x40, packet[3]&0xd0 == 0x10
	if !isStart || !isClearPayload {
		return "", 0, false
	}
	payload := packet[4:]
	if hasAdaptationField := packet[3]&0x20 != 0; hasAdaptationField {
		payload = payload[min(1+int(payload[0]), len(payload)):]
	}
	if len(payload) < pesHeaderSize || !bytes.HasPrefix(payload, []byte{0, 0, 1}) {
		return "", 0, false
	}
	hasOptionalHeader, hasPTS, hasDTS := payload[6]&0xc0 == 0x80, payload[7]&0x80 != 0, payload[7]&0x40 != 0
	offset := pesHeaderSize
	if hasDTS {
		offset += timestampSize
	}
	if !hasOptionalHeader || !hasPTS || len(payload) < offset+timestampSize {
		return "", 0, false
	}
	switch streamID := payload[3]; {
	case streamID&0xf0 == 0xe0:
		kind = KindVideo
	case streamID&0xe0 == 0xc0:
		kind = KindAudio
	}
	high, middle, low := payload[offset]>>1&7, binary.BigEndian.Uint16(payload[offset+1:])>>1, binary.BigEndian.Uint16(payload[offset+3:])>>1
	return kind, int64(high)<<30 | int64(middle)<<15 | int64(low), true
}

// readPackedAudio reads the timestamp in the ID3 tag with which body starts.
func readPackedAudio(body []byte) []Track {
	const headerSize, sizeOffset = 10, 6
	tagSize := 0
	for _, digit := range body[min(sizeOffset, len(body)):min(headerSize, len(body))] {
		tagSize = tagSize<<7 | int(digit&0x7f)
	}
	_, value, _ := bytes.Cut(body[:min(headerSize+tagSize, len(body))], []byte(packedAudioOwner))
	if len(value) < 8 {
		return nil
	}
	return []Track{{Kind: KindAudio, Timescale: TransportTimescale, DecodeTime: int64(binary.BigEndian.Uint64(value) % TransportClockPeriod)}}
}
