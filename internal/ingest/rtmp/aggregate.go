package rtmp

import (
	"math/bits"

	"golang.org/x/crypto/cryptobyte"
)

// splitAggregate returns the messages within aggregate (RTMP section 7.1.6), and whether the last is complete.
func splitAggregate(aggregate rawMessage) (messages []rawMessage, isComplete bool) {
	const streamIDSize, backPointerSize = 3, 4
	var offset uint32
	for body := cryptobyte.String(aggregate.body); !body.Empty(); body.Skip(backPointerSize) {
		var next rawMessage
		var size uint32
		if !body.ReadUint8(&next.messageType) || !body.ReadUint24(&size) || !body.ReadUint32(&next.timestamp) || !body.Skip(streamIDSize) || !body.ReadBytes(&next.body, int(size)) {
			return messages, false
		}
		if next.timestamp = bits.RotateLeft32(next.timestamp, -8); len(messages) == 0 { // The highest byte comes last.
			offset = aggregate.timestamp - next.timestamp
		}
		next.timestamp += offset
		messages = append(messages, next)
	}
	return messages, true
}
