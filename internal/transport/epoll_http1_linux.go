package transport

import (
	"io"
	"net/http"
	"strconv"
)

// requestsPerTurn bounds the pipelined requests that one turn answers.
const requestsPerTurn = 2

// http1Protocol serves HTTP/1.1, one exchange at a time.
type http1Protocol struct {
	connection *connection
	exchange   exchange
	isActive   bool
	// isBetweenRequests is set while IdleTimeout applies: no byte of the next request has arrived.
	isBetweenRequests bool
}

func newHTTP1Protocol(c *connection) *http1Protocol {
	return &http1Protocol{connection: c, exchange: exchange{connection: c}}
}

func (p *http1Protocol) advance() error {
	c := p.connection
	for range requestsPerTurn {
		if !p.isActive {
			err := p.readRequest()
			if err == io.EOF || err == errWouldBlock && c.loop.isDraining {
				return c.startClosing()
			}
			if err != nil {
				return err
			}
		}
		if p.exchange.response == nil {
			if c.hasPeerClosed {
				return c.startClosing()
			}
			return errWouldBlock
		}
		if err := p.sendResponse(); err != nil {
			return err
		}
		if p.exchange.closesConnection {
			return c.startClosing()
		}
		p.release()
		p.isBetweenRequests = true
		c.markIdle(c.loop.options.IdleTimeout)
		if err := c.flushOutput(false); err != nil {
			return err
		}
	}
	return errTurnEnded
}

// readRequest starts the next exchange once its header is complete.
func (p *http1Protocol) readRequest() error {
	c := p.connection
	length := findHeaderEnd(c.input)
	for ; length < 0 && len(c.input) <= maxHeaderBytes; length = findHeaderEnd(c.input) {
		if p.isBetweenRequests && len(c.input) > 0 {
			p.isBetweenRequests = false
			c.markIdle(c.loop.options.HeaderTimeout)
		}
		if err := c.readInput(); err != nil {
			return err
		}
	}
	p.isActive = true
	c.markActive()
	request := &p.exchange.request
	status := http.StatusRequestHeaderFieldsTooLarge
	if length >= 0 && length <= maxHeaderBytes {
		p.exchange.closesConnection, status = parseHTTP1Request(string(c.input[:length]), request)
		c.input = c.input[length:]
	}
	if status != http.StatusOK {
		p.exchange.startResponse(Result{Response: newErrorResponse(status), Close: true})
		return nil
	}
	request.ReceivedAt = c.getArrivalTime()
	return c.loop.callHandler(&p.exchange)
}

// sendResponse returns nil when the whole response is sent or queued.
func (p *http1Protocol) sendResponse() error {
	c, e := p.connection, &p.exchange
	if !c.isWritable {
		return errWouldBlock
	}
	if !e.isHeaderSent {
		if err := p.queueHeader(); err != nil {
			return err
		}
	}
	for len(e.unsentBody) > 0 {
		var err error
		if c.tls == nil {
			err = p.sendPlainBody()
		} else if err = c.flushFullOutput(); err == nil {
			count := min(len(e.unsentBody), recordBytes)
			err = c.queueOutput(e.unsentBody[:count])
			e.consumeBody(count)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// queueHeader queues the header, with as much of the body as fits in its TLS record. A large body
// without TLS is left for sendPlainBody.
func (p *http1Protocol) queueHeader() error {
	c, e, loop := p.connection, &p.exchange, p.connection.loop
	e.isHeaderSent = true
	e.closesConnection = e.closesConnection || loop.isDraining
	record := append(loop.recordBuffer[:0], e.response.encodeHTTP1Header()...)
	record = append(record, loop.formatDate()...)
	if e.closesConnection {
		record = append(record, "\r\nConnection: close"...)
	}
	record = append(record, "\r\n\r\n"...)
	count := len(e.unsentBody)
	if c.tls != nil {
		count = min(count, max(recordBytes-len(record), 0))
	} else if count >= largeBodyBytes {
		count = 0
		loop.bodies.countUse(e.response, loop.now)
	}
	record = append(record, e.unsentBody[:count]...)
	e.consumeBody(count)
	loop.recordBuffer = record[:0]
	return c.queueOutput(record)
}

func (p *http1Protocol) sendPlainBody() error {
	c, e := p.connection, &p.exchange
	if err := c.flushOutput(true); err != nil {
		return err
	}
	if c.remainingWriteBytes <= 0 {
		return errTurnEnded
	}
	count, err := c.loop.bodies.sendBody(c.fd, e.response, len(e.response.body)-len(e.unsentBody), c.loop.now)
	e.consumeBody(count)
	return c.recordSend(count, err)
}

func (p *http1Protocol) isExpired() bool {
	if !p.exchange.isOverdue() {
		return false
	}
	p.connection.loop.counters.slowConsumers.Add(1)
	return true
}

func (p *http1Protocol) release() {
	p.exchange.finish()
	p.isActive = false
}

// encodeHTTP1Header returns the status line and header fields, up to the value of a final Date.
func (r *Response) encodeHTTP1Header() []byte {
	r.http1Once.Do(func() {
		header := strconv.AppendInt([]byte("HTTP/1.1 "), int64(r.status), 10)
		header = append(header, " "+http.StatusText(r.status)+"\r\n"...)
		for _, field := range r.header {
			header = append(header, field.Name+": "+field.Value+"\r\n"...)
		}
		r.http1Header = append(header, "Date: "...)
	})
	return r.http1Header
}
