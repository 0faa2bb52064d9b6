package loadgen

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestEncoderRestartReusesNamesWithOtherBytes(t *testing.T) {
	var files sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer secret" {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if body, err := io.ReadAll(request.Body); err == nil {
			files.Store(request.URL.Path, body)
		}
	}))
	defer server.Close()
	readFile := func(name string) []byte {
		body, _ := files.LoadOrStore("/ingest/final/1080p/"+name, []byte{})
		return body.([]byte)
	}
	options := EncoderOptions{URL: server.URL + "/ingest", Streams: []string{"final"}, SegmentDuration: 20 * time.Millisecond, BitrateScale: 0.5}
	refused, _ := StartEncoder(options)
	waitUntil(t, "refused uploads", func() bool { return refused.Stats().Failures > 0 })
	if refused.Stop(); refused.Stats().Segments > 0 {
		t.Errorf("refused segments were counted: %+v", refused.Stats())
	}

	options.Token = "secret"
	encoder, _ := StartEncoder(options)
	defer encoder.Stop()
	waitUntil(t, "the second segment", func() bool { return len(readFile("segment1.ts")) > 0 })
	first, err := VerifySegment(readFile("segment0.ts"))
	if size := len(readFile("segment0.ts")); err != nil || first.Rendition != "1080p" || size != 7500 {
		t.Fatalf("expected 7500 bytes of 1080p, got %d bytes of %+v, error %v", size, first, err)
	}
	encoder.Restart()
	waitUntil(t, "another instance's first segment", func() bool {
		info, err := VerifySegment(readFile("segment0.ts"))
		return err == nil && info.Instance != first.Instance && info.Number == 0
	})
	if encoder.End(); !strings.HasSuffix(string(readFile("index.m3u8")), "#EXT-X-ENDLIST\n") {
		t.Errorf("expected EXT-X-ENDLIST, got %q", readFile("index.m3u8"))
	}
}
