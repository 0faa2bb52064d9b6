package peer

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestCongestionControlRestartsOnlyOnAnIdleSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.Must(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	testutil.Must(t, err)
	defer socket.Close()
	if !restartCongestionControl(socket) {
		t.Error("expected a restart on an idle socket")
	}
	testutil.Must(t, socket.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	if _, err := socket.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("write to a peer that does not read: expected a timeout, got %v", err)
	}
	if restartCongestionControl(socket) {
		t.Error("expected no restart on a socket with unsent bytes")
	}
}
