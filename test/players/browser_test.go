package players

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// samplerScript reports the position of the page's video element ten times a
// second, and whether it has decoded no frame for 500 ms, which is about as long as its queue of decoded frames lasts.
const samplerScript = `{
  document.addEventListener('error', ({target}) => console.error('media error', target.error?.message), true);
  let lastFrameCount = 0, lastFrameTime = 0;
  setInterval(() => {
    const video = document.querySelector('video');
    const frameCount = video.getVideoPlaybackQuality().totalVideoFrames;
    if (frameCount !== lastFrameCount) [lastFrameCount, lastFrameTime] = [frameCount, Date.now()];
    console.debug('position', Date.now(), video.currentTime, String(Date.now() - lastFrameTime >= 500));
  }, 100);
}`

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
			if message.Source != "network" {
				observed.addConsoleMessage(message.Text)
			}
		}
	}()
	if err := chromedp.Do(tab, chromedp.Navigate(pageURL)); err != nil {
		t.Fatalf("open %s: %v", pageURL, err)
	}
	browsertest.Evaluate[chromedp.Void](t, tab, samplerScript)
	return tab
}

func newNetworkListener(observed *recording) func(event any) {
	requests := map[network.RequestID]browserRequest{}
	responses := map[network.RequestID]*network.Response{}
	return func(event any) {
		switch event := event.(type) {
		case *network.EventRequestWillBeSent:
			if strings.HasPrefix(event.Request.URL, "http") {
				requests[event.RequestID] = browserRequest{url: event.Request.URL, sentAt: time.UnixMicro(int64(event.WallTime * 1e6))}
				observed.logf("GET %s", event.Request.URL)
			}
		case *network.EventResponseReceived:
			responses[event.RequestID] = event.Response
		case *network.EventDataReceived:
			request := requests[event.RequestID]
			request.bodyByteCount += event.DataLength
			requests[event.RequestID] = request
		case *network.EventLoadingFailed:
			observed.addFailedRequest(requests[event.RequestID], event.ErrorText)
		case *network.EventLoadingFinished:
			if response := responses[event.RequestID]; response != nil && requests[event.RequestID].url != "" {
				observed.logf("%d %s", response.Status, response.URL)
				if response.Status < http.StatusMultipleChoices {
					observed.addResponse(response.URL, response.Protocol)
				}
			}
		}
	}
}

func saveScreenshot(t *testing.T, tab context.Context, name string) {
	t.Helper()
	image, err := chromedp.Run(tab, chromedp.CaptureScreenshot())
	if err != nil {
		t.Fatalf("capture screenshot %s: %v", name, err)
	}
	saveArtifact(t, name+".png", image)
}

// setConnection limits all requests of tab to bytesPerSecond. 0 takes the browser offline, and -1 removes the limit.
func setConnection(t *testing.T, tab context.Context, bytesPerSecond float64) {
	t.Helper()
	limitRequests(t, tab, bytesPerSecond)
	state := network.OverrideNetworkStateParams{DownloadThroughput: -1, UploadThroughput: -1, Offline: bytesPerSecond == 0}
	if _, err := chromedp.Call(tab, network.OverrideNetworkState, state); err != nil {
		t.Fatalf("set navigator.onLine: %v", err)
	}
}

// limitRequests is setConnection without a change of navigator.onLine.
func limitRequests(t *testing.T, tab context.Context, bytesPerSecond float64) {
	t.Helper()
	_, err := chromedp.Call(tab, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
		MatchedNetworkConditions: []*network.Conditions{{DownloadThroughput: bytesPerSecond, UploadThroughput: -1, Offline: bytesPerSecond == 0}},
	})
	if err != nil {
		t.Fatalf("limit the connection to %v bytes/s: %v", bytesPerSecond, err)
	}
}
