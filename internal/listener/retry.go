package listener

import (
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const (
	// acceptRetryInterval is the delay after an error such as a lack of memory or file descriptors.
	acceptRetryInterval = 100 * time.Millisecond
	// warningInterval is the least time between two warnings of one kind.
	warningInterval = 10 * time.Second
)

type retryingListener struct {
	net.Listener
	logger   *slog.Logger
	warnings rate.Sometimes
}

// RetryAccept returns a listener whose Accept fails only once inner is closed. net/http closes a listener at any
// error that it does not deem temporary, such as ENOBUFS or ENOMEM.
func RetryAccept(inner net.Listener, logger *slog.Logger) net.Listener {
	return &retryingListener{Listener: inner, logger: logger, warnings: rate.Sometimes{Interval: warningInterval}}
}

func (l *retryingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return accepted, err
		}
		l.warnings.Do(func() {
			l.logger.Warn("accepting a connection failed", "address", l.Addr().String(), "error", err, "retry_in", acceptRetryInterval)
		})
		time.Sleep(acceptRetryInterval)
	}
}
