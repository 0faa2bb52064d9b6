package publisher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/listener"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	maxRequestCountPerStream = 256
	// maxHeldBytes bounds the bodies in memory over all streams. Above it, only
	// the streams that hold more than guaranteedHeldBytes are refused.
	maxHeldBytes        = 2 << 30
	guaranteedHeldBytes = 32 << 20
	// readIdleTimeout bounds the silence within a body. ffmpeg opens the
	// initialization section's request one segment duration before it writes it.
	readIdleTimeout = 30 * time.Second
)

// serveIngest serves /ingest/{stream}/{path}. It ignores the request's context,
// because ffmpeg closes the connection without reading the response.
func (p *Publisher) serveIngest(writer http.ResponseWriter, request *http.Request) {
	name, path, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, ingestPrefix), "/")
	err := p.authorizeStream(request, name)
	switch isUpload := request.Method == http.MethodPut || request.Method == http.MethodPost; {
	case err != nil:
	case request.Method == http.MethodDelete:
	case isUpload && p.redactPath(request, path) != path: // An element of the path may become a rendition's public name.
		err = &refusal{http.StatusBadRequest, reasonInvalidName, errTokenInPath}
	case isUpload:
		err = p.acceptUpload(writer, request, name, path)
	case serveWebDAV(writer, request, path):
	default:
		err = &refusal{http.StatusMethodNotAllowed, reasonUnsupported, fmt.Errorf("method %.20q is not supported: expected one of %s", request.Method, ingestMethods)}
	}
	if err == nil {
		return
	}
	refused := asRefusal(err)
	if isHarmless(request, refused) {
		writeRefusal(writer, refused)
	} else if segment.ValidateName(name) != nil {
		p.rejectUpload(writer, "", request.URL.Path, refused)
	} else {
		p.rejectUpload(writer, name, p.redactPath(request, path), refused)
	}
}

// isHarmless reports whether a working encoder or a health check gets refused for request, so that it does not count as a rejected upload.
// ffmpeg asks for the challenge with Expect before each upload with Basic credentials, and reads its playlist with append_list.
func isHarmless(request *http.Request, refused *refusal) bool {
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead || request.Method == http.MethodOptions
	if refused.error == errNoCredentials {
		return isRead || request.Header.Get("Expect") != "" || hlspush.IsDerivedPlaylist(request.URL.Path)
	}
	return isRead && refused.status != http.StatusUnauthorized
}

func (p *Publisher) rejectUpload(writer http.ResponseWriter, stream, path string, refused *refusal) {
	// The URL of a client that has not passed authorization may hold a misplaced token.
	if p.requiresToken && (stream == "" || refused.reason == reasonUnauthorized) || p.isIngestToken(stream) {
		stream, path = p.redactStreamName(stream), ""
	}
	p.metrics.rejectedUploads.WithLabelValues(string(refused.reason)).Inc()
	p.problems.reportRejection(stream, path, refused)
	writeRefusal(writer, refused)
}

func (p *Publisher) acceptUpload(writer http.ResponseWriter, request *http.Request, name, requestPath string) error {
	path, err := hlspush.GetUploadPath(requestPath, request.URL.RawQuery)
	if err != nil {
		return &refusal{http.StatusBadRequest, reasonInvalidName, err}
	}
	access, err := p.authorizations.addClient(func() error { return p.authorizeStream(request, name) })
	if err != nil {
		return err
	}
	defer access.release()
	input, err := p.OpenInput(name)
	if err != nil {
		return err
	}
	defer input.Close()

	adapter := input.stream.uploads
	var upload hlspush.Upload
	input.stream.update(func(now time.Time) {
		upload = adapter.ObserveQueueDelay(adapter.BeginUpload(path, now), listener.GetQueueDelay(request.Context()))
		adapter.ObserveQuery(upload, request.URL.RawQuery)
	})
	body, stop := newStreamedBody(access.ctx, request.Body, http.NewResponseController(writer))
	reader := &bodyReader{body: body, owner: input.stream}
	reader.onProgress = func(prefix []byte) {
		if adapter.NeedsProgress() {
			input.stream.update(func(now time.Time) { adapter.ObserveProgress(upload, prefix, now) })
		}
	}
	defer reader.releaseBytes()
	data, err := reader.readBody(request, p.getSizeLimit(path))
	if stop(); access.ctx.Err() != nil {
		writer.Header().Set("Connection", "close")
		err = context.Cause(access.ctx)
	}
	return p.completeUpload(input, upload, path, data, err)
}

// completeUpload applies data, the body of upload. err is the error with which reading it failed, or nil.
func (p *Publisher) completeUpload(input *Input, upload hlspush.Upload, path string, data []byte, err error) error {
	name, adapter := input.stream.name, input.stream.uploads
	if err == nil && len(data) == 0 && !hlspush.IsSubtitleSegment(path) {
		err = errors.New("the body is empty")
	}
	isPlaylist := err == nil && hlspush.IsPlaylist(path, data)
	var parsed hlspush.Playlist
	if isPlaylist {
		parsed, err = hlspush.ParsePlaylist(name, path, data)
	} else if err == nil {
		err = p.replicator.CheckSize(name, int64(len(data)))
	}
	err = input.Update(func(_ *sequencer.Sequencer, now time.Time) error {
		if err != nil {
			adapter.FailUpload(upload, now)
			return err
		}
		if input.stream.hasInput.Store(true); isPlaylist {
			input.stream.beginUploadPresence()
			return adapter.CompletePlaylist(upload, parsed, now)
		}
		return adapter.CompleteFile(upload, data, now)
	})
	switch {
	case errors.Is(err, hlspush.ErrUnsupported):
		return &refusal{http.StatusUnprocessableEntity, reasonUnsupported, err}
	case err == nil:
		if saved := input.stream.requestReceipts(); !isPlaylist {
			input.stream.waitForReceipt(saved, path)
		}
		p.metrics.uploads.Inc()
		p.metrics.uploadedBytes.Add(float64(len(data)))
	}
	return err
}

func (p *Publisher) getSizeLimit(path string) int64 {
	if hlspush.HasPlaylistExtension(path) {
		return hlspush.MaxPlaylistSize
	}
	return min(int64(p.cluster.Load().Ingest.MaxSegmentSize), segment.MaxBodySize)
}

// bodyReader reads one request body within the memory limit.
type bodyReader struct {
	body      io.Reader
	owner     *stream
	byteCount int
	// onProgress receives each growing prefix of the body.
	onProgress func(prefix []byte)
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.owner.publisher.heldBytes.Load() > maxHeldBytes && r.owner.heldBytes.Load() > guaranteedHeldBytes {
		return 0, &refusal{http.StatusTooManyRequests, reasonOverload, fmt.Errorf("the publisher holds more than its limit of %d bytes", maxHeldBytes)}
	}
	byteCount, err := r.body.Read(buffer)
	r.byteCount += byteCount
	r.owner.addHeldBytes(byteCount)
	return byteCount, err
}

// readAll is io.ReadAll with calls of r.onProgress.
func (r *bodyReader) readAll() (data []byte, err error) {
	for err == nil {
		if len(data) == cap(data) {
			data = slices.Grow(data, max(len(data), bytes.MinRead))
		}
		var byteCount int
		byteCount, err = r.Read(data[len(data):cap(data)])
		data = data[:len(data)+byteCount]
		r.onProgress(data)
	}
	if errors.Is(err, io.EOF) {
		return bytes.Clone(data), nil // The spare capacity would not count towards maxHeldBytes.
	}
	return data, err
}

func (r *bodyReader) releaseBytes() { r.owner.addHeldBytes(-r.byteCount) }

// readBody returns the complete body of request.
func (r *bodyReader) readBody(request *http.Request, sizeLimit int64) ([]byte, error) {
	if encoding := request.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return nil, &refusal{http.StatusUnsupportedMediaType, reasonUnsupported, fmt.Errorf("Content-Encoding %.40q is not supported", encoding)}
	}
	if request.Header.Get("Content-Range") != "" {
		return nil, &refusal{http.StatusBadRequest, reasonUnsupported, errors.New("Content-Range is not supported: send each file in one request")}
	}
	var data []byte
	var err error
	if request.ContentLength <= sizeLimit {
		r.body = io.LimitReader(r.body, sizeLimit+1)
		data, err = r.readAll()
	}
	if refused, isRefusal := errors.AsType[*refusal](err); isRefusal {
		return nil, refused
	}
	switch {
	case err != nil:
		return nil, &refusal{http.StatusBadRequest, reasonTruncated, fmt.Errorf("the body is truncated after %d bytes: %w", len(data), err)}
	case max(request.ContentLength, int64(len(data))) > sizeLimit:
		return nil, &refusal{http.StatusRequestEntityTooLarge, reasonTooLarge, fmt.Errorf("the body exceeds the limit of %d bytes", sizeLimit)}
	}
	return data, nil
}
