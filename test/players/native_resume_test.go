package players

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// TestChromiumResumesAfterShortPause pauses just after a reload, so that the reload on resume precedes the next segment.
// The start of playback takes the same code path in Chromium. See journal/chromium-resume.md.
func TestChromiumResumesAfterShortPause(t *testing.T) {
	t.Parallel()
	for name, format := range map[string]streamFormat{"MPEG-TS": {}, "separate audio": {isFragmentedMP4: true, hasSeparateAudio: true}} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			segmentServed := make(chan struct{})
			live := startBroadcast(t, broadcastOptions{format: format, configure: func(settings *config.Cluster) {
				insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
					edge.ServeHTTP(writer, request)
					if !strings.HasSuffix(request.URL.Path, ".m3u8") {
						select {
						case segmentServed <- struct{}{}:
						default:
						}
					}
				})
			}})
			viewers := startViewers(t, live.getJoinURL(), chromiumNative)
			waitUntilPlaying(t, viewers)
			for range 2 {
				select {
				case <-segmentServed:
				case <-time.After(startTimeout):
					t.Fatalf("no segment request within %v; the log ends:\n%s", startTimeout, viewers[0].formatLog(failureLogLineCount))
				}
				markEvent(viewers, "pause for 100 ms")
				browsertest.Evaluate[chromedp.Void](t, viewers[0].tab, `{
					const video = document.querySelector('video');
					video.pause();
					setTimeout(() => video.play(), 100);
				}`)
				time.Sleep(steadyDuration) // waitUntilPlaying must observe only the time after the pause.
				waitUntilPlaying(t, viewers)
			}
		})
	}
}
