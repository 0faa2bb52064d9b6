package eventloop

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// WaitForProgress returns when every loop has begun another iteration or has stopped.
func (e *Engine) WaitForProgress() { e.runOnEveryLoop(func(*eventLoop) {}) }

// runOnEveryLoop returns when every loop has run task or has stopped.
func (e *Engine) runOnEveryLoop(task func(*eventLoop)) {
	loops := e.listLoops()
	hasRun := make([]chan struct{}, len(loops))
	for index, loop := range loops {
		hasRun[index] = make(chan struct{})
		loop.post(func() {
			task(loop)
			close(hasRun[index])
		})
	}
	for index, loop := range loops {
		select {
		case <-hasRun[index]:
		case <-loop.stopped:
		}
	}
}

// trackConnection reports the socket fd to Options.TrackConnection, and returns the function to call when it closes.
func (e *Engine) trackConnection(fd int) (untrack func()) {
	if e.options.TrackConnection == nil {
		return func() {}
	}
	local, _ := unix.Getsockname(fd)
	remote, err := unix.Getpeername(fd)
	if err != nil { // The peer has already reset the connection.
		return func() {}
	}
	return e.options.TrackConnection(convertSocketAddress(local), convertSocketAddress(remote))
}

// convertSocketAddress returns the zero value unless address is IPv4 or IPv6.
func convertSocketAddress(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}
