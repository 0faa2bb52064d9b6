package server

import (
	"net/http"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/segrelay/segrelay/internal/transport"
)

// net/http resizes its encoder's table on one goroutine while another encodes, so an entry in that table can crash the process.
func TestPortableEngineIndexesNoResponseHeader(t *testing.T) {
	f := variant{transport.EnginePortable, tlsHTTP2}.start(t, transport.Options{Handler: serveBody(createBody(1, 10))})
	connection := f.dial()
	sendText(t, connection, http2.ClientPreface)
	framer := http2.NewFramer(connection, connection)
	requireNoError(t, framer.WriteSettings())
	for streamID := uint32(1); streamID <= 3; streamID += 2 {
		requireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte(rootRequestBlock), EndStream: true, EndHeaders: true}))
		var headers *http2.HeadersFrame
		for headers == nil {
			frame, err := framer.ReadFrame()
			requireNoError(t, err)
			headers, _ = frame.(*http2.HeadersFrame)
		}
		// A new decoder fails at a reference to an entry of the previous response.
		if fields, err := hpack.NewDecoder(4096, nil).DecodeFull(headers.HeaderBlockFragment()); err != nil || fields[0].Value != "200" {
			t.Fatalf("stream %d: expected status %d without dynamic table references, got %v and error %v", streamID, http.StatusOK, fields, err)
		}
	}
}

// rootRequestBlock is HPACK for GET https://a/.
const rootRequestBlock = "\x82\x87\x84\x01\x01a"
