package srt

import (
	"errors"
	"net"
	"syscall"
	"testing"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/testutil"
)

// failedListener is a listener whose read loop has ended with ENOMEM.
type failedListener struct{ gosrt.Listener }

func (failedListener) Accept2() (gosrt.ConnRequest, error) { return nil, syscall.ENOMEM }

func TestListenerAcceptsAgainAfterAFailedReceive(t *testing.T) {
	listener, err := NewReopeningListener("127.0.0.1:0")
	testutil.Must(t, err)
	defer listener.Close()
	listener.inner = failedListener{listener.inner}
	if _, err := listener.Accept(); !errors.Is(err, syscall.ENOMEM) {
		t.Fatalf("expected ENOMEM, got %v", err)
	}
	_, err = listener.ensureBound()
	testutil.Must(t, err)
	go func() {
		if request, err := listener.Accept(); err == nil {
			_, _ = request.Accept() // Dial reports a failure.
		}
	}()
	conn, err := gosrt.Dial("srt", listener.Addr().String(), gosrt.DefaultConfig())
	testutil.Must(t, err)
	conn.Close()
	listener.Close()
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("expected net.ErrClosed after Close, got %v", err)
	}
}
