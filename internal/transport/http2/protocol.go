// Package http2 is the server side of HTTP/2 as a state machine without I/O. The Framer of x/net parses
// and validates each frame other than HEADERS once it is completely buffered.
package http2

import (
	"slices"
	"time"

	"golang.org/x/net/http2"

	"github.com/segrelay/segrelay/internal/transport/exchange"
)

const (
	frameHeaderBytes = 9
	// maxFrameBytes, initialWindowBytes and headerTableBytes are the protocol's defaults (RFC 9113, section 6.5.2).
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 65535
	headerTableBytes   = 4096
	// inlineStreamCount covers a blocking reload and a preload hint.
	inlineStreamCount = 2
	// paddingFrameType is unassigned, so a client discards the frame (RFC 9113, section 5.5).
	paddingFrameType http2.FrameType = 0x2a
)

var padding [maxFrameBytes]byte

// Protocol implements exchange.Protocol.
type Protocol struct {
	connection exchange.Connection
	output     *exchange.Output
	decoder    headerDecoder

	streams      []*stream
	lastStreamID uint32
	// sendWindow is the connection's flow-control window, and initialStreamWindow a new stream's.
	sendWindow          int64
	initialStreamWindow int64

	hasReceivedPreface  bool
	hasReceivedSettings bool
	hasSentGoAway       bool
	// hasFailed is set by a connection error, and isDiscardingHeaders by refuseHeaderBlock.
	hasFailed, isDiscardingHeaders bool

	// overheadBucketFullAt is the time at which the token bucket will be full again.
	overheadBucketFullAt  time.Time
	freeWindowUpdateCount int

	// The first streams are next to the other fields, which saves allocations and cache misses. An unused one has the ID 0.
	streamStorage [inlineStreamCount]*stream
	inlineStreams [inlineStreamCount]stream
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
	p.decoder.sizeLimit, p.streams = headerTableBytes, p.streamStorage[:0]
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

// SendProbe sends PING.
func (p *Protocol) SendProbe() { p.appendFrame(http2.FramePing, 0, 0, make([]byte, 8)) }

// SendPadding sends frames of paddingFrameType, each in its own record.
func (p *Protocol) SendPadding(byteCount int) {
	for p.output.EndRecord(nil); byteCount > frameHeaderBytes; byteCount -= maxFrameBytes {
		payload := padding[:min(byteCount, maxFrameBytes)-frameHeaderBytes]
		p.appendFrameHeader(paddingFrameType, 0, 0, len(payload))
		p.output.EndRecord(payload)
	}
}

// Drain sends GOAWAY.
func (p *Protocol) Drain() { p.appendGoAway(http2.ErrCodeNo) }

// IsFinished reports whether the last stream after GOAWAY has ended.
func (p *Protocol) IsFinished() bool { return p.hasSentGoAway && len(p.streams) == 0 }

func (p *Protocol) openStream(id uint32, isRequestOpen bool) *stream {
	var opened *stream
	for index := range p.inlineStreams {
		if p.inlineStreams[index].id == 0 {
			opened = &p.inlineStreams[index]
			break
		}
	}
	if opened == nil {
		opened = new(stream)
	}
	opened.id, opened.sendWindow, opened.isRequestOpen = id, p.initialStreamWindow, isRequestOpen
	p.streams = append(p.streams, opened)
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
	closed.id = 0
}
