package datagram

import (
	"encoding/binary"
	"errors"
	"time"
)

// A packet's plaintext is one frame. Integers are big-endian, and times are nanoseconds on the sender's clock, or microseconds if they have 4 bytes.
//
//	acknowledgement  kind(1) echo(8) prefixEnd(8) reportCount(1) {train(2) packetCount(2) queueGrowth(4) endTransit(4)}* {start(4) end(4)}*
//	all others       kind(1) sentAt(8) train(2) offset(8) blockSize(4) repairIndex(1) payload
const (
	frameHeaderSize           = 24
	acknowledgementHeaderSize = 18
	reportSize, spanSize      = 12, 8

	maxReportCount, maxReportedSpanCount = 16, 90
	// maxOffset keeps sums of offsets and sizes from overflowing.
	maxOffset = 1 << 62
)

type frameKind byte

const (
	kindAcknowledgement frameKind = iota
	kindSource                    // payload is the stream's bytes from offset
	kindRepair                    // payload is a repair symbol of the blockSize bytes from offset
	kindPadding                   // payload is ignored
	kindPing                      // belongs to no train
)

var errMalformedFrame = errors.New("malformed frame")

// frame is any frame but an acknowledgement. Each one is acknowledged.
type frame struct {
	kind                   frameKind
	sentAt                 time.Duration
	train                  uint16
	offset                 uint64
	blockSize, repairIndex int
	payload                []byte
}

func (f frame) getBlock() block {
	return block{span{f.offset, f.offset + uint64(f.blockSize)}, len(f.payload)}
}

func (f frame) appendTo(destination []byte) []byte {
	destination = binary.BigEndian.AppendUint64(append(destination, byte(f.kind)), uint64(f.sentAt))
	destination = binary.BigEndian.AppendUint16(destination, f.train)
	destination = binary.BigEndian.AppendUint64(destination, f.offset)
	destination = binary.BigEndian.AppendUint32(destination, uint32(f.blockSize))
	return append(append(destination, byte(f.repairIndex)), f.payload...)
}

func parseFrame(data []byte) (frame, error) {
	if len(data) < frameHeaderSize || len(data) > maxPacketSize {
		return frame{}, errMalformedFrame
	}
	parsed := frame{
		kind: frameKind(data[0]), sentAt: time.Duration(binary.BigEndian.Uint64(data[1:])), train: binary.BigEndian.Uint16(data[9:]),
		offset: binary.BigEndian.Uint64(data[11:]), blockSize: int(binary.BigEndian.Uint32(data[19:])), repairIndex: int(data[23]),
		payload: data[frameHeaderSize:],
	}
	isValid := parsed.kind == kindPadding || parsed.kind == kindPing
	switch parsed.kind {
	case kindSource:
		isValid = len(parsed.payload) > 0
	case kindRepair:
		isValid = parsed.repairIndex < maxRepairCount && parsed.blockSize > 0 && parsed.blockSize <= maxSourceCount*len(parsed.payload)
	}
	if !isValid || parsed.offset > maxOffset {
		return frame{}, errMalformedFrame
	}
	return parsed, nil
}

// trainReport describes the arrival of one train.
type trainReport struct {
	train       uint16
	packetCount int
	// queueGrowth is how much longer the train's last packets travelled than its fastest one.
	queueGrowth time.Duration
	// endTransit is their time in microseconds, plus an unknown constant. It wraps around.
	endTransit uint32
}

// acknowledgement is the receiver's state. It does not depend on earlier ones.
type acknowledgement struct {
	// echo is the highest frame.sentAt that has arrived.
	echo    time.Duration
	reports []trainReport
	// received has the bytes that arrived or were restored. Only the lowest spans are sent.
	received spanSet
}

func (a acknowledgement) appendTo(destination []byte) []byte {
	prefixEnd := a.received.getPrefixEnd()
	destination = binary.BigEndian.AppendUint64(append(destination, byte(kindAcknowledgement)), uint64(a.echo))
	destination = append(binary.BigEndian.AppendUint64(destination, prefixEnd), byte(len(a.reports)))
	for _, report := range a.reports {
		destination = binary.BigEndian.AppendUint16(destination, report.train)
		destination = binary.BigEndian.AppendUint16(destination, uint16(report.packetCount))
		destination = binary.BigEndian.AppendUint32(destination, uint32(report.queueGrowth.Microseconds()))
		destination = binary.BigEndian.AppendUint32(destination, report.endTransit)
	}
	later := a.received[a.received.findFirstEndingAfter(prefixEnd):]
	for _, held := range later[:min(len(later), maxReportedSpanCount)] {
		destination = binary.BigEndian.AppendUint32(destination, uint32(held.start-prefixEnd))
		destination = binary.BigEndian.AppendUint32(destination, uint32(held.end-prefixEnd))
	}
	return destination
}

func parseAcknowledgement(data []byte) (acknowledgement, error) {
	if len(data) < acknowledgementHeaderSize || len(data) > maxPacketSize {
		return acknowledgement{}, errMalformedFrame
	}
	parsed := acknowledgement{echo: time.Duration(binary.BigEndian.Uint64(data[1:]))}
	prefixEnd, reportCount := binary.BigEndian.Uint64(data[9:]), int(data[17])
	data = data[acknowledgementHeaderSize:]
	if spansSize := len(data) - reportCount*reportSize; prefixEnd > maxOffset || spansSize < 0 || spansSize%spanSize != 0 {
		return acknowledgement{}, errMalformedFrame
	}
	for range reportCount {
		parsed.reports = append(parsed.reports, trainReport{
			train: binary.BigEndian.Uint16(data), packetCount: int(binary.BigEndian.Uint16(data[2:])),
			queueGrowth: time.Duration(binary.BigEndian.Uint32(data[4:])) * time.Microsecond, endTransit: binary.BigEndian.Uint32(data[8:]),
		})
		data = data[reportSize:]
	}
	if prefixEnd > 0 {
		parsed.received = spanSet{{0, prefixEnd}}
	}
	for previousEnd := prefixEnd; len(data) > 0; data = data[spanSize:] {
		held := span{prefixEnd + uint64(binary.BigEndian.Uint32(data)), prefixEnd + uint64(binary.BigEndian.Uint32(data[4:]))}
		if held.start <= previousEnd || held.end <= held.start {
			return acknowledgement{}, errMalformedFrame
		}
		parsed.received, previousEnd = append(parsed.received, held), held.end
	}
	return parsed, nil
}
