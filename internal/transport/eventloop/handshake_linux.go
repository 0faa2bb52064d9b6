package eventloop

import (
	"github.com/segrelay/segrelay/internal/transport/http1"
	"github.com/segrelay/segrelay/internal/transport/http2"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// scheduleHandshake queues the first step of the TLS handshake. The later steps are cheap and have the
// connection's class, so that a handshake that has begun ends soon.
func (c *connection) scheduleHandshake() {
	switch loop := c.loop; {
	case c.hasPeerClosed || loop.isDraining:
		if c.class == scheduler.ClassRefused {
			loop.engine.refused.addAddress(c.peerAddress) // The next attempt is a retry too.
		}
		if c.class == scheduler.ClassJoining && !c.isFirstAttempt {
			loop.engine.closed.addAddress(c.peerAddress)
		}
		c.close() // The handshake cannot finish, so it is not worth a key exchange.
	case c.hasInput && !c.task.IsQueued():
		c.markIdle(loop.options.MaxHandshakeDelay + loop.options.HeaderTimeout) // This wait is the server's.
		loop.queue.Push(&c.task, loop.queue.PrioritizeHandshake(c.class, loop.now, c.path.MinRoundTripTime, loop.options.HeaderTimeout/2))
		if c.isFirstAttempt {
			loop.firstAttempts = append(loop.firstAttempts, queuedHandshake{c, loop.now})
		}
	}
}

// continueHandshake returns nil when it has set the protocol.
func (c *connection) continueHandshake() error {
	loop := c.loop
	if loop.isDraining {
		return errClosed
	}
	if c.tls == nil {
		c.class = min(c.class, scheduler.ClassJoining) // A client that retries has waited once already.
		c.markIdle(loop.options.HeaderTimeout)
		c.tls = tlsrecord.NewConn(loop.engine.tlsConfig, c.readSocket, &loop.output.Wire)
		loop.output.Reset(c.tls)
	}
	switch err := c.tls.ContinueHandshake(); {
	case err == errWouldBlock && c.hasIdleExpired():
		return errClosed
	case err == errWouldBlock:
		c.hasInput = c.isReadable
		return err
	case err != nil:
		loop.options.Logger.Debug("TLS handshake failed", "error", err)
		return err
	case c.tls.GetApplicationProtocol() == "h2":
		setProtocol(c, http2.New(c, &loop.output))
	default:
		setProtocol(c, http1.New(c, &loop.output))
	}
	c.serverName = c.tls.GetServerName()
	c.tls.ListState(&c.sendState, &c.receiveState)
	return nil
}
