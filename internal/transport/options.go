package transport

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"syscall"
	"time"
)

// Engine names an implementation of the transport.
type Engine string

const (
	// EngineAuto selects the fastest engine that is available.
	EngineAuto Engine = "auto"
	// EngineEpoll is event loops with zero-copy sending. Listen fails where it is unavailable.
	EngineEpoll Engine = "epoll"
	// EnginePortable is net/http. It is the fallback outside Linux and costs 2 to 3 times the CPU
	// per viewer (journal/design/transport/event-loop.md). Select it to rule out a fault in EngineEpoll.
	EnginePortable Engine = "portable"
)

// Options configures Listen. Only Address and Handler are required.
type Options struct {
	// Address is the host and port to listen on. Port 0 selects a free port.
	Address string
	// TLS enables HTTPS with HTTP/2. Use GetCertificate to replace certificates while serving.
	// Its callbacks must not block.
	TLS     *tls.Config
	Handler Handler
	// Logger defaults to discarding.
	Logger *slog.Logger
	// Engine defaults to EngineAuto.
	Engine Engine
	// IsLate, if not nil, reports whether the node cannot keep up with its viewers. It must not block.
	IsLate func() bool
	// ApproveAbort, if not nil, is called twice a second for each result with IsAbortable of which under half is sent. The handler
	// returned it at readyAt. If ApproveAbort returns true, EngineEpoll aborts the response after its header. It must not block.
	ApproveAbort func(result *Result, readyAt, now time.Time) bool
	// TrackConnection, if not nil, receives the addresses of each accepted connection, and returns the
	// function to call when it closes. Both are called concurrently and must not block.
	TrackConnection func(local, remote netip.AddrPort) (untrack func())

	// MaxConnections bounds the open connections. At the limit, a new connection replaces the one
	// that has been idle longest, or is closed if none is idle. The default is the limit on open
	// files, less a reserve for the node's other work.
	MaxConnections int
	// HeaderTimeout bounds the TLS handshake and the receipt of a request header. Default 10 s.
	HeaderTimeout time.Duration
	// MaxHandshakeDelay bounds the wait of a TLS handshake for the CPU, after which EngineEpoll closes the connection.
	// A client that retries, and any while new connections belong to viewers from other edges, waits HeaderTimeout longer. Default 30 s.
	MaxHandshakeDelay time.Duration
	// IdleTimeout closes a connection that has no request in progress. Default 60 s.
	IdleTimeout time.Duration
	// WriteTimeout, plus one second for each 16 KiB of the body, bounds the sending of a response.
	// Default 10 s.
	WriteTimeout time.Duration

	// CongestionControl names a Linux TCP congestion control algorithm, such as "cubic" or "bbr".
	// By default EngineEpoll uses BBR, if it may, for peers more than 1 ms away, and an algorithm
	// without pacing for the others. EnginePortable uses the system's.
	CongestionControl string
	// MaxPacingRate limits each connection to this many bytes a second on Linux. 0 is no limit, and the
	// default: a limit only raised the delay (journal/design/transport/congestion-control.md). Set it to protect a
	// shallow queue on the path.
	MaxPacingRate int
	// MaxUnsentBytes bounds what one socket holds that TCP has not yet transmitted, on Linux.
	// Default 128 KiB.
	MaxUnsentBytes int
}

const (
	// MaxHeaderBytes bounds the request line and header fields. It leaves room for a JWT.
	MaxHeaderBytes = 16 << 10
	// MaxConcurrentStreams bounds the open streams of one HTTP/2 connection. Clients assume 100
	// until they receive SETTINGS (RFC 9113, section 6.5.2), and not all retry a refused stream.
	MaxConcurrentStreams = 100
	// minimumSendRate, in bytes a second, is the slowest reader that receives any body completely.
	minimumSendRate = 16 << 10
	// reservedFileCount is the most file descriptors that viewers leave to the rest of the node.
	reservedFileCount = 512
)

// ApplyDefaults validates the options and replaces zero values by their defaults.
func (o *Options) ApplyDefaults() error {
	if o.Handler == nil {
		return errors.New("option Handler is nil")
	}
	o.Engine = cmp.Or(o.Engine, EngineAuto)
	if o.Engine != EngineAuto && o.Engine != EngineEpoll && o.Engine != EnginePortable {
		return fmt.Errorf("unknown engine %q: expected %q, %q or %q", o.Engine, EngineAuto, EngineEpoll, EnginePortable)
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.TLS != nil {
		o.TLS = o.TLS.Clone()
		o.TLS.DynamicRecordSizingDisabled = true
		// crypto/tls refuses a client whose ALPN list matches nothing, and curl --http1.0 offers only http/1.0.
		o.TLS.NextProtos = []string{"h2", "http/1.1", "http/1.0"}
	}
	if o.MaxConnections == 0 {
		var err error
		if o.MaxConnections, err = ReadConnectionLimit(); err != nil {
			return err
		}
	}
	o.HeaderTimeout = cmp.Or(o.HeaderTimeout, 10*time.Second)
	o.MaxHandshakeDelay = cmp.Or(o.MaxHandshakeDelay, 30*time.Second)
	o.IdleTimeout = cmp.Or(o.IdleTimeout, 60*time.Second)
	o.WriteTimeout = cmp.Or(o.WriteTimeout, 10*time.Second)
	o.MaxUnsentBytes = cmp.Or(o.MaxUnsentBytes, 128<<10)
	return nil
}

// ReadConnectionLimit returns the limit on open files, less a reserve for the node's other work.
func ReadConnectionLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	fileCount := int(min(limit.Cur, 1<<20))
	return fileCount - min(reservedFileCount, fileCount/2), nil
}

// ComputeSendTimeout returns the time allowed for sending byteCount bytes.
func (o *Options) ComputeSendTimeout(byteCount int) time.Duration {
	return o.WriteTimeout + time.Duration(byteCount)*time.Second/minimumSendRate
}
