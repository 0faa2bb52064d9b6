package httpclient

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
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

// http2Connection is an HTTP/2 connection (RFC 9113) with one stream at a time, and one prefetch.
type http2Connection struct {
	writer        *bufio.Writer
	reader        countingReader
	framer        *http2.Framer
	encoder       *hpack.Encoder
	headerBlock   bytes.Buffer
	requestFields []hpack.HeaderField
	nextStreamID  uint32
	goingAway     bool
	hasTimedOut   bool
	// connectionCredit counts received bytes not yet returned by WINDOW_UPDATE.
	connectionCredit uint32
	prefetch         *prefetch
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

func newHTTP2(connection io.ReadWriter, host string, gzip bool) (*http2Connection, error) {
	h := &http2Connection{writer: bufio.NewWriterSize(connection, 1024), reader: countingReader{Reader: connection}, nextStreamID: 1}
	h.framer = http2.NewFramer(h.writer, &h.reader)
	h.framer.SetReuseFrames()
	h.framer.SetMaxReadFrameSize(defaultFrameSize)
	h.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	h.encoder = hpack.NewEncoder(&h.headerBlock)
	h.requestFields = append([]hpack.HeaderField{
		{Name: ":path"}, {Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "https"}, {Name: ":authority", Value: host},
	}, listRequestFields(gzip)...)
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
	h.requestFields[0].Value = target
	for _, field := range h.requestFields {
		h.encoder.WriteField(field)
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
		h.reader.byteCount = 0
		frame, err := h.framer.ReadFrame()
		if err != nil {
			isBetweenFrames := errors.Is(err, os.ErrDeadlineExceeded) && h.reader.byteCount == 0
			// A second timeout in a row closes the connection, which may be broken.
			reusable := isBetweenFrames && !h.hasTimedOut && h.cancelStream(current.id)
			h.hasTimedOut = true
			return reusable, err
		}
		if h.hasTimedOut = false; frame.Header().StreamID == current.id {
			current.hasEnded, err = h.handleStreamFrame(frame, &current)
		} else if h.prefetch != nil && frame.Header().StreamID == h.prefetch.id {
			h.prefetch.hasEnded, err = h.handleStreamFrame(frame, &h.prefetch.http2Stream)
		} else {
			err = h.handleConnectionFrame(frame, current.id)
		}
		if err != nil {
			return current.isRejected && h.cancelStream(current.id), err
		}
	}
	if response.ContentLength >= 0 && current.receivedBytes != response.ContentLength {
		return false, fmt.Errorf("body length: expected %d, got %d", response.ContentLength, current.receivedBytes)
	}
	return !h.goingAway, nil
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
	case *http2.DataFrame:
		if current.response.Status < http.StatusOK {
			return false, fmt.Errorf("DATA before HEADERS on stream %d", current.id)
		}
		current.receivedBytes += int64(len(frame.Data()))
		h.returnCredit(0, &h.connectionCredit, frame.Length, connectionWindowSize)
		h.returnCredit(current.id, &current.credit, frame.Length, streamWindowSize)
		err = current.sink.Consume(frame.Data())
		current.isRejected = err != nil
		return frame.StreamEnded(), err
	case *http2.RSTStreamFrame:
		return false, fmt.Errorf("server reset stream %d: %v", current.id, frame.ErrCode)
	}
	return false, nil
}

func (h *http2Connection) handleConnectionFrame(frame http2.Frame, streamID uint32) error {
	switch frame := frame.(type) {
	case *http2.DataFrame: // The remainder of a cancelled stream.
		h.returnCredit(0, &h.connectionCredit, frame.Length, connectionWindowSize)
	case *http2.SettingsFrame:
		if size, ok := frame.Value(http2.SettingHeaderTableSize); ok {
			h.encoder.SetMaxDynamicTableSizeLimit(size)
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

type countingReader struct {
	io.Reader
	byteCount int
}

func (r *countingReader) Read(destination []byte) (int, error) {
	byteCount, err := r.Reader.Read(destination)
	r.byteCount += byteCount
	return byteCount, err
}
