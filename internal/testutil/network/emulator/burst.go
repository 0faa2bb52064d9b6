package emulator

import "encoding/binary"

const (
	virtioHeaderSize = 10
	ipHeaderSize     = 20
	transportOffset  = virtioHeaderSize + ipHeaderSize
	tcpFlagFIN       = 1
)

// burst is a virtio header and an IPv4 packet. With segmentation offload it stands for several TCP wire packets.
type burst []byte

// getLayout returns the size of all headers, the payload size of a full wire packet, and the number of wire packets.
func (b burst) getLayout() (headerSize, payloadSize, packetCount int) {
	payloadSize = int(binary.LittleEndian.Uint16(b[4:]))
	if payloadSize == 0 {
		return transportOffset, len(b) - transportOffset, 1
	}
	headerSize = transportOffset + int(b[transportOffset+12]>>4)*4
	return headerSize, payloadSize, (len(b) - headerSize + payloadSize - 1) / payloadSize
}

// appendRange appends a burst of the wire packets from first up to end. The receiver does not verify the TCP checksum.
func (b burst) appendRange(output []byte, first, end int) []byte {
	headerSize, payloadSize, packetCount := b.getLayout()
	if first == 0 && end == packetCount {
		return append(output, b...)
	}
	output = append(append(output, b[:headerSize]...), b[headerSize+first*payloadSize:min(headerSize+end*payloadSize, len(b))]...)
	tcp := output[transportOffset:]
	binary.BigEndian.PutUint32(tcp[4:], binary.BigEndian.Uint32(tcp[4:])+uint32(first*payloadSize))
	if end < packetCount {
		tcp[13] &^= tcpFlagFIN
	}
	burst(output).updateIPHeader()
	return output
}

// updateIPHeader sets the length and the checksum.
func (b burst) updateIPHeader() {
	ip := b[virtioHeaderSize:]
	binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)))
	binary.BigEndian.PutUint16(ip[10:], 0)
	sum := 0
	for offset := 0; offset < ipHeaderSize; offset += 2 {
		sum += int(binary.BigEndian.Uint16(ip[offset:]))
	}
	sum = sum>>16 + sum&0xffff
	binary.BigEndian.PutUint16(ip[10:], ^uint16(sum+sum>>16))
}
