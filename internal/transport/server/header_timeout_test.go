package server

import (
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestIncompleteHTTP2HeaderIsClosed(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody(nil), HeaderTimeout: time.Second, IdleTimeout: time.Hour})
		dialHTTP2(f, 1000) // It requests nothing.
		for _, sendPrefix := range []func(*http2Client){
			func(c *http2Client) { sendText(t, c.connection, "\x00\x00") },
			func(c *http2Client) { sendText(t, c.connection, "\x00\x00\x10\x01\x05\x00\x00\x00\x03\x82") }, // 1 of the 16 bytes of a HEADERS frame.
			func(c *http2Client) {
				requireNoError(t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: encodeRequest("/"), EndStream: true}))
				requireNoError(t, c.WriteContinuation(3, false, []byte("\x90")))
			},
		} {
			client := dialHTTP2(f, 1000)
			client.sendRequest(1, "/")
			readUntil[*http2.MetaHeadersFrame](client)
			sendPrefix(client)
		}
		f.waitForStats("no connection", func(s transport.Stats) bool { return s.Connections == 0 })
	}, tlsHTTP2)
}
