package peer

import (
	"bytes"
	"cmp"
	"net/http"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/wakeup"
)

// withdrawalTrailer marks a response that ends inside a forwarded frame which the node itself did not get. The node is not at fault.
const withdrawalTrailer = "Segrelay-Withdrawn"

// serveSegments sends consecutive records. The response ends early if one does not arrive, if the node is
// draining, or if the child has moved on, so that a planned switch repeats no byte.
func (s *Server) serveSegments(w http.ResponseWriter, r *http.Request) {
	msn, msnError := strconv.ParseUint(r.PathValue("msn"), 10, 63)
	count, countError := strconv.ParseUint(cmp.Or(r.URL.Query().Get("count"), "1"), 10, 16)
	if msnError != nil || countError != nil || count == 0 {
		http.Error(w, "expected a decimal MSN and a count from 1 to 65535", http.StatusBadRequest)
		return
	}
	s.fetchCount.Add(1)
	defer s.fetchCount.Add(-1)
	child, _ := credentials.IdentifyPeer(r.TLS)
	query := r.URL.Query()
	for index := range count {
		response := transfer{server: s, writer: w, needsFlush: index > 0, acceptsParts: query.Has(afterPartParameter)}
		if index == 0 {
			response.heldPartName = query.Get(afterPartParameter)
		}
		status := s.sendRecord(r, &response, msn+index)
		if status != http.StatusOK && index == 0 && len(response.sent) == 0 && !response.hasSentPart {
			w.WriteHeader(status)
		} else if status != http.StatusOK && len(response.sent) > 0 {
			w.Header().Set(http.TrailerPrefix+withdrawalTrailer, "1")
		}
		if status != http.StatusOK || s.isDraining.Load() || r.Context().Err() != nil || !s.isParentOf(child.Name, r.PathValue("stream")) {
			return
		}
	}
}

// sendRecord waits until msn is at or below the head, because a record above it may still be superseded. It returns
// 200 if it sent the whole frame, 404 if the node cannot get it, and otherwise 204.
func (s *Server) sendRecord(r *http.Request, response *transfer, msn uint64) (status int) {
	stream, renditionName := r.PathValue("stream"), r.PathValue("rendition")
	timeout := time.NewTimer(blockingTimeout)
	defer timeout.Stop()
	for {
		changed := s.store.Changed()
		if rendition := s.store.Rendition(stream, renditionName); rendition != nil {
			changed = rendition.PartsChanged()
			if head, entry := rendition.Head(), rendition.GetHighestEpoch(msn); entry != nil && msn <= head.MSN {
				if !response.finish(entry.Segment) {
					return http.StatusNoContent
				}
				return http.StatusOK
			}
			if open := rendition.OpenSegment(); response.acceptsParts && len(open) > 0 && open[0].MSN == msn && response.sendParts(open) {
				timeout.Reset(blockingTimeout)
			}
		}
		mayArrive := s.source.Follow(stream) && s.source.Fetch(stream, renditionName, msn)
		if !mayArrive && s.source.State() != cache.StateCatchingUp && !wakeup.IsClosed(changed) {
			return http.StatusNotFound
		}
		prefix, prefixChanged := s.Arrivals.find(stream, renditionName).getPrefix(msn)
		if response.forward(prefix) {
			timeout.Stop() // If this node's fetch fails, the transfer resumes from its retry.
		}
		response.flush()
		select {
		case <-changed:
		case <-prefixChanged:
		case <-r.Context().Done():
			return http.StatusNoContent
		case <-timeout.C:
			return http.StatusNoContent
		}
	}
}

// SendSegment writes a frame to another node and counts it.
func (s *Server) SendSegment(w http.ResponseWriter, sent *segment.Segment) {
	(&transfer{server: s, writer: w}).finish(sent)
}

// transfer is one segment of a response, with the parts that precede its frame. The frame delimits itself, so a response that ends inside it is
// an error at the receiver.
type transfer struct {
	server     *Server
	writer     http.ResponseWriter
	sent       []byte
	needsFlush bool
	// heldPartName names the last part that the receiver holds, or is empty.
	heldPartName              string
	acceptsParts, hasSentPart bool
}

// forward sends what prefix adds to the bytes sent so far, and reports whether there was any.
func (t *transfer) forward(prefix []byte) bool {
	if t.heldPartName != "" || len(prefix) <= len(t.sent) || !startsWith(prefix, t.sent) {
		return false
	}
	t.write(prefix[len(t.sent):])
	t.sent, t.needsFlush = prefix, true
	return true
}

func (t *transfer) flush() {
	if t.needsFlush {
		t.needsFlush = false
		_ = http.NewResponseController(t.writer).Flush()
	}
}

// finish sends the rest of verified and returns true, unless the bytes sent so far were not its own.
func (t *transfer) finish(verified *segment.Segment) bool {
	frame := verified.Frame()
	if !startsWith(frame, t.sent) {
		return false
	}
	if len(t.sent) > 0 {
		t.write(frame[len(t.sent):])
	} else {
		t.write(verified.EncodeRemainder(t.heldPartName)...)
	}
	return true
}

// write sends bytes of a segment's frame.
func (t *transfer) write(buffers ...[]byte) {
	if len(t.sent) == 0 {
		t.server.segmentsSent.Inc()
	}
	t.writeBuffers(buffers...)
}

func (t *transfer) writeBuffers(buffers ...[]byte) {
	t.writer.Header().Set("Content-Type", "application/octet-stream")
	for _, buffer := range buffers {
		count, _ := t.writer.Write(buffer)
		t.server.bytesSent.Add(float64(count))
	}
}

// startsWith is bytes.HasPrefix, without the comparison when both slices share their memory.
func startsWith(data, prefix []byte) bool {
	return len(prefix) > 0 && len(data) >= len(prefix) && &data[0] == &prefix[0] || bytes.HasPrefix(data, prefix)
}
