package peer

import (
	"bytes"
	"net/http"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/wakeup"
)

// serveSegment waits for a segment at or below the head. A record above the head may still be superseded.
func (s *Server) serveSegment(w http.ResponseWriter, r *http.Request) {
	stream, renditionName := r.PathValue("stream"), r.PathValue("rendition")
	msn, err := strconv.ParseUint(r.PathValue("msn"), 10, 64)
	if err != nil {
		http.Error(w, "invalid MSN", http.StatusBadRequest)
		return
	}
	s.fetchCount.Add(1)
	defer s.fetchCount.Add(-1)
	timeout := time.NewTimer(blockingTimeout)
	defer timeout.Stop()
	response := transfer{server: s, writer: w}
	for {
		changed := s.store.Changed()
		if rendition := s.store.Rendition(stream, renditionName); rendition != nil {
			changed = rendition.Changed()
			if head, entry := rendition.Head(), rendition.GetHighestEpoch(msn); entry != nil && msn <= head.MSN {
				response.finish(entry.Segment)
				return
			}
		}
		mayArrive := s.source.Follow(stream) && s.source.Fetch(stream, renditionName, msn)
		if !mayArrive && s.source.State() != cache.StateCatchingUp && !wakeup.IsClosed(changed) {
			if len(response.sent) == 0 {
				http.NotFound(w, r)
			}
			return
		}
		prefix, prefixChanged := s.Arrivals.find(stream, renditionName).getPrefix(msn)
		if response.forward(prefix) {
			timeout.Stop() // If this node's fetch fails, the transfer resumes from its retry.
		}
		select {
		case <-changed:
		case <-prefixChanged:
		case <-r.Context().Done():
			return
		case <-timeout.C:
			w.WriteHeader(http.StatusNoContent)
			return
		}
	}
}

// SendSegment writes a frame to another node and counts it.
func (s *Server) SendSegment(w http.ResponseWriter, sent *segment.Segment) {
	(&transfer{server: s, writer: w}).finish(sent)
}

// transfer is one response with a frame. The frame delimits itself, so a response that ends early is
// an error at the receiver.
type transfer struct {
	server *Server
	writer http.ResponseWriter
	sent   []byte
}

// forward sends what prefix adds to the bytes sent so far, and reports whether there was any.
func (t *transfer) forward(prefix []byte) bool {
	if len(prefix) <= len(t.sent) || !startsWith(prefix, t.sent) {
		return false
	}
	t.write(prefix[len(t.sent):])
	t.sent = prefix
	_ = http.NewResponseController(t.writer).Flush()
	return true
}

// finish sends the rest of verified, unless the bytes sent so far were not its own.
func (t *transfer) finish(verified *segment.Segment) {
	if frame := verified.Frame(); startsWith(frame, t.sent) {
		t.write(frame[len(t.sent):])
	}
}

func (t *transfer) write(data []byte) {
	if len(t.sent) == 0 {
		t.server.segmentsSent.Inc()
		_ = http.NewResponseController(t.writer).SetWriteDeadline(time.Now().Add(FetchTimeout))
		t.writer.Header().Set("Content-Type", "application/octet-stream")
	}
	count, _ := t.writer.Write(data)
	t.server.bytesSent.Add(float64(count))
}

// startsWith is bytes.HasPrefix, without the comparison when both slices share their memory.
func startsWith(data, prefix []byte) bool {
	return len(prefix) > 0 && len(data) >= len(prefix) && &data[0] == &prefix[0] || bytes.HasPrefix(data, prefix)
}
