//go:build linux

package main

import (
	"bytes"
	"io"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/congestion"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/shaper"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

type connection struct {
	task   scheduler.Task
	worker *worker
	// fd is -1 after close.
	fd                        int
	tls                       *tlsrecord.Conn
	isEstablished, isReadable bool
	// unsent is the plaintext that remains of a response of responseBytes, and refused the ciphertext that the socket has not taken.
	unsent, refused []byte
	responseBytes   int
	// nextAt is the time of the write that follows the present one.
	nextAt time.Time
	shaper shaper.Shaper
	// windowEndOffset is the value of writtenBytes up to which TCP can send without a further acknowledgement.
	writtenBytes, windowEndOffset int64
	pacingRate, peakRate          int64
	burstBytes                    int
	lent                          []lentBuffer
}

func (c *connection) readSocket(buffer []byte) (int, error) {
	if !c.isReadable {
		return 0, tlsrecord.ErrWouldBlock
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if c.isReadable = int(count) == len(buffer); errno != 0 {
		return 0, errno
	} else if count == 0 {
		return 0, io.EOF
	}
	return int(count), nil
}

// handleEvents expects each request in one record, after the previous response.
func (c *connection) handleEvents(events uint32) {
	w := c.worker
	if events&unix.EPOLLOUT != 0 && len(c.refused) > 0 {
		c.queueWrite(time.Time{})
	}
	if c.isReadable = events&unix.EPOLLIN != 0; !c.isReadable {
		return
	}
	var count int
	var err error
	if !c.isEstablished {
		err = c.tls.ContinueHandshake()
		c.isEstablished = err == nil
		c.sendOutput()
	}
	if err == nil {
		count, err = c.tls.Read(w.input)
	}
	if _, rest, isRequest := bytes.Cut(w.input[:count], []byte("GET ")); isRequest {
		target, _, _ := bytes.Cut(rest, []byte(" "))
		w.pages.releaseBuffers(c, c.writtenBytes) // The viewer has the previous response.
		w.serveTarget(c, target)
	} else if err != tlsrecord.ErrWouldBlock {
		w.queue.Remove(&c.task)
		delete(w.connections, int32(c.fd))
		unix.Close(c.fd)
		c.tls.Close()
		c.fd, w.output = -1, w.output[:0]
	}
}

func (c *connection) startResponse(response []byte) {
	if c.fd >= 0 {
		c.unsent, c.responseBytes = response, len(response)
		c.queueWrite(time.Time{})
	}
}

// queueWrite queues the next write for at, or now if that is zero.
func (c *connection) queueWrite(at time.Time) {
	if at.IsZero() {
		at = c.worker.now.Add(-1)
	}
	c.worker.queue.Push(&c.task, scheduler.Priority{Class: scheduler.ClassPlaying, StartBy: at})
}

// RunTask encrypts and sends one burst.
func (c *connection) RunTask() {
	w := c.worker
	if data := c.refused; len(data) > 0 {
		c.refused = nil
		c.finishSend(data, sendBytes(c.fd, data))
		return
	}
	byteCount := len(c.unsent)
	if c.nextAt = (time.Time{}); c.responseBytes > tlsrecord.MaxPlaintextBytes {
		byteCount = min(byteCount, c.planWrite())
	}
	if w.ring != nil {
		w.output = w.ring.takeBuffer()
	} else if w.pages != nil && byteCount > bufferBytes/8 {
		c.spliceBurst(byteCount)
		return
	}
	exitOnError(c.tls.Seal(nil, c.unsent[:byteCount]))
	if c.unsent = c.unsent[byteCount:]; w.ring != nil {
		w.ring.addSend(c, w.output)
		w.output = nil
	} else {
		c.sendOutput()
	}
}

// spliceBurst encrypts byteCount bytes into the worker's pages, and sends them without a copy.
func (c *connection) spliceBurst(byteCount int) {
	w, ownOutput := c.worker, c.worker.output
	w.output = w.pages.takeBuffer()
	exitOnError(c.tls.Seal(nil, c.unsent[:byteCount]))
	c.unsent = c.unsent[byteCount:]
	c.finishSend(w.output, w.pages.sendBuffer(c, w.output))
	w.output = ownOutput
}

// planWrite returns the plaintext bytes of the next write, and sets nextAt if the worker paces the one after it.
func (c *connection) planWrite() int {
	const fullBodyBytes = shaper.MaxBurstBytes - shaper.FramingBytes
	w, isFirst := c.worker, len(c.unsent) == c.responseBytes
	if w.Pacing == "kernel" {
		c.burstBytes = shaper.MaxBurstBytes
		return fullBodyBytes
	}
	if isFirst || c.writtenBytes+int64(c.burstBytes) > c.windowEndOffset {
		c.samplePath()
	}
	if w.Pacing == "full" {
		rate := max(min(c.pacingRate, c.peakRate*5/4), int64(c.responseBytes)*4)
		c.burstBytes, c.nextAt = shaper.MaxBurstBytes, w.now.Add(shaper.MaxBurstBytes*time.Second/time.Duration(rate))
		return fullBodyBytes
	}
	if c.shaper.PlanRestart(w.now, c.responseBytes) {
		congestion.RestartBBR(c.fd)
		c.samplePath()
	}
	write := c.shaper.PlanWrite(w.now, c.responseBytes, 2*time.Second, isFirst)
	if c.burstBytes, c.nextAt = write.BurstBytes, write.NextAt; write.NextAt.IsZero() {
		return write.BurstBytes - shaper.FramingBytes
	}
	return write.BodyBytes
}

func (c *connection) samplePath() {
	var info unix.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(c.fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	acknowledgedBytes := int64(info.Bytes_acked)
	c.worker.pages.releaseBuffers(c, acknowledgedBytes)
	c.pacingRate, c.peakRate = int64(min(info.Pacing_rate, math.MaxInt64)), max(c.peakRate, int64(info.Delivery_rate))
	c.shaper.RecordSocket(shaper.SocketState{
		PacingRate: c.pacingRate, DeliveryRate: int64(info.Delivery_rate), AcknowledgedBytes: acknowledgedBytes, RetransmittedBytes: int64(info.Bytes_retrans),
		UnacknowledgedBytes: int(c.writtenBytes - acknowledgedBytes), UnsentBytes: int(info.Notsent_bytes), PacketBytes: int(info.Snd_mss),
		QueueingDelay: time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond,
	})
	if c.windowEndOffset = acknowledgedBytes; info.Notsent_bytes == 0 {
		c.windowEndOffset += min(int64(info.Snd_cwnd)*int64(info.Snd_mss), int64(info.Snd_wnd))
	}
}

func (c *connection) sendOutput() {
	if w := c.worker; len(w.output) > 0 {
		c.finishSend(w.output, sendBytes(c.fd, w.output))
		w.output = w.output[:0]
	}
}

// finishSend takes the count of data's bytes that the socket accepted, which is negative after an error.
func (c *connection) finishSend(data []byte, count int) {
	count = max(count, 0)
	c.writtenBytes += int64(count)
	c.shaper.RecordWrite(count, max(c.burstBytes, count))
	if count < len(data) {
		c.refused = bytes.Clone(data[count:])
	} else if len(c.unsent) > 0 {
		c.queueWrite(c.nextAt)
	}
}

const sendFlags = unix.MSG_NOSIGNAL | unix.MSG_DONTWAIT | unix.MSG_EOR

// sendBytes returns the bytes that the socket fd accepted, or -1.
func sendBytes(fd int, data []byte) int {
	count, _, _ := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), sendFlags, 0, 0)
	return int(count)
}
