package eventloop

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

func startEngine(t *testing.T) (engine *Engine, url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	options := &transport.Options{Handler: transport.HandlerFunc(func(*transport.Request, time.Time) transport.Result {
		return transport.Result{Response: transport.NewResponse(http.StatusOK, nil, nil)}
	})}
	requireNoError(t, options.ApplyDefaults())
	engine, err = Start(listener, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, engine.Shutdown(context.Background())) })
	return engine, "http://" + listener.Addr().String()
}

func TestSecondLoopAcceptsWhileTheFirstIsBlocked(t *testing.T) {
	engine, url := startEngine(t)
	requireNoError(t, engine.addLoop(1))
	blocked, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	engine.listLoops()[0].post(func() {
		close(blocked)
		<-released
	})
	<-blocked
	response, err := (&http.Client{Timeout: 30 * time.Second}).Get(url)
	requireNoError(t, err)
	response.Body.Close()
}

func TestListenerIsAboveEveryConnection(t *testing.T) {
	if engine, _ := startEngine(t); engine.listenerFD < engine.options.MaxConnections {
		t.Errorf("expected a descriptor of at least %d, got %d", engine.options.MaxConnections, engine.listenerFD)
	}
}

func TestPeriodicWorkIsDividedAmongIterations(t *testing.T) {
	const connectionCount = 5000
	loop, err := newEventLoop(&Engine{options: &transport.Options{HeaderTimeout: time.Second, IdleTimeout: time.Minute, WriteTimeout: time.Minute}})
	requireNoError(t, err)
	defer loop.poller.Close()
	loop.now = time.Unix(1e9, 0)
	for id := range int32(connectionCount) {
		c := newConnection(loop, -1, id)
		c.countWrittenBytes(1) // Its next sample removes it from the list, because it has no socket.
		loop.connections = append(loop.connections, c)
	}
	loop.now = loop.now.Add(2 * time.Second)
	for iteration := 1; iteration <= connectionCount/samplesPerIteration+1; iteration++ {
		loop.collectWork(nil)
		sampledCount, sweptCount := 0, 0
		for _, c := range loop.connections {
			if !c.path.isListed {
				sampledCount++
			}
			if c.isTurnRequested {
				sweptCount++
			}
		}
		expectedSampled, expectedSwept := min(iteration*samplesPerIteration, connectionCount), min(iteration*sweptPerIteration, connectionCount)
		if sampledCount != expectedSampled || sweptCount != expectedSwept {
			t.Fatalf("iteration %d: expected %d sampled and %d swept connections, got %d and %d", iteration, expectedSampled, expectedSwept, sampledCount, sweptCount)
		}
	}
}
