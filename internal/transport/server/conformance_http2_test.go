package server

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/segrelay/segrelay/internal/transport"
)

// http2Client sends and receives single frames.
type http2Client struct {
	*http2.Framer
	t          testing.TB
	connection net.Conn
}

// dialHTTP2 connects with the initial window size streamWindow and a large connection window.
func dialHTTP2(f *fixture, streamWindow uint32) *http2Client {
	connection := f.dial()
	c := &http2Client{Framer: http2.NewFramer(connection, connection), t: f.t, connection: connection}
	c.AllowIllegalWrites = true
	c.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	sendText(f.t, connection, http2.ClientPreface)
	requireNoError(f.t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow}))
	requireNoError(f.t, c.WriteWindowUpdate(0, 1<<30))
	requireNoError(f.t, c.WriteSettingsAck())
	return c
}

// encodeRequest returns the header block of a GET request. extra holds names and values in turn.
func encodeRequest(path string, extra ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields := append([]string{":method", "GET", ":scheme", "https", ":authority", "a", ":path", path}, extra...)
	for index := 0; index < len(fields); index += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[index], Value: fields[index+1]}) // A bytes.Buffer does not fail.
	}
	return block.Bytes()
}

func (c *http2Client) writeRequest(id uint32, path string, extra ...string) error {
	fragments := slices.Collect(slices.Chunk(encodeRequest(path, extra...), 16<<10))
	err := c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: fragments[0], EndStream: true, EndHeaders: len(fragments) == 1})
	for index := 1; index < len(fragments) && err == nil; index++ {
		err = c.WriteContinuation(id, index == len(fragments)-1, fragments[index])
	}
	return err
}

func (c *http2Client) sendRequest(id uint32, path string, extra ...string) {
	c.t.Helper()
	requireNoError(c.t, c.writeRequest(id, path, extra...))
}

// readUntil skips frames until one of type T arrives.
func readUntil[T http2.Frame](c *http2Client) T {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		requireNoError(c.t, err)
		if expected, ok := frame.(T); ok {
			return expected
		}
	}
}

// readData returns the next length bytes of DATA frames, and fails if a frame exceeds them.
func (c *http2Client) readData(length int) []byte {
	c.t.Helper()
	var data []byte
	for len(data) < length {
		data = append(data, readUntil[*http2.DataFrame](c).Data()...)
	}
	if len(data) > length {
		c.t.Fatalf("the window allows %d bytes, got %d", length, len(data))
	}
	return data
}

func TestHTTP2RespectsFlowControl(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		expected := createBody(1, 100_000)
		client := dialHTTP2(v.start(t, transport.Options{Handler: serveBody(expected)}), 1000)
		client.sendRequest(1, "/")
		actual := client.readData(1000)
		// A smaller initial size makes the window negative: -900 + 30,900 leaves 30,000.
		requireNoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 100}))
		requireNoError(t, client.WriteWindowUpdate(1, 30_900))
		actual = append(actual, client.readData(30_000)...)
		requireNoError(t, client.WriteWindowUpdate(1, 69_000))
		if actual = append(actual, client.readData(69_000)...); !bytes.Equal(actual, expected) {
			t.Error("the body differs")
		}
	}, tlsHTTP2)
}

func TestHTTP2StreamWithoutWindowIsReset(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		var observer countingObserver
		f := v.start(t, transport.Options{Handler: observer.observe(serveBody(createBody(1, 8000))), WriteTimeout: 200 * time.Millisecond})
		client := dialHTTP2(f, 0)
		client.sendRequest(1, "/")
		readUntil[*http2.RSTStreamFrame](client)
		f.waitForStats("an aborted response", func(s transport.Stats) bool { return observer.abortedCount.Load() == 1 && s.UnsentBytes == 0 })
	}, tlsHTTP2)
}

func TestHTTP2StreamErrorsLeaveConnectionUsable(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBodyAfter(make(chan struct{}), nil)})
		client := dialHTTP2(f, 1000)
		id := uint32(1)
		requireReset := func(path string, extra ...string) {
			t.Helper()
			client.sendRequest(id, path, extra...)
			if actual := readUntil[*http2.RSTStreamFrame](client).StreamID; actual != id {
				t.Fatalf("expected a reset of stream %d, got %d", id, actual)
			}
			id += 2
		}
		requireReset("")
		requireReset("/%zz")
		requireReset("/", "Upper", "case")
		requireReset("/", ":path", "/twice")
		for range transport.MaxConcurrentStreams {
			client.sendRequest(id, "/wait")
			id += 2
		}
		requireReset("/")
		requireNoError(t, client.WriteRSTStream(id-4, http2.ErrCodeCancel))
		f.waitForWaiters(transport.MaxConcurrentStreams - 1)

		block := encodeRequest("/")
		requireNoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block[:3], EndStream: true}))
		requireNoError(t, client.WriteContinuation(id, true, block[3:]))
		if status := readUntil[*http2.MetaHeadersFrame](client).PseudoValue("status"); status != "200" {
			t.Errorf("expected status 200, got %s", status)
		}
		requireNoError(t, client.WritePing(false, [8]byte{7}))
		if ping := readUntil[*http2.PingFrame](client); !ping.IsAck() || ping.Data[0] != 7 {
			t.Errorf("expected the acknowledgement of the PING, got %v", ping)
		}
	}, tlsHTTP2)
}

func TestHTTP2OversizedHeaderIsRefused(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody(nil)})
		half := strings.Repeat("a", 10_000)
		// Huffman coding shortens "a" and not "~".
		headers := [][]string{{"first", half, "second", half}, {"cookie", half + half}, {"cookie", strings.Repeat("~", 30_000)}}
		if v.engine == transport.EngineEpoll {
			headers = append(headers, []string{"cookie", strings.Repeat("a", 50_000)}, []string{"cookie", strings.Repeat("~", 200_000)})
		}
		for index, header := range headers {
			client := dialHTTP2(f, 1000)
			client.sendRequest(1, "/", header...)
			if status := readUntil[*http2.MetaHeadersFrame](client).PseudoValue("status"); status != "431" {
				t.Errorf("header %d: expected status 431, got %s", index, status)
			}
		}
	}, tlsHTTP2)
}

func TestHTTP2StreamOutlivesHeaderTimeoutAndAnOversizedHeader(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		const headerTimeout = 2 * time.Second
		event, body := make(chan struct{}), createBody(1, 3000)
		client := dialHTTP2(v.start(t, transport.Options{Handler: serveBodyAfter(event, body), HeaderTimeout: headerTimeout}), 1000)
		client.sendRequest(1, "/wait")
		length := map[transport.Engine]int{transport.EnginePortable: 30_000, transport.EngineEpoll: 200_000}[v.engine]
		client.sendRequest(3, "/", "cookie", strings.Repeat("~", length))
		for !readUntil[*http2.DataFrame](client).StreamEnded() {
		}
		time.Sleep(headerTimeout)
		close(event)
		actual := client.readData(1000)
		requireNoError(t, client.WriteWindowUpdate(1, 2000))
		if actual = append(actual, client.readData(2000)...); !bytes.Equal(actual, body) {
			t.Error("the body differs")
		}
	}, tlsHTTP2)
}

func TestHTTP2ConnectionErrors(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody(nil)})
		for name, test := range map[string]struct {
			frameType http2.FrameType
			flags     http2.Flags
			streamID  uint32
			payload   []byte
			expected  http2.ErrCode
		}{
			"even stream":         {http2.FrameHeaders, 5, 2, encodeRequest("/"), http2.ErrCodeProtocol},
			"invalid HPACK":       {http2.FrameHeaders, 5, 1, []byte{0xff, 0x7f}, http2.ErrCodeCompression},
			"stray CONTINUATION":  {http2.FrameContinuation, 4, 1, nil, http2.ErrCodeProtocol},
			"DATA on idle stream": {http2.FrameData, 0, 1, nil, http2.ErrCodeProtocol},
			"PUSH_PROMISE":        {http2.FramePushPromise, 4, 1, []byte{0, 0, 0, 2}, http2.ErrCodeProtocol},
			"window overflow":     {http2.FrameWindowUpdate, 0, 0, []byte{0x7f, 0xff, 0xff, 0xff}, http2.ErrCodeFlowControl},
			"short PING":          {http2.FramePing, 0, 0, []byte{1}, http2.ErrCodeFrameSize},
			"oversized frame":     {http2.FrameHeaders, 5, 1, make([]byte, 16<<10+1), http2.ErrCodeFrameSize},
		} {
			client := dialHTTP2(f, 1000)
			requireNoError(t, client.WriteRawFrame(test.frameType, test.flags, test.streamID, test.payload))
			if actual := readUntil[*http2.GoAwayFrame](client).ErrCode; actual != test.expected {
				t.Errorf("%s: expected %v, got %v", name, test.expected, actual)
			}
		}
	}, tlsHTTP2)
}

func TestHTTP2AcceptsTheRecommendedStreamCount(t *testing.T) {
	const recommendedStreamCount = 100 // RFC 9113, section 6.5.2.
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBodyAfter(make(chan struct{}), nil)})
		client := dialHTTP2(f, 1<<30)
		for index := range uint32(recommendedStreamCount) {
			client.sendRequest(2*index+1, "/wait")
		}
		f.waitForWaiters(recommendedStreamCount)
	}, tlsHTTP2)
}
