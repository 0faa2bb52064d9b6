package http2

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"golang.org/x/net/http2"

	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// maxHeaderFrameCount and maxHeaderBlockBytes bound a HEADERS frame with its CONTINUATION frames.
	maxHeaderFrameCount = 8
	maxHeaderBlockBytes = 2 * transport.MaxHeaderBytes

	// Frames that neither start a request nor acknowledge data are limited by a token bucket. This
	// ends floods of PING, SETTINGS, PRIORITY, RST_STREAM, empty frames and tiny window updates.
	overheadFrameBurst    = 500
	overheadFrameInterval = 10 * time.Millisecond
	// acknowledgedBytesPerFrame is how much data entitles a client to one free WINDOW_UPDATE.
	acknowledgedBytesPerFrame = 256
)

var errHeaderBlockTooLarge = errors.New("header block exceeds maxHeaderBlockBytes")

// Receive handles the preface or the first frame of input. A connection error ends the protocol with GOAWAY.
func (p *Protocol) Receive(input []byte) int {
	length, err := p.receiveMessage(input)
	if code, isFatal := err.(http2.ConnectionError); isFatal {
		p.appendGoAway(http2.ErrCode(code))
		p.hasFailed = true
		for len(p.streams) > 0 {
			p.removeStream(p.streams[0])
		}
	}
	return length
}

func (p *Protocol) receiveMessage(input []byte) (int, error) {
	if !p.hasReceivedPreface {
		if len(input) < len(http2.ClientPreface) {
			return 0, nil
		}
		if p.hasReceivedPreface = bytes.HasPrefix(input, []byte(http2.ClientPreface)); !p.hasReceivedPreface {
			return 0, http2.ConnectionError(http2.ErrCodeProtocol)
		}
		return len(http2.ClientPreface), nil
	}
	if p.isDiscardingHeaders && len(input) >= frameHeaderBytes {
		if header := parseFrameHeader(input); hasHeaderBlock(header) && header.Length <= maxFrameBytes {
			if length := frameHeaderBytes + int(header.Length); length <= len(input) {
				return length, p.chargeOverhead()
			}
			return 0, nil
		}
	}
	length, err := measureFrames(input)
	if err == errHeaderBlockTooLarge {
		header := parseFrameHeader(input)
		return frameHeaderBytes + int(header.Length), p.refuseHeaderBlock(header.StreamID)
	}
	if length == 0 {
		return 0, err
	}
	return length, p.receiveFrames(input[:length])
}

// parseFrameHeader decodes the first frameHeaderBytes of input.
func parseFrameHeader(input []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(input) >> 8, Type: http2.FrameType(input[3]), Flags: http2.Flags(input[4]),
		StreamID: binary.BigEndian.Uint32(input[5:]) & math.MaxInt32,
	}
}

func hasHeaderBlock(header http2.FrameHeader) bool {
	return header.Type == http2.FrameHeaders || header.Type == http2.FrameContinuation
}

// measureFrames returns the length of the first frame of input, with its CONTINUATION frames, or 0
// if it is incomplete.
func measureFrames(input []byte) (int, error) {
	length := 0
	for range maxHeaderFrameCount {
		if len(input) < length+frameHeaderBytes {
			return 0, nil
		}
		header := parseFrameHeader(input[length:])
		if header.Length > maxFrameBytes {
			return 0, http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		if (length > 0) != (header.Type == http2.FrameContinuation) {
			return 0, http2.ConnectionError(http2.ErrCodeProtocol)
		}
		if length += frameHeaderBytes + int(header.Length); length > maxHeaderBlockBytes {
			return 0, errHeaderBlockTooLarge
		}
		if len(input) < length {
			return 0, nil
		}
		if !hasHeaderBlock(header) || header.Flags.Has(http2.FlagHeadersEndHeaders) {
			return length, nil
		}
	}
	return 0, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
}

// receiveFrames handles one frame with its CONTINUATION frames. It returns only errors of the whole connection.
func (p *Protocol) receiveFrames(frames []byte) (err error) {
	if header := parseFrameHeader(frames); header.Type == http2.FrameHeaders {
		err = p.receiveHeaders(header, frames)
	} else {
		var frame http2.Frame
		if frame, err = http2.NewFramer(nil, bytes.NewReader(frames)).ReadFrame(); err == nil {
			err = p.handleFrame(frame)
		}
	}
	switch err := err.(type) {
	case nil, http2.ConnectionError:
		return err
	case http2.StreamError:
		p.resetStream(err.StreamID, err.Code)
		return p.chargeOverhead()
	default:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
}

func (p *Protocol) handleFrame(frame http2.Frame) error {
	header := frame.Header()
	p.hasReceivedSettings = p.hasReceivedSettings || header.Type == http2.FrameSettings
	needsOpenedStream := header.Type == http2.FrameData || header.Type == http2.FrameRSTStream || header.Type == http2.FrameWindowUpdate
	if !p.hasReceivedSettings || needsOpenedStream && header.StreamID > p.lastStreamID {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	switch frame := frame.(type) {
	case *http2.WindowUpdateFrame:
		return p.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			if err := frame.ForeachSetting(p.applySetting); err != nil {
				return err
			}
			p.appendFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			p.appendFrame(http2.FramePing, http2.FlagPingAck, 0, frame.Data[:])
		}
	case *http2.DataFrame:
		// Request bodies are discarded. Only the connection's window is restored.
		if header.Length > 0 {
			p.appendUint32Frame(http2.FrameWindowUpdate, 0, header.Length)
		}
		return p.continueRequest(header.StreamID, frame.StreamEnded())
	case *http2.RSTStreamFrame:
		if stream := p.findStream(header.StreamID); stream != nil {
			p.removeStream(stream)
		}
	case *http2.GoAwayFrame:
		p.Drain()
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return p.chargeOverhead()
}

// continueRequest handles DATA or trailers on the stream id. Those of a closed stream are discarded
// (RFC 9113, section 5.1).
func (p *Protocol) continueRequest(id uint32, endsRequest bool) error {
	if stream := p.findStream(id); stream != nil {
		if !stream.isRequestOpen {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeStreamClosed}
		}
		stream.isRequestOpen = !endsRequest
	}
	return p.chargeOverhead()
}

func (p *Protocol) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if p.sendWindow += int64(frame.Increment); p.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if stream := p.findStream(frame.StreamID); stream != nil {
		if stream.sendWindow += int64(frame.Increment); stream.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeFlowControl}
		}
	}
	if p.freeWindowUpdateCount > 0 {
		p.freeWindowUpdateCount--
		return nil
	}
	return p.chargeOverhead()
}

func (p *Protocol) applySetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil || setting.ID != http2.SettingInitialWindowSize {
		return err
	}
	for _, stream := range p.streams {
		if stream.sendWindow += int64(setting.Val) - p.initialStreamWindow; stream.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	}
	p.initialStreamWindow = int64(setting.Val)
	return p.chargeOverhead()
}

// chargeOverhead takes one token for a frame that does no useful work.
func (p *Protocol) chargeOverhead() error {
	now := p.connection.Now()
	if p.overheadBucketFullAt.Before(now) {
		p.overheadBucketFullAt = now
	}
	p.overheadBucketFullAt = p.overheadBucketFullAt.Add(overheadFrameInterval)
	if p.overheadBucketFullAt.Sub(now) > overheadFrameBurst*overheadFrameInterval {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	return nil
}
