package poller

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WakeID is the ID of the event that Wake causes.
const WakeID = -1

const socketEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET

// Poller reports edge-triggered readiness. Only Wake may be called from other goroutines.
//
// A goroutine that blocked in epoll_wait would hold its processor until the runtime's monitor
// retakes it, up to 10 ms later. Park waits in the runtime's network poller instead. That poller
// watches an outer epoll instance, in which this one is enabled (EPOLLONESHOT) only while parked,
// so that the events of a running loop wake no other thread.
type Poller struct {
	fd        int
	outer     *os.File
	outerConn syscall.RawConn
	timer     *time.Timer
	events    []unix.EpollEvent

	// mu orders Wake and Close. wakeFD is -1 after Close.
	mu     sync.Mutex
	wakeFD int
}

// New returns a poller that reports at most batchSize events at a time.
func New(batchSize int) (*Poller, error) {
	p := &Poller{fd: -1, wakeFD: -1, events: make([]unix.EpollEvent, batchSize)}
	p.timer = time.AfterFunc(time.Hour, p.Wake)
	if err := p.openDescriptors(); err != nil {
		p.Close()
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	return p, nil
}

func (p *Poller) openDescriptors() (err error) {
	if p.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if p.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: WakeID}
	if err := unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, p.wakeFD, &event); err != nil {
		return err
	}
	outerFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	// os.NewFile adds only a non-blocking descriptor to the runtime's poller.
	err = unix.SetNonblock(outerFD, true)
	p.outer = os.NewFile(uintptr(outerFD), "epoll")
	if err != nil {
		return err
	}
	// SetReadDeadline fails if the runtime could not add the descriptor.
	if err := p.outer.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	if p.outerConn, err = p.outer.SyscallConn(); err != nil {
		return err
	}
	return unix.EpollCtl(outerFD, unix.EPOLL_CTL_ADD, p.fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
}

// Add watches the socket fd until it is closed. Its events carry id in their Fd field.
func (p *Poller) Add(fd int, id int32) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: socketEvents, Fd: id})
}

// Rearm causes an event as soon as the watched socket fd is writable. Otherwise only a refused write does.
func (p *Poller) Rearm(fd int, id int32) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_MOD, fd, &unix.EpollEvent{Events: socketEvents, Fd: id})
}

// Remove stops watching fd. Closing fd does so only if no other process or descriptor shares it.
func (p *Poller) Remove(fd int) {
	_ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) // It fails only if fd is not watched.
}

// Poll returns the ready events, which are valid until the next Poll. It holds the processor
// while it waits, so timeoutMilliseconds must be 0 or very small.
func (p *Poller) Poll(timeoutMilliseconds int) []unix.EpollEvent {
	return p.events[:waitForEvents(p.fd, p.events, timeoutMilliseconds)]
}

// Park blocks the goroutine until an event is ready or, unless it is 0, timeout has passed.
func (p *Poller) Park(timeout time.Duration) {
	if timeout > 0 {
		p.timer.Reset(timeout)
	} else {
		p.timer.Stop()
	}
	isEnabled := false
	// Read fails only after Close.
	_ = p.outerConn.Read(func(outerFD uintptr) bool {
		if isEnabled {
			var events [1]unix.EpollEvent
			return waitForEvents(int(outerFD), events[:], 0) > 0
		}
		isEnabled = true
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		return unix.EpollCtl(int(outerFD), unix.EPOLL_CTL_MOD, p.fd, &event) != nil
	})
}

// Yield lets other goroutines run. Unlike runtime.Gosched, it makes the scheduler poll the network,
// so that goroutines whose sockets have become ready run too.
func (p *Poller) Yield() {
	p.Wake()
	p.Park(0)
}

// Wake causes an event with WakeID. It does nothing after Close.
func (p *Poller) Wake() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wakeFD >= 0 {
		// The counter is never read: each write is an edge, and 64 bits do not overflow.
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeFD), uintptr(unsafe.Pointer(&increment)), 8)
	}
}

// Close releases the poller's own descriptors.
func (p *Poller) Close() {
	p.timer.Stop()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outer.Close()
	unix.Close(p.fd)
	unix.Close(p.wakeFD)
	p.wakeFD = -1
}

// waitForEvents returns the number of events stored. An interrupted wait returns 0.
func waitForEvents(fd int, events []unix.EpollEvent, timeoutMilliseconds int) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeoutMilliseconds), 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}
