package datagram

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// Linux refuses a batch whose packets exceed the path's MTU, but fragments a single packet, such as a probe.
func TestBatchArrivesAfterTheMTUHasFallen(t *testing.T) {
	if !networktest.EnterNamespace(t) {
		return
	}
	receiver, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.Must(t, err)
	defer receiver.Close()
	dialed, err := net.DialUDP("udp", nil, receiver.LocalAddr().(*net.UDPAddr))
	testutil.Must(t, err)
	defer dialed.Close()
	const packetCount = 4
	sender, expected, actual := newSocket(dialed), bytes.Repeat([]byte{'x'}, maxPacketSize), make([]byte, 2*maxPacketSize)
	for _, mtu := range []string{"1500", "1280", "576", "1500"} {
		testutil.Must(t, network.RunCommand("ip", "link", "set", "lo", "mtu", mtu))
		sender.sendBatch(bytes.Repeat(expected, packetCount), maxPacketSize, netip.Addr{}, netip.AddrPort{})
		testutil.Must(t, receiver.SetReadDeadline(time.Now().Add(10*time.Second)))
		for index := range packetCount {
			if size, err := receiver.Read(actual); err != nil || !bytes.Equal(actual[:size], expected) {
				t.Fatalf("MTU %s, packet %d: expected %d bytes, got %d and the error %v", mtu, index, len(expected), size, err)
			}
		}
	}
	if sender.lacksSegmentation.Load() {
		t.Error("expected segmentation offload again with the original MTU")
	}
}
