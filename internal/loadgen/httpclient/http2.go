package httpclient

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The flow-control windows are Chromium's, and the frame size is the default
// of 16 kB, so that a server does the work that a browser causes.
const (
	streamWindowSize     = 6 << 20
	connectionWindowSize = 15 << 20
	defaultWindowSize    = 65535
	defaultFrameSize     = 16 << 10
	headerTableSize      = 4096
)

// http2Connection is an HTTP/2 connection (RFC 9113) with one stream at a time, and its prefetches.
type http2Connection struct {
	writer        *bufio.Writer
	reader        frameReader
	headers       *HeaderCache
	framer        *http2.Framer
	encoder       *hpack.Encoder
	headerBlock   bytes.Buffer
	requestFields []hpack.HeaderField
	// indexedFields is the encoding of requestFields once the encoder's table holds them all.
	indexedFields []byte
	nextStreamID  uint32
	goingAway     bool
	hasTimedOut   bool
	// connectionCredit counts received bytes not yet returned by WINDOW_UPDATE.
	connectionCredit uint32
	// prefetches has the stream ID 0 in each unused element.
	prefetches [maxPrefetchCount]prefetch
}

// http2Stream is the state of one response.
type http2Stream struct {
	id            uint32
	response      *Response
	sink          Sink
	receivedBytes int64
	credit        uint32
	// isRejected is set when sink has returned an error.
	isRejected bool
	hasEnded   bool
}

func newHTTP2(connection stream, host string, options Options) (*http2Connection, error) {
	h := &http2Connection{writer: bufio.NewWriterSize(connection, 1024), reader: frameReader{stream: connection}, headers: options.Headers, nextStreamID: 1}
	h.framer = http2.NewFramer(h.writer, &h.reader)
	h.framer.SetMaxReadFrameSize(defaultFrameSize)
	h.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	h.encoder = hpack.NewEncoder(&h.headerBlock)
	h.requestFields = append([]hpack.HeaderField{
		{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "https"}, {Name: ":authority", Value: host},
	}, listRequestFields(options.Gzip)...)
	// bufio.Writer retains the first write error, so only Flush is checked in this file.
	h.writer.WriteString(http2.ClientPreface)
	h.framer.WriteSettings(
		http2.Setting{ID: http2.SettingEnablePush, Val: 0},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowSize})
	h.framer.WriteWindowUpdate(0, connectionWindowSize-defaultWindowSize)
	return h, h.writer.Flush()
}

// sendRequest leaves the request in h.writer.
func (h *http2Connection) sendRequest(target string, response *Response, sink Sink) http2Stream {
	current := http2Stream{id: h.nextStreamID, response: response, sink: sink}
	h.nextStreamID += 2
	h.headerBlock.Reset()
	// As in Chromium, the path does not enter the table, so it evicts no other field.
	h.encoder.WriteField(hpack.HeaderField{Name: ":path", Value: target, Sensitive: true})
	if pathSize := h.headerBlock.Len(); h.indexedFields == nil {
		for _, field := range h.requestFields {
			h.encoder.WriteField(field)
		}
		if encoded := h.headerBlock.Bytes()[pathSize:]; len(encoded) == len(h.requestFields) {
			h.indexedFields = bytes.Clone(encoded)
		}
	} else {
		h.headerBlock.Write(h.indexedFields)
	}
	h.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: current.id, BlockFragment: h.headerBlock.Bytes(), EndStream: true, EndHeaders: true,
	})
	return current
}

func (h *http2Connection) roundTrip(target string, response *Response, sink Sink) (bool, error) {
	current, err := h.startStream(target, response, sink)
	if err != nil {
		return false, err
	}
	for !current.hasEnded {
		if err := h.writer.Flush(); err != nil {
			return false, err
		}
		if _, err := h.reader.peek(); err != nil {
			// A second timeout in a row closes the connection, which may be broken.
			reusable := errors.Is(err, os.ErrDeadlineExceeded) && !h.hasTimedOut && h.cancelStream(current.id)
			h.hasTimedOut = true
			for index := range h.prefetches { // Their responses could be older than that of the next request.
				h.cancelPrefetch(&h.prefetches[index])
			}
			return reusable, err
		}
		h.hasTimedOut = false
		if err := h.readFrame(&current); err != nil {
			return current.isRejected && h.cancelStream(current.id), err
		}
	}
	if response.ContentLength >= 0 && current.receivedBytes != response.ContentLength {
		return false, fmt.Errorf("body length: expected %d, got %d", response.ContentLength, current.receivedBytes)
	}
	return !h.goingAway, nil
}

// readFrame reads one frame of current, of the prefetch, of a cancelled stream or of the connection.
func (h *http2Connection) readFrame(current *http2Stream) error {
	header, err := h.reader.readHeader()
	if err != nil {
		return err
	}
	receiver := h.findStream(header.StreamID, current)
	if header.Type == http2.FrameData {
		return h.readData(header, receiver)
	}
	block, err := h.reader.peekStatelessBlock(header)
	if err != nil {
		return err
	}
	var cacheKey string
	if block != nil && receiver != nil && receiver.response.Status == 0 {
		if cached, exists := h.headers.findResponse(block); exists {
			h.reader.discard(len(block))
			*receiver.response, receiver.sink = cached, cached.beginBody(receiver.sink)
			return nil
		}
		cacheKey = string(block)
	}
	h.reader.unreadHeader()
	frame, err := h.framer.ReadFrame()
	if err != nil {
		return err
	}
	if receiver == nil {
		return h.handleConnectionFrame(frame, current.id)
	}
	receiver.hasEnded, err = h.handleStreamFrame(frame, receiver)
	if err == nil && cacheKey != "" && receiver.response.Status == http.StatusOK {
		h.headers.addResponse(cacheKey, *receiver.response)
	}
	return err
}

// readData passes the payload of a DATA frame to receiver, which is nil for a cancelled stream.
func (h *http2Connection) readData(header http2.FrameHeader, receiver *http2Stream) error {
	h.returnCredit(0, &h.connectionCredit, header.Length, connectionWindowSize)
	if receiver == nil {
		return h.reader.readData(header, func([]byte) {})
	}
	if receiver.response.Status < http.StatusOK {
		return fmt.Errorf("DATA before HEADERS on stream %d", receiver.id)
	}
	h.returnCredit(receiver.id, &receiver.credit, header.Length, streamWindowSize)
	var sinkError error
	err := h.reader.readData(header, func(chunk []byte) {
		if receiver.receivedBytes += int64(len(chunk)); sinkError == nil {
			sinkError = receiver.sink.Consume(chunk)
		}
	})
	if err != nil {
		return err
	}
	receiver.hasEnded, receiver.isRejected = header.Flags.Has(http2.FlagDataEndStream), sinkError != nil
	return sinkError
}

// cancelStream resets a stream, as a browser does for an aborted request, and reports whether the connection is reusable.
func (h *http2Connection) cancelStream(streamID uint32) bool {
	h.framer.WriteRSTStream(streamID, http2.ErrCodeCancel)
	return h.writer.Flush() == nil && !h.goingAway
}

func (h *http2Connection) handleStreamFrame(frame http2.Frame, current *http2Stream) (ended bool, err error) {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if current.response.Status >= http.StatusOK {
			return frame.StreamEnded(), nil
		}
		if current.response.Status, err = strconv.Atoi(frame.PseudoValue("status")); err != nil {
			return false, fmt.Errorf("invalid :status %q", frame.PseudoValue("status"))
		}
		for _, field := range frame.RegularFields() {
			if err := current.response.setField([]byte(field.Name), []byte(field.Value)); err != nil {
				return false, err
			}
		}
		if current.response.Status >= http.StatusOK {
			current.sink = current.response.beginBody(current.sink)
		}
		return frame.StreamEnded(), nil
	case *http2.RSTStreamFrame:
		return false, fmt.Errorf("server reset stream %d: %v", current.id, frame.ErrCode)
	}
	return false, nil
}

func (h *http2Connection) handleConnectionFrame(frame http2.Frame, streamID uint32) error {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if size, ok := frame.Value(http2.SettingHeaderTableSize); ok {
			h.encoder.SetMaxDynamicTableSizeLimit(size)
			h.indexedFields = nil
		}
		if !frame.IsAck() {
			h.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			h.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		h.goingAway = true
		if frame.LastStreamID < streamID {
			return fmt.Errorf("server sent GOAWAY before stream %d: %v", streamID, frame.ErrCode)
		}
	}
	return nil
}

// returnCredit adds byteCount to credit and sends it once half of windowSize is used.
func (h *http2Connection) returnCredit(streamID uint32, credit *uint32, byteCount, windowSize uint32) {
	if *credit += byteCount; *credit >= windowSize/2 {
		h.framer.WriteWindowUpdate(streamID, *credit)
		*credit = 0
	}
}
