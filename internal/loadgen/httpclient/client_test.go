package httpclient

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"
)

type bufferSink struct{ bytes.Buffer }

func (s *bufferSink) Begin(int64) { s.Reset() }

func (s *bufferSink) Consume(chunk []byte) error {
	s.Write(chunk)
	return nil
}

// scriptedStream returns its input in chunks of at most chunkSize bytes.
type scriptedStream struct {
	io.Writer
	input     []byte
	chunkSize int
}

func (s *scriptedStream) peek() ([]byte, error) {
	if len(s.input) == 0 {
		return nil, io.EOF
	}
	return s.input[:min(len(s.input), s.chunkSize)], nil
}

func (s *scriptedStream) discard(byteCount int) { s.input = s.input[byteCount:] }

func parseResponse(input string, chunkSize int) (Response, string, error) {
	var sink bufferSink
	response := Response{ContentLength: -1}
	_, err := newHTTP1(&scriptedStream{io.Discard, []byte(input), chunkSize}, "host", false).roundTrip("/", &response, &sink)
	return response, sink.String(), err
}

var completeResponses = []string{
	"HTTP/1.1 200 OK\r\ncontent-LENGTH:  5\r\n\r\nhello",
	"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2;x=y\r\nhe\r\n3\r\nllo\r\n0\r\nTrailer: a\r\n\r\n",
	"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello",
}

func TestNoPrefixOfAResponseIsComplete(t *testing.T) {
	for _, input := range completeResponses {
		if response, body, err := parseResponse(input, 3); err != nil || response.Status != 200 || body != "hello" {
			t.Errorf("%q: got status %d, body %q, error %v", input, response.Status, body, err)
		}
		for length := range len(input) {
			if _, _, err := parseResponse(input[:length], 3); err == nil {
				t.Errorf("%q: expected an error", input[:length])
			}
		}
	}
}

// FuzzHTTP1Response checks that chunk boundaries never matter, and that a body
// that net/http also accepts is the same.
func FuzzHTTP1Response(f *testing.F) {
	for _, input := range append(completeResponses, "HTTP/1.0 200 OK\n\nhello", "HTTP/1.1 503 x\r\nRetry-After: 3\r\nContent-Length: 0\r\n\r\n") {
		f.Add(input, uint8(1))
	}
	f.Fuzz(func(t *testing.T, input string, chunkSize uint8) {
		if len(input) > maxLineLength {
			return
		}
		response, body, err := parseResponse(input, len(input)+1)
		if _, splitBody, splitErr := parseResponse(input, int(chunkSize)+1); splitBody != body || (splitErr == nil) != (err == nil) {
			t.Fatalf("whole: %q, %v; split: %q, %v", body, err, splitBody, splitErr)
		}
		reference, referenceErr := http.ReadResponse(bufio.NewReader(strings.NewReader(input)), nil)
		isFolded := strings.Contains(input, "\n ") || strings.Contains(input, "\n\t")
		if err != nil || referenceErr != nil || response.Status != 200 || reference.StatusCode != 200 || reference.ProtoMinor != 1 || isFolded {
			return
		}
		if expected, err := io.ReadAll(reference.Body); err == nil && string(expected) != body {
			t.Fatalf("expected %q, got %q", expected, body)
		}
	})
}

func startServer(t *testing.T, http2 bool, handler http.HandlerFunc) (*httptest.Server, Server, *Client) {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = http2
	server.StartTLS()
	t.Cleanup(server.Close)
	client := New(t.Context(), Options{HTTP2: http2, TLS: &tls.Config{InsecureSkipVerify: true}})
	t.Cleanup(client.Close)
	return server, Server{Host: server.Listener.Addr().String(), TLS: true}, client
}

func TestBodiesBeyondTheFlowControlWindowsArriveAcrossAClosedConnection(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456789"), 2<<20)
	for _, http2 := range []bool{false, true} {
		server, address, client := startServer(t, http2, func(writer http.ResponseWriter, _ *http.Request) { writer.Write(expected) })
		for range 2 {
			var sink bufferSink
			if _, err := client.Get(address, "/", Timeouts{10 * time.Second, time.Minute}, &sink); err != nil || !bytes.Equal(sink.Bytes(), expected) {
				t.Fatalf("HTTP/2 %v: got %d of %d bytes, error %v", http2, sink.Len(), len(expected), err)
			}
			server.CloseClientConnections()
		}
	}
}

func TestTrickleExceedsTheTotalTimeout(t *testing.T) {
	_, address, client := startServer(t, true, func(writer http.ResponseWriter, request *http.Request) {
		for request.Context().Err() == nil {
			writer.Write([]byte("x"))
			writer.(http.Flusher).Flush()
			time.Sleep(time.Millisecond)
		}
	})
	if _, err := client.Get(address, "/", Timeouts{time.Minute, 200 * time.Millisecond}, &bufferSink{}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("expected a timeout, got %v", err)
	}
}
