// Package server listens on the viewer port and serves a transport.Handler on one of the two engines.
package server

import (
	"context"
	"fmt"
	"net"
	"syscall"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/eventloop"
	"github.com/segrelay/segrelay/internal/transport/portable"
)

// Server is a listening transport.
type Server struct {
	address    net.Addr
	engineName transport.Engine
	engine     engine
}

// engine serves the connections of one listener.
type engine interface {
	Shutdown(ctx context.Context) error
	SetSendRate(bytesPerSecond int64)
	ReadStats() transport.Stats
	WaitForProgress()
}

// Listen binds options.Address and serves it in the background until Shutdown or Close.
func Listen(options transport.Options) (*Server, error) {
	if err := options.ApplyDefaults(); err != nil {
		return nil, fmt.Errorf("listen on %s: %w", options.Address, err)
	}
	config := net.ListenConfig{
		KeepAlive: -1, // IdleTimeout and the write deadlines detect dead peers.
		Control: func(_, _ string, socket syscall.RawConn) error {
			var optionError error
			err := socket.Control(func(fd uintptr) { optionError = configureListener(int(fd), &options) })
			if err != nil {
				return err
			}
			return optionError
		},
	}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", options.Address)
	if err != nil {
		return nil, err
	}
	if options.Engine != transport.EnginePortable {
		epoll, err := eventloop.Start(listener, &options)
		if err == nil {
			listener.Close()
			return &Server{address: listener.Addr(), engineName: transport.EngineEpoll, engine: epoll}, nil
		}
		if options.Engine == transport.EngineEpoll {
			listener.Close()
			return nil, fmt.Errorf("listen on %s with engine %q: %w", options.Address, transport.EngineEpoll, err)
		}
		options.Logger.Info("serving viewers with the portable engine", "reason", err)
	}
	return &Server{address: listener.Addr(), engineName: transport.EnginePortable, engine: portable.Start(listener, &options)}, nil
}

// CheckSocketOptions returns the error that Listen would return for the TCP settings in options. It binds no port.
func CheckSocketOptions(options transport.Options) error {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return fmt.Errorf("create a socket: %w", err)
	}
	defer syscall.Close(fd)
	return configureListener(fd, &options)
}

// Engine returns the engine in use: EngineEpoll or EnginePortable.
func (s *Server) Engine() transport.Engine { return s.engineName }

// Addr returns the bound address.
func (s *Server) Addr() net.Addr { return s.address }

// Stats returns the current measurements. It is cheap enough to call many times a second.
func (s *Server) Stats() transport.Stats { return s.engine.ReadStats() }

// SetSendRate makes the bodies that have a DueAt leave in order of slack, so that all output stays
// within bytesPerSecond. 0 is no limit, and the default. The portable engine ignores it.
func (s *Server) SetSendRate(bytesPerSecond int64) { s.engine.SetSendRate(bytesPerSecond) }

// WaitForProgress returns when every event loop has begun another iteration, and never if one is stuck.
func (s *Server) WaitForProgress() { s.engine.WaitForProgress() }

// Shutdown stops accepting, closes idle connections and lets requests in progress finish, waiting
// ones included. When ctx ends first, it closes the remaining connections and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error { return s.engine.Shutdown(ctx) }

// Close closes the listener and every connection at once.
func (s *Server) Close() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = s.Shutdown(ctx) // The only error is the cancellation.
}
