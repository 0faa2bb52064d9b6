//go:build !linux

package eventloop

import (
	"context"
	"errors"
	"net"

	"github.com/segrelay/segrelay/internal/transport"
)

// Engine has the methods of the Linux implementation.
type Engine interface {
	Shutdown(ctx context.Context) error
	SetSendRate(bytesPerSecond int64)
	ReadStats() transport.Stats
	WaitForProgress()
}

// Start always fails.
func Start(net.Listener, *transport.Options) (Engine, error) {
	return nil, errors.New("epoll requires Linux")
}
