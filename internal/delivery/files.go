package delivery

import (
	"cmp"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// speculativeTimeout bounds the wait for a file that probably does not exist, but that a node
	// with a newer playlist may have listed.
	speculativeTimeout = time.Second
	// maxPacingDelay is how long a request may wait for its token's byte rate. A longer segment may wait for twice
	// its duration, which exceeds the delay that the previous one can cause.
	maxPacingDelay = 2 * time.Second

	// One URL never has two bodies. A session's keys must stay out of shared caches.
	segmentCacheControl  = "public, max-age=3600, immutable"
	resourceCacheControl = "private, max-age=3600, immutable"
)

// file is an immutable body with its prepared responses.
type file struct {
	body                            []byte
	contentType, cacheControl, etag string
	// wholeRange answers "Range: bytes=0-", which ffmpeg and native players send with every request.
	whole, wholeRange, notModified func() *transport.Response
}

func newFile(fileName string, body []byte, cacheControl string) *file {
	f := &file{body: body, contentType: getContentType(fileName), cacheControl: cacheControl, etag: `"` + fileName + `"`}
	f.whole = sync.OnceValue(func() *transport.Response { return f.newResponse(http.StatusOK, body) })
	f.wholeRange = sync.OnceValue(func() *transport.Response { return f.newRangeResponse(0, len(body)) })
	f.notModified = sync.OnceValue(func() *transport.Response { return f.newResponse(http.StatusNotModified, nil) })
	return f
}

func (f *file) newResponse(status int, body []byte, extra ...transport.HeaderField) *transport.Response {
	extra = append(extra, transport.HeaderField{Name: "ETag", Value: f.etag}, transport.HeaderField{Name: "Accept-Ranges", Value: "bytes"})
	return newResponse(status, f.contentType, f.cacheControl, body, extra...)
}

func (f *file) newRangeResponse(start, end int) *transport.Response {
	contentRange := fmt.Sprintf("bytes %d-%d/%d", start, end-1, len(f.body))
	return f.newResponse(http.StatusPartialContent, f.body[start:end], transport.HeaderField{Name: "Content-Range", Value: contentRange})
}

// selectResponse applies the request's conditions and range (RFC 9110, section 13.2.2).
func (f *file) selectResponse(request *transport.Request) *transport.Response {
	if request.IfNoneMatch != "" && matchesETag(request.IfNoneMatch, f.etag) {
		return f.notModified()
	}
	if request.Range == "" || request.Method != http.MethodGet || request.IfRange != "" && request.IfRange != f.etag {
		return f.whole()
	}
	switch start, end, isValid := parseRange(request.Range, len(f.body)); {
	case !isValid || len(f.body) == 0:
		return f.whole()
	case start == end:
		contentRange := transport.HeaderField{Name: "Content-Range", Value: fmt.Sprintf("bytes */%d", len(f.body))}
		return newResponse(http.StatusRequestedRangeNotSatisfiable, contentTypeText, "no-store", []byte("the range selects no byte of the file\n"),
			contentRange, transport.HeaderField{Name: "Segrelay-Reason", Value: "invalid-range"})
	case end-start == len(f.body):
		return f.wholeRange()
	default:
		return f.newRangeResponse(start, end)
	}
}

// getContentType maps the extensions of HLS media to their types. It never returns a type that a
// browser would execute, whatever the encoder named a file.
func getContentType(fileName string) string {
	switch strings.ToLower(path.Ext(fileName)) {
	case ".ts", ".m2ts", ".mts":
		return "video/mp2t"
	case ".m4s", ".mp4", ".m4v", ".cmfv", ".fmp4":
		return "video/mp4"
	case ".m4a", ".cmfa":
		return "audio/mp4"
	case ".cmft":
		return "application/mp4"
	case ".aac":
		return "audio/aac"
	case ".ac3":
		return "audio/ac3"
	case ".ec3", ".eac3":
		return "audio/eac3"
	case ".mp3":
		return "audio/mpeg"
	case ".vtt", ".webvtt":
		return "text/vtt"
	}
	return "application/octet-stream"
}

// preparedSegment is the memo of a cache.Entry or cache.PartFile.
type preparedSegment struct {
	*file
	media session.Media
}

func (h *Handler) serveSegment(request *transport.Request, t *target, now time.Time) transport.Result {
	msn, isValid := segment.ParseFileName(t.fileName)
	if !isValid {
		return h.servePart(request, t, now)
	}
	rendition, changed := h.findRendition(t)
	var entry *cache.Entry
	if rendition != nil {
		entry = rendition.Find(msn, t.fileName)
	}
	if entry == nil {
		return h.waitForSegment(request, t, msn, rendition, changed, now)
	}
	if entry.Kind != segment.KindMedia {
		return h.refuse(request, reasonNotFound, now)
	}
	prepared := entry.Memo.Load(func() any {
		return &preparedSegment{newFile(entry.FileName(), entry.Body, segmentCacheControl), h.describeMedia(&entry.Record)}
	}).(*preparedSegment)
	if t.session != nil {
		recordChromiumSegment(t.session, &prepared.media)
	}
	result := h.scheduleMedia(request, t, prepared, now)
	result.IsCatchUp = rendition.Get(msn+1) != nil
	return result
}

// scheduleMedia answers a request for a segment or part that the node holds.
func (h *Handler) scheduleMedia(request *transport.Request, t *target, prepared *preparedSegment, now time.Time) transport.Result {
	response := prepared.selectResponse(request)
	if t.session == nil || request.Method == http.MethodHead || len(response.Body()) == 0 {
		return respond(response)
	}
	schedule := t.session.RequestSegment(t.session.SelectMedia(&prepared.media), len(response.Body()), getRoundTripTime(request), now)
	if schedule.RetryDelay == 0 {
		result := transport.Result{Response: response, DueAt: schedule.DueAt, IsStartup: schedule.IsLowPriority, IsFirstSegment: schedule.IsFirstSegment, DeliveryObserver: (*deliveryObserver)(t.session)}
		result.IsAbortable = !schedule.IsFirstSegment && isBrowserScript(request) // Other players would end, or ask this edge again.
		t.session.Record.Load().ObserveByteRateUse(session.ComputeByteRateUse(&prepared.media, len(response.Body())))
		if prepared.media.IsVariant {
			t.session.Record.Load().ObserveVariant(prepared.media.Rendition, prepared.media.Duration,
				audience.MediaPosition{MSN: prepared.media.MSN, PartIndex: prepared.media.PartIndex, PartDuration: prepared.media.PartDuration})
		}
		return result
	}
	// The minimum keeps the requests of many clients with one token from being examined at every byte that becomes available.
	if retryAt := now.Add(max(schedule.RetryDelay, now.Sub(request.ReceivedAt))); retryAt.Sub(request.ReceivedAt) <= max(maxPacingDelay, 2*prepared.media.Duration) {
		return transport.Result{Deadline: retryAt}
	}
	return h.refuse(request, reasonTokenRate, now)
}

// getRoundTripTime returns 0, for unknown, on loopback. Its delays are those of the CPU, not of a link.
func getRoundTripTime(request *transport.Request) time.Duration {
	if request.PeerAddress.IsLoopback() {
		return 0
	}
	return request.RoundTripTime
}

// deliveryObserver passes the transport's measurements to a session.
type deliveryObserver session.Session

func (o *deliveryObserver) ObserveDelivery(delivery transport.Delivery) {
	if delivery.IsComplete {
		o.Record.Load().ObserveDelivery(delivery.BodyBytes, delivery.ReadyAt, delivery.EndedAt)
	}
	(*session.Session)(o).RecordDelivery(session.Delivery{
		IsComplete: delivery.IsComplete, ByteCount: delivery.BodyBytes,
		ReadyAt: delivery.ReadyAt, StartedAt: delivery.StartedAt, WrittenAt: delivery.WrittenAt, EndedAt: delivery.EndedAt,
	})
}

// findRendition returns t's rendition, or nil, and a channel that closes when that or its content changes.
func (h *Handler) findRendition(t *target) (*cache.Rendition, <-chan struct{}) {
	changed := h.options.Store.Changed()
	if rendition := h.options.Store.Rendition(t.stream, t.rendition); rendition != nil {
		if head := rendition.Head(); head.IsWithdrawn() || isSuperseded(h.options.Store.Stream(t.stream), head) {
			rendition = cmp.Or(h.findFileHolder(t), rendition)
		}
		return rendition, rendition.Changed()
	}
	return nil, changed
}

// waitForSegment holds a request for a segment that the node lacks. rendition may be nil.
func (h *Handler) waitForSegment(request *transport.Request, t *target, msn uint64, rendition *cache.Rendition, changed <-chan struct{}, now time.Time) transport.Result {
	source := h.options.Source
	source.Follow(t.stream)
	mayArrive := source.Fetch(t.stream, t.rendition, msn)
	switch state := source.StreamState(t.stream); {
	case state == cache.StateCatchingUp:
		return h.waitOrRefuse(request, changed, missTimeout, reasonCatchingUp, now)
	case t.session != nil && h.isLaggingFor(t) && readClaims(t.token).backup != 0 && h.canRedirect() && h.router.HasSessionRoom():
		return h.refuseIfLagIsLocal(request, t, changed, now)
	case state == cache.StateIsolated, rendition == nil && source.GetLiveStatus().IsOriginCutOff:
		return h.waitOrRefuse(request, changed, speculativeTimeout, reasonIsolated, now)
	case rendition != nil && holdsOtherSegment(rendition, t.fileName):
		return h.waitOrRefuse(request, changed, speculativeTimeout, h.chooseMissReason(t, rendition, now), now)
	case !mayArrive && isWithinWindow(rendition, msn, h.options.Store.Limits()):
		// A parent that has just lost its own parents offers only what it holds.
		return h.waitOrRefuse(request, changed, missTimeout, h.chooseMissReason(t, rendition, now), now)
	case !mayArrive:
		select {
		case <-changed: // The segment may have arrived since the lookup.
			return transport.Result{Deadline: now}
		default:
			return h.refuse(request, reasonNotFound, now)
		}
	case rendition == nil && h.isUndeclared(t),
		rendition != nil && h.isBeyondLiveEdge(request, t, msn, rendition.Window(), now):
		return h.waitOrRefuse(request, changed, speculativeTimeout, reasonNotFound, now)
	}
	return h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now)
}

// holdsOtherSegment reports whether fileName is that of a segment, and rendition holds its MSN only under other names. It repeats
// the lookup, because the segment itself may have arrived since the first.
func holdsOtherSegment(rendition *cache.Rendition, fileName string) bool {
	msn, isSegment := segment.ParseFileName(fileName)
	return isSegment && rendition.Get(msn) != nil && rendition.Find(msn, fileName) == nil
}

// isWithinWindow reports whether a full playlist of rendition, which may be nil, would list msn.
func isWithinWindow(rendition *cache.Rendition, msn uint64, limits cache.Limits) bool {
	return rendition != nil && msn >= rendition.Floor() && msn+uint64(limits.ListedSegments) > rendition.Head().MSN
}

// serveResource serves an initialization section or a key. Each viewer fetches few, so they are not memoized.
func (h *Handler) serveResource(request *transport.Request, t *target, cacheControl string, now time.Time) transport.Result {
	rendition, changed := h.findRendition(t)
	if rendition != nil {
		changed = rendition.PartsChanged()
		if resource := rendition.FindResource(t.fileName); resource != nil {
			return respond(newFile(strings.Clone(t.fileName), resource.Data, cacheControl).selectResponse(request))
		}
	}
	if result, isServing := h.followStream(request, t.stream, changed, now); !isServing {
		return result
	}
	if h.fetchMissingRecords(t, rendition) {
		return h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now)
	}
	return h.waitOrRefuse(request, changed, missTimeout, h.chooseMissReason(t, rendition, now), now)
}

// fetchMissingRecords reports whether the node may yet get records of t's rendition, which may be nil, that other nodes hold. The
// name of a resource does not tell its record, so each call also asks for the next older one.
func (h *Handler) fetchMissingRecords(t *target, rendition *cache.Rendition) bool {
	if rendition == nil || rendition.Window() == nil {
		return h.options.IsRenditionOffered(t.stream, t.rendition)
	}
	source := h.options.Source
	firstMSN, head := rendition.Range()
	lacksOlder := firstMSN > 0 && rendition.Get(firstMSN-1) == nil && source.Fetch(t.stream, t.rendition, firstMSN-1)
	return lacksOlder || source.IsAnnounced(t.stream, t.rendition, head.MSN+1) || source.StreamState(t.stream) != cache.StateServing
}

func (h *Handler) describeMedia(described *segment.Record) session.Media {
	return session.DescribeMedia(described, h.getRenditions(described.Stream))
}

func (h *Handler) getRenditions(streamName string) map[string]*cache.Rendition {
	if stream := h.options.Store.Stream(streamName); stream != nil {
		return stream.Renditions
	}
	return nil
}
