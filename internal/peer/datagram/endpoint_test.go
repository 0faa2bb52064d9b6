package datagram

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// connectPair returns both ends of a prepared connection to host, whose server listens on every address.
func connectPair(t *testing.T, host string, counters *Counters) (client, server *Conn, port *Port) {
	listener, err := net.Listen("tcp", ":0")
	testutil.Must(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", net.JoinHostPort(host, fmt.Sprint(getAddress(listener.Addr()).Port())))
	if err != nil {
		t.Skipf("this machine cannot reach itself at %s: %v", host, err)
	}
	accepted, err := listener.Accept()
	testutil.Must(t, err)
	client, server, port = NewConn(dialed), NewConn(accepted), NewPort(listener.Addr(), counters)
	t.Cleanup(func() {
		client.Close()
		server.Close()
		port.Close()
	})
	client.Prepare(nil)
	testutil.Must(t, port.Attach(server, Secret{}))
	return client, server, port
}

// The kernel would answer a client of 127.0.0.2 from 127.0.0.1.
func TestWildcardPortAnswersFromTheDialedAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux uses UDP")
	}
	for _, host := range []string{"127.0.0.2", "::1"} {
		t.Run(host, func(t *testing.T) {
			var counters Counters
			client, server, _ := connectPair(t, host, &counters)
			testutil.Must(t, client.Dial(Secret{}))
			expected, actual := bytes.Repeat([]byte("segment"), 30_000), make([]byte, 210_000)
			testutil.WaitUntil(t, time.Minute, func() error {
				_, writeError := server.Write(expected)
				_, readError := io.ReadFull(client, actual)
				if testutil.Must(t, errors.Join(writeError, readError)); !bytes.Equal(actual, expected) {
					t.Fatal("expected the written bytes")
				}
				if counters.SourceBytes.Load() < uint64(len(expected)) {
					return errors.New("the bytes did not travel on UDP")
				}
				return nil
			})
		})
	}
}

func TestPortIgnoresAnAuthenticPacketFromAnotherHost(t *testing.T) {
	_, server, port := connectPair(t, "127.0.0.1", new(Counters))
	sealer := newPacketCipher(Secret{}, true)
	own, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.Must(t, err)
	defer own.Close()
	ownPort := own.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	for _, step := range []struct {
		source    string
		isAdopted bool
	}{{"127.0.0.9", false}, {"127.0.0.1", true}} {
		packet := sealer.seal(frame{kind: kindPing}.appendTo(make([]byte, packetHeaderSize)))
		port.dispatchBatch(packet, len(packet), netip.AddrPortFrom(netip.MustParseAddr(step.source), ownPort), time.Now())
		server.mu.Lock()
		if server.sender.isAddressKnown != step.isAdopted {
			t.Errorf("packet from %s: expected its adoption to be %v", step.source, step.isAdopted)
		}
		server.mu.Unlock()
	}
}
