package portable

import (
	"io"
	"time"

	"golang.org/x/net/http2"
)

const frameHeaderLength = 9

// headerTimer applies Options.HeaderTimeout to HTTP/2, for which net/http ignores it. It closes a socket whose first request,
// or any later frame or header block, is incomplete for that long. Only the reading goroutine may use it.
type headerTimer struct {
	socket  io.Closer
	timeout time.Duration
	// timer is nil between two messages.
	timer *time.Timer
	// hasStarted is set by the first input, and hasRequest by the first header block.
	hasStarted, hasRequest, isInBlock bool
	// The next skipCount bytes are a payload or the preface. header holds headerCount bytes of the frame header after them.
	skipCount, headerCount int
	header                 [frameHeaderLength]byte
}

// observeInput takes the next bytes of the connection's plaintext.
func (t *headerTimer) observeInput(data []byte) {
	if !t.hasStarted {
		t.hasStarted, t.skipCount = true, len(http2.ClientPreface)
	}
	for len(data) > 0 {
		if t.timer == nil {
			t.timer = time.AfterFunc(t.timeout, func() { t.socket.Close() })
		}
		count := min(t.skipCount, len(data))
		if t.skipCount -= count; count == 0 {
			count = t.readFrameHeader(data)
		}
		if data = data[count:]; t.hasRequest && !t.isInBlock && t.skipCount == 0 && t.headerCount == 0 {
			t.timer.Stop()
			t.timer = nil
		}
	}
}

// readFrameHeader returns how many bytes of data belong to the frame header.
func (t *headerTimer) readFrameHeader(data []byte) int {
	count := copy(t.header[t.headerCount:], data)
	if t.headerCount += count; t.headerCount < frameHeaderLength {
		return count
	}
	t.headerCount, t.skipCount = 0, int(t.header[0])<<16|int(t.header[1])<<8|int(t.header[2])
	if frameType := http2.FrameType(t.header[3]); frameType == http2.FrameHeaders || frameType == http2.FrameContinuation {
		t.hasRequest, t.isInBlock = true, !http2.Flags(t.header[4]).Has(http2.FlagHeadersEndHeaders)
	}
	return count
}
