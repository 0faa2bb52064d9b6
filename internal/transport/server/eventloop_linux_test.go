package server

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport"
)

// hotUseCount is the response from which an event loop sends a body without copying.
const hotUseCount = 3

func countOpenFiles(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	requireNoError(t, err)
	return len(entries)
}

func (f *fixture) readLoadedBytes() int64 { return f.Stats().ZeroCopyBytes }

// A reader stops while its socket refers to a loaded body. The body expires, and others are loaded
// in its place. The reader must still receive the original bytes. The test is not parallel, so that
// the reader's request follows the loading closely.
func TestMemoryInFlightToSlowReaderIsNotReused(t *testing.T) {
	const length = 1_500_000
	var current atomic.Pointer[transport.Response]
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: transport.HandlerFunc(func(*transport.Request, time.Time) transport.Result {
		return transport.Result{Response: current.Load()}
	})})
	loadBody := func(seed byte) {
		current.Store(transport.NewResponse(http.StatusOK, nil, createBody(seed, length)))
		for range hotUseCount {
			f.checkBody("/", current.Load().Body())
		}
		f.waitForStats("a loaded body", func(transport.Stats) bool { // A long pause expires it.
			f.checkBody("/", current.Load().Body())
			return f.readLoadedBytes() >= length
		})
	}
	loadBody(0)
	slowReader := f.dial()
	sendText(t, slowReader, minimalRequest)
	f.waitForStats("a blocked response whose body has expired", func(s transport.Stats) bool {
		return s.UnsentBytes > 0 && s.UnsentBytes < length && f.readLoadedBytes() == 0
	})
	// What the socket has accepted must not depend on the Go heap, which the collector may reuse.
	clear(current.Load().Body()[:length-f.Stats().UnsentBytes])
	for seed := range byte(20) {
		loadBody(1 + seed)
		runtime.GC()
	}
	if _, actual := readResponse(t, bufio.NewReader(slowReader)); !bytes.Equal(actual, createBody(0, length)) {
		t.Error("the slow reader received other bytes")
	}
}

// A send that fails halfway must leave none of its bytes for the next connection.
func TestAbortedZeroCopySendDoesNotAffectNextResponse(t *testing.T) {
	aborted, next := serveBody(createBody(1, 900_000)), createBody(2, 900_000)
	serveNext := serveBody(next)
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
		if request.Path == "/next" {
			return serveNext(request, now)
		}
		return aborted(request, now)
	})})
	for index := range int64(50) {
		connection := f.dial()
		sendText(t, connection, minimalRequest)
		_, err := io.CopyN(io.Discard, connection, index*10_000)
		requireNoError(t, err)
		connection.Close()
		f.checkBody("/next", next)
	}
}

// This test changes a limit of the process, so it is not parallel.
func TestServingContinuesWithoutFileDescriptors(t *testing.T) {
	initialCount := countOpenFiles(t)
	body := createBody(1, 500_000)
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: serveBody(body)})
	f.pinConnection()
	f.checkBody("/", body)
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	requireNoError(t, err)
	late := os.NewFile(uintptr(socket), "late viewer")

	var limit unix.Rlimit
	requireNoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	defer unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)
	requireNoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	requireNoError(t, unix.Connect(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: f.Addr().(*net.TCPAddr).Port}))
	for range 2 * hotUseCount {
		f.checkBody("/", body) // No pipe can be created, so the body is copied.
	}
	if stats := f.Stats(); f.readLoadedBytes() != 0 || stats.Connections != 1 {
		t.Fatalf("expected loading and accepting to fail, got %d loaded bytes and %+v", f.readLoadedBytes(), stats)
	}
	requireNoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	f.waitForStats("the late viewer to be accepted", func(s transport.Stats) bool { return s.Connections == 2 })

	late.Close()
	f.client.CloseIdleConnections()
	f.Close()
	f.waitForStats("every descriptor to be closed", func(transport.Stats) bool { return countOpenFiles(t) <= initialCount })
}

// With one processor and a loop that never runs out of work, another goroutine's socket is served
// after yieldInterval: 10 calls. The runtime alone would take 10 ms or more: 100 calls. This test
// changes GOMAXPROCS, so it is not parallel.
func TestBusyLoopYieldsToOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const handlerTime = 100 * time.Microsecond
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var callCount, signalAt atomic.Int64
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: transport.HandlerFunc(func(_ *transport.Request, now time.Time) transport.Result {
		if callCount.Add(1) == signalAt.Load() {
			_, _ = writer.Write([]byte{0}) // A failure blocks the reader until its deadline.
		}
		for time.Since(now) < handlerTime {
		}
		return transport.Result{Deadline: now}
	})})
	sendText(t, f.dial(), minimalRequest)
	requireNoError(t, reader.SetDeadline(time.Now().Add(testTimeout)))
	const sampleCount = 20
	var total int64
	for range sampleCount {
		signalAt.Store(callCount.Load() + 5)
		_, err := reader.Read(make([]byte, 1))
		requireNoError(t, err)
		total += callCount.Load() - signalAt.Load()
	}
	if mean := total / sampleCount; mean > 20 {
		t.Errorf("expected at most 20 calls before the reader ran, got a mean of %d", mean)
	}
}

func TestHTTP2FloodsEndTheConnection(t *testing.T) {
	event := make(chan struct{})
	f := variant{transport.EngineEpoll, tlsHTTP2}.start(t, transport.Options{Handler: serveBodyAfter(event, []byte("ok"))})
	for name, writeFrame := range map[string]func(c *http2Client, id uint32) error{
		"PING":           func(c *http2Client, _ uint32) error { return c.WritePing(false, [8]byte{}) },
		"SETTINGS":       func(c *http2Client, _ uint32) error { return c.WriteSettings() },
		"PRIORITY":       func(c *http2Client, id uint32) error { return c.WritePriority(id, http2.PriorityParam{}) },
		"WINDOW_UPDATE":  func(c *http2Client, _ uint32) error { return c.WriteWindowUpdate(0, 1) },
		"unknown type":   func(c *http2Client, _ uint32) error { return c.WriteRawFrame(0xee, 0, 0, nil) },
		"excess streams": func(c *http2Client, id uint32) error { return c.writeRequest(id, "/wait") },
		"rapid reset": func(c *http2Client, id uint32) error {
			_ = c.writeRequest(id, "/wait") // The next write fails too.
			return c.WriteRSTStream(id, http2.ErrCodeCancel)
		},
		"CONTINUATION": func(c *http2Client, id uint32) error {
			if id == 1 {
				return c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			}
			return c.WriteContinuation(1, false, nil)
		},
	} {
		t.Log(name)
		client := dialHTTP2(f, 1000)
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			for id := uint32(1); writeFrame(client, id) == nil; id += 2 {
			}
		}()
		if code := readUntil[*http2.GoAwayFrame](client).ErrCode; code != http2.ErrCodeEnhanceYourCalm {
			t.Errorf("%s: expected ENHANCE_YOUR_CALM, got %v", name, code)
		}
		f.checkBody("/", []byte("ok"))
		<-finished
		f.waitForWaiters(0)
	}
}

func TestCongestionControlIsSelectable(t *testing.T) {
	body := createBody(1, 200_000)
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: serveBody(body), CongestionControl: "reno", MaxPacingRate: 50 << 20})
	f.pinConnection()
	f.checkBody("/", body)
	fd := f.findAcceptedSocket()
	name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	rate, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
	noDelay, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY)
	if name != "reno" || rate != 50<<20 || noDelay != 1 {
		t.Errorf("expected the listener's options, got algorithm %q, rate %d, TCP_NODELAY %d", name, rate, noDelay)
	}
	_, err := Listen(transport.Options{Address: "127.0.0.1:0", Handler: serveBody(nil), CongestionControl: "absent"})
	if err == nil || !strings.Contains(err.Error(), `"absent"`) {
		t.Errorf("expected an error that names the algorithm, got %v", err)
	}
}

// findAcceptedSocket returns the server's descriptor of its only connection.
func (f *fixture) findAcceptedSocket() int {
	entries, err := os.ReadDir("/proc/self/fd")
	requireNoError(f.t, err)
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		local, _ := unix.Getsockname(fd)
		if address, isIPv4 := local.(*unix.SockaddrInet4); isIPv4 && address.Port == f.Addr().(*net.TCPAddr).Port {
			if _, err := unix.Getpeername(fd); err == nil {
				return fd
			}
		}
	}
	f.t.Fatal("expected an accepted socket, got none")
	return -1
}
