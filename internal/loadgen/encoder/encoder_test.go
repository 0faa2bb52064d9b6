package encoder

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestEncoderRestartReusesNamesWithOtherBytes(t *testing.T) {
	var files sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer secret" {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if body, err := io.ReadAll(request.Body); err == nil {
			name := request.URL.Path
			// The handler of an aborted upload can run after that of the final playlist, so that gets its own name.
			if strings.Contains(string(body), "#EXT-X-ENDLIST") {
				name += ".ended"
			}
			files.Store(name, body)
		}
	}))
	defer server.Close()
	readFile := func(name string) []byte {
		body, _ := files.LoadOrStore("/ingest/final/1080p/"+name, []byte{})
		return body.([]byte)
	}
	options := Options{URL: server.URL + "/ingest", Streams: []string{"final"}, SegmentDuration: 20 * time.Millisecond, BitrateScale: 0.5}
	refused, _ := Start(options)
	waitUntil(t, "refused uploads", func() bool { return refused.Stats().Failures > 0 })
	if refused.Stop(); refused.Stats().Segments > 0 {
		t.Errorf("refused segments were counted: %+v", refused.Stats())
	}

	options.Token = "secret"
	encoder, _ := Start(options)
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
	if encoder.End(); !strings.HasSuffix(string(readFile("index.m3u8.ended")), "#EXT-X-ENDLIST\n") {
		t.Errorf("expected EXT-X-ENDLIST, got %q", readFile("index.m3u8"))
	}
}

func FuzzEveryChangedByteFailsVerification(f *testing.F) {
	info := SegmentInfo{Stream: "final", Rendition: "720p", Number: 7, UploadStart: time.Unix(1, 2).UTC()}
	body, err := generatePayload(1000, 1).seal(info)
	if actual, verifyErr := VerifySegment(body); err != nil || verifyErr != nil || actual != info {
		f.Fatalf("expected %+v, got %+v, errors %v and %v", info, actual, err, verifyErr)
	}
	for _, offset := range []uint16{0, 40, 511, 512, 967, 999} {
		f.Add(offset, byte(1))
	}
	f.Fuzz(func(t *testing.T, offset uint16, mask byte) {
		changed, index := append([]byte{}, body...), int(offset)%len(body)
		changed[index] ^= mask
		if _, err := VerifySegment(changed); (err == nil) != (mask == 0) {
			t.Fatalf("byte %d changed by %#x: got error %v", index, mask, err)
		}
		if _, err := VerifySegment(body[:index]); err == nil {
			t.Fatalf("the first %d bytes were accepted", index)
		}
	})
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testutil.WaitUntil(t, 20*time.Second, func() error {
		if !condition() {
			return errors.New("expected " + description)
		}
		return nil
	})
}
