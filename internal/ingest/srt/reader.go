package srt

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

// idleTimeout bounds the time for which a caller may send only keepalive packets.
const idleTimeout = 30 * time.Second

// ErrNoData means that a caller closed its connection without sending a packet, as a health check does.
var ErrNoData = errors.New("the caller sent no data")

// packetReader reads and counts the packets of conn.
type packetReader struct {
	conn      gosrt.Conn
	readCount atomic.Uint64
}

func (r *packetReader) countUnreadPackets() uint64 {
	var statistics gosrt.Statistics
	readCount := r.readCount.Load()
	r.conn.Stats(&statistics)
	return statistics.Accumulated.PktRecvUnique - min(readCount, statistics.Accumulated.PktRecvUnique)
}

// receiveStream passes the media of r.conn to sink. However the connection ends, what has arrived is passed on or reported.
func (r *packetReader) receiveStream(sink packager.Sink) error {
	stream := newDemuxer(sink)
	for expectedNumber := (circular.Number{}); ; {
		_ = r.conn.SetReadDeadline(time.Now().Add(idleTimeout)) // It never fails.
		received, err := r.conn.ReadPacket()
		if err != nil {
			if unreadCount := r.countUnreadPackets(); unreadCount > 0 {
				sink.ReportProblem("%d packets were not published: the connection closed before they were read", unreadCount)
			}
			if err = cmp.Or(r.conn.CloseReason(), err); errors.Is(err, gosrt.ErrPeerShutdown) {
				if err = nil; r.readCount.Load() == 0 {
					return ErrNoData
				}
			}
			flushError := stream.flush()
			return cmp.Or(err, flushError)
		}
		number := received.Header().PacketSequenceNumber
		if r.readCount.Add(1) > 1 {
			stream.skipLostBytes(int(number.Distance(expectedNumber)) * gosrt.MAX_PAYLOAD_SIZE)
		}
		expectedNumber = number.Inc()
		if err := stream.write(received.Data()); err != nil {
			return err
		}
		received.Decommission()
	}
}
