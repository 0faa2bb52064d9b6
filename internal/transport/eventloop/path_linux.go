package eventloop

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/exchange"
	"github.com/segrelay/segrelay/internal/transport/shaper"
)

// sampleLead is how long before each multiple of PathSampleInterval on the wall clock the loops sample.
// Readers of Stats on the node's ticks then see the same number of samples in each interval.
const sampleLead = 10 * time.Millisecond

// congestionStateCWR is Linux's TCP_CA_CWR.
const congestionStateCWR = 2

// pathState follows the bytes of a connection from the socket to their acknowledgement.
type pathState struct {
	transport.Path
	writtenBytes, acknowledgedBytes, deliveredBytes int64
	// reportedRetransmittedBytes is the part of retransmittedBytes that a Delivery has reported.
	retransmittedBytes, reportedRetransmittedBytes int64
	// deliveries lists the observed responses that are written but not acknowledged, in order.
	deliveries []pendingDelivery
	// windowEndOffset is the value of writtenBytes up to which TCP can send without a further acknowledgement.
	windowEndOffset int64
	// needsProbe is set by a sample for which isLastPacketOverdue holds.
	needsProbe bool
	// isListed is set while the connection is in the loop's unacknowledged or dueSamples.
	isListed bool
}

type sampledConnection struct {
	connection *connection
	// firstAcknowledgementAt is a round trip after the write that listed the connection. An earlier sample would show nothing new.
	firstAcknowledgementAt time.Time
}

type pendingDelivery struct {
	transport.Delivery
	observer transport.DeliveryObserver
	// endOffset is the value of acknowledgedBytes that completes the response.
	endOffset int64
}

// countWrittenBytes records that the socket accepted count bytes.
func (c *connection) countWrittenBytes(count int) {
	c.path.writtenBytes += int64(count)
	c.chargeLink(count)
	c.shaper.RecordWrite(count, c.burstBytes)
	c.loop.counters.UnacknowledgedBytes.Add(int64(count))
	if !c.path.isListed {
		c.path.isListed = true
		c.loop.unacknowledged = append(c.loop.unacknowledged, sampledConnection{c, c.loop.now.Add(c.path.MinRoundTripTime)})
	}
}

// trackDelivery reports the delivery of e when the output so far is acknowledged, or now unless isWritten.
func (c *connection) trackDelivery(e *exchange.Exchange, isWritten bool) {
	if e.DeliveryObserver == nil {
		return
	}
	now := time.Now()
	delivery := pendingDelivery{observer: e.DeliveryObserver, Delivery: transport.Delivery{
		BodyBytes: e.BodyBytes, DueAt: e.DueAt,
		ReadyAt: e.ReadyAt, StartedAt: cmp.Or(e.StartedAt, now), WrittenAt: now,
	}}
	if !isWritten {
		c.reportDelivery(delivery, delivery.WrittenAt, false)
		return
	}
	c.loop.hasEndedMedia = true
	delivery.endOffset = c.path.writtenBytes + int64(len(c.pendingOutput)+len(c.loop.output.Wire))
	c.path.deliveries = append(c.path.deliveries, delivery)
}

func (c *connection) reportDelivery(delivery pendingDelivery, endedAt time.Time, isComplete bool) {
	path := &c.path
	if endedAt.Before(delivery.WrittenAt) { // TCP's times have the resolution of the kernel's tick.
		endedAt = delivery.WrittenAt
	}
	delivery.EndedAt, delivery.IsComplete, delivery.Path = endedAt, isComplete, path.Path
	delivery.RetransmittedBytes = path.retransmittedBytes - path.reportedRetransmittedBytes
	path.reportedRetransmittedBytes = path.retransmittedBytes
	delivery.observer.ObserveDelivery(delivery.Delivery)
}

// samplePaths samples the next connections that have unacknowledged bytes, if that is due.
func (l *eventLoop) samplePaths() {
	if len(l.dueSamples) == 0 && !l.now.Before(l.sampleAt) {
		l.sampleAt = l.now.Add(transport.PathSampleInterval - (time.Duration(l.now.UnixNano())+sampleLead)%transport.PathSampleInterval)
		l.dueSamples, l.unacknowledged = l.unacknowledged, l.dueSamples
	}
	start := max(len(l.dueSamples)-samplesPerIteration, 0)
	for _, listed := range l.dueSamples[start:] {
		if l.now.Before(listed.firstAcknowledgementAt) || listed.connection.sampleListedPath() {
			l.unacknowledged = append(l.unacknowledged, listed)
		}
	}
	l.dueSamples = slices.Delete(l.dueSamples, start, len(l.dueSamples))
}

// sampleListedPath takes a periodic sample, and reports whether the connection needs another.
func (c *connection) sampleListedPath() bool {
	if c.fd >= 0 && c.path.acknowledgedBytes < c.path.writtenBytes {
		info := c.samplePath()
		if c.countQueueSample(&info); c.path.needsProbe {
			c.requestTurn()
		}
	}
	c.path.isListed = c.fd >= 0 && c.path.acknowledgedBytes < c.path.writtenBytes
	return c.path.isListed
}

// samplePath returns TCP_INFO, and reports the responses that have been acknowledged.
func (c *connection) samplePath() (info unix.TCPInfo) {
	size := uint32(unsafe.Sizeof(info))
	if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(c.fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
		return info
	}
	path, counters := &c.path, &c.loop.counters
	if info.Rtt > 0 {
		path.MinRoundTripTime, path.RoundTripTime = time.Duration(info.Min_rtt)*time.Microsecond, time.Duration(info.Rtt)*time.Microsecond
	}
	path.DeliveryRate = int64(info.Delivery_rate)
	path.PeakDeliveryRate = max(path.PeakDeliveryRate, path.DeliveryRate)
	// unix.TCPInfo omits the bit field tcpi_delivery_rate_app_limited, which is in byte 7.
	path.IsApplicationLimited = (*[8]byte)(unsafe.Pointer(&info))[7]&1 != 0

	acknowledgedBytes := min(int64(info.Bytes_acked), path.writtenBytes) // TCP also counts FIN.
	c.shaper.RecordSocket(shaper.SocketState{
		PacingRate: int64(min(info.Pacing_rate, math.MaxInt64)), DeliveryRate: path.DeliveryRate,
		AcknowledgedBytes: acknowledgedBytes, RetransmittedBytes: int64(info.Bytes_retrans),
		UnacknowledgedBytes: int(path.writtenBytes - acknowledgedBytes), UnsentBytes: int(info.Notsent_bytes), PacketBytes: int(info.Snd_mss),
		QueueingDelay: path.RoundTripTime - path.MinRoundTripTime, HasInterfaceQueue: c.loop.engine.pacer.IsLimited(),
	})
	if info.Ca_state == congestionStateCWR && info.Unacked == 0 && info.Notsent_bytes > 0 {
		// The interface's queue has refused a packet, and no acknowledgement will follow. TCP would wait for its
		// retransmission timeout. Setting this option makes it try again now.
		_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	}
	path.PacketBytes, path.windowEndOffset = int(info.Snd_mss), acknowledgedBytes
	if info.Notsent_bytes == 0 {
		path.windowEndOffset += min(int64(info.Snd_cwnd)*int64(info.Snd_mss), int64(info.Snd_wnd))
	}
	c.countDeliveredBytes(acknowledgedBytes + int64(info.Sacked)*int64(info.Snd_mss))
	counters.UnacknowledgedBytes.Add(path.acknowledgedBytes - acknowledgedBytes)
	counters.BytesRetransmitted.Add(int64(info.Bytes_retrans) - path.retransmittedBytes)
	path.acknowledgedBytes, path.retransmittedBytes = acknowledgedBytes, int64(info.Bytes_retrans)

	acknowledgedAt := c.loop.now.Add(-time.Duration(info.Last_ack_recv) * time.Millisecond)
	for len(path.deliveries) > 0 && path.deliveries[0].endOffset <= acknowledgedBytes {
		c.reportDelivery(path.deliveries[0], acknowledgedAt, true)
		path.deliveries = slices.Delete(path.deliveries, 0, 1)
	}
	path.needsProbe = len(path.deliveries) > 0 && path.MinRoundTripTime >= nearbyRoundTripTime && isLastPacketOverdue(&info)
	return info
}

// isLastPacketOverdue reports whether packets are unacknowledged 1.25 round trips after the last transmission. Linux waits for
// about three, or 200 ms more for a single packet and in loss recovery. The acknowledgement of any further packet reveals a loss at once.
func isLastPacketOverdue(info *unix.TCPInfo) bool {
	return info.Unacked > 0 && info.Notsent_bytes == 0 && time.Duration(info.Last_data_sent)*time.Millisecond > time.Duration(info.Rtt)*time.Microsecond*5/4
}

// endDeliveries reports every remaining response before the socket closes.
func (c *connection) endDeliveries() {
	c.samplePath()
	for _, delivery := range c.path.deliveries {
		c.reportDelivery(delivery, c.loop.now, false)
	}
	c.loop.counters.UnacknowledgedBytes.Add(c.path.acknowledgedBytes - c.path.writtenBytes)
}

// readPeerAddress returns the remote address of the socket fd, or the zero value after a reset.
func readPeerAddress(fd int) netip.Addr {
	address, _ := unix.Getpeername(fd)
	return convertSocketAddress(address).Addr()
}
