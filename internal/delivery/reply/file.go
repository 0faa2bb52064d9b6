package reply

import (
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/transport"
)

// One URL never has two bodies. A session's keys must stay out of shared caches.
const (
	SegmentCacheControl  = "public, max-age=3600, immutable"
	ResourceCacheControl = "private, max-age=3600, immutable"
)

// File is an immutable body with its prepared responses.
type File struct {
	body                            []byte
	contentType, cacheControl, etag string
	// wholeRange answers "Range: bytes=0-", which ffmpeg and native players send with every request.
	whole, wholeRange, notModified func() *transport.Response
}

// NewFile returns the file called FileName, with the given Cache-Control.
func NewFile(fileName string, body []byte, cacheControl string) *File {
	f := &File{body: body, contentType: getContentType(fileName), cacheControl: cacheControl, etag: `"` + fileName + `"`}
	f.whole = sync.OnceValue(func() *transport.Response { return f.newResponse(http.StatusOK, body) })
	f.wholeRange = sync.OnceValue(func() *transport.Response { return f.newRangeResponse(0, len(body)) })
	f.notModified = sync.OnceValue(func() *transport.Response { return f.newResponse(http.StatusNotModified, nil) })
	return f
}

func (f *File) newResponse(status int, body []byte, extra ...transport.HeaderField) *transport.Response {
	extra = append(extra, transport.HeaderField{Name: "ETag", Value: f.etag}, transport.HeaderField{Name: "Accept-Ranges", Value: "bytes"})
	return NewResponse(status, f.contentType, f.cacheControl, body, extra...)
}

func (f *File) newRangeResponse(start, end int) *transport.Response {
	contentRange := fmt.Sprintf("bytes %d-%d/%d", start, end-1, len(f.body))
	return f.newResponse(http.StatusPartialContent, f.body[start:end], transport.HeaderField{Name: "Content-Range", Value: contentRange})
}

// SelectResponse applies the request's conditions and range (RFC 9110, section 13.2.2).
func (f *File) SelectResponse(request *transport.Request) *transport.Response {
	if request.IfNoneMatch != "" && inbound.MatchesETag(request.IfNoneMatch, f.etag) {
		return f.notModified()
	}
	if request.Range == "" || request.Method != http.MethodGet || request.IfRange != "" && request.IfRange != f.etag {
		return f.whole()
	}
	switch start, end, isValid := inbound.ParseRange(request.Range, len(f.body)); {
	case !isValid || len(f.body) == 0:
		return f.whole()
	case start == end:
		contentRange := transport.HeaderField{Name: "Content-Range", Value: fmt.Sprintf("bytes */%d", len(f.body))}
		return NewResponse(http.StatusRequestedRangeNotSatisfiable, contentTypeText, "no-store", []byte("the range selects no byte of the file\n"),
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
