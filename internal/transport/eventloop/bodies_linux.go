package eventloop

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/zerocopy"
)

const (
	// largeBodyBytes is the size from which a body without TLS is sent apart from its header.
	largeBodyBytes = 32 << 10
	// hotUseCount is the response, counted per loop, from which a body is sent without copying.
	// Loading costs about as much as two sends save.
	hotUseCount = 3
	// hotBodyTimeout is how long a body stays loaded after its last use.
	hotBodyTimeout = time.Second
	// maxTrackedBodies bounds the bodies whose uses one loop counts.
	maxTrackedBodies = 1024
	// maxLoadedBytes bounds the kernel memory of all loops' loaded parts. A part counts as at least
	// minimumPartCost, which also bounds their file descriptors, to 256.
	maxLoadedBytes  = 64 << 20
	minimumPartCost = 256 << 10
	// zeroCopyRetryInterval is how long bodies are copied after zero-copy sending has failed.
	zeroCopyRetryInterval = 10 * time.Second
)

// hotBodies is one loop's cache of bodies that are loaded for zero-copy sending. It is only an
// accelerator: a response can continue from Response.Body() at any offset.
type hotBodies struct {
	logger *slog.Logger
	// loadedBytes is shared by all loops.
	loadedBytes *atomic.Int64
	sender      *zerocopy.Sender
	bodies      map[*transport.Response]*hotBody
	retryAt     time.Time
	hasFailed   bool
}

type hotBody struct {
	useCount   int
	lastUsedAt time.Time
	// parts maps offset / zerocopy.PartBytes to the parts that are loaded.
	parts map[int]zerocopy.Part
	cost  int64
}

// countUse records that response is about to be sent to one more viewer.
func (h *hotBodies) countUse(response *transport.Response, now time.Time) {
	body := h.bodies[response]
	if body == nil {
		if len(h.bodies) >= maxTrackedBodies {
			return
		}
		body = &hotBody{parts: make(map[int]zerocopy.Part)}
		h.bodies[response] = body
	}
	body.useCount++
	body.lastUsedAt = now
}

// sendBody writes some of response.Body(), from offset on, to the socket fd: without copying if the
// body is hot. It returns errWouldBlock when the socket is full.
func (h *hotBodies) sendBody(fd int, response *transport.Response, offset int, now time.Time) (int, error) {
	index := offset / zerocopy.PartBytes
	start := index * zerocopy.PartBytes
	end := min(start+zerocopy.PartBytes, len(response.Body()))
	hasMore := end < len(response.Body())
	part, isLoaded := h.loadPart(h.bodies[response], index, response.Body()[start:end], now)
	if !isLoaded {
		return sendBytes(fd, response.Body()[offset:end], getSendFlags(hasMore))
	}
	count, err := h.sender.Send(fd, part, offset-start, hasMore)
	if errors.Is(err, zerocopy.ErrUnusable) {
		h.close()
		h.recordFailure(err, now)
		return count, nil
	}
	return count, err
}

// loadPart returns the part of body with index, whose bytes are data, if it is or can be loaded.
func (h *hotBodies) loadPart(body *hotBody, index int, data []byte, now time.Time) (zerocopy.Part, bool) {
	if body == nil || body.useCount < hotUseCount {
		return zerocopy.Part{}, false
	}
	if part, isLoaded := body.parts[index]; isLoaded {
		body.lastUsedAt = now
		return part, true
	}
	cost := int64(max(len(data), minimumPartCost))
	if now.Before(h.retryAt) || h.loadedBytes.Load()+cost > maxLoadedBytes {
		return zerocopy.Part{}, false
	}
	var part zerocopy.Part
	var err error
	if h.sender == nil {
		h.sender, err = zerocopy.NewSender()
	}
	if err == nil {
		part, err = zerocopy.Load(data)
	}
	if err != nil {
		h.recordFailure(err, now)
		return zerocopy.Part{}, false
	}
	body.parts[index] = part
	body.cost += cost
	h.loadedBytes.Add(cost)
	return part, true
}

func (h *hotBodies) recordFailure(err error, now time.Time) {
	if !h.hasFailed {
		h.logger.Warn("zero-copy sending failed; copying bodies until it works again", "error", err)
	}
	h.hasFailed = true
	h.retryAt = now.Add(zeroCopyRetryInterval)
}

// expireBodies releases the bodies that have not been used for hotBodyTimeout.
func (h *hotBodies) expireBodies(now time.Time) {
	for response, body := range h.bodies {
		if now.Sub(body.lastUsedAt) >= hotBodyTimeout {
			h.releaseBody(response, body)
		}
	}
}

func (h *hotBodies) releaseBody(response *transport.Response, body *hotBody) {
	for _, part := range body.parts {
		part.Close()
	}
	h.loadedBytes.Add(-body.cost)
	delete(h.bodies, response)
}

// close releases every descriptor. The cache remains usable.
func (h *hotBodies) close() {
	for response, body := range h.bodies {
		h.releaseBody(response, body)
	}
	if h.sender != nil {
		h.sender.Close()
		h.sender = nil
	}
}
