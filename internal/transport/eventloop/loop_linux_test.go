package eventloop

import (
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWaitForAHandshakeDoesNotUseUpHeaderTimeout(t *testing.T) {
	start := time.Unix(1e9, 0)
	loop := &eventLoop{now: start, options: &transport.Options{HeaderTimeout: 10 * time.Second, MaxHandshakeDelay: 20 * time.Second, TLS: &tls.Config{}}}
	loop.engine = &Engine{tlsConfig: tlsrecord.NewConfig(loop.options.TLS)}
	c := newConnection(loop, -1, 0)
	c.handleEvents(unix.EPOLLIN)
	queuedTimeout := c.idleDeadline.Sub(start)
	loop.now = start.Add(25 * time.Second)
	err := c.advance() // The connection has no turn, so it reads nothing.
	defer c.tls.Close()
	if startedTimeout := c.idleDeadline.Sub(loop.now); err != errWouldBlock || queuedTimeout != 30*time.Second || startedTimeout != 10*time.Second {
		t.Errorf("expected timeouts of 30 s in the queue and 10 s after it, got %v, %v and error %v", queuedTimeout, startedTimeout, err)
	}
}

// The handler holds a refusal for a time from ReceivedAt, which must not add to the wait for a turn.
func TestReceivedAtIncludesTheWaitForATurn(t *testing.T) {
	start := time.Unix(1e9, 0)
	loop := &eventLoop{now: start, options: &transport.Options{}}
	c := newConnection(loop, -1, 0)
	c.input = []byte("GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	c.handleEvents(unix.EPOLLIN)
	loop.now = start.Add(2 * time.Second)
	requireNoError(t, c.receiveMessages())
	if actual := c.exchanges[0].Request.ReceivedAt; !actual.Equal(start) {
		t.Errorf("expected ReceivedAt %v, got %v", start, actual)
	}
}

func TestOnlyDistantPeersGetBBR(t *testing.T) {
	t.Parallel()
	for _, systemAlgorithm := range []string{"bbr", "reno"} {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		defer listener.Close()
		listenerFD, err := duplicateListener(listener)
		requireNoError(t, err)
		defer unix.Close(listenerFD)
		if err := unix.SetsockoptString(listenerFD, unix.IPPROTO_TCP, unix.TCP_CONGESTION, systemAlgorithm); err != nil {
			t.Skipf("%s is not available: %v", systemAlgorithm, err)
		}
		algorithm, err := prepareCongestionControl(listenerFD)
		requireNoError(t, err)
		for threshold, expected := range map[time.Duration]string{time.Hour: "reno", time.Nanosecond: "bbr"} {
			client, err := net.Dial("tcp", listener.Addr().String())
			requireNoError(t, err)
			defer client.Close()
			accepted, err := listener.AcceptTCP()
			requireNoError(t, err)
			defer accepted.Close()
			socket, err := accepted.SyscallConn()
			requireNoError(t, err)
			requireNoError(t, socket.Control(func(fd uintptr) {
				selectForDistantPeer(int(fd), algorithm, threshold)
				if actual, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); actual != expected {
					t.Errorf("system algorithm %s, threshold %v: expected %s, got %s", systemAlgorithm, threshold, expected, actual)
				}
			}))
		}
	}
}

func TestMigrationKeepsAffinity(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var expected, actual unix.CPUSet
	requireNoError(t, unix.SchedGetaffinity(0, &expected))
	if expected.Count() < 2 {
		t.Skip("migration needs two cores")
	}
	const attemptCount = 50
	movedCount := 0
	for range attemptCount {
		core := readCurrentCore()
		if migrateThread([]int32{core}); readCurrentCore() != core { // The kernel may move it back.
			movedCount++
		}
	}
	requireNoError(t, unix.SchedGetaffinity(0, &actual))
	if actual != expected || movedCount < attemptCount/2 {
		t.Errorf("expected migrations with affinity %x, got %d of %d with affinity %x", expected[0], movedCount, attemptCount, actual[0])
	}
}

func TestRetryingClientsHandshakesDoNotDelayANewClient(t *testing.T) {
	const retryCount = 20
	options := &transport.Options{HeaderTimeout: 10 * time.Second, TLS: &tls.Config{}}
	loop, err := newEventLoop(&Engine{options: options, returning: newAddressSet(), refused: newAddressSet(), closed: newAddressSet()})
	requireNoError(t, err)
	defer loop.poller.Close()
	loop.now = time.Unix(1e9, 0)
	for index := range retryCount + 1 {
		// All these sockets have the same, empty address.
		descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
		requireNoError(t, err)
		defer unix.Close(descriptors[0])
		defer unix.Close(descriptors[1])
		if index < retryCount {
			newConnection(loop, -1, 0).updateClass(&transport.Result{Response: transport.NewErrorResponse(503)})
		}
		loop.addConnection(descriptors[0], false)
		loop.connections[index].handleEvents(unix.EPOLLIN)
	}
	if actual := loop.queue.Pop().Runner.(*connection).id; actual != retryCount {
		t.Errorf("expected the handshake of connection %d first, got %d", retryCount, actual)
	}
}

func TestListenerBacklogDoesNotStarveAcceptedClients(t *testing.T) {
	loop := &eventLoop{now: time.Unix(1e9, 0), options: &transport.Options{}}
	listener, c := newAcceptor(loop), newConnection(loop, -1, 0)
	listener.isReadable = true
	c.requestTurn()
	for range 2 {
		listener.schedule()
		loop.queue.Charge(loop.queue.Pop().Priority(), loop.now, time.Millisecond)
	}
	if c.task.IsQueued() {
		t.Error("expected the accepted client to get one of two turns")
	}
}

func TestShortestBufferIsFirstOnlyInALongBacklog(t *testing.T) {
	start := time.Unix(1e9, 0)
	loop := &eventLoop{now: start, caughtUpAt: start, options: &transport.Options{}}
	startSegment := func(bufferedTime time.Duration) *connection {
		c := newConnection(loop, -1, 0)
		c.class, c.hasInput, c.input = scheduler.ClassPlaying, true, []byte("GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		requireNoError(t, c.receiveMessages())
		c.startResponse(c.exchanges[0], transport.Result{Response: transport.NewErrorResponse(404), DueAt: start.Add(bufferedTime)})
		loop.now = loop.now.Add(time.Millisecond)
		return c
	}
	long, short := startSegment(2*time.Second), startSegment(1200*time.Millisecond)
	for _, expected := range []bool{false, true} {
		long.spendSpareTime()
		short.spendSpareTime()
		if actual := short.exchanges[0].Priority.Before(long.exchanges[0].Priority); actual != expected {
			t.Errorf("backlog of %v: expected the short buffer first to be %t, got %t", loop.now.Sub(start), expected, actual)
		}
		loop.now = loop.now.Add(scheduler.MaxBurstDuration)
	}
}
