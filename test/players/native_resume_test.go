package players

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// TestChromiumResumesAfterShortPause pauses just after a reload, so that the reload on resume precedes the next segment.
// The start of playback takes the same code path in Chromium. See journal/design/players/chromium-resume.md.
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

// Each player pauses at random phases of its reloads and of the segment cycle. The delay widens the intervals between its requests.
func TestChromiumResumesAtEveryPhase(t *testing.T) {
	testutil.RequireLongMode(t)
	const playerCount, requestDelay, pausingDuration = 12, 20 * time.Millisecond, 35 * time.Second
	for name, format := range map[string]streamFormat{"MPEG-TS": {}, "separate audio": {isFragmentedMP4: true, hasSeparateAudio: true}} {
		t.Run(name, func(t *testing.T) {
			live := startBroadcast(t, broadcastOptions{format: format, configure: func(settings *config.Cluster) {
				insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
					time.Sleep(requestDelay)
					edge.ServeHTTP(writer, request)
				})
			}})
			var kinds []player
			for index := range playerCount {
				kinds = append(kinds, player{name: fmt.Sprint(chromiumNative.name, " ", index), script: chromiumNative.script + fmt.Sprintf(`
					for (const type of ['pause', 'play', 'waiting', 'playing']) video.addEventListener(type, () => console.info(type, video.currentTime));
					const schedulePause = () => window.pauseTimer = setTimeout(() => {
						video.pause();
						setTimeout(() => video.play(), %d);
						schedulePause();
					}, 3000 + 1000 * Math.random());
					schedulePause();`, []int{100, 100, 600, 1500}[index%4])})
			}
			viewers := startViewers(t, live.getJoinURL(), kinds...)
			time.Sleep(pausingDuration)
			for _, observed := range viewers {
				browsertest.Evaluate[chromedp.Void](t, observed.tab, "clearTimeout(pauseTimer)")
			}
			time.Sleep(steadyDuration) // waitUntilPlaying must observe only the time after the last pause.
			waitUntilPlaying(t, viewers)
		})
	}
}
