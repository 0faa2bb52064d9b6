package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/exchange"
)

const (
	// minRemoteQueueDelay is the least increase of the round-trip time that is no jitter.
	minRemoteQueueDelay = 10 * time.Millisecond
	// kernelTickInterval is the usual resolution of the times in TCP_INFO.
	kernelTickInterval = 4 * time.Millisecond
)

// SetSendRate limits the rate at which the bodies that have a DueAt are written. 0 is no limit.
func (e *Engine) SetSendRate(bytesPerSecond int64) { e.pacer.SetRate(time.Now(), bytesPerSecond) }

// waitForLink reports whether the next write of e must wait for the edge's link, and then queues the connection for it.
func (c *connection) waitForLink(e *exchange.Exchange) bool {
	loop := c.loop
	if c.linkCreditBytes > 0 || !e.IsPaced() {
		return false
	}
	if loop.linkQueue.IsEmpty() && loop.engine.pacer.MayWrite(e.LinkPriority.Class, loop.now) {
		return false
	}
	loop.linkQueue.Push(&c.linkTask, e.LinkPriority)
	return true
}

// releaseLinkWaiters grants one burst each to the most urgent connections, while the link has room.
func (l *eventLoop) releaseLinkWaiters() {
	for !l.linkQueue.IsEmpty() && l.engine.pacer.MayWrite(l.linkQueue.GetFirstClass(), l.now) {
		c := l.linkQueue.Pop().Runner.(*connection)
		c.linkCreditBytes = c.burstBytes
		l.engine.pacer.CountBytes(l.now, c.linkCreditBytes)
		c.schedule()
	}
	l.hasLinkWaiters.Store(!l.linkQueue.IsEmpty())
}

// chargeLink takes a write of byteCount bytes, and ends the grant of releaseLinkWaiters.
func (c *connection) chargeLink(byteCount int) {
	c.loop.engine.pacer.CountBytes(c.loop.now, byteCount-c.linkCreditBytes)
	c.linkCreditBytes = 0
}

// countQueueSample records where the packets in flight of the socket that info describes are waiting.
func (c *connection) countQueueSample(info *unix.TCPInfo) {
	path, counters := &c.path, &c.loop.counters
	if info.Unacked == 0 || path.RoundTripTime == 0 || c.peerAddress.IsLoopback() {
		return
	}
	counters.PathSamples.Add(1)
	// A queueing discipline that paces holds packets too, but no longer than the pacing rate explains.
	queuedBytes, waitTime := c.readSocketMemory()[unix.SK_MEMINFO_WMEM_ALLOC], time.Duration(info.Last_data_sent)*time.Millisecond-kernelTickInterval
	if queuedBytes > 0 && waitTime.Seconds() > float64(queuedBytes)/float64(info.Pacing_rate) {
		counters.LocalQueueSamples.Add(1)
		return
	}
	// A viewer's own full line delivers at the connection's peak rate, and a slow reader closes its window.
	rate := int64(info.Unacked) * int64(info.Snd_mss) * int64(time.Second) / int64(path.RoundTripTime)
	isSlowReader := info.Rwnd_limited > info.Busy_time/4
	isDelayed := path.RoundTripTime-path.MinRoundTripTime > minRemoteQueueDelay
	if isDelayed {
		counters.DelayedSamples.Add(1)
	}
	isCongested := isDelayed || info.Ca_state > congestionStateCWR
	if !isSlowReader && isCongested && rate < path.PeakDeliveryRate/2 && (info.Notsent_bytes > 0 || c.pacingTask.IsQueued()) {
		counters.RemoteQueueSamples.Add(1)
	}
}

// countDeliveredBytes takes the bytes that TCP knows to have arrived. They include those after a lost packet, which
// a cumulative acknowledgement would report late and all at once.
func (c *connection) countDeliveredBytes(totalBytes int64) {
	byteCount := max(min(totalBytes, c.path.writtenBytes)-c.path.deliveredBytes, 0)
	c.path.deliveredBytes += byteCount
	if c.loop.counters.BytesAcknowledged.Add(byteCount); c.path.MinRoundTripTime >= nearbyRoundTripTime && !c.peerAddress.IsLoopback() {
		c.loop.counters.DistantBytes.Add(byteCount)
		c.loop.counters.DistantByteSquares.Add(byteCount * byteCount)
	}
}

// readSocketMemory returns SO_MEMINFO, or zeros if the system call fails.
func (c *connection) readSocketMemory() (memory [unix.SK_MEMINFO_VARS]uint32) {
	size := uint32(unsafe.Sizeof(memory))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(c.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	return memory
}
