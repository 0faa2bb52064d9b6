package testutil

import (
	"net"
	"testing"
)

// StartProxy returns a loopback address that accepts connections until the test ends. It connects each
// to target and calls forward in a new goroutine, which owns both connections.
func StartProxy(t testing.TB, target string, forward func(client, server net.Conn)) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				if server, err := net.Dial("tcp", target); err != nil {
					client.Close()
				} else {
					forward(client, server)
				}
			}()
		}
	}()
	return listener.Addr().String()
}
