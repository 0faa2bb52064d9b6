package players

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
)

// samplerScript reports the position of the page's video element ten times a
// second. A position without a new decoded frame is not reported as progress.
const samplerScript = `{
  let lastFrameCount = 0, lastFrameTime = 0;
  setInterval(() => {
    const video = document.querySelector('video');
    const frameCount = video.getVideoPlaybackQuality().totalVideoFrames;
    if (frameCount !== lastFrameCount) [lastFrameCount, lastFrameTime] = [frameCount, Date.now()];
    if (video.error) console.error('media error', video.error.code, video.error.message);
    if (Date.now() - lastFrameTime < 500) console.debug('position', Date.now(), video.currentTime);
  }, 100);
}`

// startBrowser runs headless Chromium until the test ends.
func startBrowser(t *testing.T) context.Context {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(findProgram(t, "chromium", "chromium-browser", "google-chrome")),
		chromedp.WindowSize(1280, 900),
		chromedp.DisableGPU,
		chromedp.IgnoreCertErrors,
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
		chromedp.Flag("mute-audio", true),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE localhost"),
	)
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancelAllocator)
	browser, cancelBrowser := chromedp.NewContext(allocator)
	t.Cleanup(cancelBrowser)
	if err := chromedp.Do(browser); err != nil {
		t.Fatalf("start Chromium: %v", err)
	}
	return browser
}

// openTab opens pageURL with its own cache and connections, and records the
// page's requests, console messages and playback position in observed.
func openTab(t *testing.T, browser context.Context, pageURL string, observed *recording) context.Context {
	t.Helper()
	tab, cancel := chromedp.NewContext(browser, chromedp.WithNewBrowserContext())
	t.Cleanup(cancel)
	if err := chromedp.Listen(tab, newNetworkListener(observed)); err != nil {
		t.Fatal(err)
	}
	messages := chromedp.Console(tab)
	go func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			var unixMilliseconds int64
			var seconds float64
			if _, err := fmt.Sscanf(message.Text, "position %d %g", &unixMilliseconds, &seconds); err == nil {
				observed.addSample(positionSample{time.UnixMilli(unixMilliseconds), seconds})
			} else if message.Source != "network" {
				observed.logf("console: %s", message.Text)
			}
		}
	}()
	if err := chromedp.Do(tab, chromedp.Navigate(pageURL)); err != nil {
		t.Fatalf("open %s: %v", pageURL, err)
	}
	evaluateScript[chromedp.Void](t, tab, samplerScript)
	return tab
}

func newNetworkListener(observed *recording) func(event any) {
	requestURLs := map[network.RequestID]string{}
	responses := map[network.RequestID]*network.Response{}
	return func(event any) {
		switch event := event.(type) {
		case *network.EventRequestWillBeSent:
			requestURLs[event.RequestID] = event.Request.URL
			observed.logf("GET %.200s", event.Request.URL)
		case *network.EventResponseReceived:
			responses[event.RequestID] = event.Response
		case *network.EventLoadingFailed:
			observed.logf("%s %.200s", event.ErrorText, requestURLs[event.RequestID])
		case *network.EventLoadingFinished:
			if response := responses[event.RequestID]; response != nil {
				observed.logf("%d %.200s", response.Status, response.URL)
				if response.Status < http.StatusMultipleChoices {
					observed.addResponse(response.URL, response.Protocol)
				}
			}
		}
	}
}

func evaluateScript[Result any](t *testing.T, tab context.Context, script string) Result {
	t.Helper()
	result, err := chromedp.Run(tab, chromedp.Evaluate[Result](script))
	if err != nil {
		t.Fatalf("evaluate %.60q: %v", script, err)
	}
	return result
}

func saveScreenshot(t *testing.T, tab context.Context, name string) {
	t.Helper()
	image, err := chromedp.Run(tab, chromedp.CaptureScreenshot())
	if err != nil {
		t.Fatalf("capture screenshot %s: %v", name, err)
	}
	saveArtifact(t, name+".png", image)
}
