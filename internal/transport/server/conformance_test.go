package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

func TestRequestReachesHandler(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		requests := make(chan transport.Request, 1)
		f := v.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
			requests <- *request
			return serveBody(nil)(request, now)
		})})
		request, err := http.NewRequest(http.MethodOptions, f.url+"/a%20b//../c?d=%2F&e", nil)
		requireNoError(t, err)
		request.Host = "edge.example"
		request.Header = http.Header{
			"Range": {"bytes=1-2", "bytes=3-4"}, "If-Range": {"a"}, "If-None-Match": {"b"},
			"Accept-Encoding": {"gzip"}, "Authorization": {"Bearer " + strings.Repeat("t", 8000)}, "User-Agent": {"player"},
			"X-Forwarded-For": {"192.0.2.1", "192.0.2.2"}, "Sec-Fetch-Dest": {"empty"},
		}
		response, err := f.client.Do(request)
		requireNoError(t, err)
		response.Body.Close()
		actual := <-requests
		expected := transport.Request{
			Method: "OPTIONS", Path: "/a%20b//../c", Query: "d=%2F&e", Host: "edge.example", Range: "bytes=1-2",
			IfRange: "a", IfNoneMatch: "b", AcceptEncoding: "gzip", UserAgent: "player", FetchDestination: "empty",
			Authorization: request.Header.Get("Authorization"), ReceivedAt: actual.ReceivedAt,
			ForwardedFor: "192.0.2.1, 192.0.2.2",
			PeerAddress:  netip.MustParseAddr("127.0.0.1"), RoundTripTime: actual.RoundTripTime,
		}
		if actual != expected || actual.ReceivedAt.IsZero() {
			t.Errorf("expected %+v, got %+v", expected, actual)
		}
		if isHTTP2 := response.ProtoMajor == 2; isHTTP2 != (v.protocol == tlsHTTP2) {
			t.Errorf("unexpected protocol %s", response.Proto)
		}
	})
}

func TestTLSAcceptsHTTP10ApplicationProtocol(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody([]byte("body"))})
		connection := tls.Client(f.dialTCP(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.0"}})
		requireNoError(t, connection.Handshake())
		sendText(t, connection, "GET / HTTP/1.0\r\n\r\n")
		response, err := io.ReadAll(connection)
		if err != nil || !strings.HasSuffix(string(response), "\r\n\r\nbody") {
			t.Errorf("expected a complete response, got %q and error %v", response, err)
		}
	}, tlsHTTP1)
}

func TestResponseHeaderAndFraming(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		longValue := strings.Repeat("~", 40000) // More than two HTTP/2 frames and TLS records.
		f := v.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, _ time.Time) transport.Result {
			status, _ := strconv.Atoi(request.Query)
			header := []transport.HeaderField{{Name: "vary", Value: "a"}, {Name: "Vary", Value: "b"}, {Name: "Location", Value: "x\r\nInjected: 1"}, {Name: "Long", Value: longValue}}
			return transport.Result{Response: transport.NewResponse(status, header, []byte("<html>"))}
		})})
		if v.protocol != tlsHTTP2 {
			f.pinConnection()
		}
		for _, test := range []struct {
			method, status, body, contentLength string
		}{
			{"GET", "200", "<html>", "6"}, {"HEAD", "200", "", "6"}, {"GET", "304", "", ""},
			{"GET", "204", "", ""}, {"GET", "503", "<html>", "6"},
		} {
			request, err := http.NewRequest(test.method, f.url+"/?"+test.status, nil)
			requireNoError(t, err)
			response, err := f.client.Do(request)
			requireNoError(t, err)
			body, err := io.ReadAll(response.Body)
			requireNoError(t, err)
			header := response.Header
			date, err := http.ParseTime(header.Get("Date"))
			requireNoError(t, err)
			if strconv.Itoa(response.StatusCode) != test.status || string(body) != test.body || header.Get("Long") != longValue ||
				header.Get("Content-Length") != test.contentLength || time.Since(date).Abs() > testTimeout ||
				!slices.Equal(header["Vary"], []string{"a", "b"}) || header.Get("Location") != "x  Injected: 1" ||
				header.Get("Injected") != "" || header.Get("Content-Type") != "" {
				header.Del("Long")
				t.Errorf("expected %+v, got status %d, body %q, header %v", test, response.StatusCode, body, header)
			}
		}
		if count := f.Stats().Connections; count != 1 {
			t.Errorf("expected 1 reused connection, got %d", count)
		}
	})
}

func TestBodiesOfAllSizesArriveIntact(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		lengths := []int{0, 1, 16300, 16375, 16384, 16385, largeBodyBytes - 1, largeBodyBytes, 750_001, 1 << 20, 1<<20 + 1, 5_000_003}
		responses := make(map[string]*transport.Response)
		for index, length := range lengths {
			responses["/"+strconv.Itoa(length)] = transport.NewResponse(http.StatusOK, nil, createBody(byte(index), length))
		}
		var observer countingObserver
		f := v.start(t, transport.Options{Handler: observer.observe(func(request *transport.Request, _ time.Time) transport.Result {
			return transport.Result{Response: responses[request.Path]}
		})})
		f.client.Timeout = 10 * testTimeout // The clients share one HTTP/2 connection.
		const clientCount = 6
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for path, response := range responses {
					f.checkBody(path, response.Body())
				}
			})
		}
		clients.Wait()
		f.waitForStats("every response counted once", func(s transport.Stats) bool {
			return s.Responses == int64(clientCount*len(lengths)) && observer.completeCount.Load() == s.Responses &&
				s.BytesSent > clientCount*7_800_000 && s.BusyTime > 0 &&
				s.ResponsesInFlight == 0 && s.UnsentBytes == 0
		})
	})
}

func TestClosingTheChannelResumesEveryWaiter(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		event, body := make(chan struct{}), createBody(1, 100_000)
		f := v.start(t, transport.Options{Handler: serveBodyAfter(event, body)})
		f.client.Timeout = 10 * testTimeout // The first request waits for the handshakes of all others.
		const waiterCount = 520             // Enough for several event loops.
		var clients sync.WaitGroup
		for index := range int64(waiterCount) {
			clients.Go(func() { f.checkBody("/wait", body) })
			if index%16 == 0 { // Avoids redundant HTTP/2 dials, and handshakes that time out on a busy machine.
				f.waitForWaiters(index + 1)
			}
		}
		f.waitForWaiters(waiterCount)
		f.checkBody("/", body)
		close(event)
		clients.Wait()
		f.waitForWaiters(0)
	})
}

func TestWaitKeepsStateAndEndsAtDeadline(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		open, closed := make(chan struct{}), make(chan struct{})
		close(closed)
		const delay = time.Second
		// The timeouts are shorter than the wait, which they must not end.
		f := v.start(t, transport.Options{IdleTimeout: delay, WriteTimeout: 2 * delay, Handler: transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
			switch request.WaitCount {
			case 0:
				request.State = request.ReceivedAt
				return transport.Result{Wait: open, Deadline: now.Add(delay)}
			case 1:
				return transport.Result{Wait: closed, Deadline: now.Add(time.Hour)}
			case 2:
				return transport.Result{Deadline: now.Add(2 * delay)}
			}
			if request.State != request.ReceivedAt || now.Sub(request.ReceivedAt) < 3*delay {
				t.Errorf("resumed at %v with %+v", now, request)
			}
			return serveBody([]byte("late"))(request, now)
		})})
		f.checkBody("/", []byte("late"))
	})
}

func TestDisconnectRemovesWaiter(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBodyAfter(make(chan struct{}), nil)})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.url+"/wait", nil)
		requireNoError(t, err)
		go func() { _, _ = f.client.Do(request) }() // It ends with the cancellation.
		f.waitForWaiters(1)
		cancel()
		f.waitForWaiters(0)
		if count := f.Stats().Responses; count != 0 {
			t.Errorf("expected no response, got %d", count)
		}
	})
}

func TestResultCloseEndsConnectionAfterBody(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		body := createBody(1, 2_000_000)
		f := v.start(t, transport.Options{Handler: transport.HandlerFunc(func(*transport.Request, time.Time) transport.Result {
			return transport.Result{Response: transport.NewResponse(http.StatusOK, nil, body), Close: true}
		})})
		f.checkBody("/", body)
		f.waitForStats("no connection", func(s transport.Stats) bool { return s.Connections == 0 })
	})
}

func TestRequestBodyIsDiscarded(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBody([]byte("ok"))})
		for range 4 {
			response, err := f.client.Post(f.url, "text/plain", strings.NewReader(strings.Repeat("x", 30_000)))
			requireNoError(t, err)
			response.Body.Close()
			f.checkBody("/", []byte("ok"))
		}
	})
}

func TestHandlerPanicFailsOneRequest(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
			if request.Path == "/late" && request.WaitCount == 0 {
				return transport.Result{Deadline: now}
			}
			if request.Path != "/" {
				panic("planted")
			}
			return serveBody([]byte("ok"))(request, now)
		})})
		for _, path := range []string{"/early", "/late"} {
			if _, err := f.client.Get(f.url + path); err == nil {
				t.Errorf("GET %s: expected an error", path)
			}
			f.checkBody("/", []byte("ok"))
		}
	})
}

func TestShutdownFinishesRequestsInProgress(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		event, body := make(chan struct{}), createBody(1, 3_000_000)
		f := v.start(t, transport.Options{Handler: serveBodyAfter(event, body)})
		var tasks sync.WaitGroup
		tasks.Go(func() { f.checkBody("/wait", body) })
		f.waitForWaiters(1)
		f.checkBody("/", body) // Leaves an idle connection with HTTP/1.1.
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		tasks.Go(func() {
			if err := f.Shutdown(ctx); err != nil {
				t.Errorf("Shutdown: %v", err)
			}
		})
		f.waitForStats("a closed listener and only the waiter's connection", func(s transport.Stats) bool {
			connection, err := net.Dial("tcp", f.Addr().String())
			if err == nil {
				connection.Close()
			}
			return err != nil && s.Connections == 1
		})
		close(event)
		tasks.Wait()
	})
}

func TestShutdownClosesConnectionsWhenContextEnds(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		f := v.start(t, transport.Options{Handler: serveBodyAfter(make(chan struct{}), nil)})
		failure := make(chan error)
		go func() {
			_, err := f.client.Get(f.url + "/wait")
			failure <- err
		}()
		f.waitForWaiters(1)
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		if err := f.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("expected the context's error, got %v", err)
		}
		if err := <-failure; err == nil || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("expected a closed connection, got %v", err)
		}
	})
}

func TestCertificateIsReplacedWhileServing(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		var certificate atomic.Pointer[tls.Certificate]
		config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Load(), nil }}
		f := v.start(t, transport.Options{TLS: config, Handler: serveBody([]byte("ok"))})
		for expected := int64(1); expected <= 2; expected++ {
			certificate.Store(createCertificate(t, expected))
			f.checkBody("/", []byte("ok"))
			if actual := f.dial().(*tls.Conn).ConnectionState().PeerCertificates[0].SerialNumber.Int64(); actual != expected {
				t.Errorf("expected certificate %d, got %d", expected, actual)
			}
		}
	}, tlsHTTP1, tlsHTTP2)
}

func TestTLS12AndSessionResumption(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		body := createBody(1, 500_000)
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			f := v.start(t, transport.Options{Handler: serveBody(body)})
			client := f.client.Transport.(*http.Transport)
			client.DisableKeepAlives = true
			client.TLSClientConfig.MaxVersion = version
			client.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
			f.checkBody("/", body)
			response, err := f.client.Head(f.url)
			requireNoError(t, err)
			if response.TLS.Version != version || !response.TLS.DidResume {
				t.Errorf("expected resumed version %x, got %x, resumed %t", version, response.TLS.Version, response.TLS.DidResume)
			}
		}
	}, tlsHTTP1, tlsHTTP2)
}

func TestSessionResumesOnAnotherServerOfTheCluster(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		oldSecret, newSecret := []byte("old"), []byte("new")
		startServer := func(clockOffset time.Duration, secrets ...[]byte) *fixture {
			config := &tls.Config{Certificates: []tls.Certificate{*createCertificate(t, 1)}, Time: func() time.Time { return time.Now().Add(clockOffset) }}
			tlsrecord.ShareSessionTickets(config, func() [][]byte { return secrets })
			return v.start(t, transport.Options{TLS: config, Handler: serveBody(nil)})
		}
		issuer := startServer(0, oldSecret)
		for name, test := range map[string]struct {
			server   *fixture
			version  uint16
			expected bool
		}{
			"same secret":             {startServer(0, oldSecret), tls.VersionTLS13, true},
			"secret being replaced":   {startServer(0, newSecret, oldSecret), tls.VersionTLS13, true},
			"secret retired":          {startServer(0, newSecret), tls.VersionTLS13, false},
			"clock behind":            {startServer(-5*time.Hour, oldSecret), tls.VersionTLS13, true},
			"a day later":             {startServer(23*time.Hour, oldSecret), tls.VersionTLS13, true},
			"key expired":             {startServer(31*time.Hour, oldSecret), tls.VersionTLS13, false},
			"TLS 1.2, same server":    {issuer, tls.VersionTLS12, true},
			"TLS 1.2, another server": {startServer(0, oldSecret), tls.VersionTLS12, false},
		} {
			client := issuer.client.Transport.(*http.Transport).Clone()
			client.DisableKeepAlives = true
			client.TLSClientConfig.ServerName, client.TLSClientConfig.MaxVersion = "edge.example", test.version
			client.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
			var actual bool
			for _, server := range []*fixture{issuer, test.server} {
				response, err := (&http.Client{Transport: client}).Head(server.url)
				requireNoError(t, err)
				actual = response.TLS.DidResume
			}
			if actual != test.expected {
				t.Errorf("%s: expected DidResume %t, got %t", name, test.expected, actual)
			}
		}
	}, tlsHTTP1, tlsHTTP2)
}

func TestListenNamesInvalidOptions(t *testing.T) {
	for expected, options := range map[string]transport.Options{
		"Handler": {},
		`"fast"`:  {Handler: serveBody(nil), Engine: "fast"},
		"port":    {Handler: serveBody(nil), Address: "127.0.0.1"},
	} {
		if _, err := Listen(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error that contains %s, got %v", expected, err)
		}
	}
}
