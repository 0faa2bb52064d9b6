//go:build linux

package main

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// pagePool lends its own pages to the sockets through a pipe, so that the kernel neither allocates, clears nor copies any. Unlike those of
// MSG_ZEROCOPY, a TUN device does not copy them on the sender's core. A local receiver would still hold them after its acknowledgement.
type pagePool struct {
	bufferPool
	pipe [2]int
}

// lentBuffer is in use until endOffset bytes of its connection are acknowledged.
type lentBuffer struct {
	index     int
	endOffset int64
}

func newPagePool() *pagePool {
	p := &pagePool{bufferPool: newBufferPool()}
	exitOnError(unix.Pipe2(p.pipe[:], unix.O_NONBLOCK))
	return p
}

// sendBuffer sends data, which is in the result of takeBuffer, and returns the bytes that the socket accepted.
func (p *pagePool) sendBuffer(c *connection, data []byte) int {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	_, _, _ = unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(p.pipe[1]), uintptr(unsafe.Pointer(&vector)), 1, 0, 0, 0) // A buffer fits the empty pipe.
	result, _, _ := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(p.pipe[0]), 0, uintptr(c.fd), 0, uintptr(len(data)), unix.SPLICE_F_NONBLOCK)
	count := max(int(result), 0)
	if count < len(data) {
		_, err := unix.Read(p.pipe[0], make([]byte, len(data)-count))
		exitOnError(err)
	}
	c.lent = append(c.lent, lentBuffer{p.popIndex(), c.writtenBytes + int64(count)})
	return count
}

// releaseBuffers frees the buffers of c that end within acknowledgedBytes. p may be nil.
func (p *pagePool) releaseBuffers(c *connection, acknowledgedBytes int64) {
	for ; len(c.lent) > 0 && c.lent[0].endOffset <= acknowledgedBytes; c.lent = c.lent[1:] {
		p.freeIndexes = append(p.freeIndexes, c.lent[0].index)
	}
}
