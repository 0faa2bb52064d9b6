// Package portable is the engine that runs on every operating system.
package portable

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/listener"
	"github.com/segrelay/segrelay/internal/transport"
)

// Engine serves a Handler on net/http.
type Engine struct {
	options  *transport.Options
	server   *http.Server
	counters transport.Counters
	// stopped is closed when the listener is closed.
	stopped chan struct{}
}

// Start serves socket in the background.
func Start(socket net.Listener, options *transport.Options) *Engine {
	e := &Engine{options: options, stopped: make(chan struct{})}
	limiter := newConnectionLimiter(options.MaxConnections, &e.counters)
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(options.TLS != nil) // A connection decrypts before net/http reads.
	e.server = &http.Server{
		Handler:           e,
		Protocols:         &protocols,
		ConnContext:       attachConnection,
		ReadHeaderTimeout: options.HeaderTimeout,
		IdleTimeout:       options.IdleTimeout,
		MaxHeaderBytes:    2 * transport.MaxHeaderBytes, // net/http's limit is approximate, so ServeHTTP applies the exact one.
		ConnState: func(socket net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				socket.(*connection).isHandled.Store(false)
			}
			e.trackConnection(socket.(*connection), state)
			limiter.trackState(socket, state)
		},
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: transport.MaxConcurrentStreams,
			MaxReadFrameSize:     16 << 10,
			WriteByteTimeout:     options.WriteTimeout,

			MaxEncoderHeaderTableSize: listener.HTTP2EncoderTableSize,
		},
		DisableGeneralOptionsHandler: true,
	}
	go func() {
		defer close(e.stopped)
		defer socket.Close()
		_ = e.server.Serve(connectionListener{listener.RetryAccept(socket, options.Logger), options.TLS, options.HeaderTimeout}) // It returns only at Shutdown.
	}()
	return e
}

// trackConnection reports the start and the end of c to Options.TrackConnection.
func (e *Engine) trackConnection(c *connection, state http.ConnState) {
	if track := e.options.TrackConnection; track != nil && state == http.StateNew {
		c.untrack = track(c.LocalAddr().(*net.TCPAddr).AddrPort(), c.RemoteAddr().(*net.TCPAddr).AddrPort())
	} else if track != nil && state == http.StateClosed {
		c.untrack()
	}
}

// Shutdown lets requests in progress finish until ctx ends, and closes every connection.
func (e *Engine) Shutdown(ctx context.Context) error {
	err := e.server.Shutdown(ctx)
	if err != nil {
		e.server.Close()
	}
	<-e.stopped
	return err
}

// SetSendRate does nothing, because this engine does not order its responses.
func (*Engine) SetSendRate(int64) {}

// WaitForProgress returns at once, because no connection of this engine can block another.
func (*Engine) WaitForProgress() {}

// ReadStats returns the current measurements.
func (e *Engine) ReadStats() transport.Stats {
	stats := transport.Stats{WorkerCount: runtime.GOMAXPROCS(0), StartedWorkerCount: runtime.GOMAXPROCS(0)}
	e.counters.AddTo(&stats)
	stats.CPUTime = transport.ReadCPUTime()
	stats.BusyTime = stats.CPUTime
	return stats
}

// ServeHTTP calls the handler until it returns a response, and sends that.
func (e *Engine) ServeHTTP(writer http.ResponseWriter, source *http.Request) {
	source.Context().Value(connectionKey{}).(*connection).isHandled.Store(true)
	now := time.Now()
	request := transport.Request{
		Method:         source.Method,
		Host:           source.Host,
		Range:          source.Header.Get("Range"),
		IfRange:        source.Header.Get("If-Range"),
		IfNoneMatch:    source.Header.Get("If-None-Match"),
		AcceptEncoding: source.Header.Get("Accept-Encoding"),
		Authorization:  source.Header.Get("Authorization"),
		UserAgent:      source.Header.Get("User-Agent"),
		CMCDRequest:    source.Header.Get("CMCD-Request"),
		CMCDStatus:     source.Header.Get("CMCD-Status"),
		ForwardedFor:   strings.Join(source.Header.Values("X-Forwarded-For"), ", "),
		ReceivedAt:     now,
	}
	request.FetchDestination = source.Header.Get("Sec-Fetch-Dest")
	if source.TLS != nil {
		request.ServerName = source.TLS.ServerName
	}
	if peer, err := netip.ParseAddrPort(source.RemoteAddr); err == nil {
		request.PeerAddress = peer.Addr().Unmap().WithZone("")
	}
	target := source.RequestURI
	if source.URL.IsAbs() {
		target = source.URL.RequestURI()
	}
	request.Path, request.Query, _ = strings.Cut(target, "?")

	result := transport.Result{Close: source.ProtoMajor == 1}
	if countHeaderBytes(source) > transport.MaxHeaderBytes {
		result.Response = transport.NewErrorResponse(http.StatusRequestHeaderFieldsTooLarge)
	} else {
		result = e.options.Handler.Handle(&request, now)
	}
	for result.Response == nil {
		if !e.waitForResult(source.Context(), result) {
			panic(http.ErrAbortHandler)
		}
		request.WaitCount++
		now = time.Now()
		result = e.options.Handler.Handle(&request, now)
	}
	// An HTTP/1.1 request body is not read, so its connection cannot be reused.
	if result.Close || !source.ProtoAtLeast(1, 1) || source.ProtoMajor == 1 && source.ContentLength != 0 {
		writer.Header().Set("Connection", "close")
		_ = http.NewResponseController(writer).SetReadDeadline(now.Add(e.options.HeaderTimeout))
	}
	if result.HasSession {
		e.counters.SessionResponses.Add(1)
	}
	err := e.sendResponse(writer, result.Response, source.Method == http.MethodHead, now)
	if result.DeliveryObserver != nil {
		end := time.Now()
		delivery := transport.Delivery{IsComplete: err == nil, DueAt: result.DueAt, ReadyAt: now, StartedAt: now, WrittenAt: end, EndedAt: end}
		if source.Method != http.MethodHead {
			delivery.BodyBytes = len(result.Response.Body())
		}
		result.DeliveryObserver.ObserveDelivery(delivery)
	}
}

// countHeaderBytes returns about the size of request's header in HTTP/1.1.
func countHeaderBytes(request *http.Request) int {
	byteCount := len(request.RequestURI) + len(request.Host)
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += len(name) + len(": \r\n") + len(value)
		}
	}
	return byteCount
}

// waitForResult blocks until the handler is due again. It returns false if the client has gone.
func (e *Engine) waitForResult(ctx context.Context, result transport.Result) bool {
	e.counters.WaitingRequests.Add(1)
	defer e.counters.WaitingRequests.Add(-1)
	timer := time.NewTimer(time.Until(result.Deadline))
	defer timer.Stop()
	select {
	case <-result.Wait:
	case <-timer.C:
	case <-ctx.Done():
		return false
	}
	return true
}

func (e *Engine) sendResponse(writer http.ResponseWriter, response *transport.Response, omitBody bool, now time.Time) error {
	header := writer.Header()
	header["Content-Type"] = nil // Disables content sniffing.
	for _, field := range response.Header() {
		header[field.Name] = append(header[field.Name], field.Value)
	}
	body := response.Body()
	if omitBody {
		body = nil
	}
	e.counters.Responses.Add(1)
	e.counters.ResponsesInFlight.Add(1)
	e.counters.UnsentBytes.Add(int64(len(body)))

	// SetWriteDeadline fails only on a closed connection, which Write reports too.
	_ = http.NewResponseController(writer).SetWriteDeadline(now.Add(e.options.ComputeSendTimeout(len(body))))
	writer.WriteHeader(response.Status())
	writtenCount, err := writer.Write(body)

	e.counters.ResponsesInFlight.Add(-1)
	e.counters.UnsentBytes.Add(-int64(len(body)))
	e.counters.BytesSent.Add(int64(writtenCount))
	e.counters.BytesAcknowledged.Add(int64(writtenCount))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		e.counters.SlowConsumers.Add(1)
	}
	return err
}
