package srt

import (
	"sync"
	"time"

	gosrt "github.com/datarhei/gosrt"
)

// At a caller's shutdown packet, the library discards the packets that wait for their delivery time, and has no option
// to keep them. It first logs the shutdown, from a goroutine that serves one connection and does not deliver packets.
// A logger that blocks there postpones the close.

const (
	shutdownTopic = "control:recv:shutdown:dump"
	// drainTimeout starts after the connection's latency, when the last packet is due.
	drainTimeout      = 4 * time.Second
	drainPollInterval = 5 * time.Millisecond
)

// packetReaders maps the socket ID of each accepted connection to its *packetReader.
var packetReaders sync.Map

type drainingLogger struct{ gosrt.Logger }

// Print blocks at dataTopic for acceptConnection, and at shutdownTopic for waitUntilDrained.
func (drainingLogger) Print(topic string, socketID uint32, _ int, _ func() string) {
	if topic == dataTopic {
		waitForAccept()
	}
	if topic != shutdownTopic {
		return
	}
	if stored, isAccepted := packetReaders.Load(socketID); isAccepted {
		stored.(*packetReader).waitUntilDrained()
	}
}

// waitUntilDrained returns when r.conn is closed or has no unread packet, or after its latency and drainTimeout.
// It stops the library's PeerIdleTimeout, which would close the connection with an error, so the caller must then close it.
func (r *packetReader) waitUntilDrained() {
	if timer := findIdleTimer(r.conn); timer != nil {
		timer.Stop()
	}
	var statistics gosrt.Statistics
	r.conn.Stats(&statistics)
	deadline := time.Now().Add(time.Duration(statistics.Instantaneous.MsRecvTsbPdDelay)*time.Millisecond + drainTimeout)
	for r.conn.CloseReason() == nil && r.countUnreadPackets() > 0 && time.Now().Before(deadline) {
		time.Sleep(drainPollInterval)
	}
}

// findIdleTimer returns the timer of the library's PeerIdleTimeout for conn, or nil.
func findIdleTimer(conn gosrt.Conn) *time.Timer {
	if timer, isFound := findUnexportedField(conn, "peerIdleTimeout").(**time.Timer); isFound {
		return *timer
	}
	return nil
}
