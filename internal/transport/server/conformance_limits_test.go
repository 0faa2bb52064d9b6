package server

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/segrelay/segrelay/internal/transport"
)

const minimalRequest = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

func sendText(t testing.TB, writer io.Writer, text string) {
	t.Helper()
	_, err := io.WriteString(writer, text)
	requireNoError(t, err)
}

// readResponse returns the status and body of the next response.
func readResponse(t testing.TB, reader *bufio.Reader) (int, []byte) {
	t.Helper()
	response, err := http.ReadResponse(reader, nil)
	requireNoError(t, err)
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, body
}

func TestUnusualHTTP1Requests(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody([]byte("ok"))})
		for _, test := range []struct {
			request string
			status  int
		}{
			{"GET / HTTP/1.0\r\n\r\n", 200},
			{"\r\n\nGET / HTTP/1.0\r\n\r\n", 200},
			{"GET / HTTP/1.1\nhost:a\nConnection: x, Close\n\n", 200},
			{"GET http://b/c HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n", 200},
			// The bodies look like requests and must not be answered.
			{fmt.Sprintf("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(minimalRequest), minimalRequest), 200},
			{"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n" + minimalRequest, 200},
			{"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\nContent-Length: 5\r\n\r\n", 400},
			{"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: +0\r\n\r\n", 400},
			{"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip\r\n\r\n", 501},
			{"GET / HTTP/1.1\r\n\r\n", 400},
			{"GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n", 400},
			{"GET / HTTP/1.1\r\nHost: a\r\nRange : b\r\n\r\n", 400},
			{"GET / HTTP/1.1\r\nHost: a\r\nRange: \x00\r\n\r\n", 400},
			{"GET /%zz HTTP/1.1\r\nHost: a\r\n\r\n", 400},
			{"GET /a b HTTP/1.1\r\nHost: a\r\n\r\n", 400},
			{"GET / HTTP/3.0\r\nHost: a\r\n\r\n", 505},
			{"GET / HTTP/1.1\r\nHost: a\r\nExpect: x\r\n\r\n", 417},
			{"GET / HTTP/1.1\r\nHost: a\r\nCookie: " + strings.Repeat("x", 3*transport.MaxHeaderBytes), 431},
		} {
			connection := f.dial()
			sendText(t, connection, test.request)
			reader := bufio.NewReader(connection)
			response, err := http.ReadResponse(reader, nil)
			requireNoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			requireNoError(t, err)
			status := response.StatusCode
			if status != http.StatusOK && response.Header.Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("%.80q: expected a CORS header, got %v", test.request, response.Header)
			}
			rest, _ := io.ReadAll(reader)
			if status != test.status || len(rest) > 0 {
				t.Errorf("%.80q: expected only status %d, got %d and then %q", test.request, test.status, status, rest)
			}
			requireClosed(t, reader)
		}
	}, plainHTTP1, tlsHTTP1)
}

func TestEmptyLinesBetweenRequestsAreIgnored(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		connection := v.start(t, transport.Options{Handler: serveBody(nil)}).dial()
		reader := bufio.NewReader(connection)
		for _, request := range []string{minimalRequest + "\r\n", minimalRequest + "\r", "\n" + minimalRequest} {
			sendText(t, connection, request)
			if status, _ := readResponse(t, reader); status != http.StatusOK {
				t.Fatalf("%q: expected status 200, got %d", request, status)
			}
		}
	}, plainHTTP1, tlsHTTP1)
}

func TestOversizedHeaderIsRefusedWithCORS(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		connection := v.start(t, transport.Options{Handler: serveBody(nil)}).dial()
		sendText(t, connection, "GET / HTTP/1.1\r\nHost: a\r\nCookie: "+strings.Repeat("x", 3*transport.MaxHeaderBytes/2)+"\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(t, err)
		if response.StatusCode != http.StatusRequestHeaderFieldsTooLarge || response.Header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("expected 431 with CORS, got %d and %v", response.StatusCode, response.Header)
		}
	}, plainHTTP1, tlsHTTP1)
}

func TestPipelinedAndFragmentedRequestsAreAnsweredInOrder(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		padding := strings.Repeat(" ", 3000)
		f := v.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
			if strings.HasSuffix(request.Path, "77") && request.WaitCount == 0 {
				return transport.Result{Deadline: now.Add(time.Millisecond)}
			}
			return serveBody([]byte(request.Path+padding))(request, now)
		})})
		const requestCount = 3000 // The requests and the responses both exceed the socket buffers.
		var requests []byte
		for index := range requestCount {
			requests = fmt.Appendf(requests, "GET /%d HTTP/1.1\r\nHost: a\r\n\r\n", index)
		}
		connection := f.dial()
		go func() { // A failed write makes the reader fail.
			for index := range 100 {
				_, _ = connection.Write(requests[index : index+1])
				time.Sleep(100 * time.Microsecond)
			}
			_, _ = connection.Write(requests[100:])
		}()
		reader := bufio.NewReader(connection)
		for index := range requestCount {
			requireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
			if _, body := readResponse(t, reader); string(body) != fmt.Sprint("/", index, padding) {
				t.Fatalf("expected response %d, got %.10q", index, body)
			}
		}
	}, plainHTTP1, tlsHTTP1)
}

func TestHalfClosedClientReceivesItsResponse(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		expected := createBody(1, 2_000_000)
		f := v.start(t, transport.Options{Handler: serveBody(expected)})
		connection := f.dial()
		sendText(t, connection, minimalRequest)
		requireNoError(t, connection.(interface{ CloseWrite() error }).CloseWrite())
		if _, actual := readResponse(t, bufio.NewReader(connection)); !bytes.Equal(actual, expected) {
			t.Error("the body differs")
		}
		requireClosed(t, connection)
	}, plainHTTP1, tlsHTTP1)
}

func TestSilentConnectionsAreClosed(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody(nil), HeaderTimeout: 200 * time.Millisecond, IdleTimeout: time.Hour})
		silent, incomplete := f.dialTCP(), f.dialTCP()
		sendText(t, incomplete, "\x16\x03\x01") // The start of a TLS record, or of a request line.
		requireClosed(t, silent)
		requireClosed(t, incomplete)
		f.waitForStats("no connection", func(s transport.Stats) bool { return s.Connections == 0 })
	})
}

func TestIdleConnectionIsClosed(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody(nil), HeaderTimeout: time.Hour, IdleTimeout: time.Second})
		if v.protocol == tlsHTTP2 {
			client := dialHTTP2(f, 1000)
			client.sendRequest(1, "/")
			// GOAWAY tells the client that it may repeat a request that is in flight (RFC 9113, section 6.8).
			if actual := readUntil[*http2.GoAwayFrame](client); actual.ErrCode != http2.ErrCodeNo {
				t.Errorf("expected GOAWAY with NO_ERROR, got %v", actual.ErrCode)
			}
		} else {
			f.checkBody("/", nil)
		}
		f.waitForStats("no connection", func(s transport.Stats) bool { return s.Connections == 0 })
	})
}

func TestTrickledHeaderDoesNotExtendTimeout(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody(nil), HeaderTimeout: time.Second})
		connection := f.dial()
		sendText(t, connection, minimalRequest)
		readResponse(t, bufio.NewReader(connection))
		sendText(t, connection, "GET / HTTP/1.1\r\nCookie: ")
		f.waitForStats("no connection", func(s transport.Stats) bool {
			_, _ = io.WriteString(connection, "x") // It fails once the connection is closed.
			return s.Connections == 0 && s.Responses == 1
		})
	}, plainHTTP1, tlsHTTP1)
}

func TestStoppedReaderIsDisconnectedAndDelaysNobody(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("MaxUnsentBytes requires Linux")
	}
	runVariants(t, func(t *testing.T, v variant) {
		body := createBody(1, largeBodyBytes) // Its write deadline is 2 s after WriteTimeout.
		var observer countingObserver
		f := v.start(t, transport.Options{Handler: observer.observe(serveBody(body)), WriteTimeout: 500 * time.Millisecond, MaxUnsentBytes: 16 << 10})
		if v.protocol == tlsHTTP2 {
			client := dialHTTP2(f, 1<<30)
			for index := range uint32(transport.MaxConcurrentStreams) {
				client.sendRequest(2*index+1, "/")
			}
		} else {
			sendText(t, f.dial(), strings.Repeat(minimalRequest, 32))
		}
		f.waitForStats("a blocked response", func(s transport.Stats) bool { return s.Responses > 3 })
		f.checkBody("/", body)
		f.client.CloseIdleConnections()
		f.waitForStats("a disconnected slow consumer", func(s transport.Stats) bool {
			return s.Connections == 0 && s.ResponsesInFlight == 0 && s.UnsentBytes == 0 &&
				observer.completeCount.Load()+observer.abortedCount.Load() == s.Responses
		})
		if stats := f.Stats(); stats.BytesSent > 600<<10 || stats.SlowConsumers == 0 && v != (variant{transport.EnginePortable, tlsHTTP2}) {
			t.Errorf("expected a counted slow consumer and bounded socket memory, got %+v", stats)
		}
	})
}

func TestConnectionLimitEvictsIdleConnectionsOnly(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		event := make(chan struct{})
		f := v.start(t, transport.Options{Handler: serveBodyAfter(event, []byte("ok")), MaxConnections: 4})
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			f.checkBody("/wait", []byte("ok"))
		}()
		f.waitForWaiters(1)
		oldest := f.dialTCP()
		for range 19 {
			f.dialTCP()
		}
		requireClosed(t, oldest)
		f.waitForStats("17 evictions", func(s transport.Stats) bool { return s.EvictedConnections == 17 && s.Connections == 4 })
		f.checkBody("/", []byte("ok"))
		close(event)
		<-finished
	})
}
