package server

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestErrorsBeforeTheHandlerHaveAReasonAndOneLine(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody(nil)})
		for expected, request := range map[string]string{
			"bad-request":                     "GET / HTTP/1.1\r\nHost: a\r\nno colon\r\n\r\n",
			"expectation-failed":              "GET / HTTP/1.1\r\nHost: a\r\nExpect: unknown\r\n\r\n",
			"request-header-fields-too-large": "GET / HTTP/1.1\r\nHost: a\r\nCookie: " + strings.Repeat("x", transport.MaxHeaderBytes) + "\r\n\r\n",
			"not-implemented":                 "GET / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: unknown\r\n\r\n",
			"http-version-not-supported":      "GET / HTTP/3.0\r\nHost: a\r\n\r\n",
		} {
			connection := f.dial()
			sendText(t, connection, request)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			requireNoError(t, err)
			body, err := io.ReadAll(response.Body)
			if actual := response.Header.Get("Segrelay-Reason"); actual != expected || err != nil || bytes.Count(body, []byte("\n")) != 1 {
				t.Errorf("expected the reason %q and one line, got %q, body %q and error %v", expected, actual, body, err)
			}
		}
	}, plainHTTP1)
}
