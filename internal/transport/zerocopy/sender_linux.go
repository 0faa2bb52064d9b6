package zerocopy

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

const (
	// PartBytes is the most that one Part holds.
	PartBytes = 1 << 20
	// chunkBytes is the largest write that a Unix socket stores as one contiguous page fragment.
	chunkBytes = 32 << 10
	// pipeBytes gives a pipe 64 buffers of 4 KiB pages: twice what a Part needs, since the kernel
	// allocates smaller fragments when memory is fragmented.
	pipeBytes = 256 << 10
)

// ErrUnusable reports that a Sender has failed and must be closed. No wrong byte was sent.
var ErrUnusable = errors.New("zero-copy sender is unusable")

// Part is up to PartBytes of a body, held in kernel pages.
type Part struct {
	fd     int
	length int
}

// Close releases the part. Bytes that sockets have already accepted remain valid.
func (p Part) Close() { unix.Close(p.fd) }

// Sender loads and sends parts. It is not safe for concurrent use.
type Sender struct {
	// scratch is a pipe, read end first, that is empty between calls.
	scratch [2]int
	nullFD  int
}

// NewSender returns a sender, which holds three file descriptors.
func NewSender() (*Sender, error) {
	nullFD, err := unix.Open("/dev/null", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/null: %w", err)
	}
	scratch, err := openPipe()
	if err != nil {
		unix.Close(nullFD)
		return nil, err
	}
	return &Sender{scratch: scratch, nullFD: nullFD}, nil
}

// Close releases the sender's descriptors.
func (s *Sender) Close() {
	closePair(s.scratch)
	unix.Close(s.nullFD)
}

// Load copies data, at most PartBytes, into a new Part, which holds one file descriptor.
func Load(data []byte) (Part, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return Part{}, fmt.Errorf("create socket pair: %w", err)
	}
	defer closePair(sockets)
	pipe, err := openPipe()
	if err != nil {
		return Part{}, err
	}
	defer unix.Close(pipe[1])
	for offset := 0; offset < len(data); {
		count, err := unix.Write(sockets[0], data[offset:min(offset+chunkBytes, len(data))])
		if err == nil {
			_, err = spliceAll(sockets[1], pipe[1], count, 0)
		}
		if err != nil {
			unix.Close(pipe[0])
			return Part{}, fmt.Errorf("load byte %d of %d into a pipe: %w", offset, len(data), err)
		}
		offset += count
	}
	return Part{fd: pipe[0], length: len(data)}, nil
}

// Send writes part, from offset on, to the non-blocking socket socketFD, and returns the number of
// bytes accepted. The error is unix.EAGAIN if the socket is full, ErrUnusable, or the socket's.
// hasMore tells TCP that further bytes follow at once.
func (s *Sender) Send(socketFD int, part Part, offset int, hasMore bool) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_TEE, uintptr(part.fd), uintptr(s.scratch[1]),
		uintptr(part.length), unix.SPLICE_F_NONBLOCK, 0, 0)
	if errno != 0 || int(count) != part.length {
		return 0, fmt.Errorf("%w: tee duplicated %d of %d bytes: %v", ErrUnusable, int(count), part.length, errno)
	}
	if err := s.discardBytes(offset); err != nil {
		return 0, err
	}
	flags := 0
	if hasMore {
		flags = unix.SPLICE_F_MORE
	}
	sentCount, sendError := spliceAll(s.scratch[0], socketFD, part.length-offset, flags)
	if err := s.discardBytes(part.length - offset - sentCount); err != nil {
		return sentCount, err
	}
	return sentCount, sendError
}

func (s *Sender) discardBytes(count int) error {
	if _, err := spliceAll(s.scratch[0], s.nullFD, count, 0); err != nil {
		return fmt.Errorf("%w: discard %d bytes: %v", ErrUnusable, count, err)
	}
	return nil
}

// spliceAll moves length bytes or fails. A short splice does not imply a full destination: a
// signal also ends it, and edge-triggered epoll then reports nothing.
func spliceAll(sourceFD, destinationFD, length, flags int) (int, error) {
	movedCount := 0
	for movedCount < length {
		count, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(sourceFD), 0, uintptr(destinationFD), 0,
			uintptr(length-movedCount), uintptr(flags|unix.SPLICE_F_NONBLOCK))
		switch {
		case errno == unix.EINTR:
		case errno != 0:
			return movedCount, errno
		case count == 0:
			return movedCount, io.ErrUnexpectedEOF
		default:
			movedCount += int(count)
		}
	}
	return movedCount, nil
}

func openPipe() ([2]int, error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC); err != nil {
		return pipe, fmt.Errorf("create pipe: %w", err)
	}
	if _, err := unix.FcntlInt(uintptr(pipe[0]), unix.F_SETPIPE_SZ, pipeBytes); err != nil {
		closePair(pipe)
		return pipe, fmt.Errorf("resize pipe to %d bytes (see sysctl fs.pipe-user-pages-soft): %w", pipeBytes, err)
	}
	return pipe, nil
}

func closePair(pair [2]int) {
	unix.Close(pair[0])
	unix.Close(pair[1])
}
