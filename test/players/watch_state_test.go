package players

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

func TestWatchPageKeepsItsSessionWhenOnlyItsJWTIsRefused(t *testing.T) {
	runInParallel(t)
	secret, secretPath := []byte(strings.Repeat("s", 32)), filepath.Join(t.TempDir(), "secret")
	testutil.Must(t, os.WriteFile(secretPath, secret, 0o600))
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"exp": time.Now().Add(time.Hour).Unix()}).SignedString(secret)
	testutil.Must(t, err)
	live := startBroadcast(t, broadcastOptions{joinQuery: "?token=" + token, configure: func(settings *config.Cluster) {
		settings.Streams = []config.Stream{{Name: streamName, JWT: &config.JWT{SecretFiles: []config.Path{config.Path(secretPath)}}}}
	}})
	page := startViewers(t, live.getJoinURL(), watchPage)[0]
	waitForPageText(t, page, "state", "live")

	// Another secret invalidates the JWT as its expiry would, and leaves the session valid.
	testutil.Must(t, os.WriteFile(secretPath, []byte(strings.Repeat("t", 32)), 0o600))
	testutil.Must(t, live.home.Reload())
	testutil.Must(t, live.backup.Reload())
	// hls.js uses XMLHttpRequest and a join uses fetch, so the join is answered before the session is.
	browsertest.Evaluate[chromedp.Void](t, page.tab, "window.sendRequest = XMLHttpRequest.prototype.send; void (XMLHttpRequest.prototype.send = () => {})")
	waitForPageText(t, page, "message", "servers are not responding")
	browsertest.Evaluate[chromedp.Void](t, page.tab, "void (XMLHttpRequest.prototype.send = window.sendRequest)")
	waitForPageText(t, page, "state", "live")
}

func TestWatchPageDoesNotCallRewoundVideoLiveInAnOutage(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{})
	page := startViewers(t, live.getJoinURL(), watchPage)[0]
	waitForPageText(t, page, "state", "live")
	live.stopEncoder(syscall.SIGKILL)
	waitForPageText(t, page, "state", "interrupted")
	time.Sleep(2 * time.Second)
	browsertest.Evaluate[chromedp.Void](t, page.tab, "void (document.querySelector('video').currentTime -= 2)")
	waitWithoutLiveState(t, page, "interrupted", 3*time.Second)
}

func TestWatchPageNamesAnUnsupportedCodecAndJoinsRarely(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{})
	page := startViewers(t, live.getJoinURL(), watchPage)[0]
	waitForPageText(t, page, "state", "live")
	browsertest.Evaluate[chromedp.Void](t, page.tab, `window.joinCount = 0;
		window.fetch = async () => {
			joinCount++;
			const playlist = '#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS="avc1.64001f,dtsc"\nindex.m3u8\n';
			return Object.defineProperty(new Response(playlist), 'url', { value: location.origin + '/master.m3u8' });
		};
		void (window.secondPlayer = new SegrelayPlayer(document.createElement('video'), '/master.m3u8'))`)
	time.Sleep(4 * time.Second)
	if actual := browsertest.Evaluate[string](t, page.tab, "`${secondPlayer.getStatus().state} ${joinCount}`"); actual != "unsupported 1" {
		t.Errorf("expected the state unsupported after 1 join, got %s", actual)
	}
}
