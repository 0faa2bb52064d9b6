//go:build !linux

package transport

import (
	"errors"
	"net"
)

func startEpollEngine(net.Listener, *Options) (engine, error) {
	return nil, errors.New("epoll requires Linux")
}
