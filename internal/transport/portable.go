package transport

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
	"syscall"
	"time"
)

// portableEngine serves a Handler on net/http.
type portableEngine struct {
	options  *Options
	server   *http.Server
	counters counters
	// stopped is closed when the listener is closed.
	stopped chan struct{}
}

func startPortableEngine(listener net.Listener, options *Options) *portableEngine {
	e := &portableEngine{options: options, stopped: make(chan struct{})}
	e.server = &http.Server{
		Handler:           e,
		TLSConfig:         options.TLS.Clone(),
		ReadHeaderTimeout: options.HeaderTimeout,
		IdleTimeout:       options.IdleTimeout,
		MaxHeaderBytes:    2 * maxHeaderBytes, // ServeHTTP applies the limit, because net/http's 431 lacks CORS.
		ConnState:         newConnectionLimiter(options.MaxConnections, &e.counters).trackState,
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConcurrentStreams,
			MaxReadFrameSize:     16 << 10,
			WriteByteTimeout:     options.WriteTimeout,
		},
		DisableGeneralOptionsHandler: true,
	}
	go func() {
		defer close(e.stopped)
		defer listener.Close()
		var err error
		if options.TLS != nil {
			err = e.server.ServeTLS(listener, "", "")
		} else {
			err = e.server.Serve(listener)
		}
		if !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("viewer listener failed", "address", options.Address, "error", err)
		}
	}()
	return e
}

func (e *portableEngine) shutdown(ctx context.Context) error {
	err := e.server.Shutdown(ctx)
	if err != nil {
		e.server.Close()
	}
	<-e.stopped
	return err
}

func (e *portableEngine) readStats() Stats {
	stats := Stats{WorkerCount: runtime.GOMAXPROCS(0)}
	e.counters.addTo(&stats)
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		stats.BusyTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return stats
}

// ServeHTTP calls the handler until it returns a response, and sends that.
func (e *portableEngine) ServeHTTP(writer http.ResponseWriter, source *http.Request) {
	now := time.Now()
	request := Request{
		Method:         source.Method,
		Host:           source.Host,
		Range:          source.Header.Get("Range"),
		IfRange:        source.Header.Get("If-Range"),
		IfNoneMatch:    source.Header.Get("If-None-Match"),
		AcceptEncoding: source.Header.Get("Accept-Encoding"),
		Authorization:  source.Header.Get("Authorization"),
		UserAgent:      source.Header.Get("User-Agent"),
		ForwardedFor:   strings.Join(source.Header.Values("X-Forwarded-For"), ", "),
		Forwarded:      strings.Join(source.Header.Values("Forwarded"), ", "),
		ReceivedAt:     now,
	}
	if peer, err := netip.ParseAddrPort(source.RemoteAddr); err == nil {
		request.PeerAddress = peer.Addr().Unmap().WithZone("")
	}
	target := source.RequestURI
	if source.URL.IsAbs() {
		target = source.URL.RequestURI()
	}
	request.Path, request.Query, _ = strings.Cut(target, "?")

	result := Result{Close: source.ProtoMajor == 1}
	if countHeaderBytes(source) > maxHeaderBytes {
		result.Response = newErrorResponse(http.StatusRequestHeaderFieldsTooLarge)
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
	err := e.sendResponse(writer, result.Response, source.Method == http.MethodHead, now)
	if result.DeliveryObserver != nil {
		end := time.Now()
		delivery := Delivery{IsComplete: err == nil, DueAt: result.DueAt, ReadyAt: now, StartedAt: now, WrittenAt: end, EndedAt: end}
		if source.Method != http.MethodHead {
			delivery.BodyBytes = len(result.Response.body)
		}
		result.DeliveryObserver.ObserveDelivery(delivery)
	}
	if result.Observer != nil {
		result.Observer.ResponseFinished(time.Now(), err == nil)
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
func (e *portableEngine) waitForResult(ctx context.Context, result Result) bool {
	e.counters.waitingRequests.Add(1)
	defer e.counters.waitingRequests.Add(-1)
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

func (e *portableEngine) sendResponse(writer http.ResponseWriter, response *Response, omitBody bool, now time.Time) error {
	header := writer.Header()
	header["Content-Type"] = nil // Disables content sniffing.
	for _, field := range response.header {
		header[field.Name] = append(header[field.Name], field.Value)
	}
	body := response.body
	if omitBody {
		body = nil
	}
	e.counters.responses.Add(1)
	e.counters.responsesInFlight.Add(1)
	e.counters.unsentBytes.Add(int64(len(body)))

	// SetWriteDeadline fails only on a closed connection, which Write reports too.
	_ = http.NewResponseController(writer).SetWriteDeadline(now.Add(e.options.computeSendTimeout(len(body))))
	writer.WriteHeader(response.status)
	writtenCount, err := writer.Write(body)

	e.counters.responsesInFlight.Add(-1)
	e.counters.unsentBytes.Add(-int64(len(body)))
	e.counters.bytesSent.Add(int64(writtenCount))
	e.counters.bytesAcknowledged.Add(int64(writtenCount))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		e.counters.slowConsumers.Add(1)
	}
	return err
}
