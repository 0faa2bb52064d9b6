package datagram

import (
	"slices"
	"time"
)

const (
	// sendWindow bounds the bytes above the first one that the receiver lacks.
	sendWindow = 16 << 20
	// reorderWindow is how much later than a following packet a packet may arrive without counting as lost.
	reorderWindow = 15 * time.Millisecond
	// A loss is repaired at the end of its block, so a block takes a fraction of the round trip that it saves.
	blocksPerRoundTrip = 8
	minSourceLimit     = 16
	// blockDelay is how long a block stays open for further writes. Its source symbols do not wait.
	blockDelay = time.Millisecond
	// A block gets at most one repair symbol per sourcesPerRepair, and a few more that protect small blocks.
	sourcesPerRepair                       = 4
	extraRepairCount, extraRepairCountLate = 3, 1
)

// outgoingBlock is the block that is being sent.
type outgoingBlock struct {
	span
	// cursor is the offset of the next source symbol, or end.
	cursor           uint64
	openedAt         time.Duration
	isRetransmission bool
	// repairs has the unsent repair symbols. It is not empty from the block's encoding on.
	repairs []repairSymbol
}

type sentBlock struct {
	span
	sentAt time.Duration
}

// flight is what the sender has under way on UDP. It starts afresh whenever UDP becomes usable.
type flight struct {
	// nextOffset is the first byte that is in no block yet.
	nextOffset uint64
	current    *outgoingBlock
	sent       []sentBlock
	lost       spanSet
}

// getSendableEnd returns the offset up to which new blocks may reach.
func (s *sender) getSendableEnd() uint64 { return min(s.writtenEnd, s.acknowledgedEnd+sendWindow) }

func (s *sender) getBlockLimit() uint64 {
	sourceCount := int(s.controller.rate * s.path.roundTripTime.Seconds() / blocksPerRoundTrip / float64(s.symbolSize))
	return uint64(min(max(sourceCount, minSourceLimit), maxSourceCount) * s.symbolSize)
}

// advanceBlock opens, extends or closes the current block. It returns the time from which that has a symbol to send, or never.
func (s *sender) advanceBlock(now time.Duration) time.Duration {
	current := s.current
	switch {
	case current == nil && len(s.lost) > 0:
		resent := span{s.lost[0].start, min(s.lost[0].end, s.lost[0].start+s.getBlockLimit())}
		if s.lost[0].start = resent.end; s.lost[0].getSize() == 0 {
			s.lost = s.lost[1:]
		}
		s.current = &outgoingBlock{span: resent, cursor: resent.start, isRetransmission: true}
		return now
	case current == nil && s.nextOffset >= s.getSendableEnd():
		return never
	case current == nil:
		current = &outgoingBlock{span: span{s.nextOffset, s.nextOffset}, cursor: s.nextOffset, openedAt: now}
		s.current = current
	case len(current.repairs) > 0:
		return now
	}
	limit := current.start + s.getBlockLimit()
	if end := min(s.getSendableEnd(), limit); !current.isRetransmission && end > current.end {
		// A partial symbol is sent again in full, so that one lost packet never costs two symbols.
		current.cursor -= (current.cursor - current.start) % uint64(s.symbolSize)
		current.end, s.nextOffset = end, end
	}
	if current.cursor < current.end {
		return now
	}
	if closeAt := current.openedAt + blockDelay; now < closeAt && current.end < limit {
		return closeAt
	}
	s.encodeBlock(now)
	return s.advanceBlock(now)
}

func (s *sender) encodeBlock(now time.Duration) {
	encoded := block{s.current.span, min(s.symbolSize, s.current.getSize())}
	maxCount := encoded.countSources()/sourcesPerRepair + extraRepairCount
	if s.current.isRetransmission { // These are single packets, and there are many of them under congestion.
		maxCount += extraRepairCountLate - extraRepairCount
	}
	s.current.repairs = encoded.encode(&s.buffer, s.loss.chooseRepairCount(encoded.countSources(), maxCount))
	s.finishBlockIfSent(now)
}

func (s *sender) finishBlockIfSent(now time.Duration) {
	if len(s.current.repairs) == 0 {
		s.sent, s.current = append(s.sent, sentBlock{s.current.span, now}), nil
	}
}

// appendSymbol appends the next frame of the current block. header has its time and train.
func (s *sender) appendSymbol(destination []byte, header frame) []byte {
	current := s.current
	if len(current.repairs) > 0 {
		header.kind, header.offset, header.blockSize = kindRepair, current.start, current.getSize()
		header.repairIndex, header.payload = current.repairs[0].index, current.repairs[0].data
		current.repairs = current.repairs[1:]
		s.finishBlockIfSent(header.sentAt)
		s.counters.RepairBytes.Add(uint64(len(header.payload)))
		return header.appendTo(destination)
	}
	source := span{current.cursor, min(current.cursor+uint64(s.symbolSize), current.end)}
	header.kind, header.offset, current.cursor = kindSource, source.start, source.end
	if current.isRetransmission {
		s.counters.RetransmittedBytes.Add(uint64(source.getSize()))
	} else {
		s.counters.SourceBytes.Add(uint64(source.getSize()))
	}
	return s.buffer.appendSpan(header.appendTo(destination), source)
}

// resolveBlocks forgets what has arrived, and queues what the receiver could not restore.
func (f *flight) resolveBlocks(acknowledged acknowledgement) {
	f.sent = slices.DeleteFunc(f.sent, func(sent sentBlock) bool {
		if acknowledged.echo < sent.sentAt+reorderWindow {
			return acknowledged.received.contains(sent.span)
		}
		f.lost.add(sent.span)
		return true
	})
	var lost spanSet
	for _, candidate := range f.lost {
		lost = slices.AppendSeq(lost, acknowledged.received.iterateGaps(candidate))
	}
	f.lost = lost
	if f.current != nil && f.current.end <= acknowledged.received.getPrefixEnd() {
		f.current = nil
	}
	f.nextOffset = max(f.nextOffset, acknowledged.received.getPrefixEnd())
}
