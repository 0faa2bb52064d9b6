package server

import (
	"testing"

	"golang.org/x/net/http2"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestConnectionLimitKeepsAnUnacknowledgedHTTP2Response(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		body := createBody(1, 400_000) // It exceeds the client's receive window, and the server's socket accepts the rest.
		f := v.start(t, transport.Options{Handler: serveBody(body), MaxConnections: 4, MaxUnsentBytes: 1 << 20})
		download := f.dial()
		sendText(t, download, http2.ClientPreface)
		framer := http2.NewFramer(download, download)
		requireNoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
		requireNoError(t, framer.WriteWindowUpdate(0, 1<<20))
		requireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(rootRequestBlock), EndStream: true, EndHeaders: true}))
		f.waitForStats("a written response", func(s transport.Stats) bool { return s.Responses == 1 && s.ResponsesInFlight == 0 })
		for range 20 {
			f.dialTCP()
		}
		f.waitForStats("17 evictions", func(s transport.Stats) bool { return s.EvictedConnections == 17 })
		requireNoError(t, framer.WriteWindowUpdate(0, 1)) // A closed socket answers any input with a reset.
		for byteCount := 0; byteCount < len(body); {
			frame, err := framer.ReadFrame()
			if err != nil {
				t.Fatalf("expected %d bytes, got %d and error %v", len(body), byteCount, err)
			} else if data, isData := frame.(*http2.DataFrame); isData {
				byteCount += len(data.Data())
			}
		}
	}, tlsHTTP2)
}
