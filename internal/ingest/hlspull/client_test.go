package hlspull

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPasswordIsSentToAbsoluteURIsOfTheSourceHost(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, password, _ := request.BasicAuth(); request.URL.Path == "/a.m3u8" {
			fmt.Fprintf(writer, "%s#EXTINF:1,\nhttp://%s/0.ts\n", mediaHeader, request.Host)
		} else {
			fmt.Fprintf(writer, "[password %s]", password)
		}
	}))
	t.Cleanup(server.Close)
	log := startPull(t, "http://user:secret@"+server.Listener.Addr().String()+"/a.m3u8").waitForLog("[password ")
	if !strings.Contains(log, "[password secret]") {
		t.Fatalf("expected the password in the segment's request:\n%s", log)
	}
}

func TestHTTPSourceNeverReturnsFromHTTPS(t *testing.T) {
	plaintextURL := "http://" + startOrigin(t, map[string]string{"/0.ts": "segment"}, func(*http.Request) {}) + "/0.ts"
	secure := httptest.NewTLSServer(http.RedirectHandler(plaintextURL, http.StatusFound))
	t.Cleanup(secure.Close)
	source, err := ParseSource(plaintextURL)
	testutil.Must(t, err)
	client := newGuard(source, []string{secure.Listener.Addr().String()})
	client.transport = secure.Client().Transport.(*http.Transport)
	listing := window{base: resolveURI(source, secure.URL+"/a.m3u8")}
	for _, uri := range []string{"redirected.ts", plaintextURL} {
		target := listing.locatePart(playlist.Part{URI: uri})
		if _, err := client.fetch(t.Context(), target, time.Minute, 100); !errors.Is(err, errNotAllowed) {
			t.Errorf("%s: expected a refusal, got %v", uri, err)
		}
	}
}

func TestReportsOmitTokens(t *testing.T) {
	host := startOrigin(t, map[string]string{
		"/master.m3u8":    "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\n/live/secret/720p/index.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=3\nmalformed.m3u8\n",
		"/malformed.m3u8": mediaHeader + "0.ts?token=secret\n",
		"/a.m3u8":         mediaHeader + "#EXTINF:1,\n100%-0.ts?token=secret\n#EXTINF:1,\nmoved.ts\n#EXTINF:1,\nhttp://user:secret@[/2.ts?token=secret\n",
		"/moved.ts":       "http://[/1.ts?token=secret",
	}, func(request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/100%") && request.RequestURI != "/100%25-0.ts?token=secret" {
			t.Errorf("expected the query to remain a query, got %s", request.RequestURI)
		}
	})
	if log := startPull(t, "http://"+host+"/master.m3u8").waitForLog("720p/index.m3u8: status 404", "no preceding EXTINF", "100%25-0.ts: status 404", "moved.ts: ", "GET : "); strings.Contains(log, "secret") {
		t.Fatalf("expected no token in:\n%s", log)
	}
}
