package transport

import (
	"bytes"
	"io"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// recordBytes is the largest TLS record's plaintext.
	recordBytes = 16 << 10
	// recordsPerWrite is how many TLS records one system call sends to a socket that keeps up.
	recordsPerWrite = 4
	// unblockedThresholdBytes is how much a socket must accept in a row to count as keeping up.
	// Other sockets get one record per system call, so that little ciphertext is left pending.
	unblockedThresholdBytes = 256 << 10
)

// pendingBuffer holds the unsent part of one TLS record.
type pendingBuffer [recordBytes + 256]byte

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
	for c.isReadable && c.remainingReadBytes > 0 {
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
			c.remainingReadBytes -= max(int(count), readBytesPerTurn/8)
			return int(count), nil
		}
	}
	return 0, errWouldBlock
}

// queueOutput adds plaintext to the loop's outputBuffer, encrypted if the connection uses TLS.
func (c *connection) queueOutput(plaintext []byte) error {
	if c.tls == nil {
		c.loop.outputBuffer = append(c.loop.outputBuffer, plaintext...)
		return nil
	}
	_, err := c.tls.Write(plaintext)
	return err
}

// flushFullOutput sends the queued output if it is enough for one system call. The caller has more
// to send. A nil error means that it may queue another record.
func (c *connection) flushFullOutput() error {
	if c.unblockedBytes >= unblockedThresholdBytes && len(c.loop.outputBuffer) < recordsPerWrite*recordBytes {
		return nil
	}
	if err := c.flushOutput(true); err != nil {
		return err
	}
	if c.remainingWriteBytes <= 0 {
		return errTurnEnded
	}
	return nil
}

// flushOutput empties the loop's outputBuffer. It returns errWouldBlock if some is left pending.
func (c *connection) flushOutput(hasMore bool) error {
	output := c.loop.outputBuffer
	if len(output) == 0 {
		return nil
	}
	c.loop.outputBuffer = output[:0]
	if len(c.pendingOutput) == 0 {
		count, err := sendBytes(c.fd, output, hasMore)
		if err := c.recordSend(count, err); err != errWouldBlock {
			return err
		}
		output = output[count:]
		c.pendingDeadline = c.loop.now.Add(c.loop.options.computeSendTimeout(c.loop.options.MaxUnsentBytes + len(output)))
		if len(output) <= len(pendingBuffer{}) {
			c.pendingBuffer = pendingBufferPool.Get().(*pendingBuffer)
			c.pendingOutput = c.pendingBuffer[:0]
		}
	}
	c.pendingOutput = append(c.pendingOutput, output...)
	return errWouldBlock
}

// sendPendingOutput returns nil when no output is pending any more.
func (c *connection) sendPendingOutput() error {
	if len(c.pendingOutput) == 0 {
		return nil
	}
	if !c.isWritable {
		return errWouldBlock
	}
	count, err := sendBytes(c.fd, c.pendingOutput, false)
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
	c.loop.counters.bytesSent.Add(int64(count))
	c.remainingWriteBytes -= count
	c.countWrittenBytes(count)
	c.unblockedBytes = min(c.unblockedBytes+count, unblockedThresholdBytes)
	if err == errWouldBlock {
		c.isWritable, c.unblockedBytes = false, 0
	}
	return err
}

// sendBytes copies data to the socket fd until all is sent or an error, errWouldBlock included,
// occurs. hasMore tells TCP that further bytes follow at once.
func sendBytes(fd int, data []byte, hasMore bool) (int, error) {
	flags := unix.MSG_NOSIGNAL
	if hasMore {
		flags |= unix.MSG_MORE
	}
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
