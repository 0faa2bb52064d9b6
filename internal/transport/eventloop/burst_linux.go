package eventloop

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/congestion"
	"github.com/segrelay/segrelay/internal/transport/exchange"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/shaper"
)

// planWrite returns how many body bytes to write now. nextAt, unless it is zero, is the time of the next write.
func (c *connection) planWrite(e *exchange.Exchange) (byteCount int, nextAt time.Time) {
	if c.path.MinRoundTripTime >= nearbyRoundTripTime {
		if c.path.writtenBytes+int64(c.burstBytes) > c.path.windowEndOffset || !e.IsHeaderSent && len(c.path.deliveries) > 0 {
			c.samplePath()
		}
		if c.shaper.PlanRestart(c.loop.now, e.BodyBytes) {
			congestion.RestartBBR(c.fd)
			c.samplePath()
		}
		write := c.shaper.PlanWrite(c.loop.now, e.BodyBytes, e.DueAt.Sub(e.ReadyAt), !e.IsHeaderSent)
		if c.burstBytes = write.BurstBytes; !write.NextAt.IsZero() {
			return min(len(c.loop.output.Wire)+write.BodyBytes, write.BurstBytes-shaper.FramingBytes), write.NextAt
		}
	} else {
		c.burstBytes = shaper.MaxBurstBytes
	}
	if c.sendsWithoutCopy(e) {
		return len(e.UnsentBody), time.Time{}
	}
	return max(min(c.measureSendRoom(), maxWriteBytes), 8*shaper.FramingBytes) - shaper.FramingBytes, time.Time{}
}

// waitForNextWrite sends the output and ends the turn. The next one follows at nextAt or, if that is
// zero, when the socket has room.
func (c *connection) waitForNextWrite(nextAt time.Time) error {
	if err := c.flushOutput(false); err != nil {
		return err
	}
	if !nextAt.IsZero() {
		c.loop.paced.Push(&c.pacingTask, scheduler.Priority{Class: scheduler.ClassPlaying, StartBy: nextAt})
		return errWouldBlock
	}
	c.markBlocked()
	return cmp.Or(c.loop.poller.Rearm(c.fd, c.id), errWouldBlock)
}

func (c *connection) sendsWithoutCopy(e *exchange.Exchange) bool {
	return c.tls == nil && e.BodyBytes >= largeBodyBytes && c.allowsLargestBursts()
}

func (c *connection) allowsLargestBursts() bool {
	return c.burstBytes+c.path.PacketBytes > shaper.MaxBurstBytes
}

// sendBursts is sendBytes, except that TCP joins at most burstBytes into one offloaded packet.
func (c *connection) sendBursts(output []byte, hasMore bool) (sentCount int, err error) {
	if c.allowsLargestBursts() {
		return sendBytes(c.fd, output, getSendFlags(hasMore))
	}
	for burst := range slices.Chunk(output, c.burstBytes) {
		count, err := sendBytes(c.fd, burst, unix.MSG_EOR)
		if sentCount += count; err != nil {
			return sentCount, err
		}
	}
	return sentCount, nil
}
