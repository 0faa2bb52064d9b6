package transport

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderBytes = 9
	// maxFrameBytes and initialWindowBytes are the protocol's defaults (RFC 9113, section 6.5.2).
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 65535
	// maxHeaderFrameCount bounds a HEADERS frame and its CONTINUATION frames.
	maxHeaderFrameCount = 8
	framesPerTurn       = 32

	// Frames that neither start a request nor acknowledge data are limited by a token bucket. This
	// ends floods of PING, SETTINGS, PRIORITY, RST_STREAM, empty frames and tiny window updates.
	overheadFrameBurst    = 500
	overheadFrameInterval = 10 * time.Millisecond
	// acknowledgedBytesPerFrame is how much data entitles a client to one free WINDOW_UPDATE.
	acknowledgedBytesPerFrame = 256
)

// http2Protocol serves HTTP/2. This file receives; epoll_http2_send_linux.go sends. x/net's Framer
// parses and validates each frame once it is completely buffered.
type http2Protocol struct {
	connection  *connection
	framer      *http2.Framer
	frameReader bytes.Reader

	streams      []*http2Stream
	lastStreamID uint32
	// sendWindow is the connection's flow-control window, and initialStreamWindow a new stream's.
	sendWindow          int64
	initialStreamWindow int64

	hasSentSettings     bool
	hasReceivedPreface  bool
	hasReceivedSettings bool
	// isLastStreamKnown is set when GOAWAY is due; hasSentGoAway when it is queued.
	isLastStreamKnown bool
	hasSentGoAway     bool

	// overheadPaidAt is the time at which the token bucket will be full again.
	overheadPaidAt        time.Time
	freeWindowUpdateCount int
}

type http2Stream struct {
	exchange
	id            uint32
	sendWindow    int64
	isRequestOpen bool
}

func newHTTP2Protocol(c *connection) *http2Protocol {
	p := &http2Protocol{connection: c, sendWindow: initialWindowBytes, initialStreamWindow: initialWindowBytes}
	p.framer = http2.NewFramer(io.Discard, &p.frameReader)
	p.framer.SetMaxReadFrameSize(maxFrameBytes)
	p.framer.MaxHeaderListSize = maxHeaderBytes
	p.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	return p
}

func (p *http2Protocol) advance() error {
	c := p.connection
	c.loop.recordBuffer = c.loop.recordBuffer[:0]
	if !p.hasSentSettings {
		p.hasSentSettings = true
		p.appendSettings()
	}
	receiveError := p.receiveFrames()
	if receiveError != errWouldBlock && receiveError != errTurnEnded {
		return p.closeAfterError(receiveError)
	}
	if err := p.sendResponses(); err != nil {
		return err
	}
	if p.hasSentGoAway && len(p.streams) == 0 {
		return c.startClosing()
	}
	return receiveError
}

// closeAfterError ends the connection, with GOAWAY if err is a protocol error.
func (p *http2Protocol) closeAfterError(err error) error {
	var code http2.ConnectionError
	if errors.As(err, &code) {
		p.appendGoAway(http2.ErrCode(code))
	} else if err != io.EOF {
		return err
	}
	if err := p.queueRecord(); err != nil {
		return err
	}
	return p.connection.startClosing()
}

// receiveFrames handles frames until an error, errWouldBlock and errTurnEnded included, occurs.
func (p *http2Protocol) receiveFrames() error {
	c := p.connection
	for !p.hasReceivedPreface {
		if len(c.input) >= len(http2.ClientPreface) {
			if c.input, p.hasReceivedPreface = bytes.CutPrefix(c.input, []byte(http2.ClientPreface)); !p.hasReceivedPreface {
				return http2.ConnectionError(http2.ErrCodeProtocol)
			}
		} else if err := c.readInput(); err != nil {
			return err
		}
	}
	for range framesPerTurn {
		length, err := measureFrames(c.input)
		if err == nil && length == 0 {
			err = c.readInput()
		} else if err == nil {
			p.frameReader.Reset(c.input[:length])
			c.input = c.input[length:]
			err = p.receiveFrame()
			p.frameReader.Reset(nil)
		}
		if err != nil {
			return err
		}
	}
	return errTurnEnded
}

// measureFrames returns the length of the first frame of input, with its CONTINUATION frames, or 0
// if it is incomplete.
func measureFrames(input []byte) (int, error) {
	length := 0
	for range maxHeaderFrameCount {
		if len(input) < length+frameHeaderBytes {
			return 0, nil
		}
		header := input[length:]
		payloadLength := int(header[0])<<16 | int(header[1])<<8 | int(header[2])
		frameType, flags := http2.FrameType(header[3]), http2.Flags(header[4])
		if payloadLength > maxFrameBytes {
			return 0, http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		if (length > 0) != (frameType == http2.FrameContinuation) {
			return 0, http2.ConnectionError(http2.ErrCodeProtocol)
		}
		if length += frameHeaderBytes + payloadLength; length > 2*maxHeaderBytes {
			break
		}
		if len(input) < length {
			return 0, nil
		}
		if frameType != http2.FrameHeaders && frameType != http2.FrameContinuation || flags.Has(http2.FlagHeadersEndHeaders) {
			return length, nil
		}
	}
	return 0, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
}

// receiveFrame handles the frame in frameReader. It returns only errors of the whole connection.
func (p *http2Protocol) receiveFrame() error {
	header, err := p.framer.ReadFrameHeader()
	var frame http2.Frame
	if err == nil {
		frame, err = p.framer.ReadFrameForHeader(header)
	}
	if err == nil {
		err = p.handleFrame(frame)
	}
	switch err := err.(type) {
	case nil, http2.ConnectionError:
		return err
	case http2.StreamError:
		if header.Type == http2.FrameHeaders {
			if p.frameReader.Len() > 0 || header.StreamID%2 == 0 { // The HPACK state is lost.
				return http2.ConnectionError(http2.ErrCodeProtocol)
			}
			p.lastStreamID = max(p.lastStreamID, header.StreamID)
		}
		p.resetStream(err.StreamID, err.Code)
		return p.chargeOverhead()
	default:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
}

func (p *http2Protocol) handleFrame(frame http2.Frame) error {
	header := frame.Header()
	p.hasReceivedSettings = p.hasReceivedSettings || header.Type == http2.FrameSettings
	needsOpenedStream := header.Type == http2.FrameData || header.Type == http2.FrameRSTStream || header.Type == http2.FrameWindowUpdate
	if !p.hasReceivedSettings || needsOpenedStream && header.StreamID > p.lastStreamID {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return p.handleHeaders(frame)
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
		p.isLastStreamKnown = true
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return p.chargeOverhead()
}

// continueRequest handles DATA or trailers on the stream id. Those of a closed stream are discarded
// (RFC 9113, section 5.1).
func (p *http2Protocol) continueRequest(id uint32, endsRequest bool) error {
	if stream := p.findStream(id); stream != nil {
		if !stream.isRequestOpen {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeStreamClosed}
		}
		stream.isRequestOpen = !endsRequest
	}
	return p.chargeOverhead()
}

func (p *http2Protocol) handleHeaders(frame *http2.MetaHeadersFrame) error {
	c, id := p.connection, frame.StreamID
	if id%2 == 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if id <= p.lastStreamID { // Only trailers may follow on a stream that was opened or skipped.
		if !frame.StreamEnded() || len(frame.PseudoFields()) > 0 {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		return p.continueRequest(id, frame.StreamEnded())
	}
	p.lastStreamID = id
	if p.hasSentGoAway || len(p.streams) >= maxConcurrentStreams {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	stream := &http2Stream{id: id, sendWindow: p.initialStreamWindow, isRequestOpen: !frame.StreamEnded()}
	stream.connection = c
	if !frame.Truncated && !parseHTTP2Request(frame, &stream.request) {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	p.streams = append(p.streams, stream)
	c.markActive()
	if frame.Truncated {
		stream.startResponse(Result{Response: newErrorResponse(http.StatusRequestHeaderFieldsTooLarge)})
		return p.chargeOverhead()
	}
	stream.request.ReceivedAt = c.getArrivalTime()
	if c.loop.callHandler(&stream.exchange) != nil {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeInternal}
	}
	return nil
}

// parseHTTP2Request fills request and reports whether it is well-formed (RFC 9113, section 8.3.1).
func parseHTTP2Request(frame *http2.MetaHeadersFrame, request *Request) bool {
	var scheme, path, host string
	var seenFields fieldSet
	for _, field := range frame.Fields {
		switch field.Name {
		case ":method":
			request.Method = field.Value
		case ":scheme":
			scheme = field.Value
		case ":path":
			path = field.Value
		case ":authority":
			host = field.Value
		case "host":
			if host == "" {
				host = field.Value
			}
		case "te":
			if field.Value != "trailers" {
				return false
			}
		case ":status", ":protocol", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return false
		default:
			request.setField(field.Name, field.Value, &seenFields)
		}
	}
	isValid := httpguts.ValidHeaderFieldName(request.Method) && (scheme == "https" || scheme == "http") &&
		httpguts.ValidHostHeader(host) && request.setTarget(path) && request.Host == ""
	request.Host = host
	return isValid
}

func (p *http2Protocol) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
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

func (p *http2Protocol) applySetting(setting http2.Setting) error {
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
func (p *http2Protocol) chargeOverhead() error {
	now := p.connection.loop.now
	if p.overheadPaidAt.Before(now) {
		p.overheadPaidAt = now
	}
	p.overheadPaidAt = p.overheadPaidAt.Add(overheadFrameInterval)
	if p.overheadPaidAt.Sub(now) > overheadFrameBurst*overheadFrameInterval {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	return nil
}

func (p *http2Protocol) findStream(id uint32) *http2Stream {
	for _, stream := range p.streams {
		if stream.id == id {
			return stream
		}
	}
	return nil
}

func (p *http2Protocol) removeStream(stream *http2Stream) {
	stream.finish()
	p.streams = slices.DeleteFunc(p.streams, func(other *http2Stream) bool { return other == stream })
	if len(p.streams) == 0 {
		p.connection.markIdle(p.connection.loop.options.IdleTimeout)
	}
}

// isExpired schedules a turn, in which sendResponses resets the overdue streams.
func (p *http2Protocol) isExpired() bool {
	if slices.ContainsFunc(p.streams, (*http2Stream).isOverdue) {
		p.connection.scheduleTurn()
	}
	return false
}

func (p *http2Protocol) release() {
	for _, stream := range p.streams {
		stream.finish()
	}
	p.streams = nil
}
