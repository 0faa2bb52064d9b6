package eventloop

import "time"

const (
	// minPaddedRoundTripTime excludes peers whose slow start takes too little time to be noticed.
	minPaddedRoundTripTime = 10 * time.Millisecond
	// maxPaddedOffset is the connection's byte count at which padding ends. Two round trips of slow start stay below it.
	maxPaddedOffset = 64 << 10
	// reservedPacketCount leaves room in the congestion window for the next playlists.
	reservedPacketCount = 2
)

// sendPadding fills the unused congestion window of a new connection, which doubles it before the next request. A slow
// line gets little the second time, because the first padding still occupies the window. See journal/design/players/startup.md.
func (c *connection) sendPadding() error {
	if err := c.flushOutput(false); err != nil { // The response must not share a paced burst with the padding.
		return err
	}
	c.samplePath()
	path := &c.path
	if path.MinRoundTripTime < minPaddedRoundTripTime || c.loop.engine.pacer.IsLimited() {
		return nil
	}
	endOffset := min(path.windowEndOffset-int64(reservedPacketCount*path.PacketBytes), maxPaddedOffset)
	c.protocol.SendPadding(int(endOffset - path.writtenBytes))
	return nil
}
