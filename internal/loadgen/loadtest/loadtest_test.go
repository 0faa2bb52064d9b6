package loadtest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/memoryorigin"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/memorynetwork"
)

func TestUnequalRenditionsPlayUntilTheAudioIsLate(t *testing.T) {
	synctest.Test(t, playUnequalRenditions)
}

func playUnequalRenditions(t *testing.T) {
	t.Cleanup(func() { time.Sleep(time.Second) }) // Lets the connections' goroutines end.
	var network memorynetwork.Network
	origin := memoryorigin.New(time.Second)
	durations := map[string]time.Duration{"low": 1000 * time.Millisecond, "high": 830 * time.Millisecond, "audio": 1300 * time.Millisecond}
	origin.RenditionDurations = durations
	var audioDelay atomic.Int64
	server := &httptest.Server{Listener: network.Listen(), Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/audio/") && strings.HasSuffix(request.URL.Path, ".ts") {
			time.Sleep(time.Duration(audioDelay.Swap(0)))
		}
		origin.ServeHTTP(writer, request)
	})}}
	server.Start()
	t.Cleanup(server.Close)
	var sizes sync.Map
	options := encoder.Options{
		URL: server.URL + "/ingest", Streams: []string{"final"}, InitialSegments: 10, BitrateFraction: 0.4, DialContext: network.DialContext,
		OnUpload: func(info encoder.SegmentInfo, body []byte) { sizes.Store(fmt.Sprint(info.Rendition, len(body)), true) },
	}
	for index, name := range []string{"audio", "low", "high"} {
		options.Renditions = append(options.Renditions, encoder.Rendition{Name: name, BitsPerSecond: 80_000 << index, SegmentDuration: durations[name], IsAudio: index == 0})
	}
	source := StartEncoder(t, options)
	testutil.WaitUntil(t, time.Minute, func() error {
		if stats := source.Stats(); stats.Segments < 30 {
			return fmt.Errorf("expected the initial segments, got %+v", stats)
		}
		return nil
	})
	load := StartPlaying(t, time.Minute, viewer.Options{
		URLs: []string{server.URL + "/live/final/master.m3u8"}, Viewers: 20, JoinRate: 20, SwitchInterval: 500 * time.Millisecond,
		DialContext: network.DialContext,
	})
	waitForProgress := func(condition func(report.Progress) bool) (progress report.Progress) {
		testutil.WaitUntil(t, time.Minute, func() error {
			if progress = load.Progress(); !condition(progress) {
				return fmt.Errorf("got %+v", progress)
			}
			return nil
		})
		return progress
	}
	source.SetBitrateFraction(1)
	if progress := waitForProgress(func(p report.Progress) bool { return p.Switches > 50 }); progress.Violations+progress.Stalls+progress.Errors > 0 {
		t.Fatalf("expected a clean run, got %+v", progress)
	}
	for _, expected := range []string{"low8000", "low20000"} {
		if _, found := sizes.Load(expected); !found {
			t.Errorf("no upload has the rendition and size %s", expected)
		}
	}
	audioDelay.Store(int64(3500 * time.Millisecond))
	waitForProgress(func(p report.Progress) bool { return p.Stalls > 0 })
}
