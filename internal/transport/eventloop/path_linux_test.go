package eventloop

import (
	"os"
	"testing"

	framing "golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/http2"
)

func TestOnlyAnOverdueLastPacketNeedsAProbe(t *testing.T) {
	for info, expected := range map[unix.TCPInfo]bool{
		{Rtt: 40_000, Last_data_sent: 51, Unacked: 1}:                   true,
		{Rtt: 40_000, Last_data_sent: 50, Unacked: 1}:                   false,
		{Rtt: 40_000, Last_data_sent: 51, Unacked: 2}:                   true,
		{Rtt: 40_000, Last_data_sent: 51}:                               false,
		{Rtt: 40_000, Last_data_sent: 51, Unacked: 1, Notsent_bytes: 1}: false,
	} {
		if actual := isLastPacketOverdue(&info); actual != expected {
			t.Errorf("%+v: expected %t, got %t", info, expected, actual)
		}
	}
}

func TestProbeIsOnePing(t *testing.T) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	requireNoError(t, err)
	client := os.NewFile(uintptr(sockets[1]), "client")
	defer client.Close()
	loop := &eventLoop{engine: &Engine{}, options: &transport.Options{}}
	c := newConnection(loop, sockets[0], 0)
	c.protocol, c.path.needsProbe = http2.New(c, &loop.output), true
	c.RunTask()
	c.RunTask()
	unix.Close(sockets[0])
	framer := framing.NewFramer(nil, client)
	frame, err := framer.ReadFrame()
	if ping, isPing := frame.(*framing.PingFrame); !isPing || ping.IsAck() {
		t.Fatalf("expected a PING, got %v and error %v", frame, err)
	}
	if frame, err := framer.ReadFrame(); err == nil {
		t.Errorf("expected no second frame, got %v", frame)
	}
}
