package emulator

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	tickInterval = 250 * time.Microsecond
	// Packets reach an edge in batches at interruptInterval, as with a NIC's interrupt moderation.
	interruptInterval = time.Millisecond
	slotCount         = 8192
	wireOverheadSize  = 66
	readBatchSize     = 256

	// plainIPv4Prefix is the first byte of an IPv4 header without options.
	plainIPv4Prefix   = 0x45
	sourceOffset      = virtioHeaderSize + 12
	destinationOffset = virtioHeaderSize + 16
)

// scheduledBurst is a burst that waits to be written to the TUN queue descriptor.
type scheduledBurst struct {
	descriptor int
	data       []byte
}

// worker forwards the packets of one queue of each device through a timing wheel.
type worker struct {
	forwardedBursts, lateBursts, downstreamPackets, droppedPackets atomic.Int64

	emulator *Emulator
	random   *rand.Rand
	// queues has a descriptor for each of emulator.devices.
	queues   []int
	wheel    [slotCount][]scheduledBurst
	nextTick int64
	// freeBuffers is indexed by log2 of the capacity.
	freeBuffers [18][][]byte
	readBuffer  [1<<16 + virtioHeaderSize]byte
}

// forwardPackets polls instead of blocking, so that a sender never pays for a wake-up.
func (w *worker) forwardPackets() {
	runtime.LockOSThread()
	pause := unix.NsecToTimespec(int64(tickInterval))
	for {
		readCount := 0
		for index, descriptor := range w.queues {
			readCount += w.readBursts(descriptor, index > 0)
		}
		w.writeDueBursts()
		if readCount < readBatchSize {
			unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0)
		}
	}
}

func (w *worker) readBursts(descriptor int, downstream bool) int {
	for count := range readBatchSize {
		size, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(&w.readBuffer)), uintptr(len(w.readBuffer)))
		switch {
		case errno != 0:
			return count
		case size < transportOffset || w.readBuffer[virtioHeaderSize] != plainIPv4Prefix:
		case downstream:
			w.routeDownstream(w.readBuffer[:size])
		default:
			w.routeUpstream(w.readBuffer[:size])
		}
	}
	return readBatchSize
}

// getLine returns the line of the IPv4 address at addressOffset of data.
func (w *worker) getLine(data burst, addressOffset int) *lineQueue {
	return &w.emulator.lines[binary.BigEndian.Uint16(data[addressOffset+2:])]
}

func (w *worker) routeUpstream(data burst) {
	if deviceIndex := int(data[destinationOffset+3]); deviceIndex > 0 && deviceIndex < len(w.queues) {
		_, _, packetCount := data.getLayout()
		line := w.getLine(data, sourceOffset)
		due := time.Since(w.emulator.startTime) + line.RoundTrip/2
		if w.emulator.profile.AcknowledgesPairs {
			previousDue := time.Duration(line.upstreamDue.Swap(int64(due)))
			line.insertAcknowledgements(data, func(acknowledgement burst, lead time.Duration) {
				// An inserted acknowledgement must not pass the viewer's previous packet.
				w.scheduleRange(w.queues[deviceIndex], acknowledgement, 0, 1, max(due-lead, previousDue).Round(interruptInterval))
			})
		}
		w.scheduleRange(w.queues[deviceIndex], data, 0, packetCount, due.Round(interruptInterval))
	}
}

// routeDownstream splits data at every dropped packet. Each part is due when its last packet is.
func (w *worker) routeDownstream(data burst) {
	now, line := time.Since(w.emulator.startTime), w.getLine(data, destinationOffset)
	_, payloadSize, packetCount := data.getLayout()
	w.downstreamPackets.Add(int64(packetCount))
	first, due := 0, time.Duration(0)
	for index := range packetCount {
		if sendTime, ok := w.enqueuePacket(line, now, payloadSize+wireOverheadSize); ok && w.random.Float64() >= line.LossProbability {
			due = sendTime + line.RoundTrip/2
			continue
		}
		w.droppedPackets.Add(1)
		w.scheduleRange(w.queues[0], data, first, index, due)
		first = index + 1
	}
	w.scheduleRange(w.queues[0], data, first, packetCount, due)
}

// enqueuePacket passes byteCount bytes through the uplink and line.
func (w *worker) enqueuePacket(line *lineQueue, now time.Duration, byteCount int) (sendTime time.Duration, ok bool) {
	if uplink := &w.emulator.uplink; uplink.BitsPerSecond > 0 {
		if now, ok = uplink.enqueuePacket(now, byteCount); !ok {
			return 0, false
		}
	}
	return line.enqueuePacket(now, byteCount)
}

func (w *worker) scheduleRange(descriptor int, data burst, first, end int, due time.Duration) {
	if first == end {
		return
	}
	class := bits.Len(uint(len(data) - 1))
	var buffer []byte
	if free := w.freeBuffers[class]; len(free) > 0 {
		buffer, w.freeBuffers[class] = free[len(free)-1], free[:len(free)-1]
	} else {
		buffer = make([]byte, 1<<class)
	}
	slot := &w.wheel[min(max(int64(due/tickInterval), w.nextTick), w.nextTick+slotCount-1)%slotCount]
	*slot = append(*slot, scheduledBurst{descriptor, data.appendRange(buffer[:0], first, end)})
}

func (w *worker) writeDueBursts() {
	for lastTick := int64(time.Since(w.emulator.startTime) / tickInterval); w.nextTick <= lastTick; w.nextTick++ {
		slot := &w.wheel[w.nextTick%slotCount]
		for _, due := range *slot {
			unix.RawSyscall(unix.SYS_WRITE, uintptr(due.descriptor), uintptr(unsafe.Pointer(&due.data[0])), uintptr(len(due.data)))
			class := bits.Len(uint(cap(due.data) - 1))
			w.freeBuffers[class] = append(w.freeBuffers[class], due.data)
		}
		w.forwardedBursts.Add(int64(len(*slot)))
		if time.Since(w.emulator.startTime)-time.Duration(w.nextTick)*tickInterval > lateThreshold {
			w.lateBursts.Add(int64(len(*slot)))
		}
		*slot = (*slot)[:0]
	}
}
