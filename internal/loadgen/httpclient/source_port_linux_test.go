package httpclient

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSourceAddressLeavesThePortToConnect(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	source := &net.TCPAddr{IP: net.IPv4(127, 64, 0, 7)}
	connection, err := dialSocket(t.Context(), server.Listener.Addr().String(), time.Minute, Options{SourceAddress: source})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	var isDeferred int
	connection.raw.Control(func(descriptor uintptr) {
		isDeferred, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT)
	})
	if actual := connection.LocalAddr().(*net.TCPAddr); err != nil || isDeferred != 1 || !actual.IP.Equal(source.IP) {
		t.Errorf("expected the address %v with a deferred port, got %v, option %d, error %v", source.IP, actual, isDeferred, err)
	}
}
