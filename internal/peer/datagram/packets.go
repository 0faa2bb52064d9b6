package datagram

import (
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// maxBatchSize is below the size of the largest UDP datagram, which segmentation offload cuts into packets.
	maxBatchSize = 63000
	// minWakeSize bytes wake the reader in the middle of a write. A wake-up costs as much CPU time as ten packets.
	minWakeSize = 128 << 10
)

var batchPool = sync.Pool{New: func() any { return new([maxBatchSize]byte) }}

// route sends packets to the other end of one connection.
type route interface {
	// sendBatch sends the packets in batch. All but the last have packetSize bytes. A failure is a loss.
	sendBatch(batch []byte, packetSize int)
	close()
}

// sendPackets runs until Close.
func (c *Conn) sendPackets() {
	defer c.route.close()
	timer := time.NewTimer(never)
	defer timer.Stop()
	for !wakeup.IsClosed(c.closed) {
		storage := batchPool.Get().(*[maxBatchSize]byte)
		batch, packetSize, wakeAt := c.buildBatch(storage[:0])
		if len(batch) > 0 {
			c.route.sendBatch(batch, packetSize)
		}
		batchPool.Put(storage)
		if delay := wakeAt - c.getTime(); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-c.packetDue:
			case <-c.closed:
			}
		}
	}
}

// buildBatch appends the packets that are due and fit into one batch. It returns the time of the next call.
func (c *Conn) buildBatch(batch []byte) (extended []byte, packetSize int, wakeAt time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, wasUsable, wasWritable := c.getTime(), c.sender.path.isUsable, c.sender.isWritable()
	packetSize, acknowledgeAt := c.sender.getPacketSize(), c.receiver.acknowledgeAt
	for len(batch)%packetSize == 0 && len(batch)+packetSize <= cap(batch) {
		packet := batch[len(batch) : len(batch)+packetHeaderSize]
		if now >= c.receiver.acknowledgeAt {
			packet, wakeAt = c.receiver.buildAcknowledgement().appendTo(packet), now
		} else if packet, wakeAt = c.sender.appendFrame(packet, now); len(packet) == packetHeaderSize {
			break
		}
		batch = batch[:len(batch)+len(c.cipher.seal(packet))]
	}
	if c.receiver.countUnreadBytes() > 0 && acknowledgeAt <= now {
		wakeup.Send(c.readable)
	}
	if wasUsable && !c.sender.path.isUsable {
		wakeup.Send(c.chunkDue)
	}
	if !wasWritable && c.sender.isWritable() {
		wakeup.Send(c.writable)
	}
	return batch, packetSize, min(wakeAt, c.receiver.acknowledgeAt)
}

// receiveBatch handles packets, of which all but the last have packetSize bytes, and overwrites them. It calls adoptSource,
// unless that is nil, for each authentic packet with the highest number so far. If that returns true, the route's address has changed.
func (c *Conn) receiveBatch(batch []byte, packetSize int, arrivedAt time.Time, adoptSource func() bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cipher == nil || wakeup.IsClosed(c.closed) {
		return
	}
	prefixEnd, acknowledgeAt := c.receiver.received.getPrefixEnd(), c.receiver.acknowledgeAt
	for packet := range slices.Chunk(batch, packetSize) {
		plaintext, isNewest := c.cipher.open(packet)
		if plaintext == nil {
			continue
		}
		if isNewest && adoptSource != nil && adoptSource() && c.sender.path.isUsable {
			c.sender.changeToTCP(false, c.getTime()) // The new address gets only probes until it has acknowledged one.
			wakeup.Send(c.chunkDue)
		}
		c.sender.isAddressKnown = true
		c.receiveFrame(plaintext, isNewest, arrivedAt.Sub(c.startedAt))
	}
	addedSize := int(c.receiver.received.getPrefixEnd() - prefixEnd)
	if addedSize > 0 {
		c.receivesUDP.Store(true)
	}
	// Full packets that arrive in order are followed by more, or else by the acknowledgement's timer.
	isMidWrite := packetSize >= minPacketSize && len(batch)%packetSize == 0 && addedSize == len(batch)/packetSize*c.sender.symbolSize
	if unreadSize := c.receiver.countUnreadBytes(); unreadSize >= minWakeSize || unreadSize > 0 && !isMidWrite {
		wakeup.Send(c.readable)
	}
	if c.receiver.acknowledgeAt < acknowledgeAt {
		wakeup.Send(c.packetDue)
	}
}

// receiveFrame ignores a malformed frame, so that a later release can add kinds. The caller holds c.mu.
func (c *Conn) receiveFrame(plaintext []byte, isNewest bool, arrivedAt time.Duration) {
	if frameKind(plaintext[0]) != kindAcknowledgement {
		if received, err := parseFrame(plaintext); err == nil {
			c.receiver.receiveFrame(received, isNewest, arrivedAt)
		}
	} else if acknowledged, err := parseAcknowledgement(plaintext); err == nil {
		wasWritable := c.sender.isWritable()
		if c.sender.receiveAcknowledgement(acknowledged, c.getTime()); !wasWritable && c.sender.isWritable() {
			wakeup.Send(c.writable)
		}
		wakeup.Send(c.packetDue)
	}
}
