package http2

import (
	"net/http"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/net/http2"

	"github.com/segrelay/segrelay/internal/transport"
)

// priorityBytes is the size of the priority fields of a HEADERS frame, which are ignored.
const priorityBytes = 5

// receiveHeaders handles frames, which is a HEADERS frame that begins with header, and its CONTINUATION frames.
func (p *Protocol) receiveHeaders(header http2.FrameHeader, frames []byte) error {
	id, endsRequest := header.StreamID, header.Flags.Has(http2.FlagHeadersEndStream)
	block, isValid := joinHeaderBlock(header, frames)
	if !isValid || id%2 == 0 || !p.hasReceivedSettings {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	var parser requestParser
	if p.decoder.decodeBlock(block, &parser) != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if id <= p.lastStreamID { // Only trailers may follow on a stream that was opened or skipped.
		if !endsRequest || parser.hasPseudoField {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		if parser.isMalformed {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
		}
		return p.continueRequest(id, true)
	}
	p.lastStreamID = id
	if p.hasSentGoAway || len(p.streams) >= transport.MaxConcurrentStreams {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	if parser.isTooLarge() {
		p.connection.RefuseRequest(&p.openStream(id, !endsRequest).Exchange, http.StatusRequestHeaderFieldsTooLarge)
		return p.chargeOverhead()
	}
	if !parser.finishRequest() {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	stream := p.openStream(id, !endsRequest)
	stream.Request = parser.request
	p.connection.StartRequest(&stream.Exchange)
	return nil
}

// joinHeaderBlock returns the header block in frames, whose lengths measureFrames has checked (RFC 9113, section 6.2).
func joinHeaderBlock(header http2.FrameHeader, frames []byte) (block []byte, isValid bool) {
	end := frameHeaderBytes + int(header.Length)
	payload := cryptobyte.String(frames[frameHeaderBytes:end])
	var paddingBytes uint8
	if header.Flags.Has(http2.FlagHeadersPadded) && !payload.ReadUint8(&paddingBytes) ||
		header.Flags.Has(http2.FlagHeadersPriority) && !payload.Skip(priorityBytes) || int(paddingBytes) > len(payload) {
		return nil, false
	}
	length := len(payload) - int(paddingBytes)
	for block, frames = payload[:length:length], frames[end:]; len(frames) > 0; frames = frames[end:] {
		continuation := parseFrameHeader(frames)
		if end = frameHeaderBytes + int(continuation.Length); continuation.StreamID != header.StreamID {
			return nil, false
		}
		block = append(block, frames[frameHeaderBytes:end]...)
	}
	return block, true
}

// refuseHeaderBlock answers the stream id with 431 without decoding its header. That loses the HPACK
// state, so the connection ends after its open streams.
func (p *Protocol) refuseHeaderBlock(id uint32) error {
	if id%2 == 0 || id <= p.lastStreamID {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	p.lastStreamID, p.isDiscardingHeaders = id, true
	if !p.hasSentGoAway {
		p.connection.RefuseRequest(&p.openStream(id, false).Exchange, http.StatusRequestHeaderFieldsTooLarge)
		p.Drain()
	}
	return nil
}
