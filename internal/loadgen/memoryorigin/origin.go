// Package memoryorigin is a minimal in-memory HLS origin for the synthetic
// encoder, with blocking reloads and delta updates. It feeds the other caches
// in the benchmarks, and the load generator's tests plant faults in front of it.
package memoryorigin

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	listedCount   = 30
	retainedCount = 61
	// unskippedCount is the number of segments in a delta update.
	unskippedCount = 7
)

// Origin accepts uploads under /ingest/{stream}/ and serves /live/{stream}/.
// It lists each segment as soon as its upload completes.
type Origin struct {
	*http.ServeMux
	// RenditionDurations, which must be set before the first request, replaces the segment duration by rendition name.
	RenditionDurations map[string]time.Duration
	// PartsPerSegment, if set before the first request, makes every upload a part.
	PartsPerSegment int
	// PartHoldBack, if set before the first request, replaces the PART-HOLD-BACK of three parts.
	PartHoldBack    time.Duration
	segmentDuration time.Duration

	mu            sync.Mutex
	multivariants map[string][]byte
	renditions    map[string]*rendition
}

type rendition struct {
	firstMSN int
	bodies   [][]byte
	// parts holds the newest of partCount parts.
	parts     [][]byte
	partCount int
	// changed is closed and replaced when a segment or part is added.
	changed chan struct{}
}

// New returns an Origin for segments of segmentDuration.
func New(segmentDuration time.Duration) *Origin {
	o := &Origin{
		ServeMux: http.NewServeMux(), segmentDuration: segmentDuration,
		multivariants: map[string][]byte{}, renditions: map[string]*rendition{},
	}
	o.HandleFunc("PUT /ingest/{stream}/master.m3u8", o.storeUpload)
	o.HandleFunc("PUT /ingest/{stream}/{rendition}/{file}", o.storeUpload)
	o.HandleFunc("GET /live/{stream}/master.m3u8", o.serveMultivariantPlaylist)
	o.HandleFunc("GET /live/{stream}/{rendition}/index.m3u8", o.serveMediaPlaylist)
	o.HandleFunc("GET /live/{stream}/{rendition}/{file}", o.serveSegment)
	return o
}

// getRendition returns the rendition that request names. The caller holds o.mu.
func (o *Origin) getRendition(request *http.Request) *rendition {
	key := request.PathValue("stream") + "/" + request.PathValue("rendition")
	if o.renditions[key] == nil {
		o.renditions[key] = &rendition{changed: make(chan struct{})}
	}
	return o.renditions[key]
}

func (o *Origin) storeUpload(writer http.ResponseWriter, request *http.Request) {
	body := make([]byte, max(request.ContentLength, 0))
	if _, err := io.ReadFull(request.Body, body); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if file := request.PathValue("file"); file == "" {
		o.multivariants[request.PathValue("stream")] = body
	} else if file != "index.m3u8" {
		r := o.getRendition(request)
		if o.PartsPerSegment > 0 {
			body = r.addPart(body, o.PartsPerSegment)
		}
		if body != nil {
			r.bodies = append(r.bodies, body)
		}
		if len(r.bodies) > retainedCount {
			r.firstMSN, r.bodies = r.firstMSN+1, r.bodies[1:]
		}
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

func (o *Origin) serveMultivariantPlaylist(writer http.ResponseWriter, request *http.Request) {
	o.mu.Lock()
	body := o.multivariants[request.PathValue("stream")]
	o.mu.Unlock()
	writeBody(writer, "application/vnd.apple.mpegurl", 60, body)
}

// getSnapshot returns a copy of the rendition that request names.
func (o *Origin) getSnapshot(request *http.Request) rendition {
	o.mu.Lock()
	defer o.mu.Unlock()
	return *o.getRendition(request)
}

// waitForRendition returns the first snapshot that isReady accepts, or answers 503 after three segment durations.
func (o *Origin) waitForRendition(writer http.ResponseWriter, request *http.Request, isReady func(rendition) bool) (r rendition, hasArrived bool) {
	timeout := time.After(3 * max(time.Second, o.segmentDuration.Round(time.Second)))
	for r = o.getSnapshot(request); !isReady(r); r = o.getSnapshot(request) {
		select {
		case <-r.changed:
		case <-request.Context().Done():
			return r, false
		case <-timeout:
			http.Error(writer, "the segment did not arrive", http.StatusServiceUnavailable)
			return r, false
		}
	}
	return r, true
}

func (o *Origin) serveMediaPlaylist(writer http.ResponseWriter, request *http.Request) {
	targetSeconds := max(1, int(o.segmentDuration.Round(time.Second).Seconds()))
	query, r, maxAge := request.URL.Query(), o.getSnapshot(request), 1
	if msn, err := strconv.Atoi(query.Get("_HLS_msn")); err == nil {
		maxAge = 6 * targetSeconds
		part, partError := strconv.Atoi(query.Get("_HLS_part"))
		var hasArrived bool
		if r, hasArrived = o.waitForRendition(writer, request, func(r rendition) bool {
			return msn < r.firstMSN+len(r.bodies) || partError == nil && msn*o.PartsPerSegment+part < r.partCount
		}); !hasArrived {
			return
		}
	}
	endMSN := r.firstMSN + len(r.bodies)
	msn := max(r.firstMSN, endMSN-listedCount)
	body := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:9\n#EXT-X-TARGETDURATION:%d\n"+
		"#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,CAN-SKIP-UNTIL=%d", targetSeconds, 6*targetSeconds)
	duration := cmp.Or(o.RenditionDurations[request.PathValue("rendition")], o.segmentDuration)
	body = fmt.Appendf(o.appendPartControl(body, duration), "\n#EXT-X-MEDIA-SEQUENCE:%d\n", msn)
	if skippedCount := endMSN - unskippedCount - msn; query.Get("_HLS_skip") == "YES" && skippedCount > 0 {
		body = fmt.Appendf(body, "#EXT-X-SKIP:SKIPPED-SEGMENTS=%d\n", skippedCount)
		msn += skippedCount
	}
	body = fmt.Appendf(body, "#EXT-X-PROGRAM-DATE-TIME:%s\n", time.Unix(0, int64(msn)*int64(duration)).UTC().Format(time.RFC3339Nano))
	for ; msn < endMSN; msn++ {
		body = fmt.Appendf(o.appendParts(body, r, msn, duration), "#EXTINF:%.3f,\n%d.ts\n", duration.Seconds(), msn)
	}
	body = o.appendParts(body, r, endMSN, duration)
	writeBody(writer, "application/vnd.apple.mpegurl", maxAge, body)
}

func (o *Origin) serveSegment(writer http.ResponseWriter, request *http.Request) {
	var msn, position int
	if _, err := fmt.Sscanf(request.PathValue("file"), "part%d.ts", &position); err == nil {
		o.servePart(writer, request, position)
		return
	}
	var body []byte
	r := o.getSnapshot(request)
	if _, err := fmt.Sscanf(request.PathValue("file"), "%d.ts", &msn); err == nil && msn >= r.firstMSN && msn < r.firstMSN+len(r.bodies) {
		body = r.bodies[msn-r.firstMSN]
	}
	writeBody(writer, "video/mp2t", retainedCount, body)
}

// writeBody answers with body, cacheable for maxAge seconds, or with 404 if body is nil.
func writeBody(writer http.ResponseWriter, contentType string, maxAge int, body []byte) {
	if body == nil {
		http.Error(writer, "not found", http.StatusNotFound)
		return
	}
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.Header().Set("Cache-Control", "max-age="+strconv.Itoa(maxAge))
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	writer.Write(body)
}
