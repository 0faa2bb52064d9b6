package edgecall

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPlainHTTPProbeOfASilentHostEndsItsConnectionAttempt(t *testing.T) {
	t.Parallel()
	// A full accept queue drops SYNs, as a lost machine does.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.Must(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	testutil.Must(t, err)
	testutil.Must(t, socket.Control(func(descriptor uintptr) { testutil.Must(t, syscall.Listen(int(descriptor), 0)) }))
	for {
		queued, err := net.DialTimeout("tcp", listener.Addr().String(), Timeout)
		if err != nil {
			break
		}
		defer queued.Close()
	}

	attemptErrors := make(chan error, 1)
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) { attemptErrors <- err }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String(), nil)
	testutil.Must(t, err)
	if _, err := NewClient(t.Context(), nil, nil, nil).HTTP.Do(request); err == nil {
		t.Fatal("expected a timeout")
	}
	select {
	case <-attemptErrors:
	case <-time.After(2 * handshakeTimeout):
		t.Errorf("expected the connection attempt to end after %v", handshakeTimeout)
	}
}
