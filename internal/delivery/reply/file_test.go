package reply

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/transport"
)

// TestSegmentResponsesEqualThoseOfNetHTTP compares ranges and conditions with http.ServeContent.
func TestSegmentResponsesEqualThoseOfNetHTTP(t *testing.T) {
	prepared := NewFile("1-a.ts", []byte("0123456789"), SegmentCacheControl)
	rapid.Check(t, func(t *rapid.T) {
		position := rapid.SampledFrom([]string{"", "0", "1", "5", "9", "10", "11", "999"})
		first, last := position.Draw(t, "first"), position.Draw(t, "last")
		request := transport.Request{
			Method: "GET", Range: "bytes=" + first + "-" + last,
			IfRange:     rapid.SampledFrom([]string{"", `"1-a.ts"`, `"other"`, `W/"1-a.ts"`}).Draw(t, "If-Range"),
			IfNoneMatch: rapid.SampledFrom([]string{"", "", "*", `W/"1-a.ts"`, `"other"`}).Draw(t, "If-None-Match"),
		}
		if _, _, isValid := inbound.ParseRange(request.Range, 10); !isValid || first == "" && last == "0" {
			t.Skip("net/http refuses an invalid range instead of ignoring it, and accepts an empty suffix")
		}
		expected, source := httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil)
		expected.Header().Set("ETag", prepared.etag)
		source.Header = http.Header{"Range": {request.Range}, "If-Range": {request.IfRange}, "If-None-Match": {request.IfNoneMatch}}
		http.ServeContent(expected, source, "", time.Time{}, bytes.NewReader(prepared.body))
		actual := prepared.SelectResponse(&request)
		if actual.Status() != expected.Code || actual.HeaderValue("Content-Range") != expected.Header().Get("Content-Range") ||
			expected.Code < 400 && !bytes.Equal(actual.Body(), expected.Body.Bytes()) {
			t.Fatalf("expected %d %v %q, got %d %v %q", expected.Code, expected.Header(), expected.Body, actual.Status(), actual.Header(), actual.Body())
		}
	})
}
