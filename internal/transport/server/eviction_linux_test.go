package server

import (
	"bufio"
	"io"
	"net/http"
	"testing"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestConnectionLimitKeepsAnUnacknowledgedResponse(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		body := createBody(1, 400_000) // It exceeds the client's receive window, and the server's socket accepts the rest.
		f := v.start(t, transport.Options{Handler: serveBody(body), MaxConnections: 4, MaxUnsentBytes: 1 << 20})
		download := f.dial()
		sendText(t, download, minimalRequest)
		f.waitForStats("a written response", func(s transport.Stats) bool { return s.Responses == 1 && s.ResponsesInFlight == 0 })
		for range 20 {
			f.dialTCP()
		}
		f.waitForStats("17 evictions", func(s transport.Stats) bool { return s.EvictedConnections == 17 })
		response, err := http.ReadResponse(bufio.NewReader(download), nil)
		requireNoError(t, err)
		if byteCount, err := io.Copy(io.Discard, response.Body); err != nil || int(byteCount) != len(body) {
			t.Errorf("expected %d bytes, got %d and error %v", len(body), byteCount, err)
		}
	}, plainHTTP1, tlsHTTP1)
}
