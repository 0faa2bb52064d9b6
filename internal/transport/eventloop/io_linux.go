package eventloop

import (
	"bytes"
	"io"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// pendingBuffer holds the unsent part of one TLS record.
type pendingBuffer [tlsrecord.MaxPlaintextBytes + 256]byte

var pendingBufferPool = sync.Pool{New: func() any { return new(pendingBuffer) }}

// readInput appends received plaintext to c.input. It returns nil only if it added some.
func (c *connection) readInput() error {
	c.retainInput()
	buffer := c.loop.inputBuffer
	var count int
	var err error
	if c.tls != nil {
		count, err = c.tls.Read(buffer)
	} else {
		count, err = c.readSocket(buffer)
	}
	switch {
	case count == 0:
		return err
	case len(c.input) == 0:
		c.input, c.isInputBorrowed = buffer[:count], true
	default:
		c.input = append(c.input, buffer[:count]...)
	}
	return nil
}

// retainInput moves unconsumed input out of the loop's buffer.
func (c *connection) retainInput() {
	if len(c.input) == 0 {
		c.input = nil
	} else if c.isInputBorrowed {
		c.input = bytes.Clone(c.input)
	}
	c.isInputBorrowed = false
}

// readSocket reads wire bytes. It also returns errWouldBlock when the turn is used up.
func (c *connection) readSocket(buffer []byte) (int, error) {
	for c.isReadable && c.remainingReadCount > 0 {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.fd),
			uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
		switch {
		case errno == unix.EINTR:
		case errno == unix.EAGAIN:
			c.isReadable = false
		case errno != 0:
			return 0, errno
		case count == 0:
			return 0, io.EOF
		default:
			// A short read empties the socket, which saves the read that would return EAGAIN.
			// Only the end of the stream can remain, and EPOLLRDHUP reports that.
			c.isReadable = int(count) == len(buffer) || c.hasPeerClosed
			c.remainingReadCount--
			return int(count), nil
		}
	}
	return 0, errWouldBlock
}

// flushOutput empties the loop's output. It returns errWouldBlock if some is left pending.
func (c *connection) flushOutput(hasMore bool) error {
	c.loop.output.EndRecord(nil)
	if err := c.loop.output.Err(); err != nil {
		return err
	}
	output := c.loop.output.Wire
	if len(output) == 0 {
		return nil
	}
	c.loop.output.Wire = output[:0]
	if len(c.pendingOutput) == 0 {
		count, err := c.sendBursts(output, hasMore)
		if err := c.recordSend(count, err); err != errWouldBlock {
			return err
		}
		output = output[count:]
		if len(output) <= len(pendingBuffer{}) {
			c.pendingBuffer = pendingBufferPool.Get().(*pendingBuffer)
			c.pendingOutput = c.pendingBuffer[:0]
		}
	}
	c.pendingOutput = append(c.pendingOutput, output...)
	return errWouldBlock
}

// sendPendingOutput returns nil when the socket is writable and no output is pending.
func (c *connection) sendPendingOutput() error {
	if !c.isWritable {
		return errWouldBlock
	}
	if len(c.pendingOutput) == 0 {
		return nil
	}
	count, err := c.sendBursts(c.pendingOutput, false)
	c.pendingOutput = c.pendingOutput[count:]
	if err == nil {
		if c.pendingBuffer != nil {
			pendingBufferPool.Put(c.pendingBuffer) // send copied the bytes.
		}
		c.pendingOutput, c.pendingBuffer = nil, nil
	}
	return c.recordSend(count, err)
}

// recordSend accounts for a send that wrote count bytes and ended with err, which it returns.
func (c *connection) recordSend(count int, err error) error {
	c.loop.counters.BytesSent.Add(int64(count))
	c.countWrittenBytes(count)
	if err == errWouldBlock {
		c.markBlocked()
	}
	return err
}

// markBlocked stops reading and sending until the socket reports that it is writable.
func (c *connection) markBlocked() {
	c.isWritable = false
	c.blockedDeadline = c.loop.now.Add(c.loop.options.ComputeSendTimeout(c.loop.options.MaxUnsentBytes))
}

// measureSendRoom returns how many bytes the socket accepts now, so that no more are encrypted. A failed
// system call gives a wrong result, which only leaves output pending.
func (c *connection) measureSendRoom() int {
	var unsentBytes int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(c.fd), unix.SIOCOUTQNSD, uintptr(unsafe.Pointer(&unsentBytes)))
	memory := c.readSocketMemory()
	return min(c.loop.options.MaxUnsentBytes-int(unsentBytes), int(memory[unix.SK_MEMINFO_SNDBUF])-int(memory[unix.SK_MEMINFO_WMEM_QUEUED]))
}

// getSendFlags tells TCP whether further bytes follow at once.
func getSendFlags(hasMore bool) int {
	if hasMore {
		return unix.MSG_MORE
	}
	return 0
}

// sendBytes copies data to the socket fd until all is sent or an error, errWouldBlock included,
// occurs.
func sendBytes(fd int, data []byte, flags int) (int, error) {
	flags |= unix.MSG_NOSIGNAL
	sentCount := 0
	for sentCount < len(data) {
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd),
			uintptr(unsafe.Pointer(&data[sentCount])), uintptr(len(data)-sentCount), uintptr(flags), 0, 0)
		if errno == 0 {
			sentCount += int(count)
		} else if errno != unix.EINTR {
			return sentCount, errno
		}
	}
	return sentCount, nil
}
