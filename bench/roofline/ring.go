//go:build linux

package main

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The names in the comments are those of linux/io_uring.h.
const (
	ringSetupFlags       = 1<<3 | 1<<12 | 1<<13 | 1<<16 // CQSIZE, SINGLE_ISSUER, DEFER_TASKRUN, NO_SQARRAY
	submissionsOffset    = 0x10000000                   // IORING_OFF_SQES
	operationSend        = 26                           // IORING_OP_SEND
	operationSendNoCopy  = 47                           // IORING_OP_SEND_ZC
	usesRegisteredBuffer = 1 << 2                       // IORING_RECVSEND_FIXED_BUF
	enterGetsEvents      = 1                            // IORING_ENTER_GETEVENTS
	completionHasMore    = 1 << 1                       // IORING_CQE_F_MORE
	completionIsRelease  = 1 << 3                       // IORING_CQE_F_NOTIF
)

// ringParameters is io_uring_params.
type ringParameters struct {
	_, completionCount, flags                            uint32
	_                                                    [7]uint32
	_, submissionTail                                    uint32
	_                                                    [8]uint32
	completionHead, completionTail, _, _, _, completions uint32
	_                                                    [4]uint32
}

// submission is io_uring_sqe.
type submission struct {
	operation, _         uint8
	sendOptions          uint16
	fd                   int32
	_, address           uint64
	length, messageFlags uint32
	bufferIndex          uint64
	_                    [3]uint64
}

// completion is io_uring_cqe.
type completion struct {
	bufferIndex uint64
	result      int32
	flags       uint32
}

// ring sends the bursts of up to turnsPerPoll connections in one system call. It belongs to one thread.
type ring struct {
	fd                                             uintptr
	isZeroCopy                                     bool
	submissions                                    *[turnsPerPoll]submission
	completions                                    *[2 * bufferCount]completion
	submissionTail, completionHead, completionTail *atomic.Uint32
	addedCount                                     int

	bufferPool
	sends [bufferCount]struct {
		connection *connection
		data       []byte
	}
}

func mapMemory(fd int, offset int64, byteCount, flags int) []byte {
	memory, err := unix.Mmap(fd, offset, byteCount, unix.PROT_READ|unix.PROT_WRITE, flags)
	exitOnError(err)
	return memory
}

func newRing(isZeroCopy bool) *ring {
	parameters := ringParameters{completionCount: 2 * bufferCount, flags: ringSetupFlags}
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, turnsPerPoll, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		exitOnError(errno)
	}
	r := &ring{fd: fd, isZeroCopy: isZeroCopy, bufferPool: newBufferPool()}
	shared := mapMemory(int(fd), 0, int(parameters.completions)+int(unsafe.Sizeof(*r.completions)), unix.MAP_SHARED)
	getCounter := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&shared[offset])) }
	r.submissionTail, r.completionHead, r.completionTail = getCounter(parameters.submissionTail), getCounter(parameters.completionHead), getCounter(parameters.completionTail)
	r.completions = (*[2 * bufferCount]completion)(unsafe.Pointer(&shared[parameters.completions]))
	r.submissions = (*[turnsPerPoll]submission)(unsafe.Pointer(&mapMemory(int(fd), submissionsOffset, int(unsafe.Sizeof(*r.submissions)), unix.MAP_SHARED)[0]))
	if isZeroCopy {
		buffer := unix.Iovec{Base: &r.memory[0]}
		buffer.SetLen(len(r.memory))
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, fd, 0, uintptr(unsafe.Pointer(&buffer)), 1, 0, 0); errno != 0 {
			exitOnError(errno)
		}
	}
	return r
}

// addSend queues data, which is in the result of takeBuffer, for submitSends.
func (r *ring) addSend(c *connection, data []byte) {
	index := r.popIndex()
	r.sends[index].connection, r.sends[index].data = c, data
	next := submission{
		operation: operationSend, fd: int32(c.fd), address: uint64(uintptr(unsafe.Pointer(&data[0]))),
		length: uint32(len(data)), messageFlags: sendFlags, bufferIndex: uint64(index),
	}
	if r.isZeroCopy && len(data) > bufferBytes/4 {
		next.operation, next.sendOptions = operationSendNoCopy, usesRegisteredBuffer
	}
	r.submissions[r.submissionTail.Load()%turnsPerPoll] = next
	r.submissionTail.Add(1)
	r.addedCount++
}

// submitSends returns when every added send has its result. None of them waits for its socket.
func (r *ring) submitSends() {
	if r.addedCount == 0 {
		return
	}
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.fd, uintptr(r.addedCount), 0, enterGetsEvents, 0, 0); errno != 0 {
		exitOnError(errno)
	}
	r.addedCount = 0
	for ; r.completionHead.Load() != r.completionTail.Load(); r.completionHead.Add(1) {
		done := r.completions[r.completionHead.Load()%uint32(len(r.completions))]
		if send := r.sends[done.bufferIndex]; done.flags&completionIsRelease == 0 {
			send.connection.finishSend(send.data, int(done.result))
		}
		if done.flags&completionHasMore == 0 {
			r.freeIndexes = append(r.freeIndexes, int(done.bufferIndex))
		}
	}
}
