package transport

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Frames collect in the loop's recordBuffer, which queueRecord encrypts as one TLS record.

// sendResponses sends one frame of each stream in turn until none can continue, and leaves
// recordBuffer empty.
func (p *http2Protocol) sendResponses() error {
	c := p.connection
	for index := len(p.streams) - 1; index >= 0; index-- {
		stream := p.streams[index]
		p.isLastStreamKnown = p.isLastStreamKnown || stream.closesConnection
		if stream.isOverdue() {
			c.loop.counters.slowConsumers.Add(1)
			p.resetStream(stream.id, http2.ErrCodeCancel)
		}
	}
	if (p.isLastStreamKnown || c.loop.isDraining) && !p.hasSentGoAway {
		p.appendGoAway(http2.ErrCodeNo)
	}
	for stream := p.selectStream(); stream != nil; stream = p.selectStream() {
		if len(c.loop.recordBuffer)+frameHeaderBytes >= recordBytes {
			if err := p.queueRecord(); err != nil {
				return err
			}
			if err := c.flushFullOutput(); err != nil {
				return err
			}
		}
		if stream.isHeaderSent {
			p.appendData(stream)
		} else {
			p.appendHeaders(stream)
		}
		if len(stream.unsentBody) == 0 {
			if stream.isRequestOpen {
				p.appendUint32Frame(http2.FrameRSTStream, stream.id, uint32(http2.ErrCodeNo))
			}
			p.removeStream(stream)
		}
	}
	return p.queueRecord()
}

// selectStream returns the first stream that can send and moves it to the end, or returns nil.
func (p *http2Protocol) selectStream() *http2Stream {
	for index, stream := range p.streams {
		if stream.response != nil && (!stream.isHeaderSent || stream.sendWindow > 0 && p.sendWindow > 0) {
			p.streams = append(slices.Delete(p.streams, index, index+1), stream)
			return stream
		}
	}
	return nil
}

func (p *http2Protocol) appendHeaders(stream *http2Stream) {
	stream.isHeaderSent = true
	var storage [512]byte
	block := append(storage[:0], stream.response.encodeHTTP2Header()...)
	// A literal without indexing whose name is entry 33 of the static table (RFC 7541, 6.2.2).
	date := p.connection.loop.formatDate()
	block = append(append(block, 0x0f, 33-0x0f, byte(len(date))), date...)

	frameType, flags := http2.FrameHeaders, http2.Flags(0)
	if len(stream.unsentBody) == 0 {
		flags = http2.FlagHeadersEndStream
	}
	for ; len(block) > maxFrameBytes; block = block[maxFrameBytes:] {
		p.appendFrame(frameType, flags, stream.id, block[:maxFrameBytes])
		frameType, flags = http2.FrameContinuation, 0
	}
	p.appendFrame(frameType, flags|http2.FlagHeadersEndHeaders, stream.id, block)
}

// appendData appends a DATA frame that at most fills the record, so that a client can process each
// record as it arrives.
func (p *http2Protocol) appendData(stream *http2Stream) {
	room := recordBytes - frameHeaderBytes - len(p.connection.loop.recordBuffer)
	count := min(len(stream.unsentBody), room, int(stream.sendWindow), int(p.sendWindow))
	var flags http2.Flags
	if count == len(stream.unsentBody) {
		flags = http2.FlagDataEndStream
	}
	p.appendFrame(http2.FrameData, flags, stream.id, stream.unsentBody[:count])
	stream.consumeBody(count)
	stream.sendWindow -= int64(count)
	p.sendWindow -= int64(count)
	p.freeWindowUpdateCount = min(p.freeWindowUpdateCount+count/acknowledgedBytesPerFrame, math.MaxInt16)
}

func (p *http2Protocol) appendSettings() {
	payload := binary.BigEndian.AppendUint16(nil, uint16(http2.SettingMaxConcurrentStreams))
	payload = binary.BigEndian.AppendUint32(payload, maxConcurrentStreams)
	payload = binary.BigEndian.AppendUint16(payload, uint16(http2.SettingMaxHeaderListSize))
	payload = binary.BigEndian.AppendUint32(payload, maxHeaderBytes)
	p.appendFrame(http2.FrameSettings, 0, 0, payload)
}

// appendGoAway announces the last stream, unless that was done: the number must never increase.
func (p *http2Protocol) appendGoAway(code http2.ErrCode) {
	if !p.hasSentGoAway {
		p.hasSentGoAway = true
		payload := binary.BigEndian.AppendUint32(nil, p.lastStreamID)
		p.appendFrame(http2.FrameGoAway, 0, 0, binary.BigEndian.AppendUint32(payload, uint32(code)))
	}
}

// resetStream sends RST_STREAM for the stream id and removes it if it is open.
func (p *http2Protocol) resetStream(id uint32, code http2.ErrCode) {
	p.appendUint32Frame(http2.FrameRSTStream, id, uint32(code))
	if stream := p.findStream(id); stream != nil {
		p.removeStream(stream)
	}
}

func (p *http2Protocol) appendUint32Frame(frameType http2.FrameType, streamID, value uint32) {
	var payload [4]byte
	binary.BigEndian.PutUint32(payload[:], value)
	p.appendFrame(frameType, 0, streamID, payload[:])
}

func (p *http2Protocol) appendFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	loop, length := p.connection.loop, len(payload)
	record := append(loop.recordBuffer, byte(length>>16), byte(length>>8), byte(length), byte(frameType), byte(flags))
	record = binary.BigEndian.AppendUint32(record, streamID)
	loop.recordBuffer = append(record, payload...)
}

func (p *http2Protocol) queueRecord() error {
	loop := p.connection.loop
	record := loop.recordBuffer
	loop.recordBuffer = record[:0]
	if len(record) == 0 {
		return nil
	}
	return p.connection.queueOutput(record)
}

// encodeHTTP2Header returns the header block without Date. It sets the size of the dynamic table
// to 0 and does not use it, so it is valid on every connection.
func (r *Response) encodeHTTP2Header() []byte {
	r.http2Once.Do(func() {
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		encoder.SetMaxDynamicTableSize(0)
		// Writes to a bytes.Buffer do not fail.
		_ = encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(r.status)})
		for _, field := range r.header {
			_ = encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(field.Name), Value: field.Value})
		}
		r.http2Header = block.Bytes()
	})
	return r.http2Header
}
