package srt

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/testutil"
)

// The library parses handshakes in its own goroutines, where a panic would end the publisher.
func TestListenerSurvivesCorruptHandshakes(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", func(error) {})
	testutil.Must(t, err)
	defer listener.Close()
	settings := gosrt.DefaultConfig()
	settings.StreamId, settings.Passphrase = "final", "passphrase"
	go func() {
		for request, err := listener.Accept2(); err == nil; request, err = listener.Accept2() {
			if request.SetPassphrase(settings.Passphrase) != nil {
				request.Reject(gosrt.REJ_BADSECRET)
			} else if accepted, err := request.Accept(); err == nil {
				accepted.Close()
			}
		}
	}()
	dial := func(address net.Addr, timeout time.Duration) error {
		settings := settings
		settings.ConnectionTimeout = timeout
		conn, err := gosrt.Dial("srt", address.String(), settings)
		if err == nil {
			conn.Close()
		}
		return err
	}

	// A proxy records the caller's conclusion, whose cookie is valid for the address of upstream.
	proxy, err := net.ListenPacket("udp", "127.0.0.1:0")
	testutil.Must(t, err)
	defer proxy.Close()
	upstream, err := net.Dial("udp", listener.Addr().String())
	testutil.Must(t, err)
	defer upstream.Close()
	go dial(proxy.LocalAddr(), time.Minute)
	const inductionSize, socketIDOffset = 64, 40
	var conclusion []byte
	for buffer := make([]byte, 1500); len(conclusion) <= inductionSize; {
		size, caller, err := proxy.ReadFrom(buffer)
		testutil.Must(t, err)
		conclusion = bytes.Clone(buffer[:size])
		_, _ = upstream.Write(conclusion)
		size, _ = upstream.Read(buffer)
		_, _ = proxy.WriteTo(buffer[:size], caller)
	}

	random := rand.New(rand.NewPCG(1, 0))
	for range testutil.SelectByMode(1000, 30_000) {
		corrupt := bytes.Clone(conclusion)
		binary.BigEndian.PutUint32(corrupt[socketIDOffset:], random.Uint32())
		for range 1 + random.IntN(4) {
			corrupt[random.IntN(len(corrupt))] = byte(random.Uint32()) >> random.IntN(8)
		}
		_, _ = upstream.Write(corrupt[:min(len(corrupt), random.IntN(4*len(corrupt)))])
		time.Sleep(100 * time.Microsecond)
	}
	// A handshake is dropped while the backlog is full.
	testutil.WaitUntil(t, time.Minute, func() error { return dial(listener.Addr(), 2*time.Second) })
}

func TestWildcardListenerServesBothAddressFamilies(t *testing.T) {
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skipf("the machine has no IPv6 loopback address: %v", err)
	}
	probe.Close()
	for _, address := range []string{"[::]:0", "0.0.0.0:0", ":0"} {
		listener, err := Listen(address, func(error) {})
		testutil.Must(t, err)
		defer listener.Close()
		go func() {
			for request, err := listener.Accept2(); err == nil; request, err = listener.Accept2() {
				_, _ = request.Accept() // A failure fails Dial. The listener closes the connection.
			}
		}()
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		for _, host := range []string{"127.0.0.1", "::1"} {
			conn, err := gosrt.Dial("srt", net.JoinHostPort(host, port), gosrt.DefaultConfig())
			if err != nil {
				t.Fatalf("listener at %s, caller at %s: %v", address, host, err)
			}
			conn.Close()
		}
	}
}
