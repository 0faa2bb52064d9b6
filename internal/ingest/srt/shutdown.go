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
	// drainTimeout is below the library's PeerIdleTimeout, which would close the connection with an error.
	drainTimeout      = 4 * time.Second
	drainPollInterval = 5 * time.Millisecond
)

// packetReaders maps the socket ID of each accepted connection to its *packetReader.
var packetReaders sync.Map

type drainingLogger struct{ gosrt.Logger }

// Print blocks at dataTopic for acceptConnection, and at shutdownTopic until the connection socketID has no unread packet, for at most drainTimeout.
func (drainingLogger) Print(topic string, socketID uint32, _ int, _ func() string) {
	if topic == dataTopic {
		waitForAccept()
	}
	if topic != shutdownTopic {
		return
	}
	stored, _ := packetReaders.Load(socketID)
	reader, isAccepted := stored.(*packetReader)
	deadline := time.Now().Add(drainTimeout)
	for isAccepted && reader.conn.CloseReason() == nil && reader.countUnreadPackets() > 0 && time.Now().Before(deadline) {
		time.Sleep(drainPollInterval)
	}
}
