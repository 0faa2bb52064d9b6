package hlspull

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
)

const mediaHeader = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"

// recorder is an Output that logs its calls.
type recorder struct {
	t   *testing.T
	mu  sync.Mutex
	log string
}

func (r *recorder) AppendSegments(path, runID string, _ hlspush.Playlist, segments []hlspush.Segment) error {
	for _, upload := range listUploads(path, runID, segments) {
		r.ReportProblem(upload.path + "=" + upload.body)
		if upload.whole != nil && len(upload.whole.Keys) > 0 && upload.whole.Keys[0].Resource != nil {
			r.ReportProblem("key=" + string(upload.whole.Keys[0].Resource.Data))
		}
	}
	return nil
}

func (r *recorder) DescribeLadder(multivariant *playlist.Multivariant) error {
	r.ReportProblem("multivariant.m3u8=" + multivariant.String())
	return nil
}

func (r *recorder) ReportProblem(message string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log += message + "\n"
}

func (r *recorder) GetMaxFileSize() int64 { return 100 }

// waitForLog returns the log once it has each of expected.
func (r *recorder) waitForLog(expected ...string) (log string) {
	r.t.Helper()
	testutil.WaitUntil(r.t, 20*time.Second, func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, text := range expected {
			if log = r.log; !strings.Contains(log, text) {
				return fmt.Errorf("expected %q in:\n%s", text, log)
			}
		}
		return nil
	})
	return log
}

func startPull(t *testing.T, source string, allowedHosts ...string) *recorder {
	parsed, err := ParseSource(source)
	testutil.Must(t, err)
	output, done := &recorder{t: t}, make(chan struct{})
	go func(ctx context.Context) {
		defer close(done)
		Run(ctx, Options{Source: parsed, AllowedHosts: allowedHosts}, output)
	}(t.Context())
	t.Cleanup(func() { <-done })
	return output
}

// startOrigin serves files by path, and returns its host. A file whose content is a URL is a redirect.
func startOrigin(t *testing.T, files map[string]string, observeRequest func(*http.Request)) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		observeRequest(request)
		if content, exists := files[request.URL.Path]; !exists {
			http.NotFound(writer, request)
		} else if strings.HasPrefix(content, "http://") {
			http.Redirect(writer, request, content, http.StatusFound)
		} else {
			fmt.Fprint(writer, content)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestOnlyListedHostsAreContacted(t *testing.T) {
	var requestCount atomic.Int64
	other := startOrigin(t, map[string]string{"/other.m3u8": mediaHeader + "#EXTINF:1,\nfile\n", "/file": "foreign"}, func(request *http.Request) {
		if requestCount.Add(1); request.Referer() != "" || request.Header.Get("Authorization") != "" || request.URL.Path == "/key" {
			t.Errorf("the other host got credentials or a key request: %s %v", request.URL, request.Header)
		}
	})
	files := map[string]string{
		"/master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nown.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhttp://OTHER/other.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=3\nmoved.m3u8?secret\n",
		"/moved.m3u8":  "http://OTHER/other.m3u8",
		"/moved":       "http://OTHER/file",
		"/own.m3u8": mediaHeader + `#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES
#EXT-X-PART-INF:PART-TARGET=0.5
#EXT-X-MAP:URI="http://OTHER/file"
#EXT-X-KEY:METHOD=SAMPLE-AES,URI="http://OTHER/key"
#EXTINF:1,
//OTHER/file
#EXTINF:1,
moved?secret
#EXT-X-PART:DURATION=0.5,URI="http://OTHER/file"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="http://OTHER/hint"`,
	}
	for name, content := range files {
		files[name] = strings.ReplaceAll(content, "OTHER", other)
	}
	source := "http://user:secret@" + startOrigin(t, files, func(*http.Request) {}) + "/master.m3u8?secret"

	log := startPull(t, source).waitForLog("other.m3u8 is not carried", "moved.m3u8: host", "/moved: host", "--pull-allow-host", "/file: host")
	if requestCount.Load() != 0 || strings.Contains(log, "secret") {
		t.Fatalf("expected no request to the other host and no secret, got %d requests and:\n%s", requestCount.Load(), log)
	}
	startPull(t, source, other).waitForLog("other.m3u8-1/0.ts=foreign", "moved.m3u8-1/0.ts=foreign", "own.m3u8-1/0.ts=foreign", "own.m3u8-1/1.ts=foreign", "own.m3u8-1/2-0=foreign")
}

func TestCheckURL(t *testing.T) {
	source, _ := ParseSource("https://origin.example/live.m3u8")
	checker := guard{source: source, allowedHosts: []string{"CDN.example:443"}}
	for uri, expected := range map[string]bool{
		"https://ORIGIN.example:443/a": true, "//cdn.example/a": true, "100%.ts": true, "https://origin.example:8443/a": false, "http://origin.example/a": false,
		"https://origin.example@other.example/": false, "https://origin.example.other.example/": false, "ftp://origin.example/a": false,
	} {
		if err := checker.checkURL(resolveURI(source, uri)); (err == nil) != expected {
			t.Errorf("%s: expected allowed=%t, got %v", uri, expected, err)
		}
	}
}

func TestKeysTagsAndLimits(t *testing.T) {
	host := startOrigin(t, map[string]string{
		"/master.m3u8": `#EXTM3U
#EXT-X-CONTENT-STEERING:SERVER-URI="/steering"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="backup",NAME="a",URI="backup.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1,PATHWAY-ID="a"
a/720p/index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=1,PATHWAY-ID="a"
backup/720p/index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=1,PATHWAY-ID="b",AUDIO="backup"
backup/720p/index.m3u8`,
		"/a/720p/index.m3u8": "\ufeff" + mediaHeader + "\r\n#EXT-X-KEY:METHOD=AES-128,URI=\"/k\"\r\n#EXTINF:1,\nlarge.ts\n#EXT-X-CUE-OUT:30\n#EXTINF:1,a%s\n/1.ts\n#EXT-X-ENDLIST",
		"/a/720p/large.ts":   strings.Repeat("x", 101), "/k": "key bytes", "/1.ts": "segment",
	}, func(*http.Request) {})
	startPull(t, "http://"+host+"/master.m3u8").waitForLog("multivariant.m3u8=#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n720p/index.m3u8\n\n",
		"=key bytes", "above the limit of 100 bytes", "720p/index.m3u8-1/1.ts=segment")
}

func TestCursorSeparatesStalePlaylistsFromRestarts(t *testing.T) {
	for name, test := range map[string]struct {
		media       *playlist.Media
		expected    progress
		expectedMSN uint64
	}{
		"new session":  {buildPlaylist("other/%d.ts?signature", 6, 11), progressContinues, 10},
		"long outage":  {buildPlaylist("%d.ts", 20, 25), progressContinues, 20},
		"stale":        {buildPlaylist("%d.ts", 4, 9), progressIsStale, 10},
		"same names":   {buildPlaylist("%d.ts", 0, 1), progressRepeats, 10},
		"same numbers": {buildPlaylist("new%d.ts", 9, 10), progressRestarts, 9},
	} {
		var position cursor
		position.applyPlaylist(buildPlaylist("%d.ts", 5, 10))
		position.nextMSN = 10
		if actual := position.applyPlaylist(test.media); actual != test.expected || position.nextMSN != test.expectedMSN {
			t.Errorf("%s: expected progress %d at MSN %d, got %d at %d", name, test.expected, test.expectedMSN, actual, position.nextMSN)
		}
	}
}

// FuzzWindow checks that every playlist which the pull accepts has a location for each of its files.
func FuzzWindow(f *testing.F) {
	f.Add(mediaHeader + "#EXT-X-PART-INF:PART-TARGET=1\n#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n#EXT-X-MAP:URI=\"i\",BYTERANGE=\"1@2\"\n" +
		"#EXT-X-BYTERANGE:5\n#EXTINF:1,\na.ts\n#EXT-X-PART:DURATION=1,URI=\"p\"\n")
	f.Fuzz(func(t *testing.T, text string) {
		media, err := playlist.ParseMedia([]byte(text))
		if err != nil || len(media.Entries) == 0 {
			return
		}
		source, err := newWindow(media, &url.URL{Scheme: "https", Host: "origin.example"})
		if err != nil {
			return
		}
		var table resourceTable
		for _, entry := range media.Entries {
			if target := source.locateSegment(entry); target.offset < 0 || target.length < 0 {
				t.Fatalf("segment %d has the range %+v", entry.MSN, target)
			}
			if needs := table.readEntry(source, entry); entry.Map != nil && needs[0].span == nil {
				t.Fatalf("segment %d has no span for its section", entry.MSN)
			}
		}
	})
}

// applyPlaylist moves c into media, unless media is stale or repeats.
func (c *cursor) applyPlaylist(media *playlist.Media) progress {
	result := c.classifyPlaylist(media)
	if result == progressContinues || result == progressRestarts {
		c.moveInto(media, result == progressRestarts)
	}
	return result
}

func TestResumedCursorContinuesAtThePublishedSegment(t *testing.T) {
	const publishedMSN = 100
	for name, test := range map[string]struct {
		firstMSN, endMSN, expectedMSN uint64
		expected                      progress
	}{
		"short outage": {95, 110, publishedMSN, progressContinues},
		"expired":      {105, 110, 105, progressContinues},
		"long outage":  {0, 200, 200 - maxResumedCount, progressContinues},
		"stale":        {95, 99, publishedMSN, progressIsStale},
		"restart":      {0, 9, 9 - initialSegmentCount, progressRestarts},
	} {
		position := cursor{isResumed: true, nextMSN: publishedMSN}
		if actual := position.applyPlaylist(buildPlaylist("%d.ts", test.firstMSN, test.endMSN)); actual != test.expected || position.nextMSN != test.expectedMSN {
			t.Errorf("%s: expected progress %d at MSN %d, got %d at %d", name, test.expected, test.expectedMSN, actual, position.nextMSN)
		}
	}
}

func buildPlaylist(name string, firstMSN, endMSN uint64) *playlist.Media {
	media := &playlist.Media{}
	for msn := firstMSN; msn < endMSN; msn++ {
		media.Entries = append(media.Entries, playlist.Entry{MSN: msn, URI: fmt.Sprintf(name, msn)})
	}
	return media
}

func TestMissingSegmentIsListedAndRetried(t *testing.T) {
	var isPresent atomic.Bool
	host := startOrigin(t, map[string]string{"/a.m3u8": mediaHeader + "#EXTINF:1,\nlate.ts\n", "/late.ts": "segment"}, func(request *http.Request) {
		if request.URL.Path == "/late.ts" && !isPresent.Load() {
			request.URL.Path = "/absent"
		}
	})
	output := startPull(t, "http://"+host+"/a.m3u8")
	output.waitForLog("status 404")
	isPresent.Store(true)
	output.waitForLog("a.m3u8-1/0.ts=segment")
}

func TestSegmentWithUnlistedPartsIsFetchedWhole(t *testing.T) {
	host := startOrigin(t, map[string]string{
		"/a.m3u8":  mediaHeader + "#EXT-X-PART-INF:PART-TARGET=0.5\n#EXT-X-PART:DURATION=0.5,URI=\"part.ts\"\n#EXTINF:1,\nwhole.ts\n",
		"/part.ts": "half", "/whole.ts": "whole",
	}, func(*http.Request) {})
	startPull(t, "http://"+host+"/a.m3u8").waitForLog("0.ts=whole")
}

func TestSegmentOfABacklogSurvivesTwoFailures(t *testing.T) {
	// A pause of the machine can use up backlogRetryTimeout, so the pull is repeated.
	testutil.WaitUntil(t, 10*time.Second, func() error {
		var requestCount atomic.Int64
		files := map[string]string{"/a.m3u8": mediaHeader + "#EXTINF:1,\n0.ts\n#EXTINF:1,\n1.ts\n", "/0.ts": "first", "/1.ts": "second"}
		host := startOrigin(t, files, func(request *http.Request) {
			if request.URL.Path == "/0.ts" && requestCount.Add(1) <= 2 {
				request.URL.Path = "/absent"
			}
		})
		if log := startPull(t, "http://"+host+"/a.m3u8").waitForLog("=second"); !strings.Contains(log, "=first") {
			return fmt.Errorf("expected the first segment in:\n%s", log)
		}
		return nil
	})
}

func TestCookieOfTheSourceAuthorizesItsFiles(t *testing.T) {
	files := map[string]string{"/master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n", "/a.m3u8": mediaHeader + "#EXTINF:1,\ncam-T12:00.ts\n", "/cam-T12:00.ts": "segment"}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/master.m3u8" {
			http.SetCookie(writer, &http.Cookie{Name: "token", Value: "secret", Path: "/"})
		} else if _, err := request.Cookie("token"); err != nil {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		fmt.Fprint(writer, files[request.URL.Path])
	}))
	t.Cleanup(server.Close)
	startPull(t, server.URL+"/master.m3u8").waitForLog("0.ts=segment")
}

func TestOldPlaylistIsARestartOnlyIfItsBytesDiffer(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		// Each reload gets the next of these windows of five segments.
		endMSNs := []int{20, 21, 22, 19, 23, 24, 25, 26, 23, 20, 27}
		const restartIndex = 8
		var reloadCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/a.m3u8" {
				fmt.Fprintf(writer, "[%s %t]", request.URL.Path, restarts && reloadCount.Load()-2 >= restartIndex)
				return
			}
			index := min(max(reloadCount.Add(1)-2, 0), int64(len(endMSNs)-1)) // The first request is the join.
			if restarts {
				index = min(index, restartIndex)
			}
			fmt.Fprintf(writer, "%s#EXT-X-MEDIA-SEQUENCE:%d\n", mediaHeader, endMSNs[index]-5)
			for msn := endMSNs[index] - 5; msn < endMSNs[index]; msn++ {
				fmt.Fprintf(writer, "#EXTINF:1,\n%d.ts\n", msn)
			}
		}))
		t.Cleanup(server.Close)
		output := startPull(t, server.URL+"/a.m3u8")
		if restarts {
			output.waitForLog("a.m3u8-2/22.ts=[/22.ts true]")
			continue
		}
		log := output.waitForLog("[/26.ts false]")
		for msn := 17; msn < 27; msn++ {
			if actual := strings.Count(log, fmt.Sprintf("[/%d.ts", msn)); actual != 1 || strings.Contains(log, "a.m3u8-2") {
				t.Fatalf("expected segment %d once and no restart, got it %d times in:\n%s", msn, actual, log)
			}
		}
	}
}
