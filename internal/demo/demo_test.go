package demo

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

func TestSegmentsHaveContinuousDecodeTimesAcrossLoops(t *testing.T) {
	source, err := loadClip()
	if err != nil {
		t.Fatal(err)
	}
	if len(source.renditions) != 3 {
		t.Fatalf("rendition count: expected 3, got %d", len(source.renditions))
	}
	const segmentsPerYear = 365 * 24 * 3600
	for _, rendition := range source.renditions {
		for _, first := range []uint64{0, segmentsPerYear} {
			endTimes := map[int]uint64{}
			for number := first; number < first+3*clipSegmentCount; number++ {
				body, err := rendition.buildSegment(number)
				if err != nil {
					t.Fatal(err)
				}
				var fragments fmp4.Parts
				if err := fragments.Unmarshal(body); err != nil {
					t.Fatal(err)
				}
				if len(fragments) != 1 || len(fragments[0].Tracks) != 2 {
					t.Fatalf("%s segment %d: expected one fragment with two tracks", rendition.name, number)
				}
				for _, track := range fragments[0].Tracks {
					if expected, found := endTimes[track.ID]; found && track.BaseTime != expected {
						t.Errorf("%s segment %d track %d: expected decode time %d, got %d", rendition.name, number, track.ID, expected, track.BaseTime)
					}
					endTimes[track.ID] = track.BaseTime
					for _, sample := range track.Samples {
						endTimes[track.ID] += uint64(sample.Duration)
					}
				}
			}
		}
	}
}

// handlerTransport serves requests without a socket, as virtual time requires.
type handlerTransport http.HandlerFunc

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h(recorder, request)
	return recorder.Result(), nil
}

func TestPushResendsHeadersAfterPublisherOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		files := map[string]string{}
		publisher := handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			if elapsed := time.Since(start); elapsed >= 5*time.Second && elapsed < 8*time.Second {
				clear(files)
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			body, _ := io.ReadAll(request.Body)
			files[strings.TrimPrefix(request.URL.Path, "/ingest/demo/")] = string(body)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 9500*time.Millisecond)
		defer cancel()
		err := Push(ctx, Options{IngestURL: "http://127.0.0.1:1/ingest/demo", Transport: publisher, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}

		for _, name := range []string{"master.m3u8", "720p/init.mp4", "180p/10.m4s", "360p/11.m4s"} {
			if files[name] == "" {
				t.Errorf("%s was not uploaded after the outage", name)
			}
		}
		expected := "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:10\n#EXT-X-INDEPENDENT-SEGMENTS\n" +
			"#EXT-X-MAP:URI=\"init.mp4\"\n" +
			"#EXT-X-PROGRAM-DATE-TIME:2000-01-01T00:00:07.000Z\n#EXTINF:1.000,\n10.m4s\n" +
			"#EXT-X-PROGRAM-DATE-TIME:2000-01-01T00:00:08.000Z\n#EXTINF:1.000,\n11.m4s\n"
		if actual := files["720p/index.m3u8"]; actual != expected {
			t.Errorf("expected playlist:\n%s\ngot:\n%s", expected, actual)
		}
	})
}

func TestPushRejectsInvalidIngestURL(t *testing.T) {
	for _, ingestURL := range []string{"", "127.0.0.1:8000/ingest/demo", "rtmp://127.0.0.1/demo"} {
		if err := Push(t.Context(), Options{IngestURL: ingestURL}); err == nil {
			t.Errorf("IngestURL %q: expected an error", ingestURL)
		}
	}
}

func TestShellParsesFormattedCommandIntoSameArguments(t *testing.T) {
	const ingestURL = "http://[::1]:8000/ingest/it's a $stream"
	output, err := exec.Command("sh", "-c", `printf '%s\n' `+FormatFFmpegCommand(ingestURL)).Output()
	if err != nil {
		t.Fatal(err)
	}
	expected := append([]string{"ffmpeg"}, BuildFFmpegArguments(ingestURL)...)
	if actual := strings.Split(strings.TrimSpace(string(output)), "\n"); !slices.Equal(actual, expected) {
		t.Errorf("expected %q, got %q", expected, actual)
	}
}
