package eventloop

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// Another loop is started when every loop has this many connections, which is a burst of about
// 50 ms. Spreading a small audience over many cores would add wake-ups and copies of each body.
const (
	plainConnectionsPerLoop = 512
	tlsConnectionsPerLoop   = 128
)

// Engine serves a Handler on up to GOMAXPROCS event loops. The first loop also accepts.
type Engine struct {
	options            *transport.Options
	tlsConfig          *tlsrecord.Config
	maxLoopCount       int
	connectionsPerLoop int64
	pacer              scheduler.Pacer
	returning, refused *addressSet

	connectionCount  atomic.Int64
	runningLoopCount atomic.Int64 // Loops that are not parked.
	loadedBytes      atomic.Int64

	mu sync.Mutex
	// loops only grows, and only before isStopping is set.
	loops      []*eventLoop
	isStopping bool
}

// Start serves a duplicate of listener's socket. The caller still owns listener.
func Start(listener net.Listener, options *transport.Options) (*Engine, error) {
	e := &Engine{options: options, maxLoopCount: runtime.GOMAXPROCS(0), connectionsPerLoop: plainConnectionsPerLoop}
	e.returning, e.refused = newAddressSet(), newAddressSet()
	if options.TLS != nil {
		e.connectionsPerLoop = tlsConnectionsPerLoop
		e.tlsConfig = tlsrecord.NewConfig(options.TLS)
	}
	listenerFD, err := duplicateListener(listener.(*net.TCPListener))
	if err != nil {
		return nil, err
	}
	loop, err := newEventLoop(e)
	if err != nil {
		unix.Close(listenerFD)
		return nil, err
	}
	if err := loop.poller.Add(listenerFD, listenerID); err != nil {
		unix.Close(listenerFD)
		loop.poller.Close()
		return nil, fmt.Errorf("add the listener to epoll: %w", err)
	}
	loop.acceptor = newAcceptor(loop, listenerFD)
	if options.CongestionControl == "" {
		if loop.acceptor.distantAlgorithm, err = prepareCongestionControl(listenerFD); err != nil {
			options.Logger.Warn("BBR is unavailable, so distant viewers with packet loss may stall; "+
				"run: sysctl net.ipv4.tcp_congestion_control=bbr", "error", err)
		}
	}
	e.loops = append(e.loops, loop)
	go loop.run()
	return e, nil
}

func duplicateListener(listener *net.TCPListener) (int, error) {
	socket, err := listener.SyscallConn()
	if err != nil {
		return -1, err
	}
	fd := -1
	var duplicateError error
	if err := socket.Control(func(source uintptr) { fd, duplicateError = unix.FcntlInt(source, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return -1, err
	}
	if duplicateError != nil {
		return -1, fmt.Errorf("duplicate the listener: %w", duplicateError)
	}
	return fd, nil
}

// assignConnection gives the accepted socket fd to the loop with the fewest connections.
func (e *Engine) assignConnection(fd int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.isStopping {
		unix.Close(fd)
		return
	}
	target := e.loops[0]
	for _, loop := range e.loops[1:] {
		if loop.counters.Connections.Load() < target.counters.Connections.Load() {
			target = loop
		}
	}
	if target.counters.Connections.Load() >= e.connectionsPerLoop && len(e.loops) < e.maxLoopCount {
		if loop, err := newEventLoop(e); err == nil { // Otherwise the existing loops serve it.
			e.loops = append(e.loops, loop)
			go loop.run()
			target = loop
		}
	}
	target.counters.Connections.Add(1)
	isOverLimit := e.connectionCount.Add(1) > int64(e.options.MaxConnections)
	target.post(func() { target.addConnection(fd, isOverLimit) })
}

// Shutdown lets requests in progress finish until ctx ends, and closes every connection.
func (e *Engine) Shutdown(ctx context.Context) error {
	e.mu.Lock()
	e.isStopping = true
	loops := e.loops
	e.mu.Unlock()
	for _, loop := range loops {
		loop.post(loop.startDraining)
	}
	var err error
	for _, loop := range loops {
		select {
		case <-loop.stopped:
		case <-ctx.Done():
			err = ctx.Err()
			loop.post(loop.closeConnections)
			<-loop.stopped
		}
	}
	return err
}

func (e *Engine) listLoops() []*eventLoop {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.loops
}

// ReadStats returns the current measurements.
func (e *Engine) ReadStats() transport.Stats {
	stats := transport.Stats{WorkerCount: e.maxLoopCount, ZeroCopyBytes: e.loadedBytes.Load()}
	for _, loop := range e.listLoops() {
		loop.counters.AddTo(&stats)
		stats.StartedWorkerCount++
		stats.BacklogAge = max(stats.BacklogAge, time.Duration(loop.backlogAge.Load()))
		stats.HasLinkWaiters = stats.HasLinkWaiters || loop.hasLinkWaiters.Load()
		stats.BusyTime += time.Duration(loop.busyNanoseconds.Load())
		stats.SessionlessTime += time.Duration(loop.sessionlessNanoseconds.Load())
		stats.HandshakeDelay = max(stats.HandshakeDelay, time.Duration(loop.handshakeDelay.Load()))
	}
	return stats
}
