package httpclient

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestSecondConnectionResumesTheSession(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		_, address, client := startServer(t, true, func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.TLS.DidResume) })
		client.options.TLS.MaxVersion = version
		for _, expected := range []string{"false", "true"} {
			var sink bufferSink
			if _, err := client.Get(address, "/", Timeouts{time.Minute, time.Minute}, &sink); err != nil || sink.String() != expected {
				t.Errorf("%s: expected resumption %s, got %q, error %v", tls.VersionName(version), expected, sink.String(), err)
			}
			client.Close()
		}
	}
}

// corruptingListener flips one bit in every write that is larger than a handshake's.
type corruptingListener struct{ net.Listener }

type corruptingConn struct{ net.Conn }

func (l corruptingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return corruptingConn{connection}, err
}

func (c corruptingConn) Write(data []byte) (int, error) {
	if data = bytes.Clone(data); len(data) > 8000 {
		data[4000] ^= 1
	}
	return c.Conn.Write(data)
}

func TestCorruptRecordFailsTheRequest(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.Write(make([]byte, 1<<20)) }))
	server.Listener = corruptingListener{server.Listener}
	server.StartTLS()
	defer server.Close()
	client := New(t.Context(), Options{TLS: &tls.Config{InsecureSkipVerify: true}})
	defer client.Close()
	_, err := client.Get(Server{Host: server.Listener.Addr().String(), TLS: true}, "/", Timeouts{time.Minute, time.Minute}, &bufferSink{})
	if err == nil || !strings.Contains(err.Error(), "authentication failed") {
		t.Errorf("expected an authentication failure, got %v", err)
	}
}

// FuzzDataFrame checks that frameReader accepts the same DATA frames as http2.Framer, with the same payload.
func FuzzDataFrame(f *testing.F) {
	f.Add([]byte("hello"), uint16(5), uint8(0), uint8(1))
	f.Add([]byte("\x02hello\x00\x00"), uint16(8), uint8(http2.FlagDataPadded), uint8(2))
	f.Add([]byte("\x09hello"), uint16(6), uint8(http2.FlagDataPadded), uint8(200))
	f.Add([]byte("hello"), uint16(6), uint8(0), uint8(0))
	f.Fuzz(func(t *testing.T, payload []byte, length uint16, flags, chunkSize uint8) {
		input := append([]byte{0, byte(length >> 8), byte(length), byte(http2.FrameData), flags, 0, 0, 0, 1}, payload...)
		reader := frameReader{stream: &scriptedStream{io.Discard, input, int(chunkSize) + 1}}
		var actual []byte
		header, err := reader.readHeader()
		if err == nil {
			err = reader.readData(header, func(chunk []byte) { actual = append(actual, chunk...) })
		}
		framer := http2.NewFramer(io.Discard, bytes.NewReader(input))
		framer.SetMaxReadFrameSize(defaultFrameSize)
		expected, expectedErr := framer.ReadFrame()
		if (err == nil) != (expectedErr == nil) || err == nil && !bytes.Equal(actual, expected.(*http2.DataFrame).Data()) {
			t.Fatalf("expected %v, error %v; got %q, error %v", expected, expectedErr, actual, err)
		}
	})
}

func TestOnlyStatelessHeadersAreSharedBetweenConnections(t *testing.T) {
	var headers HeaderCache
	for _, tableSize := range []uint32{0, headerTableSize} {
		for _, expected := range []string{"a", "a", "bb"} {
			var input, block bytes.Buffer
			framer, encoder := http2.NewFramer(&input, nil), hpack.NewEncoder(&block)
			// With a table, the second response has the same block on every connection, with another meaning.
			for _, streamID := range []uint32{1, 3} {
				block.Reset()
				encoder.SetMaxDynamicTableSize(tableSize)
				encoder.WriteField(hpack.HeaderField{Name: ":status", Value: "200"})
				encoder.WriteField(hpack.HeaderField{Name: "content-length", Value: fmt.Sprint(len(expected))})
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true})
				framer.WriteData(streamID, true, []byte(expected))
			}
			connection, _ := newHTTP2(&scriptedStream{io.Discard, input.Bytes(), input.Len()}, "host", Options{Headers: &headers})
			for range 2 {
				var sink bufferSink
				var response Response
				if _, err := connection.roundTrip("/", &response, &sink); err != nil || sink.String() != expected {
					t.Errorf("table size %d: expected %q, got %q, error %v", tableSize, expected, sink.String(), err)
				}
			}
		}
	}
	if len(headers.responses) != 2 {
		t.Errorf("expected 2 cached headers, got %v", headers.responses)
	}
}
