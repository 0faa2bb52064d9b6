package routing

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"
)

// maxHopCount bounds the redirects of one request. Some HTTP clients follow only five.
const maxHopCount = 4

// Via lists the edges that have redirected a request, in order. It travels in the URL. Its bounded length ends any loop.
// A client may edit it, so it only limits where that client is sent, and never makes an edge admit it.
type Via []EdgeID

// ParseVia is the inverse of Via.String. It returns nil for any other text.
func ParseVia(text string) (via Via) {
	if len(text) > 8*maxHopCount || len(text)%8 != 0 {
		return nil
	}
	decoded, err := hex.DecodeString(text)
	if err != nil {
		return nil
	}
	for id := range slices.Chunk(decoded, 4) {
		via = append(via, EdgeID(binary.BigEndian.Uint32(id)))
	}
	return via
}

// IsFinal reports whether a request that came through v may not be redirected again.
func (v Via) IsFinal() bool { return len(v) >= maxHopCount }

// GetForwardDelay returns how long an edge without room holds a session that came through v before it chooses
// the next edge. A second full edge shows that the figures are out of date.
func (v Via) GetForwardDelay() time.Duration {
	if len(v) < 2 || v.IsFinal() {
		return 0
	}
	return reportDelay
}

// String returns eight hexadecimal digits per edge.
func (v Via) String() string {
	var encoded []byte
	for _, id := range v {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(id))
	}
	return hex.EncodeToString(encoded)
}

// Hop is a redirect to Edge, whose URL must carry Via.
type Hop struct {
	Edge Edge
	Via  Via
}
