package server

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestMain(m *testing.M) {
	// After an error response or GOAWAY, net/http's goroutine outlives Close by up to a second.
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("net/http.(*conn).serve"))
}

// testTimeout bounds every wait for something that is expected to happen.
const testTimeout = 20 * time.Second

// largeBodyBytes is the size from which an event loop sends a plain body apart from its header.
const largeBodyBytes = 32 << 10

const (
	plainHTTP1 = "plain"
	tlsHTTP1   = "http1.1"
	tlsHTTP2   = "h2"
)

// variant is an engine and a protocol.
type variant struct {
	engine   transport.Engine
	protocol string
}

func listEngines() []transport.Engine {
	if runtime.GOOS == "linux" {
		return []transport.Engine{transport.EnginePortable, transport.EngineEpoll}
	}
	return []transport.Engine{transport.EnginePortable}
}

// runVariants runs test in parallel for each engine and each of protocols, by default all. Different tests never
// overlap, because some occupy every CPU for seconds while others have timeouts.
func runVariants(t *testing.T, test func(*testing.T, variant), protocols ...string) {
	if len(protocols) == 0 {
		protocols = []string{plainHTTP1, tlsHTTP1, tlsHTTP2}
	}
	for _, engine := range listEngines() {
		for _, protocol := range protocols {
			t.Run(fmt.Sprintf("%s_%s", engine, protocol), func(t *testing.T) {
				t.Parallel()
				test(t, variant{engine, protocol})
			})
		}
	}
}

// fixture is a server and a client for it.
type fixture struct {
	*Server
	t        testing.TB
	protocol string
	client   *http.Client
	url      string
}

func (v variant) start(t testing.TB, options transport.Options) *fixture {
	options.Address, options.Engine = cmp.Or(options.Address, "127.0.0.1:0"), v.engine
	scheme := "http://"
	if v.protocol != plainHTTP1 {
		scheme = "https://"
		if options.TLS == nil {
			options.TLS = &tls.Config{Certificates: []tls.Certificate{*createCertificate(t, 1)}}
		}
	}
	server, err := Listen(options)
	requireNoError(t, err)
	t.Cleanup(server.Close)
	var protocols http.Protocols
	protocols.SetHTTP1(v.protocol != tlsHTTP2)
	protocols.SetHTTP2(v.protocol == tlsHTTP2)
	client := &http.Client{Timeout: testTimeout, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, Protocols: &protocols, DisableCompression: true,
	}}
	t.Cleanup(client.CloseIdleConnections)
	return &fixture{Server: server, t: t, protocol: v.protocol, client: client, url: scheme + server.Addr().String()}
}

// dialTCP opens a connection with a small receive buffer, so that the server soon has to wait.
func (f *fixture) dialTCP() net.Conn {
	connection, err := net.Dial("tcp", f.Addr().String())
	requireNoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	requireNoError(f.t, connection.(*net.TCPConn).SetReadBuffer(128<<10))
	requireNoError(f.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	return connection
}

// dial is dialTCP followed by the protocol's TLS handshake, if it has one.
func (f *fixture) dial() net.Conn {
	connection := f.dialTCP()
	if f.protocol == plainHTTP1 {
		return connection
	}
	applicationProtocol := "http/1.1"
	if f.protocol == tlsHTTP2 {
		applicationProtocol = "h2"
	}
	encrypted := tls.Client(connection, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{applicationProtocol}})
	requireNoError(f.t, encrypted.Handshake())
	return encrypted
}

// pinConnection makes f.client send all requests over one HTTP/1.1 connection. http.Transport
// discards a connection whose writing goroutine is descheduled for 50 ms.
func (f *fixture) pinConnection() {
	connection := f.dial()
	f.client = &http.Client{Transport: pinnedTransport{connection, bufio.NewReader(connection)}} // The connection has a deadline.
}

type pinnedTransport struct {
	connection net.Conn
	reader     *bufio.Reader
}

func (p pinnedTransport) CloseIdleConnections() { p.connection.Close() }

func (p pinnedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := request.Write(p.connection); err != nil {
		return nil, err
	}
	return http.ReadResponse(p.reader, request)
}

// checkBody fetches path and compares the body. It may be called from any goroutine.
func (f *fixture) checkBody(path string, expected []byte) {
	f.t.Helper()
	response, err := f.client.Get(f.url + path)
	if err != nil {
		f.t.Errorf("GET %s: %v", path, err)
		return
	}
	defer response.Body.Close()
	// The race detector remaps its shadow memory for each large allocation, which makes io.ReadAll slow.
	comparer := bodyComparer{remaining: expected}
	if equalCount, err := io.CopyBuffer(&comparer, response.Body, make([]byte, 16<<10)); err != nil || len(comparer.remaining) > 0 {
		f.t.Errorf("GET %s: expected %d given bytes, got the first %d, error %v", path, len(expected), equalCount, err)
	}
}

// bodyComparer is an io.Writer that accepts only the next bytes of remaining.
type bodyComparer struct{ remaining []byte }

func (c *bodyComparer) Write(data []byte) (int, error) {
	if !bytes.HasPrefix(c.remaining, data) {
		return 0, fmt.Errorf("the next %d bytes differ", len(data))
	}
	c.remaining = c.remaining[len(data):]
	return len(data), nil
}

// waitForStats polls until condition holds.
func (f *fixture) waitForStats(description string, condition func(transport.Stats) bool) {
	f.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(f.Stats()); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("expected %s, got %+v", description, f.Stats())
		}
	}
}

func (f *fixture) waitForWaiters(count int64) {
	f.t.Helper()
	f.waitForStats(fmt.Sprint(count, " waiting requests"), func(s transport.Stats) bool { return s.WaitingRequests == count })
}

// requireClosed discards input until the server closes connection.
func requireClosed(t testing.TB, connection io.Reader) {
	t.Helper()
	_, err := io.Copy(io.Discard, connection)
	if timeout, ok := err.(net.Error); ok && timeout.Timeout() {
		t.Fatalf("expected the server to close the connection, got %v", err)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createCertificate(t testing.TB, serialNumber int64) *tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber), NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireNoError(t, err)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
}

// createBody returns length pseudo-random bytes that depend on seed.
func createBody(seed byte, length int) []byte {
	body := make([]byte, length)
	_, _ = mathrand.NewChaCha8([32]byte{seed}).Read(body) // It never fails.
	return body
}

// serveBody answers every request with one shared response.
func serveBody(body []byte) transport.HandlerFunc {
	response := transport.NewResponse(http.StatusOK, nil, body)
	return func(*transport.Request, time.Time) transport.Result { return transport.Result{Response: response} }
}

// serveBodyAfter is serveBody, except that requests for /wait first wait for event.
func serveBodyAfter(event <-chan struct{}, body []byte) transport.HandlerFunc {
	serve := serveBody(body)
	return func(request *transport.Request, now time.Time) transport.Result {
		if request.Path == "/wait" && request.WaitCount == 0 {
			return transport.Result{Wait: event, Deadline: now.Add(time.Hour)}
		}
		return serve(request, now)
	}
}

// countingObserver counts the responses that ended.
type countingObserver struct{ completeCount, abortedCount atomic.Int64 }

func (o *countingObserver) ObserveDelivery(delivery transport.Delivery) {
	if delivery.IsComplete {
		o.completeCount.Add(1)
	} else {
		o.abortedCount.Add(1)
	}
}

func (o *countingObserver) observe(handler transport.HandlerFunc) transport.HandlerFunc {
	return func(request *transport.Request, now time.Time) transport.Result {
		result := handler(request, now)
		result.DeliveryObserver = o
		return result
	}
}
