package demo

import (
	"context"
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

func TestFragmentsHaveContinuousDecodeTimesAcrossLoops(t *testing.T) {
	renditions, err := loadClip()
	if err != nil {
		t.Fatal(err)
	}
	if len(renditions) != 3 {
		t.Fatalf("rendition count: expected 3, got %d", len(renditions))
	}
	const fragmentsPerYear = int(365 * 24 * time.Hour / fragmentDuration)
	for _, rendition := range renditions {
		for _, first := range []int{0, fragmentsPerYear} {
			endTimes := map[int]uint64{}
			for number := first; number < first+3*len(rendition.fragments); number++ {
				body, _ := rendition.buildFragment(number)
				var fragments fmp4.Parts
				if err := fragments.Unmarshal(body); err != nil {
					t.Fatal(err)
				}
				if len(fragments) != 1 || len(fragments[0].Tracks) != 2 {
					t.Fatalf("%s fragment %d: expected one fragment with two tracks", rendition.name, number)
				}
				for _, track := range fragments[0].Tracks {
					if expected, found := endTimes[track.ID]; found && track.BaseTime != expected {
						t.Errorf("%s fragment %d track %d: expected decode time %d, got %d", rendition.name, number, track.ID, expected, track.BaseTime)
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

func TestPushReconnectsAtThePresentTimeAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		renditions, err := loadClip()
		if err != nil {
			t.Fatal(err)
		}
		rendition, start, requestCount := renditions[0], time.Now(), 0
		publisher := handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			if request.URL.Path != "/fmp4/demo/"+rendition.name {
				return
			}
			buffer := make([]byte, 1<<20)
			if count, _ := request.Body.Read(buffer); !slices.Equal(buffer[:count], rendition.initialization) {
				t.Errorf("request %d does not start with the initialization section", requestCount)
			}
			count, err := request.Body.Read(buffer)
			var fragments fmp4.Parts
			if err != nil || fragments.Unmarshal(buffer[:count]) != nil {
				return
			}
			requestCount++
			decodeTime := time.Duration(fragments[0].Tracks[0].BaseTime) * time.Second / time.Duration(rendition.timescales[0])
			if age := time.Since(start) - decodeTime; age != fragmentDuration {
				t.Errorf("request %d: expected a first fragment with an age of %v, got %v", requestCount, fragmentDuration, age)
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 20*reconnectDelay)
		defer cancel()
		err = Push(ctx, Options{IngestURL: "http://127.0.0.1:1/fmp4/demo", Transport: publisher, Logger: slog.New(slog.DiscardHandler)})
		if err != nil || requestCount < 15 {
			t.Errorf("expected no error and at least 15 requests, got %v and %d", err, requestCount)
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
