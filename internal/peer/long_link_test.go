package peer

import (
	"errors"
	"net"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRequestsContinueOnUDPWithTheKeysOfTheTLSSession(t *testing.T) {
	f := newRotationFixture(t)
	if f.conn.socket.MeasureLink().IsLong() {
		t.Error("expected loopback to count as short")
	}
	testutil.Must(t, f.conn.startDatagrams())
	testutil.WaitUntil(t, rotationTimeout, func() error {
		if testutil.Must(t, sendPing(f.conn)); f.server.datagramCounters.SourceBytes.Load() == 0 || f.server.countLongLinks(true) != 1 {
			return errors.New("expected a response on UDP")
		}
		return nil
	})
	if f.conn.startDatagrams() == nil {
		t.Error("expected a second start to be refused, because it would repeat the nonces")
	}
	testutil.Must(t, sendPing(f.conn))
}

func TestConnectionStaysOnTCPIfTheUDPPortIsTaken(t *testing.T) {
	f := newRotationFixture(t)
	occupant, err := net.ListenPacket("udp", f.server.Addr().String())
	testutil.Must(t, err)
	defer occupant.Close()
	if f.conn.startDatagrams() == nil {
		t.Error("expected a refusal")
	}
	testutil.Must(t, sendPing(f.conn))
}
