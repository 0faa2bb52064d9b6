package server

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/segrelay/segrelay/internal/transport"
)

// slowTurnTime exceeds the interval at which an event loop polls.
const slowTurnTime = 300 * time.Microsecond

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
func startWithHandshakeHook(t *testing.T, handler transport.Handler, onHandshake func(number int64)) (*fixture, *atomic.Int64) {
	certificate, handshakeCount := createCertificate(t, 1), new(atomic.Int64)
	return variant{transport.EngineEpoll, tlsHTTP1}.start(t, transport.Options{Handler: handler, HeaderTimeout: time.Hour, TLS: &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			onHandshake(handshakeCount.Add(1))
			return certificate, nil
		},
	}}), handshakeCount
}

func TestClientThatHasLeftCostsNoHandshake(t *testing.T) {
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
	const queuedCount, blockedNumber = 60, 12
	first, second := newLoopBlocker(), newLoopBlocker()
	var handshakesBeforeRequest, latestNumber atomic.Int64
	f, _ := startWithHandshakeHook(t, transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
		handshakesBeforeRequest.Store(latestNumber.Load())
		return serveBody(nil)(request, now)
	}), func(number int64) {
		latestNumber.Store(number)
		time.Sleep(slowTurnTime) // Each iteration then answers one ClientHello.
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
	f.waitForStats("no queued handshake", func(s transport.Stats) bool { return s.HandshakeDelay == 0 })
}

func TestReturningViewersHandshakePrecedesQueuedJoins(t *testing.T) {
	const joinCount = 30
	blocker, certificate, names := newLoopBlocker(), createCertificate(t, 1), make(chan string, joinCount+4)
	f := variant{transport.EngineEpoll, tlsHTTP1}.start(t, transport.Options{
		Handler: transport.HandlerFunc(func(*transport.Request, time.Time) transport.Result {
			return transport.Result{Response: transport.NewResponse(http.StatusOK, nil, nil), HasSession: true}
		}),
		TLS: &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if names <- hello.ServerName; hello.ServerName == "block" {
				blocker.blockLoop()
			}
			return certificate, nil
		}},
	})
	dialFromViewer := func() net.Conn {
		connection, err := net.DialTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, f.Addr().(*net.TCPAddr))
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	sendHello := func(connection net.Conn, name string) { // The handshake stops at its first read.
		_ = tls.Client(&interceptedConnection{Conn: connection, readError: errors.ErrUnsupported}, &tls.Config{ServerName: name}).Handshake()
	}
	viewer := tls.Client(dialFromViewer(), &tls.Config{InsecureSkipVerify: true})
	sendText(t, viewer, minimalRequest)
	readResponse(t, bufio.NewReader(viewer))
	sendHello(f.dialTCP(), "block")
	<-blocker.entered
	for range joinCount {
		f.sendClientHello()
	}
	sendHello(dialFromViewer(), "returning")
	sendHello(dialFromViewer(), "excess")
	f.dialTCP() // A round trip through the kernel, after the last ClientHello.
	close(blocker.released)
	var order []string
	for range cap(names) {
		order = append(order, <-names)
	}
	if slices.Index(order, "returning") > joinCount/2 || slices.Index(order, "excess") < joinCount {
		t.Errorf("expected the returning handshake early and the excess one last, got %q", order)
	}
}

func TestRefusedClientIsServedAfterViewers(t *testing.T) {
	blocker, paths := newLoopBlocker(), make(chan string, 8)
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, _ time.Time) transport.Result {
		if paths <- request.Path; request.Path == "/block" {
			blocker.blockLoop()
		}
		return transport.Result{Response: transport.NewResponse(http.StatusServiceUnavailable, nil, nil), HasSession: request.Path == "/viewer"}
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
	const refusedCount, viewerRequestCount = 20, 4
	blocker, paths := newLoopBlocker(), make(chan string, 2*refusedCount+viewerRequestCount+1)
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, _ time.Time) transport.Result {
		switch paths <- request.Path; request.Path {
		case "/block":
			blocker.blockLoop()
		case "/join":
			time.Sleep(slowTurnTime) // Each iteration then answers one refused client.
		}
		return transport.Result{Response: transport.NewResponse(http.StatusServiceUnavailable, nil, nil), HasSession: request.Path == "/viewer"}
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

func TestSessionlessTimeExcludesConnectionsThatGetASession(t *testing.T) {
	const handlerTime = 20 * time.Millisecond
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, _ time.Time) transport.Result {
		time.Sleep(handlerTime)
		return transport.Result{Response: transport.NewResponse(http.StatusOK, nil, nil), HasSession: request.Path == "/viewer"}
	})})
	f.pinConnection()
	f.checkBody("/join", nil)
	f.waitForStats("the join's time", func(s transport.Stats) bool { return s.SessionlessTime >= handlerTime })
	f.checkBody("/viewer", nil)
	f.checkBody("/viewer", nil)
	before := f.Stats()
	f.checkBody("/join", nil)
	f.waitForStats("no more sessionless time", func(s transport.Stats) bool {
		return s.SessionlessTime == before.SessionlessTime && s.BusyTime >= 4*handlerTime
	})
}

func TestJoinFromAViewersAddressIsSessionlessTime(t *testing.T) {
	const joinTime = 50 * time.Millisecond
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, _ time.Time) transport.Result {
		if request.Path == "/join" {
			time.Sleep(joinTime)
		}
		return transport.Result{Response: transport.NewResponse(http.StatusOK, nil, nil), HasSession: request.Path == "/viewer"}
	})})
	for _, path := range []string{"/viewer", "/join"} {
		f.pinConnection()
		f.checkBody(path, nil)
	}
	f.waitForStats("the join's time", func(s transport.Stats) bool { return s.SessionlessTime >= joinTime })
}

// deliveryRecorder is a transport.DeliveryObserver that needs a buffered channel.
type deliveryRecorder chan transport.Delivery

func (r deliveryRecorder) ObserveDelivery(delivery transport.Delivery) { r <- delivery }

func TestResponsesStartInOrderOfSlack(t *testing.T) {
	for _, protocol := range []string{plainHTTP1, tlsHTTP1, tlsHTTP2} {
		const viewerCount = 12
		// The requests wait for one event, so the loop reads all of them before a deadline that is in the future.
		event, deliveries := make(chan struct{}), make(deliveryRecorder, viewerCount)
		response := transport.NewResponse(http.StatusOK, nil, createBody(1, 40_000))
		f := variant{transport.EngineEpoll, protocol}.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
			if request.WaitCount == 0 {
				return transport.Result{HasSession: true, Wait: event, Deadline: now.Add(time.Hour)}
			}
			buffered, _ := time.ParseDuration(request.Query)
			return transport.Result{HasSession: true, Response: response, DueAt: now.Add(buffered), DeliveryObserver: deliveries}
		})})
		for index := range viewerCount {
			path := fmt.Sprintf("/?%dms", 1000-40*index)
			if protocol == tlsHTTP2 {
				dialHTTP2(f, 1<<20).sendRequest(1, path)
			} else {
				sendText(t, f.dial(), "GET "+path+" HTTP/1.1\r\nHost: a\r\n\r\n")
			}
			f.waitForWaiters(int64(index + 1))
		}
		close(event)
		var order []transport.Delivery
		for range viewerCount {
			order = append(order, <-deliveries)
		}
		const maxPathTime = 100 * time.Millisecond
		for _, first := range order {
			for _, second := range order {
				wasWaiting := second.ReadyAt.Before(first.StartedAt) && first.StartedAt.Before(second.StartedAt)
				if wasWaiting && first.Path.MinRoundTripTime < maxPathTime/4 && first.DueAt.Sub(second.DueAt) > maxPathTime {
					t.Fatalf("%s: a response started before one that was due %v earlier", protocol, first.DueAt.Sub(second.DueAt))
				}
				if first.StartedAt.Before(second.ReadyAt) && first.Path.MinRoundTripTime < maxPathTime/4 {
					t.Fatalf("%s: a response started before every deadline was known", protocol)
				}
			}
		}
	}
}

func TestSendRateHoldsResponsesAndReleasesThemInOrderOfSlack(t *testing.T) {
	deliveries, start := make(deliveryRecorder, 8), time.Now()
	// The query is the body's length, and its deadline in milliseconds before start.
	f := variant{transport.EngineEpoll, tlsHTTP2}.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
		length, _ := strconv.Atoi(request.Query)
		result := serveBody(make([]byte, length))(request, now)
		result.IsFirstSegment = request.Path == "/first"
		if result.HasSession, result.IsStartup = true, request.Path == "/startup"; length > 0 {
			result.DueAt, result.DeliveryObserver = start.Add(-time.Duration(length)*time.Millisecond), deliveries
		}
		return result
	})})
	var clients [6]*http2Client
	for index := range clients {
		clients[index] = dialHTTP2(f, 1<<20)
	}
	f.SetSendRate(1)
	f.checkBody("/playlist", nil) // It occupies the link until the rate changes.
	for index, path := range []string{"/startup?50000", "/?20000", "/?30000", "/?25000", "/?40000", "/first?45000"} {
		clients[index].sendRequest(1, path)
		f.waitForStats("the response to "+path, func(s transport.Stats) bool { return s.Responses == int64(index+2) && s.HasLinkWaiters })
	}
	f.checkBody("/playlist", nil)
	requireNoError(t, clients[4].WriteRSTStream(1, http2.ErrCodeCancel))
	if canceled := <-deliveries; canceled.IsComplete || canceled.BodyBytes != 40000 {
		t.Fatalf("expected the canceled response, got %+v", canceled)
	}
	const sendRate = 1e6
	raisedAt := time.Now()
	f.SetSendRate(sendRate)
	var released []transport.Delivery
	for range 5 {
		released = append(released, <-deliveries)
	}
	// A late timer releases several responses together, so only lower bounds hold. The pacer saves less than 10 ms.
	earliest, previous := raisedAt.Add(-10*time.Millisecond), start
	for _, length := range []int{30000, 25000, 20000, 45000, 50000} {
		actual := released[slices.IndexFunc(released, func(d transport.Delivery) bool { return d.BodyBytes == length })]
		if actual.StartedAt.Before(earliest) || actual.StartedAt.Before(previous) {
			t.Errorf("%d bytes: expected a start after %v and after the previous response, got %v", length, earliest.Sub(raisedAt), actual.StartedAt.Sub(raisedAt))
		}
		earliest, previous = earliest.Add(time.Duration(length)*time.Second/sendRate), actual.StartedAt
	}
}

func TestDeliveryEndsWithTheAcknowledgementOrTheAbort(t *testing.T) {
	for _, protocol := range []string{plainHTTP1, tlsHTTP1} {
		deliveries, response := make(deliveryRecorder, 1), transport.NewResponse(http.StatusOK, nil, createBody(1, 500_000))
		f := variant{transport.EngineEpoll, protocol}.start(t, transport.Options{
			MaxUnsentBytes: 1 << 20, Handler: transport.HandlerFunc(func(*transport.Request, time.Time) transport.Result {
				return transport.Result{Response: response, DeliveryObserver: deliveries}
			})})
		for _, isRead := range []bool{true, false} {
			connection := f.dial()
			sendText(t, connection, minimalRequest)
			f.waitForStats("a written response", func(s transport.Stats) bool { return s.ResponsesInFlight == 0 && s.UnacknowledgedBytes > 100_000 })
			time.Sleep(2 * transport.PathSampleInterval)
			if len(deliveries) > 0 {
				t.Fatalf("%s: expected no delivery before the client reads, got %+v", protocol, <-deliveries)
			}
			if isRead {
				readResponse(t, bufio.NewReader(connection))
			} else {
				connection.Close()
			}
			if actual := <-deliveries; actual.IsComplete != isRead || actual.BodyBytes != len(response.Body()) ||
				actual.EndedAt.Sub(actual.WrittenAt) < transport.PathSampleInterval || actual.Path.MinRoundTripTime == 0 || actual.Path.PeakDeliveryRate == 0 {
				t.Errorf("%s: expected a measured delivery with IsComplete %t, got %+v", protocol, isRead, actual)
			}
			f.waitForStats("no unacknowledged bytes", func(s transport.Stats) bool { return s.UnacknowledgedBytes == 0 })
		}
	}
}
