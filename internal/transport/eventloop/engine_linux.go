package eventloop

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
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

// Engine serves a Handler on up to GOMAXPROCS event loops. Each of them accepts.
type Engine struct {
	options            *transport.Options
	tlsConfig          *tlsrecord.Config
	maxLoopCount       int
	connectionsPerLoop int64
	pacer              scheduler.Pacer
	// These hold the addresses of viewers, of refused clients, and of those whose handshakes were closed.
	returning, refused, closed *addressSet
	listenerFD                 int
	// distantAlgorithm is the result of prepareCongestionControl, or "" to change nothing.
	distantAlgorithm string

	connectionCount  atomic.Int64
	runningLoopCount atomic.Int64 // Loops that are not parked.
	loadedBytes      atomic.Int64

	// loops only grows. It is replaced under mu, and only before isStopping is set.
	loops      atomic.Pointer[[]*eventLoop]
	mu         sync.Mutex
	isStopping bool
	stopOnce   sync.Once
}

// Start serves a duplicate of listener's socket. The caller still owns listener.
func Start(listener net.Listener, options *transport.Options) (*Engine, error) {
	e := &Engine{options: options, maxLoopCount: runtime.GOMAXPROCS(0), connectionsPerLoop: plainConnectionsPerLoop}
	e.returning, e.refused, e.closed = newAddressSet(), newAddressSet(), newAddressSet()
	if options.TLS != nil {
		e.connectionsPerLoop = tlsConnectionsPerLoop
		e.tlsConfig = tlsrecord.NewConfig(options.TLS)
	}
	var err error
	if e.listenerFD, err = duplicateListener(listener.(*net.TCPListener)); err != nil {
		return nil, err
	}
	if options.CongestionControl == "" {
		if e.distantAlgorithm, err = prepareCongestionControl(e.listenerFD); err != nil {
			options.Logger.Warn("BBR is unavailable, so distant viewers with packet loss may stall; "+
				"run: sysctl net.ipv4.tcp_congestion_control=bbr", "error", err)
		}
	}
	e.loops.Store(new([]*eventLoop))
	if err := e.addLoop(0); err != nil {
		unix.Close(e.listenerFD)
		return nil, err
	}
	return e, nil
}

// addLoop starts another loop, unless the engine is stopping or no longer has loopCount loops.
func (e *Engine) addLoop(loopCount int) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.isStopping || len(e.listLoops()) != loopCount {
		return nil
	}
	loop, err := newEventLoop(e)
	if err != nil {
		return err
	}
	if err := loop.poller.Add(e.listenerFD, listenerID); err != nil {
		loop.poller.Close()
		return fmt.Errorf("add the listener to epoll: %w", err)
	}
	loop.acceptor = newAcceptor(loop)
	loops := append(slices.Clone(e.listLoops()), loop)
	e.loops.Store(&loops)
	go loop.run()
	return nil
}

func (e *Engine) listLoops() []*eventLoop { return *e.loops.Load() }

// duplicateListener returns a descriptor of listener that is above that of every connection, for two reasons.
//
// Linux releases a killed process's sockets from the highest descriptor down, so a player that reconnects at once
// is refused and tries its next address. If the listener were still open, ffmpeg would spend its only retry on it.
//
// The descriptor table also gets its final size, 8 bytes for each descriptor. Each time it doubles, it blocks the
// loops that accept for an RCU grace period (journal/design/transport/large-edge.md).
func duplicateListener(listener *net.TCPListener) (int, error) {
	connectionLimit, err := transport.ReadConnectionLimit()
	if err != nil {
		return -1, err
	}
	socket, err := listener.SyscallConn()
	if err != nil {
		return -1, err
	}
	fd := -1
	var duplicateError error
	if err := socket.Control(func(source uintptr) {
		fd, duplicateError = unix.FcntlInt(source, unix.F_DUPFD_CLOEXEC, connectionLimit)
	}); err != nil {
		return -1, err
	}
	if duplicateError != nil {
		return -1, fmt.Errorf("duplicate the listener: %w", duplicateError)
	}
	return fd, nil
}

// assignConnection gives the socket fd, which source has accepted, to the loop with the fewest connections.
func (e *Engine) assignConnection(fd int, source *eventLoop) {
	target := e.findLeastLoadedLoop(source)
	if loopCount := len(e.listLoops()); loopCount < e.maxLoopCount && target.counters.Connections.Load() >= e.connectionsPerLoop {
		_ = e.addLoop(loopCount) // If it fails, the existing loops serve the connection.
		target = e.findLeastLoadedLoop(source)
	}
	target.counters.Connections.Add(1)
	isOverLimit := e.connectionCount.Add(1) > int64(e.options.MaxConnections)
	target.post(func() { target.addConnection(fd, isOverLimit) })
}

// findLeastLoadedLoop returns preferred unless another loop has fewer connections.
func (e *Engine) findLeastLoadedLoop(preferred *eventLoop) *eventLoop {
	for _, loop := range e.listLoops() {
		if loop.counters.Connections.Load() < preferred.counters.Connections.Load() {
			preferred = loop
		}
	}
	return preferred
}

// startDraining closes the listener before any loop drains, because a loop that has stopped cannot take a connection.
func (e *Engine) startDraining() {
	e.mu.Lock()
	e.isStopping = true
	e.mu.Unlock()
	e.runOnEveryLoop((*eventLoop).stopAccepting)
	unix.Close(e.listenerFD)
	for _, loop := range e.listLoops() {
		loop.post(loop.startDraining)
	}
}

// Shutdown lets requests in progress finish until ctx ends, and closes every connection.
func (e *Engine) Shutdown(ctx context.Context) error {
	e.stopOnce.Do(e.startDraining)
	var err error
	for _, loop := range e.listLoops() {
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

// ReadStats returns the current measurements.
func (e *Engine) ReadStats() transport.Stats {
	stats := transport.Stats{WorkerCount: e.maxLoopCount, ZeroCopyBytes: e.loadedBytes.Load(), CPUTime: transport.ReadCPUTime()}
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
