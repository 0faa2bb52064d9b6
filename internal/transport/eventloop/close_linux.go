package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// closingDelay lets a client read its last response before further input causes a reset.
const closingDelay = 100 * time.Millisecond

// startClosing ends the connection after its output has been delivered.
func (c *connection) startClosing() error {
	c.finishExchanges()
	c.protocol, c.isClosing, c.input = nil, true, nil
	c.markIdle(c.loop.options.ComputeSendTimeout(c.loop.options.MaxUnsentBytes))
	if c.tls != nil {
		c.loop.output.EndRecord(nil)
		c.tls.CloseWrite()
	}
	if err := c.flushOutput(false); err != nil {
		return err
	}
	return c.continueClosing()
}

// continueClosing sends FIN and discards input until the peer has acknowledged everything. Closing
// a socket that has unread input would reset it and lose the end of the last response.
func (c *connection) continueClosing() error {
	if c.shutDownAt.IsZero() {
		c.shutDownAt = c.loop.now
		if err := unix.Shutdown(c.fd, unix.SHUT_WR); err != nil {
			return err
		}
	}
	for !c.hasPeerClosed {
		if _, err := c.readSocket(c.loop.inputBuffer); err != nil {
			c.hasInput = c.isReadable
			return err
		}
	}
	if c.hasInput = false; c.hasUndeliveredBytes() {
		return errWouldBlock
	}
	return errClosed
}

func (c *connection) hasFinishedClosing() bool {
	return !c.shutDownAt.IsZero() && c.loop.now.Sub(c.shutDownAt) >= closingDelay && !c.hasUndeliveredBytes()
}

// close closes the socket now. Undelivered bytes are dropped with a reset, because the kernel would
// otherwise hold them for minutes on behalf of a reader that has stopped.
func (c *connection) close() {
	c.finishExchanges()
	if c.tls != nil {
		c.tls.Close()
	}
	c.markActive()
	c.loop.queue.Remove(&c.task)
	c.loop.paced.Remove(&c.pacingTask)
	c.loop.linkQueue.Remove(&c.linkTask)
	c.loop.deferred.Remove(&c.deferredTask)
	c.endDeliveries()
	if c.hasUndeliveredBytes() {
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	c.loop.poller.Remove(c.fd) // A child process shares the socket between fork and exec.
	unix.Close(c.fd)
	c.fd = -1
	c.loop.removeConnection(c)
}

func (c *connection) hasUndeliveredBytes() bool {
	count, err := unix.IoctlGetUint32(c.fd, unix.SIOCOUTQ)
	return err == nil && count > 0
}
