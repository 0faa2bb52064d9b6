package emulator

import (
	"encoding/binary"
	"time"
)

const (
	// acknowledgedBytes is two packets of a 1,500-byte path with TCP timestamps (RFC 5681, section 4.2).
	acknowledgedBytes = 2 * 1448
	// maxAdvanceBytes exceeds any receive window. A larger step belongs to a new connection.
	maxAdvanceBytes = 16 << 20
	// plainTCPHeaderSize includes the timestamps. A longer header has selective acknowledgements, or is a SYN.
	plainTCPHeaderSize = 32
	protocolOffset     = virtioHeaderSize + 9
	protocolTCP        = 6
	tcpFlagACK         = 16
)

// insertAcknowledgements calls emit with the acknowledgements that a receiver without offload would have sent before data,
// a packet from the viewer of q. lead is how much earlier the line would have delivered the last byte of each.
// A line follows one connection: the one that sent its previous packet. The argument of emit is valid during the call.
func (q *lineQueue) insertAcknowledgements(data burst, emit func(acknowledgement burst, lead time.Duration)) {
	tcp := data[transportOffset:]
	if data[protocolOffset] != protocolTCP || len(tcp) < plainTCPHeaderSize || tcp[13]&tcpFlagACK == 0 {
		return
	}
	port, number := binary.BigEndian.Uint16(tcp), binary.BigEndian.Uint32(tcp[8:])
	previous := q.lastAcknowledgement.Swap(uint64(port)<<32 | uint64(number))
	advance := number - uint32(previous)
	if previous>>32 != uint64(port) || advance > maxAdvanceBytes || int(tcp[12]>>4)*4 != plainTCPHeaderSize {
		return
	}
	var header [transportOffset + plainTCPHeaderSize]byte
	copy(header[:], data)
	header[1] = 0 // No segmentation offload.
	clear(header[4:6])
	header[transportOffset+13] = tcpFlagACK
	burst(header[:]).updateIPHeader()
	for offset := uint32(acknowledgedBytes); offset < advance; offset += acknowledgedBytes {
		binary.BigEndian.PutUint32(header[transportOffset+8:], uint32(previous)+offset)
		emit(header[:], time.Duration(float64(advance-offset)*8*float64(time.Second)/q.BitsPerSecond))
	}
}
