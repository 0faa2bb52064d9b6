package players

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// firefoxPage frames the watch page and posts its position and state, because Firefox lacks the DevTools protocol.
const firefoxPage = `<!doctype html><iframe src="/" width="640" height="600"></iframe><script>
  document.querySelector('iframe').onload = ({target}) => {
    const document = target.contentDocument;
    const postMessage = (...words) => fetch('/console', {method: 'POST', body: words.join(' ')});
    const console = {debug: postMessage, error: postMessage};
    setInterval(() => postMessage(document.getElementById('state').textContent, 'on', document.getElementById('edge').textContent), 500);
    ` + samplerScript + `
  };
</script>`

// firefoxPreferences sends every request for another host than loopback to the port of the test's server, which refuses it.
const firefoxPreferences = `
user_pref("network.proxy.type", 1);
user_pref("network.proxy.http", "127.0.0.1");
user_pref("network.proxy.http_port", %[1]d);
user_pref("network.proxy.ssl", "127.0.0.1");
user_pref("network.proxy.ssl_port", %[1]d);
user_pref("network.proxy.failover_direct", false);
user_pref("network.proxy.allow_bypass", false);
user_pref("network.dns.disabled", true);
user_pref("network.trr.mode", 5);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
user_pref("dom.ipc.processPrelaunch.enabled", false);
user_pref("browser.newtab.preload", false);
user_pref("browser.preonboarding.enabled", false);
user_pref("datareporting.policy.dataSubmissionEnabled", false);
`

func startFirefox(t *testing.T, joinURL string, observed *recording) {
	page := newPageHandler(t, watchPage, joinURL)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case !strings.HasPrefix(request.RequestURI, "/"):
			http.Error(writer, "this server is not a proxy", http.StatusForbidden)
		case request.URL.Path == "/firefox":
			fmt.Fprint(writer, firefoxPage)
		case request.URL.Path == "/console":
			if text, err := io.ReadAll(request.Body); err == nil {
				observed.addConsoleMessage(string(text))
			}
		default:
			page.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	// t.TempDir would fail the test if a content process still wrote to the profile.
	profileDirectory, err := os.MkdirTemp("", "firefox")
	testutil.Must(t, err)
	t.Cleanup(func() { os.RemoveAll(profileDirectory) })
	preferences := fmt.Appendf(nil, firefoxPreferences, server.Listener.Addr().(*net.TCPAddr).Port)
	testutil.Must(t, os.WriteFile(filepath.Join(profileDirectory, "user.js"), preferences, 0o600))
	startProcess(t, func(line string) { observed.logf("%s", line) }, "env", "HOME="+profileDirectory,
		testutil.RequireProgram(t, "firefox-esr"), "--headless", "--no-remote", "--profile", profileDirectory, server.URL+"/firefox")
}

func TestWatchPageFailsOverInFirefox(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{sharesHostName: true})
	viewers := startViewers(t, live.getJoinURL(), player{name: "Firefox", startCommand: startFirefox})
	waitForState := func(expected string) {
		waitUntilPlaying(t, viewers)
		testutil.WaitUntil(t, startTimeout, func() error {
			if !strings.Contains(viewers[0].formatLog(1), expected) {
				return fmt.Errorf("expected %q, got:\n%s", expected, viewers[0].formatLog(failureLogLineCount))
			}
			return nil
		})
	}
	waitForState("live on edge-1")
	faultTime := markEvent(viewers, "kill edge-1")
	live.home.Kill()
	time.Sleep(steadyDuration) // exceeds the buffer
	waitForState("live on edge-2")
	requirePlayback(t, viewers[0], faultTime, maxSteadyFreeze)
}
