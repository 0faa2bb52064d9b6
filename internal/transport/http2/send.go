package http2

import (
	"bytes"
	"encoding/binary"
	"math"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/exchange"
)

// FindSendable returns the most urgent response that flow control lets continue, or nil.
func (p *Protocol) FindSendable() *exchange.Exchange {
	var first *exchange.Exchange
	for _, stream := range p.streams {
		if stream.Response != nil && (!stream.IsHeaderSent || p.getWindow(stream) > 0) && (first == nil || stream.Precedes(first)) {
			first = &stream.Exchange
		}
	}
	return first
}

func (p *Protocol) getWindow(stream *stream) int { return int(min(stream.sendWindow, p.sendWindow)) }

// Send writes the header of e if that is due, and up to maxBodyBytes of its body.
func (p *Protocol) Send(e *exchange.Exchange, maxBodyBytes int) {
	stream := p.findOwner(e)
	if e.ClosesConnection {
		p.Drain()
	}
	if !e.IsHeaderSent {
		p.appendHeaders(stream)
	}
	for maxBodyBytes > 0 && len(e.UnsentBody) > 0 && p.getWindow(stream) > 0 {
		maxBodyBytes -= p.writeData(stream, maxBodyBytes)
	}
	if len(e.UnsentBody) == 0 {
		p.output.EndRecord(nil)
		if stream.isRequestOpen {
			p.appendUint32Frame(http2.FrameRSTStream, stream.id, uint32(http2.ErrCodeNo))
		}
		p.removeStream(stream)
	}
}

func (p *Protocol) appendHeaders(stream *stream) {
	stream.IsHeaderSent = true
	var storage [512]byte
	block := append(storage[:0], stream.Response.EncodeHeader(2, encodeHeader)...)
	// A literal without indexing whose name is entry 33 of the static table (RFC 7541, 6.2.2).
	date := p.output.FormatDate(p.connection.Now())
	block = append(append(block, 0x0f, 33-0x0f, byte(len(date))), date...)

	frameType, flags := http2.FrameHeaders, http2.Flags(0)
	if len(stream.UnsentBody) == 0 {
		flags = http2.FlagHeadersEndStream
	}
	for ; len(block) > maxFrameBytes; block = block[maxFrameBytes:] {
		p.appendFrame(frameType, flags, stream.id, block[:maxFrameBytes])
		frameType, flags = http2.FrameContinuation, 0
	}
	p.appendFrame(frameType, flags|http2.FlagHeadersEndHeaders, stream.id, block)
}

// writeData writes a DATA frame and returns its length. The frame ends its record, so that a client
// can process each record as it arrives.
func (p *Protocol) writeData(stream *stream, maxBytes int) int {
	if p.output.GetRecordRoom() <= frameHeaderBytes {
		p.output.EndRecord(nil)
	}
	count := min(len(stream.UnsentBody), maxBytes, p.output.GetRecordRoom()-frameHeaderBytes, p.getWindow(stream))
	var flags http2.Flags
	if count == len(stream.UnsentBody) {
		flags = http2.FlagDataEndStream
	}
	p.appendFrameHeader(http2.FrameData, flags, stream.id, count)
	p.output.EndRecord(stream.TakeBody(count))
	stream.sendWindow -= int64(count)
	p.sendWindow -= int64(count)
	p.freeWindowUpdateCount = min(p.freeWindowUpdateCount+count/acknowledgedBytesPerFrame, math.MaxInt16)
	return count
}

func (p *Protocol) appendSettings() {
	payload := binary.BigEndian.AppendUint16(nil, uint16(http2.SettingMaxConcurrentStreams))
	payload = binary.BigEndian.AppendUint32(payload, transport.MaxConcurrentStreams)
	payload = binary.BigEndian.AppendUint16(payload, uint16(http2.SettingMaxHeaderListSize))
	payload = binary.BigEndian.AppendUint32(payload, transport.MaxHeaderBytes)
	p.appendFrame(http2.FrameSettings, 0, 0, payload)
}

// appendGoAway announces the last stream, unless that was done: the number must never increase.
func (p *Protocol) appendGoAway(code http2.ErrCode) {
	if !p.hasSentGoAway {
		p.hasSentGoAway = true
		payload := binary.BigEndian.AppendUint32(nil, p.lastStreamID)
		p.appendFrame(http2.FrameGoAway, 0, 0, binary.BigEndian.AppendUint32(payload, uint32(code)))
	}
}

// resetStream sends RST_STREAM for the stream id and removes it if it is open.
func (p *Protocol) resetStream(id uint32, code http2.ErrCode) {
	p.appendUint32Frame(http2.FrameRSTStream, id, uint32(code))
	if stream := p.findStream(id); stream != nil {
		p.removeStream(stream)
	}
}

func (p *Protocol) appendUint32Frame(frameType http2.FrameType, streamID, value uint32) {
	var payload [4]byte
	binary.BigEndian.PutUint32(payload[:], value)
	p.appendFrame(frameType, 0, streamID, payload[:])
}

func (p *Protocol) appendFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	p.appendFrameHeader(frameType, flags, streamID, len(payload))
	p.output.Prefix = append(p.output.Prefix, payload...)
}

func (p *Protocol) appendFrameHeader(frameType http2.FrameType, flags http2.Flags, streamID uint32, length int) {
	prefix := append(p.output.Prefix, byte(length>>16), byte(length>>8), byte(length), byte(frameType), byte(flags))
	p.output.Prefix = binary.BigEndian.AppendUint32(prefix, streamID)
}

// encodeHeader returns the header block without Date. It sets the size of the dynamic table
// to 0 and does not use it, so it is valid on every connection.
func encodeHeader(response *transport.Response) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0)
	// Writes to a bytes.Buffer do not fail.
	_ = encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(response.Status())})
	for _, field := range response.Header() {
		_ = encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(field.Name), Value: field.Value})
	}
	return block.Bytes()
}
