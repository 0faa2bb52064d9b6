package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// loopBlocker stops an event loop inside a callback, so that a test can order the events that it finds next.
type loopBlocker struct{ entered, released chan struct{} }

func newLoopBlocker() *loopBlocker { return &loopBlocker{make(chan struct{}), make(chan struct{})} }

func (b *loopBlocker) blockLoop() {
	close(b.entered)
	<-b.released
}

// interceptedConnection fails each read with readError, and calls beforeWrite, unless they are nil.
type interceptedConnection struct {
	net.Conn
	readError   error
	beforeWrite func()
}

func (c *interceptedConnection) Read(buffer []byte) (int, error) {
	if c.readError != nil {
		return 0, c.readError
	}
	return c.Conn.Read(buffer)
}

func (c *interceptedConnection) Write(data []byte) (int, error) {
	if c.beforeWrite != nil {
		c.beforeWrite()
	}
	return c.Conn.Write(data)
}

// sendClientHello opens a connection and performs only the first step of a handshake.
func (f *fixture) sendClientHello() net.Conn {
	connection := &interceptedConnection{Conn: f.dialTCP(), readError: errors.ErrUnsupported}
	if err := tls.Client(connection, &tls.Config{InsecureSkipVerify: true}).Handshake(); !errors.Is(err, errors.ErrUnsupported) {
		f.t.Fatalf("expected the handshake to stop at its first read, got %v", err)
	}
	return connection.Conn
}

// startWithHandshakeHook starts a TLS server that calls onHandshake with the number of each ClientHello that it answers.
func startWithHandshakeHook(t *testing.T, handler Handler, onHandshake func(number int64)) (*fixture, *atomic.Int64) {
	certificate, handshakeCount := createCertificate(t, 1), new(atomic.Int64)
	return variant{EngineEpoll, tlsHTTP1}.start(t, Options{Handler: handler, HeaderTimeout: time.Hour, TLS: &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			onHandshake(handshakeCount.Add(1))
			return certificate, nil
		},
	}}), handshakeCount
}

func TestClientThatHasLeftCostsNoHandshake(t *testing.T) {
	t.Parallel()
	blocker := newLoopBlocker()
	f, handshakeCount := startWithHandshakeHook(t, serveBody(nil), func(number int64) {
		if number == 1 {
			blocker.blockLoop()
		}
	})
	f.sendClientHello()
	<-blocker.entered
	for range 20 {
		f.sendClientHello().Close()
	}
	f.dialTCP() // A round trip through the kernel, after the last FIN.
	close(blocker.released)
	f.checkBody("/", nil)
	if actual := handshakeCount.Load(); actual != 2 {
		t.Errorf("expected 2 handshakes, got %d", actual)
	}
}

func TestStartedHandshakeFinishesBeforeQueuedOnes(t *testing.T) {
	t.Parallel()
	const queuedCount, blockedNumber = 60, 12
	first, second := newLoopBlocker(), newLoopBlocker()
	var handshakesBeforeRequest, latestNumber atomic.Int64
	f, _ := startWithHandshakeHook(t, HandlerFunc(func(request *Request, now time.Time) Result {
		handshakesBeforeRequest.Store(latestNumber.Load())
		return serveBody(nil)(request, now)
	}), func(number int64) {
		latestNumber.Store(number)
		time.Sleep(queueTimePerTurn) // Each turn then answers one ClientHello.
		switch number {
		case 2:
			first.blockLoop()
		case blockedNumber:
			second.blockLoop()
		}
	})
	writeCount := 0
	client := tls.Client(&interceptedConnection{Conn: f.dialTCP(), beforeWrite: func() {
		if writeCount++; writeCount == 2 { // The server has answered the ClientHello.
			f.sendClientHello()
			<-first.entered
			for range queuedCount {
				f.sendClientHello()
			}
			close(first.released)
			<-second.entered
		}
	}}, &tls.Config{InsecureSkipVerify: true})
	sendText(t, client, minimalRequest)
	delay := f.Stats().HandshakeDelay
	close(second.released)
	readResponse(t, bufio.NewReader(client))
	if actual := handshakesBeforeRequest.Load(); actual > queuedCount/2 || delay == 0 {
		t.Errorf("expected a HandshakeDelay and the request soon after handshake %d, got %v and handshake %d", blockedNumber, delay, actual)
	}
	f.waitForStats("no queued handshake", func(s Stats) bool { return s.HandshakeDelay == 0 })
}

func TestLastingHandshakeOverloadServesTheNewestFirst(t *testing.T) {
	start := time.Unix(1e9, 0)
	loop := &eventLoop{options: &Options{HeaderTimeout: 10 * time.Second}}
	for _, queuedAt := range []time.Time{start, start.Add(time.Second)} {
		loop.handshakes.PushBack(&connection{protocol: &handshakeProtocol{queuedAt: queuedAt}})
	}
	if loop.now = start.Add(5 * time.Second); loop.selectHandshake(&loop.handshakes) != loop.handshakes.Front() {
		t.Error("expected the oldest handshake after 5 s")
	}
	if loop.now = start.Add(6 * time.Second); loop.selectHandshake(&loop.handshakes) != loop.handshakes.Back() {
		t.Error("expected the newest handshake after 6 s")
	}
}

func TestWaitForAHandshakeDoesNotUseUpHeaderTimeout(t *testing.T) {
	start := time.Unix(1e9, 0)
	loop := &eventLoop{now: start, options: &Options{HeaderTimeout: 10 * time.Second}, engine: &epollEngine{tlsConfig: &tls.Config{}}}
	c := newConnection(loop, -1, 0)
	c.handleEvents(unix.EPOLLIN)
	queuedTimeout := c.idleDeadline.Sub(start)
	loop.now = start.Add(25 * time.Second)
	err := c.protocol.advance() // The connection has no turn, so it reads nothing.
	defer c.protocol.release()
	if startedTimeout := c.idleDeadline.Sub(loop.now); err != errWouldBlock || queuedTimeout != 30*time.Second || startedTimeout != 10*time.Second {
		t.Errorf("expected timeouts of 30 s in the queue and 10 s after it, got %v, %v and error %v", queuedTimeout, startedTimeout, err)
	}
}

func TestRefusedClientIsServedAfterViewers(t *testing.T) {
	t.Parallel()
	blocker, paths := newLoopBlocker(), make(chan string, 8)
	f := variant{EngineEpoll, plainHTTP1}.start(t, Options{Handler: HandlerFunc(func(request *Request, _ time.Time) Result {
		if paths <- request.Path; request.Path == "/block" {
			blocker.blockLoop()
		}
		return Result{Response: NewResponse(http.StatusServiceUnavailable, nil, nil), HasSession: request.Path == "/viewer"}
	})})
	refused, viewer := f.dial(), f.dial()
	sendRequest := func(connection net.Conn, path string) {
		sendText(t, connection, "GET "+path+" HTTP/1.1\r\nHost: a\r\n\r\n")
	}
	sendRequest(refused, "/join")
	readResponse(t, bufio.NewReader(refused))
	sendRequest(viewer, "/viewer")
	readResponse(t, bufio.NewReader(viewer))
	sendRequest(f.dial(), "/block")
	<-blocker.entered
	sendRequest(refused, "/join")
	sendRequest(viewer, "/viewer")
	f.dialTCP() // A round trip through the kernel, after the last request.
	close(blocker.released)
	expected := []string{"/join", "/viewer", "/block", "/viewer", "/join"}
	if actual := []string{<-paths, <-paths, <-paths, <-paths, <-paths}; !slices.Equal(actual, expected) {
		t.Errorf("expected the order %v, got %v", expected, actual)
	}
}

func TestViewerWhoseTurnEndedDoesNotWaitForRefusedClients(t *testing.T) {
	t.Parallel()
	const refusedCount, viewerRequestCount = 20, 2 * requestsPerTurn
	blocker, paths := newLoopBlocker(), make(chan string, 2*refusedCount+viewerRequestCount+1)
	f := variant{EngineEpoll, plainHTTP1}.start(t, Options{Handler: HandlerFunc(func(request *Request, _ time.Time) Result {
		switch paths <- request.Path; request.Path {
		case "/block":
			blocker.blockLoop()
		case "/join":
			time.Sleep(queueTimePerTurn) // Each turn then answers one refused client.
		}
		return Result{Response: NewResponse(http.StatusServiceUnavailable, nil, nil), HasSession: request.Path == "/viewer"}
	})})
	formatRequest := func(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: a\r\n\r\n" }
	viewer, refused := f.dial(), make([]net.Conn, refusedCount)
	for index := range refused {
		refused[index] = f.dial()
		sendText(t, refused[index], formatRequest("/join"))
		readResponse(t, bufio.NewReader(refused[index]))
		<-paths
	}
	sendText(t, f.dial(), formatRequest("/block"))
	<-blocker.entered
	for _, connection := range refused {
		sendText(t, connection, formatRequest("/join"))
	}
	sendText(t, viewer, strings.Repeat(formatRequest("/viewer"), viewerRequestCount))
	f.dialTCP() // A round trip through the kernel, after the last request.
	close(blocker.released)
	counts := map[string]int{}
	for counts["/viewer"] < viewerRequestCount {
		counts[<-paths]++
	}
	if actual := counts["/join"]; actual > refusedCount/2 {
		t.Errorf("expected at most %d refused clients before the viewer's last request, got %d", refusedCount/2, actual)
	}
}

// The handler holds a refusal for a time from ReceivedAt, which must not add to the wait for a turn.
func TestReceivedAtIncludesTheWaitOfARefusedClient(t *testing.T) {
	start := time.Unix(1e9, 0)
	var receivedAt time.Time
	loop := &eventLoop{now: start, engine: &epollEngine{}, options: &Options{Handler: HandlerFunc(func(request *Request, now time.Time) Result {
		receivedAt = request.ReceivedAt
		return serveBody(nil)(request, now)
	})}}
	c := newConnection(loop, -1, 0)
	c.wasRefused, c.input = true, []byte(minimalRequest)
	c.handleEvents(unix.EPOLLIN)
	loop.now = start.Add(2 * time.Second)
	requireNoError(t, c.protocol.(*http1Protocol).readRequest())
	if !receivedAt.Equal(start) {
		t.Errorf("expected ReceivedAt %v, got %v", start, receivedAt)
	}
}

func TestSessionlessTimeExcludesConnectionsThatGetASession(t *testing.T) {
	t.Parallel()
	const handlerTime = 20 * time.Millisecond
	f := variant{EngineEpoll, plainHTTP1}.start(t, Options{Handler: HandlerFunc(func(request *Request, _ time.Time) Result {
		time.Sleep(handlerTime)
		return Result{Response: NewResponse(http.StatusOK, nil, nil), HasSession: request.Path == "/viewer"}
	})})
	f.checkBody("/join", nil)
	f.waitForStats("the join's time", func(s Stats) bool { return s.SessionlessTime >= handlerTime })
	f.checkBody("/viewer", nil)
	f.checkBody("/join", nil)
	f.waitForStats("no sessionless time", func(s Stats) bool { return s.SessionlessTime == 0 && s.BusyTime >= 3*handlerTime })
}
