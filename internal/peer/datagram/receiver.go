package datagram

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

const (
	// receiveWindow bounds the bytes above the last read. A sender stays within sendWindow of what has arrived, so
	// packets are dropped only if the reader stops. The sender then changes to TCP, which has flow control.
	receiveWindow        = 2 * sendWindow
	maxSpanCount         = 8192
	maxHeldRepairCount   = 4096
	maxBlockSize         = maxSourceCount * maxPacketSize
	acknowledgementDelay = 5 * time.Millisecond
	// reportRetention is how long acknowledgements repeat a train's report.
	reportRetention = time.Second
	// transitSampleCount packets give the transit time of a train's end, so that one reordered packet does not.
	transitSampleCount = 4
)

// arrivingTrain measures a train. Transit times include the difference between the two clocks.
type arrivingTrain struct {
	train       uint16
	packetCount int
	lastSentAt  time.Duration
	minTransit  time.Duration
	// lastTransits belong to the last packets that arrived in order, of which there were inOrderCount.
	lastTransits [transitSampleCount]time.Duration
	inOrderCount int
}

// receiver reassembles one direction of the stream from packets and from TCP. It does no I/O and reads no clock.
type receiver struct {
	counters   *Counters
	buffer     streamBuffer
	received   spanSet
	readOffset uint64
	// repairs holds the repair symbols of incomplete blocks, repairCount in all.
	repairs     map[block][]repairSymbol
	repairCount int

	echo   time.Duration
	trains []arrivingTrain
	// acknowledgeAt is never while every frame is acknowledged.
	acknowledgeAt time.Duration
}

func newReceiver(counters *Counters) *receiver {
	return &receiver{counters: counters, repairs: map[block][]repairSymbol{}, acknowledgeAt: never}
}

func (r *receiver) hasRoomFor(added span) bool { return added.end <= r.readOffset+receiveWindow }

func (r *receiver) countUnreadBytes() int { return int(r.received.getPrefixEnd() - r.readOffset) }

// insert stores the bytes of data that are missing. data begins at offset.
func (r *receiver) insert(data []byte, offset uint64) {
	added := span{offset, offset + uint64(len(data))}
	isTooFragmented := len(r.received) >= maxSpanCount && offset > r.received.getPrefixEnd()
	if len(data) == 0 || !r.hasRoomFor(added) || isTooFragmented {
		return
	}
	for gap := range r.received.iterateGaps(added) {
		r.buffer.writeAt(data[gap.start-offset:gap.end-offset], gap.start)
	}
	r.received.add(added)
}

// read returns the number of bytes that it copied to destination.
func (r *receiver) read(destination []byte) int {
	prefixEnd := r.received.getPrefixEnd()
	count := len(r.buffer.appendSpan(destination[:0], span{r.readOffset, min(prefixEnd, r.readOffset+uint64(len(destination)))}))
	r.readOffset += uint64(count)
	// Decoding a block needs the source symbols that were read already.
	r.buffer.discardBefore(min(r.readOffset, max(prefixEnd, maxBlockSize)-maxBlockSize))
	return count
}

// receiveFrame handles a frame. isNewest is false if a later packet has arrived before it.
func (r *receiver) receiveFrame(received frame, isNewest bool, arrivedAt time.Duration) {
	r.echo, r.acknowledgeAt = max(r.echo, received.sentAt), min(r.acknowledgeAt, arrivedAt+acknowledgementDelay)
	if received.kind != kindPing {
		r.measureTrain(received, isNewest, arrivedAt)
	}
	switch received.kind {
	case kindSource:
		r.insert(received.payload, received.offset)
		for incomplete := range r.repairs {
			if !isNewest && incomplete.start <= received.offset && received.offset < incomplete.end {
				r.restoreBlock(incomplete)
			}
		}
	case kindRepair:
		r.receiveRepair(received.getBlock(), repairSymbol{received.repairIndex, received.payload})
	}
}

func (r *receiver) receiveRepair(repaired block, symbol repairSymbol) {
	isRepeated := slices.ContainsFunc(r.repairs[repaired], func(held repairSymbol) bool { return held.index == symbol.index })
	isUsable := repaired.start >= r.buffer.start && r.hasRoomFor(repaired.span) && !r.received.contains(repaired.span)
	if isUsable && !isRepeated && r.repairCount < maxHeldRepairCount {
		r.repairs[repaired] = append(r.repairs[repaired], repairSymbol{symbol.index, bytes.Clone(symbol.data)})
		r.repairCount++
		r.restoreBlock(repaired)
	}
}

// restoreBlock decodes incomplete if it has as many repair symbols as it lacks source symbols.
func (r *receiver) restoreBlock(incomplete block) {
	var missingIndexes []int
	for gap := range r.received.iterateGaps(incomplete.span) {
		first, last := int(gap.start-incomplete.start)/incomplete.symbolSize, int(gap.end-1-incomplete.start)/incomplete.symbolSize
		for index := first; index <= last; index++ {
			missingIndexes = append(missingIndexes, index)
		}
	}
	missingIndexes = slices.Compact(missingIndexes)
	repairs := r.repairs[incomplete]
	if len(missingIndexes) == 0 || len(repairs) < len(missingIndexes) {
		return
	}
	delete(r.repairs, incomplete)
	r.repairCount -= len(repairs)
	incomplete.decode(&r.buffer, repairs[:len(missingIndexes)], missingIndexes)
	for row, index := range missingIndexes {
		source := incomplete.getSource(index)
		r.insert(repairs[row].data[:source.getSize()], source.start)
	}
	r.counters.RestoredPackets.Add(uint64(len(missingIndexes)))
}

func (r *receiver) measureTrain(received frame, isNewest bool, arrivedAt time.Duration) {
	transit := arrivedAt - received.sentAt
	index := slices.IndexFunc(r.trains, func(arriving arrivingTrain) bool { return arriving.train == received.train })
	if index < 0 {
		if len(r.trains) == maxReportCount {
			r.trains = slices.Delete(r.trains, 0, 1)
		}
		index, r.trains = len(r.trains), append(r.trains, arrivingTrain{train: received.train, lastSentAt: received.sentAt, minTransit: transit})
	}
	arriving := &r.trains[index]
	arriving.packetCount, arriving.minTransit = arriving.packetCount+1, min(arriving.minTransit, transit)
	if isNewest || arriving.inOrderCount == 0 {
		arriving.lastTransits[arriving.inOrderCount%transitSampleCount] = transit
		arriving.lastSentAt, arriving.inOrderCount = received.sentAt, arriving.inOrderCount+1
	}
}

// buildAcknowledgement returns the present state, which is valid until the next call of any method.
func (r *receiver) buildAcknowledgement() acknowledgement {
	maps.DeleteFunc(r.repairs, func(repaired block, symbols []repairSymbol) bool {
		isComplete := r.received.contains(repaired.span)
		if isComplete {
			r.repairCount -= len(symbols)
		}
		return isComplete
	})
	r.trains = slices.DeleteFunc(r.trains, func(arriving arrivingTrain) bool { return r.echo-arriving.lastSentAt > reportRetention })
	built := acknowledgement{echo: r.echo, received: r.received}
	for _, arriving := range r.trains {
		endTransit := slices.Min(arriving.lastTransits[:min(arriving.inOrderCount, transitSampleCount)])
		built.reports = append(built.reports, trainReport{
			train: arriving.train, packetCount: arriving.packetCount,
			queueGrowth: endTransit - arriving.minTransit, endTransit: uint32(endTransit.Microseconds()),
		})
	}
	r.acknowledgeAt = never
	return built
}
