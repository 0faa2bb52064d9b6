// Package http1 is the server side of HTTP/1.1 as a state machine without I/O.
package http1

import (
	"bytes"
	"net/http"
	"strconv"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/exchange"
)

// Protocol implements exchange.Protocol, one exchange at a time.
type Protocol struct {
	connection exchange.Connection
	output     *exchange.Output
	exchange   exchange.Exchange
	// isActive is set while exchange is in progress, and isClosed after the last one.
	isActive, isDraining, isClosed bool
}

// New returns the protocol of a new connection.
func New(connection exchange.Connection, output *exchange.Output) *Protocol {
	return &Protocol{connection: connection, output: output}
}

// IsReceiving reports whether the next request may begin.
func (p *Protocol) IsReceiving() bool { return !p.isActive && !p.isClosed }

// Receive starts the next exchange once its header is complete.
func (p *Protocol) Receive(input []byte) int {
	if rest := bytes.TrimLeft(input, "\r\n"); len(rest) < len(input) { // RFC 9112, section 2.2.
		return len(input) - len(rest)
	}
	e, status := &p.exchange, http.StatusRequestHeaderFieldsTooLarge
	length := findHeaderEnd(input[:min(len(input), transport.MaxHeaderBytes)])
	if length >= 0 {
		e.ClosesConnection, status = parseRequest(string(input[:length]), &e.Request)
	} else if len(input) <= transport.MaxHeaderBytes {
		return 0
	}
	p.isActive = true
	if status != http.StatusOK {
		e.ClosesConnection = true
		p.connection.RefuseRequest(e, status)
		return len(input)
	}
	p.connection.StartRequest(e)
	return length
}

// FindSendable returns the exchange if it has a response, or nil.
func (p *Protocol) FindSendable() *exchange.Exchange {
	if p.exchange.Response == nil {
		return nil
	}
	return &p.exchange
}

// Send writes the header of e if that is due, and up to maxBodyBytes of its body.
// The body has no framing, so the caller may also send parts of it directly.
func (p *Protocol) Send(e *exchange.Exchange, maxBodyBytes int) {
	if !e.IsHeaderSent {
		p.appendHeader(e)
	}
	for maxBodyBytes > 0 && len(e.UnsentBody) > 0 {
		count := min(len(e.UnsentBody), maxBodyBytes, p.output.GetRecordRoom())
		p.output.EndRecord(e.TakeBody(count))
		maxBodyBytes -= count
	}
	if len(e.UnsentBody) == 0 {
		p.output.EndRecord(nil)
		p.isActive, p.isClosed = false, e.ClosesConnection
		p.connection.FinishExchange(e)
	}
}

func (p *Protocol) appendHeader(e *exchange.Exchange) {
	e.IsHeaderSent = true
	e.ClosesConnection = e.ClosesConnection || p.isDraining
	header := append(p.output.Prefix, e.Response.EncodeHeader(1, encodeHeader)...)
	header = append(header, p.output.FormatDate(p.connection.Now())...)
	if e.ClosesConnection {
		header = append(header, "\r\nConnection: close"...)
	}
	p.output.Prefix = append(header, "\r\n\r\n"...)
}

// encodeHeader returns the status line and header fields, up to the value of a final Date.
func encodeHeader(response *transport.Response) []byte {
	header := strconv.AppendInt([]byte("HTTP/1.1 "), int64(response.Status()), 10)
	header = append(header, " "+http.StatusText(response.Status())+"\r\n"...)
	for _, field := range response.Header() {
		header = append(header, field.Name+": "+field.Value+"\r\n"...)
	}
	return append(header, "Date: "...)
}

// Abort returns false, because HTTP/1.1 cannot end one exchange early.
func (p *Protocol) Abort(*exchange.Exchange) bool { return false }

// SendProbe does nothing, because nothing may follow a response.
func (p *Protocol) SendProbe() {}

// SendPadding writes nothing.
func (p *Protocol) SendPadding(int) {}

// Drain makes the exchange in progress the last one.
func (p *Protocol) Drain() { p.isDraining = true }

// IsFinished reports whether the last response has been written.
func (p *Protocol) IsFinished() bool { return p.isClosed || p.isDraining && !p.isActive }
