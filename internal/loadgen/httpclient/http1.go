package httpclient

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
)

const maxLineLength = 16 << 10

// http1 is an HTTP/1.1 connection (RFC 9112).
type http1 struct {
	stream stream
	// requestSuffix is everything after the request target.
	requestSuffix string
	// scratch holds the request, and then each line of the response.
	scratch []byte
}

func newHTTP1(connection stream, host string, gzip bool) *http1 {
	suffix := " HTTP/1.1\r\nHost: " + host + "\r\n"
	for _, field := range listRequestFields(gzip) {
		suffix += http.CanonicalHeaderKey(field.Name) + ": " + field.Value + "\r\n"
	}
	return &http1{stream: connection, requestSuffix: suffix + "\r\n"}
}

func (h *http1) roundTrip(target string, response *Response, sink Sink) (bool, error) {
	h.scratch = append(append(append(h.scratch[:0], "GET "...), target...), h.requestSuffix...)
	if _, err := h.stream.Write(h.scratch); err != nil {
		return false, err
	}
	var reusable, chunked bool
	for response.Status < http.StatusOK {
		var err error
		if reusable, chunked, err = h.readHead(response); err != nil {
			return false, err
		}
	}
	if chunked {
		response.ContentLength = -1
	}
	sink = response.beginBody(sink)
	switch {
	case response.Status == http.StatusNoContent || response.Status == http.StatusNotModified:
		return reusable, nil
	case chunked:
		err := h.readChunkedBody(sink)
		return reusable && err == nil, err
	case response.ContentLength >= 0:
		err := h.readBody(response.ContentLength, sink)
		return reusable && err == nil, err
	}
	// The end of the connection delimits the body.
	if err := h.readBody(math.MaxInt64, sink); !errors.Is(err, io.ErrUnexpectedEOF) {
		return false, err
	}
	return false, nil
}

func (h *http1) readHead(response *Response) (reusable, chunked bool, err error) {
	line, err := h.readLine()
	if err != nil {
		return false, false, err
	}
	if len(line) < len("HTTP/1.1 200") || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return false, false, fmt.Errorf("invalid status line %.40q", line)
	}
	if response.Status, err = strconv.Atoi(string(line[9:12])); err != nil {
		return false, false, fmt.Errorf("invalid status line %.40q", line)
	}
	reusable = line[7] == '1'
	for {
		if line, err = h.readLine(); err != nil || len(line) == 0 {
			return reusable, chunked, err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		for index, character := range name {
			if 'A' <= character && character <= 'Z' {
				name[index] += 'a' - 'A'
			}
		}
		value = bytes.TrimSpace(value)
		switch string(name) {
		case "connection":
			reusable = reusable && !bytes.EqualFold(value, []byte("close"))
		case "transfer-encoding":
			chunked = bytes.EqualFold(value, []byte("chunked"))
		default:
			if err := response.setField(name, value); err != nil {
				return false, false, err
			}
		}
	}
}

// readLine returns the next line without its terminator, valid until the next call.
func (h *http1) readLine() ([]byte, error) {
	h.scratch = h.scratch[:0]
	for len(h.scratch) <= maxLineLength {
		chunk, err := h.stream.peek()
		if err != nil {
			return nil, err
		}
		part, rest, complete := bytes.Cut(chunk, []byte("\n"))
		h.scratch = append(h.scratch, part...)
		h.stream.discard(len(chunk) - len(rest))
		if complete {
			return bytes.TrimSuffix(h.scratch, []byte("\r")), nil
		}
	}
	return nil, fmt.Errorf("response line exceeds %d bytes", maxLineLength)
}

func (h *http1) readBody(remaining int64, sink Sink) error {
	for remaining > 0 {
		chunk, err := h.stream.peek()
		if err == io.EOF {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		chunk = chunk[:min(int64(len(chunk)), remaining)]
		if err := sink.Consume(chunk); err != nil {
			return err
		}
		h.stream.discard(len(chunk))
		remaining -= int64(len(chunk))
	}
	return nil
}

func (h *http1) readChunkedBody(sink Sink) error {
	for {
		line, err := h.readLine()
		if err != nil {
			return err
		}
		sizeText, _, _ := bytes.Cut(line, []byte(";"))
		size, err := strconv.ParseUint(string(bytes.TrimSpace(sizeText)), 16, 63)
		if err != nil {
			return fmt.Errorf("invalid chunk size %.40q", line)
		}
		if err := h.readBody(int64(size), sink); err != nil {
			return err
		}
		// An empty line ends each chunk. Trailer fields may precede the last one.
		for line, err = h.readLine(); err == nil && len(line) > 0; line, err = h.readLine() {
			if size > 0 {
				return fmt.Errorf("chunk exceeds its declared size %d", size)
			}
		}
		if err != nil || size == 0 {
			return err
		}
	}
}
