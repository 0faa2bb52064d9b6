package server

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/segrelay/segrelay/internal/transport"
)

// describeRequest answers with every field of the request in a header field.
func describeRequest(request *transport.Request, _ time.Time) transport.Result {
	fields := *request
	fields.ReceivedAt, fields.RoundTripTime = time.Time{}, 0
	return transport.Result{Response: transport.NewResponse(http.StatusOK, []transport.HeaderField{{Name: "Request", Value: fmt.Sprintf("%#v", fields)}}, nil)}
}

// listHandledRequests sends input and returns the descriptions of the requests that were handled.
func listHandledRequests(t *testing.T, f *fixture, input []byte) []string {
	connection, err := net.DialTCP("tcp", nil, f.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	defer connection.Close()
	requireNoError(t, connection.SetLinger(0))
	requireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = connection.Write(input)
	requireNoError(t, err)
	_ = connection.CloseWrite() // It fails if the server has already reset the connection.
	var descriptions []string
	for reader := bufio.NewReader(connection); ; {
		response, err := http.ReadResponse(reader, nil)
		if err != nil || response.StatusCode != http.StatusOK {
			requireClosed(t, reader)
			return descriptions
		}
		descriptions = append(descriptions, response.Header.Get("Request"))
	}
}

// stricterSyntax matches input that the epoll engine may refuse although net/http accepts it: line
// folding, CONNECT, the HTTP/2 preface, a target without a host, empty lines after POST, ambiguous
// framing, an invalid Host beside an absolute target, and unusual expectations.
var stricterSyntax = regexp.MustCompile(`(?is)\n[ \t]|CONNECT|PRI|POST.*\n\r?\n[\r\n]|:/|\S+ [a-z][a-z0-9+.-]*:|transfer-encoding|content-length.*content-length|expect:`)

// FuzzHTTP1AgainstNetHTTP sends the same bytes to both engines. The handler must see the same
// requests, except that the epoll engine may stop early at stricterSyntax.
func FuzzHTTP1AgainstNetHTTP(f *testing.F) {
	for _, seed := range []string{
		minimalRequest + "HEAD /b?c=%zz HTTP/1.1\nhost: [::1]:80\nRange:\nrange: a\nUser-Agent: \t\xff x \n\n",
		"GET http://b/%41?c HTTP/1.1\r\nHost: a\r\nIf-None-Match: \"a\"\r\nAccept-Encoding: gzip\r\n\r\n",
		"OPTIONS * HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n" + minimalRequest,
		"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\nabc" + minimalRequest,
		"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n" + minimalRequest,
		"GET / HTTP/1.0\r\nConnection: keep-alive\r\nAuthorization: a\r\n b\r\n\r\n" + minimalRequest,
		"GET / HTTP/1.1\r\nHost: a\r\nConnection: te, close\r\nIf-Range: a\r\nIf-Modified-Since: b\r\n\r\n" + minimalRequest,
	} {
		f.Add([]byte(seed))
	}
	portable := variant{transport.EnginePortable, plainHTTP1}.start(f, transport.Options{Handler: transport.HandlerFunc(describeRequest)})
	epoll := variant{transport.EngineEpoll, plainHTTP1}.start(f, transport.Options{Handler: transport.HandlerFunc(describeRequest)})
	f.Fuzz(func(t *testing.T, input []byte) {
		input = input[:min(len(input), 4000)] // net/http resets a connection that has unread input.
		expected, actual := listHandledRequests(t, portable, input), listHandledRequests(t, epoll, input)
		if len(actual) < len(expected) && stricterSyntax.Match(input) {
			expected = expected[:len(actual)]
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("input %q:\nnet/http handled %q\nepoll handled %q", input, expected, actual)
		}
	})
}

// FuzzHTTP2Frames sends arbitrary frames. The engine must answer with valid frames and release
// everything when the client leaves.
func FuzzHTTP2Frames(f *testing.F) {
	var seed bytes.Buffer
	client := &http2Client{Framer: http2.NewFramer(&seed, nil), t: f}
	for _, err := range []error{
		client.writeRequest(1, "/"), client.WriteWindowUpdate(1, 5000), client.writeRequest(3, "/wait", "range", "a"),
		client.WriteHeaders(http2.HeadersFrameParam{StreamID: 5, BlockFragment: encodeRequest("/"), PadLength: 2}),
		client.WriteContinuation(5, true, nil), client.WriteData(5, true, []byte("a")), client.WritePing(false, [8]byte{}),
		client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 70_000}),
		client.WriteRSTStream(3, http2.ErrCodeCancel), client.WriteGoAway(0, http2.ErrCodeNo, nil),
	} {
		requireNoError(f, err)
	}
	f.Add(seed.Bytes())
	server := variant{transport.EngineEpoll, tlsHTTP2}.start(f, transport.Options{Handler: serveBodyAfter(make(chan struct{}), createBody(1, 40_000))})
	f.Fuzz(func(t *testing.T, input []byte) {
		server.t = t
		client := dialHTTP2(server, 1000)
		connection := client.connection.(*tls.Conn)
		_, _ = connection.Write(input[:min(len(input), 20_000)]) // The server may close first.
		_ = connection.CloseWrite()
		for {
			_, err := client.ReadFrame()
			if _, isReset := err.(*net.OpError); err == io.EOF || isReset && !err.(net.Error).Timeout() {
				break
			}
			requireNoError(t, err)
		}
		requireNoError(t, connection.NetConn().(*net.TCPConn).SetLinger(0))
		connection.Close()
		server.waitForStats("everything released", func(s transport.Stats) bool {
			return s.Connections == 0 && s.WaitingRequests == 0 && s.ResponsesInFlight == 0 && s.UnsentBytes == 0
		})
	})
}

// FuzzHTTP2AgainstNetHTTP sends the same header fields to both engines. A request that the epoll
// engine handles must be one that net/http handles, with the same values.
func FuzzHTTP2AgainstNetHTTP(f *testing.F) {
	f.Add("/a%20b?c", "range", "bytes=0-1", "range", "b")
	f.Add("*", "host", "b", "te", "trailers")
	f.Add("//a/b", "connection", "close", "user-agent", " a ")
	var servers []*fixture
	for _, engine := range []transport.Engine{transport.EnginePortable, transport.EngineEpoll} {
		servers = append(servers, variant{engine, tlsHTTP2}.start(f, transport.Options{Handler: transport.HandlerFunc(describeRequest)}))
	}
	f.Fuzz(func(t *testing.T, path, firstName, firstValue, secondName, secondValue string) {
		if len(path+firstName+firstValue+secondName+secondValue) > 4000 {
			t.Skip("the request needs several frames")
		}
		var descriptions [2]string
		for index, server := range servers {
			server.t = t
			client := dialHTTP2(server, 1000)
			requireNoError(t, client.connection.(*tls.Conn).NetConn().(*net.TCPConn).SetLinger(0))
			client.sendRequest(1, path, firstName, firstValue, secondName, secondValue)
			for isAnswered := false; !isAnswered; {
				frame, err := client.ReadFrame()
				requireNoError(t, err)
				if headers, ok := frame.(*http2.MetaHeadersFrame); ok {
					for _, field := range headers.Fields {
						if field.Name == "request" {
							descriptions[index] = field.Value
						}
					}
				}
				isAnswered = frame.Header().StreamID == 1 || frame.Header().Type == http2.FrameGoAway
			}
		}
		if expected, actual := descriptions[0], descriptions[1]; actual != "" && actual != expected {
			t.Errorf("net/http handled %q, epoll handled %q", expected, actual)
		}
	})
}
