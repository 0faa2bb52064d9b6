// Package http2 is the server side of HTTP/2 as a state machine without I/O. The Framer of x/net parses
// and validates each frame once it is completely buffered.
package http2

import (
	"bytes"
	"io"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/segrelay/segrelay/internal/transport/exchange"
)

const (
	frameHeaderBytes = 9
	// maxFrameBytes, initialWindowBytes and headerTableBytes are the protocol's defaults (RFC 9113, section 6.5.2).
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 65535
	headerTableBytes   = 4096
)

// Protocol implements exchange.Protocol.
type Protocol struct {
	connection  exchange.Connection
	output      *exchange.Output
	framer      *http2.Framer
	frameReader bytes.Reader

	streams []*stream
	// spareStream is a closed stream, which the next request reuses.
	spareStream  *stream
	lastStreamID uint32
	// sendWindow is the connection's flow-control window, and initialStreamWindow a new stream's.
	sendWindow          int64
	initialStreamWindow int64

	hasReceivedPreface  bool
	hasReceivedSettings bool
	hasSentGoAway       bool
	// hasFailed is set by a connection error, and isDiscardingHeaders by refuseHeaderBlock.
	hasFailed, isDiscardingHeaders bool

	// overheadPaidAt is the time at which the token bucket will be full again.
	overheadPaidAt        time.Time
	freeWindowUpdateCount int
}

type stream struct {
	exchange.Exchange
	id            uint32
	sendWindow    int64
	isRequestOpen bool
}

// New returns the protocol of a new connection, and writes its SETTINGS to output.
func New(connection exchange.Connection, output *exchange.Output) *Protocol {
	p := &Protocol{connection: connection, output: output, sendWindow: initialWindowBytes, initialStreamWindow: initialWindowBytes}
	p.framer = http2.NewFramer(io.Discard, &p.frameReader)
	p.framer.SetMaxReadFrameSize(maxFrameBytes)
	// The Framer fails the connection for a longer string. Huffman decoding less than doubles a block.
	p.framer.MaxHeaderListSize = 2 * maxHeaderBlockBytes
	p.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	p.appendSettings()
	return p
}

// IsReceiving reports whether no connection error has occurred.
func (p *Protocol) IsReceiving() bool { return !p.hasFailed }

// Abort resets the stream of e and returns true.
func (p *Protocol) Abort(e *exchange.Exchange) bool {
	p.resetStream(p.findOwner(e).id, http2.ErrCodeCancel)
	return true
}

// Drain sends GOAWAY.
func (p *Protocol) Drain() { p.appendGoAway(http2.ErrCodeNo) }

// IsFinished reports whether the last stream after GOAWAY has ended.
func (p *Protocol) IsFinished() bool { return p.hasSentGoAway && len(p.streams) == 0 }

func (p *Protocol) newStream(id uint32, isRequestOpen bool) *stream {
	opened := p.spareStream
	if p.spareStream = nil; opened == nil {
		opened = new(stream)
	}
	opened.id, opened.sendWindow, opened.isRequestOpen = id, p.initialStreamWindow, isRequestOpen
	return opened
}

// findStream returns the open stream id, or nil.
func (p *Protocol) findStream(id uint32) *stream {
	for _, stream := range p.streams {
		if stream.id == id {
			return stream
		}
	}
	return nil
}

// findOwner returns the open stream that contains e.
func (p *Protocol) findOwner(e *exchange.Exchange) *stream {
	return p.streams[slices.IndexFunc(p.streams, func(candidate *stream) bool { return &candidate.Exchange == e })]
}

func (p *Protocol) removeStream(closed *stream) {
	p.connection.FinishExchange(&closed.Exchange)
	p.streams = slices.DeleteFunc(p.streams, func(other *stream) bool { return other == closed })
	p.spareStream = closed
}
