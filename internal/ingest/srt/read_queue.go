package srt

import (
	"reflect"
	"sync"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

// The library moves all packets that are due into a queue of 1,024 without waiting for the reader, and drops the rest,
// although it has acknowledged them. It has no option for that size, so acceptConnection replaces the unexported queue.

const (
	// readQueueSize holds the whole receive buffer while the reader still works on the previous one.
	readQueueSize = 2 * gosrt.DEFAULT_RCVBUF_PACKETS
	// dataTopic is logged before a data packet enters the receive buffer.
	dataTopic = "data:recv:dump"
)

// acceptLock keeps the library from buffering a packet, and so from using a queue, until that queue has been replaced.
var acceptLock sync.RWMutex

func acceptConnection(request gosrt.ConnRequest) (gosrt.Conn, error) {
	acceptLock.Lock()
	defer acceptLock.Unlock()
	conn, err := request.Accept()
	if err != nil {
		return nil, err
	}
	// Other implementations of gosrt.Conn have no such queue. TestPacketsThatAreDueAtOnceAreAllRead fails if the library renames it.
	if queue, isFound := findUnexportedField(conn, "readQueue").(*chan packet.Packet); isFound {
		*queue = make(chan packet.Packet, readQueueSize)
	}
	resetRoundTripEstimate(conn)
	return conn, nil
}

// findUnexportedField returns a pointer to the field of conn called name, or nil.
func findUnexportedField(conn gosrt.Conn, name string) any {
	field := reflect.Indirect(reflect.ValueOf(conn)).FieldByName(name)
	if !field.IsValid() {
		return nil
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface()
}

// waitForAccept returns when no call of acceptConnection is in progress.
func waitForAccept() {
	acceptLock.RLock()
	defer acceptLock.RUnlock()
}
