package publisher

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

func (f *fixture) expectPublished(expected string) {
	f.t.Helper()
	time.Sleep(time.Second)
	if actual := f.origins.describe(); actual != expected {
		f.t.Fatalf("expected %q, got %q and the problems %v", expected, actual, f.getStatus().Problems)
	}
}

func TestInputPublishesTimedMedia(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		for _, body := range []string{"first", "reconnected"} {
			input, err := f.OpenInput("final")
			if err == nil {
				err = input.Update(func(timeline *sequencer.Sequencer, now time.Time) error {
					run := timeline.StartRun(false, now)
					timeline.Describe(&segment.Multivariant{Entries: []segment.MultivariantEntry{{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1", Rendition: "a"}}})
					return timeline.Append(sequencer.Media{Run: run, Rendition: "a", Duration: time.Second, Body: []byte(body), IngestedAt: now}, now)
				})
				input.Close()
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		f.expectPublished("0:first | 1:reconnected")
	})
}

func TestWebDAVPreparationSucceedsAndOtherMethodsAreReported(t *testing.T) {
	f := newFixture(t, Options{}, nil)
	for _, test := range []struct {
		method, path string
		expected     int
	}{{"OPTIONS", "", 200}, {"PROPFIND", "", 207}, {"MKCOL", "720p/", 201}, {"PROPFIND", "720p", 207}, {"PROPFIND", "720p/0.ts", 404}, {"MOVE", "0.tmp", 405}} {
		if actual := f.send(test.method, "/ingest/final/"+test.path, "").Code; actual != test.expected {
			t.Errorf("%s %s: expected %d, got %d", test.method, test.path, test.expected, actual)
		}
	}
	if problems := f.getStatus().Problems; len(problems) != 1 || !strings.Contains(problems[0].Message, "MOVE") {
		t.Errorf("expected one problem that names MOVE, got %v", problems)
	}
}

func TestRejectedUploadsDoNotExhaustTheStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		for index := range 2 * maxStreamCount {
			if actual := f.send(http.MethodPut, fmt.Sprintf("/ingest/stream%d/a.m3u8", index), "<html>").Code; actual != http.StatusBadRequest {
				t.Fatalf("stream %d: expected 400, got %d", index, actual)
			}
		}
		f.pushSegment(0)
		f.expectPublished("0:s0")
	})
}

func TestEventPlaylistOfFourteenHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 14 * 3600
		f := newFixture(t, Options{}, nil)
		text := []byte("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-PLAYLIST-TYPE:EVENT\n")
		for number := range entryCount + 2 {
			date := time.Unix(1e9+int64(number), 0).UTC().Format("2006-01-02T15:04:05.000-0700")
			if text = fmt.Appendf(text, "#EXTINF:1.000000,\n#EXT-X-PROGRAM-DATE-TIME:%s\nmain%d.ts\n", date, number); number >= entryCount {
				f.send(http.MethodPut, fmt.Sprintf("/ingest/final/main%d.ts", number), fmt.Sprint(number))
				f.send(http.MethodPut, "/ingest/final/main.m3u8", string(text))
			}
		}
		f.expectPublished("0:50400 1:50401")
		if actual := f.send(http.MethodPut, "/ingest/final/main.m3u8", strings.Repeat("\n", hlspush.MaxPlaylistSize+1)).Code; actual != http.StatusRequestEntityTooLarge {
			t.Errorf("expected 413 above the limit, got %d", actual)
		}
	})
}

func TestSubtitlePlaylistWithoutATokenIsNotUsed(t *testing.T) {
	f := newFixture(t, Options{RequireToken: true}, func(cluster *config.Cluster) {
		cluster.Streams = []config.Stream{{Name: "final", IngestTokenSHA256: []string{config.HashIngestToken("secret")}}}
	})
	response := f.send(http.MethodPost, "/ingest/final/a_vtt.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\na0.vtt\n")
	if response.Code != http.StatusUnauthorized || len(f.listStreams()) > 0 {
		t.Fatalf("expected 401 and no stream, got %d and %d streams", response.Code, len(f.listStreams()))
	}
}

// testdata/first-release is the data directory of a publisher of that release with one segment in each of two streams.
func TestSnapshotsOfTheFirstReleaseAreRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		if err := os.CopyFS(directory, os.DirFS("testdata/first-release")); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Until(time.Date(2027, 1, 8, 16, 0, 0, 0, time.UTC))) // About an hour after it was written.
		f := newFixture(t, Options{DataDirectory: directory}, nil)
		for _, name := range []string{"final", "ended"} {
			f.send(http.MethodPut, "/ingest/"+name+"/9001.m4s", name)
			f.send(http.MethodPut, "/ingest/"+name+"/a.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:9000\n"+
				"#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n#EXTINF:1,\n9000.m4s\n#EXTINF:1,\n9001.m4s\n")
		}
		f.expectPublished("0:final")
		sealed := f.origins.published[0]
		if string(sealed.Init.Data) != "section" || string(sealed.Keys[0].Resource.Data) != "0123456789abcdef" || sealed.Multivariant.Entries[0].Attributes != "BANDWIDTH=7" {
			t.Errorf("the record lacks a restored file: %+v", sealed.Record)
		}
	})
}
