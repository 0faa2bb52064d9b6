package eventloop

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestRequestThatWaitsForItsTurnOutlivesHeaderTimeout(t *testing.T) {
	loop, err := newEventLoop(&Engine{returning: newAddressSet(), closed: newAddressSet(), options: &transport.Options{
		HeaderTimeout: time.Second, IdleTimeout: time.Minute, WriteTimeout: time.Minute, MaxUnsentBytes: 1 << 20,
		Handler: transport.HandlerFunc(func(*transport.Request, time.Time) transport.Result {
			return transport.Result{Response: transport.NewResponse(http.StatusOK, nil, nil)}
		}),
	}})
	requireNoError(t, err)
	defer loop.poller.Close()
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	requireNoError(t, err)
	client := os.NewFile(uintptr(sockets[1]), "client")
	defer client.Close()
	loop.now = time.Unix(1e9, 0)
	loop.addConnection(sockets[0], false)
	_, err = io.WriteString(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	requireNoError(t, err)

	loop.now = loop.now.Add(2 * time.Second)
	loop.collectWork(loop.poller.Poll(0))
	for !loop.queue.IsEmpty() {
		loop.queue.Pop().RunTask()
	}
	loop.closeConnections()
	if actual, err := io.ReadAll(client); !strings.HasPrefix(string(actual), "HTTP/1.1 200") {
		t.Errorf("expected status 200, got %q and error %v", actual, err)
	}
}

func TestUnreadRequestIsDroppedOnlyIfItsClientClosesAfterALongWait(t *testing.T) {
	for waitTime, expected := range map[time.Duration]bool{time.Second: false, 5 * time.Second: true} {
		loop, err := newEventLoop(&Engine{returning: newAddressSet(), closed: newAddressSet(), options: &transport.Options{}})
		requireNoError(t, err)
		defer loop.poller.Close()
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		requireNoError(t, err)
		loop.now = time.Unix(1e9, 0)
		loop.addConnection(fd, false)
		defer loop.closeConnections()
		loop.connections[0].handleEvents(unix.EPOLLIN)
		loop.now = loop.now.Add(waitTime)
		loop.connections[0].handleEvents(unix.EPOLLIN | unix.EPOLLRDHUP)
		if actual := loop.connections[0] == nil; actual != expected {
			t.Errorf("after %v: expected a closed connection to be %t, got %t", waitTime, expected, actual)
		}
	}
}
