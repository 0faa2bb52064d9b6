package eventloop

import (
	"io"
	"time"

	"github.com/segrelay/segrelay/internal/transport/exchange"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// These bound one turn of a connection, and so the wait of more urgent work.
const (
	readsPerTurn    = 4
	messagesPerTurn = 32
	// roundsPerTurn lets HTTP/1.1 look for its next request in the turn that ends a response.
	roundsPerTurn = 2
	// maxWriteBytes keeps the ciphertext of one system call in the processor's cache.
	maxWriteBytes = 256 << 10
)

// requestTurn queues a turn whatever the state of the socket.
func (c *connection) requestTurn() {
	c.isTurnRequested = true
	c.schedule()
}

// schedule queues the connection with the priority of its most urgent work, if it has any.
func (c *connection) schedule() {
	if c.awaitsClientHello() {
		c.scheduleHandshake()
		return
	}
	if c.isTurnRequested || c.isWritable && (len(c.pendingOutput) > 0 || c.canReceive()) {
		priority, penalty := scheduler.Priority{Class: c.class, StartBy: c.loop.now}, c.meter.GetPenalty(c.loop.now)
		if c.class == scheduler.ClassPlaying && penalty == 0 {
			priority = c.loop.queue.PrioritizeRequest(c.loop.now)
		}
		priority.StartBy = priority.StartBy.Add(penalty)
		c.loop.queue.Push(&c.task, priority)
	}
	if c.isWritable && c.protocol != nil && !c.pacingTask.IsQueued() {
		if e := c.protocol.FindSendable(); e != nil && !c.waitForLink(e) {
			c.loop.queue.Push(&c.task, e.Priority)
		}
	}
}

func (c *connection) canReceive() bool {
	return c.hasInput && (c.protocol == nil || c.protocol.IsReceiving())
}

// RunTask does a bounded amount of the connection's work, and queues the rest.
func (c *connection) RunTask() {
	c.spendSpareTime()
	c.prefetchState(c.hasInput)
	c.isTurnRequested, c.remainingReadCount = false, readsPerTurn
	c.loop.output.Reset(c.tls)
	err := c.advance()
	// The loop's buffers must be free for the next connection.
	c.retainInput()
	if flushError := c.flushOutput(false); flushError != nil && flushError != errWouldBlock {
		err = flushError
	}
	if err != nil && err != errWouldBlock {
		c.close()
		return
	}
	if c.isWritable && c.canReceive() {
		c.meter.CountRequest(c.loop.now) // A flood need not consist of requests.
	}
	c.schedule()
}

func (c *connection) advance() error {
	if err := c.advanceExchanges(); err != nil {
		return err
	}
	if err := c.sendPendingOutput(); err != nil {
		return err
	}
	if c.isClosing {
		return c.continueClosing()
	}
	if c.protocol == nil {
		if err := c.continueHandshake(); err != nil {
			return err
		}
	}
	if c.path.needsProbe {
		c.path.needsProbe = false
		c.protocol.SendProbe()
	}
	for round := 0; round == 0 || round < roundsPerTurn && c.canReceive(); round++ {
		if err := c.receiveMessages(); err == io.EOF {
			c.reportDisconnection() // TLS signals the end before the socket does.
			return c.startClosing()
		} else if err != nil {
			return err
		}
		if err := c.advanceExchanges(); err != nil {
			return err
		}
		if c.loop.isDraining || c.hasIdleExpired() {
			c.protocol.Drain()
		}
		if err := c.sendResponses(); err != nil {
			return err
		}
	}
	// A protocol that is not receiving does not reach the end of its input.
	isAbandoned := c.hasPeerClosed && !c.protocol.IsReceiving() && c.protocol.FindSendable() == nil
	if isAbandoned || c.protocol.IsFinished() {
		return c.startClosing()
	}
	return nil
}

// receiveMessages passes the input that has arrived to the protocol.
func (c *connection) receiveMessages() error {
	for count := 0; count < messagesPerTurn && c.canReceive(); count++ {
		if length := c.protocol.Receive(c.input); length > 0 {
			c.input = c.input[length:]
			continue
		}
		if c.isBetweenRequests && len(c.input) > 0 {
			c.isBetweenRequests = false
			c.markIdle(c.loop.options.HeaderTimeout)
		}
		if err := c.readInput(); err == errWouldBlock {
			c.hasInput = c.isReadable
			break
		} else if err != nil {
			return err
		}
	}
	c.inputArrivedAt = time.Time{}
	return nil
}

// sendResponses writes the small responses and those whose turn it is, as far as the socket accepts them.
func (c *connection) sendResponses() error {
	output := &c.loop.output
	limit, nextAt, isPlanned := tlsrecord.MaxPlaintextBytes, time.Time{}, false
	for e := c.protocol.FindSendable(); e != nil && !c.pacingTask.IsQueued(); e = c.protocol.FindSendable() {
		if turn := c.task.Priority(); !e.IsSmall() && (turn.Class != e.Priority.Class || turn.Before(e.Priority)) {
			break
		}
		if !isPlanned && c.waitForLink(e) {
			break
		}
		if !isPlanned && len(output.Wire)+len(e.UnsentBody) > limit {
			isPlanned = true
			limit, nextAt = c.planWrite(e)
			if c.sendsWithoutCopy(e) {
				return c.sendPlainBody(e)
			}
		}
		if len(output.Wire) >= limit {
			return c.waitForNextWrite(nextAt)
		}
		precedesMedia := e.PrecedesMedia // The end of the response resets e.
		if c.sendRecords(e, limit-len(output.Wire)); precedesMedia && len(e.UnsentBody) == 0 && c.protocol.FindSendable() == nil {
			return c.sendPadding()
		}
	}
	return nil
}

// sendRecords calls the protocol's Send and keeps the measurements of e.
func (c *connection) sendRecords(e *exchange.Exchange, maxBodyBytes int) {
	if !e.IsHeaderSent {
		e.StartedAt = c.loop.now
	}
	unsentBytes := len(e.UnsentBody)
	c.protocol.Send(e, maxBodyBytes)
	c.loop.counters.UnsentBytes.Add(int64(len(e.UnsentBody) - unsentBytes))
}

// sendPlainBody sends the header of e, and then its body without a copy into the output.
func (c *connection) sendPlainBody(e *exchange.Exchange) error {
	if !e.IsHeaderSent {
		c.loop.bodies.countUse(e.Response, c.loop.now)
		c.sendRecords(e, 0)
	}
	if err := c.flushOutput(true); err != nil {
		return err
	}
	count, err := c.loop.bodies.sendBody(c.fd, e.Response, e.BodyBytes-len(e.UnsentBody), c.loop.now)
	err = c.recordSend(count, err)
	e.TakeBody(count)
	c.loop.counters.UnsentBytes.Add(-int64(count))
	c.protocol.Send(e, 0) // It finishes e after the last byte.
	return err
}
