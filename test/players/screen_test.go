package players

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// clockReaderScript records each displayed frame, with the latency from the clock in its picture. Its argument is clockBitCount.
const clockReaderScript = `{
  const bitCount = %d, video = document.querySelector('video');
  const context = new OffscreenCanvas(bitCount, 2).getContext('2d', {willReadFrequently: true});
  context.imageSmoothingEnabled = false;
  Object.assign(video.style, {visibility: 'visible', width: '160px', height: '90px'});
  window.displayedFrames = [];
  const readFrame = (_, {expectedDisplayTime, height}) => {
    context.drawImage(video, 0, 0, bitCount, 2);
    const pixels = context.getImageData(0, 0, bitCount, 1).data;
    let clock = 0;
    for (let index = 0; index < bitCount; index++) clock |= (pixels[4 * index] > 127) << index;
    const time = Math.round(Date.now() + Math.max(0, expectedDisplayTime - performance.now()));
    displayedFrames.push({time, latency: (time - clock) %% 2 ** bitCount, height});
    video.requestVideoFrameCallback(readFrame);
  };
  video.requestVideoFrameCallback(readFrame);
  for (const type of ['playing', 'waiting', 'seeking', 'resize', 'ratechange']) {
    video.addEventListener(type, () => console.info(type, 'at', video.currentTime, 'rate', video.playbackRate, 'latency', displayedFrames.at(-1)?.latency));
  }
}`

// minFreeze is the shortest time between two displayed frames that counts as a freeze.
const minFreeze = 200 * time.Millisecond

type displayedFrame struct {
	UnixMilliseconds    int64 `json:"time"`
	LatencyMilliseconds int64 `json:"latency"`
	Height              int   `json:"height"`
}

// screenSummary describes what a viewer saw in an interval. Without a frame, the latencies are neverDelivered.
type screenSummary struct {
	medianLatency, p99Latency, longestGap time.Duration
	freezeCount, switchCount              int
	// frozenDuration is the sum of the freezes.
	frozenDuration time.Duration
}

func (s screenSummary) String() string {
	return fmt.Sprintf("median %.2f s, p99 %.2f s, %d freezes, longest gap %.2f s, %d switches",
		s.medianLatency.Seconds(), s.p99Latency.Seconds(), s.freezeCount, s.longestGap.Seconds(), s.switchCount)
}

// startClockViewers is startViewers for browser players and a stream from startCamera.
func startClockViewers(t *testing.T, joinURL string, players ...player) []viewer {
	t.Helper()
	viewers := startViewers(t, joinURL, players...)
	for _, started := range viewers {
		browsertest.Evaluate[chromedp.Void](t, started.tab, fmt.Sprintf(clockReaderScript, clockBitCount))
	}
	return viewers
}

// measureScreen summarizes the frames that observed has displayed since from, and logs each freeze in its log.
func measureScreen(t *testing.T, observed viewer, from time.Time) screenSummary {
	t.Helper()
	now := time.Now()
	return summarizeFrames(listFrames(t, observed, from), from, now, observed.logf)
}

func listFrames(t *testing.T, observed viewer, from time.Time) []displayedFrame {
	t.Helper()
	return browsertest.Evaluate[[]displayedFrame](t, observed.tab, fmt.Sprintf("displayedFrames.filter(({time}) => time >= %d)", from.UnixMilli()))
}

func summarizeFrames(frames []displayedFrame, from, to time.Time, logf func(string, ...any)) screenSummary {
	summary := screenSummary{medianLatency: neverDelivered, p99Latency: neverDelivered}
	var latencies []time.Duration
	advanceTo := func(displayTime time.Time) {
		gap := displayTime.Sub(from)
		if gap >= minFreeze {
			summary.freezeCount++
			summary.frozenDuration += gap
			logf("freeze of %v from %s at a latency of %v", gap, from.Format(logTimeFormat), latencies[max(len(latencies)-1, 0):])
		}
		summary.longestGap, from = max(summary.longestGap, gap), displayTime
	}
	for index, frame := range frames {
		advanceTo(time.UnixMilli(frame.UnixMilliseconds))
		latencies = append(latencies, time.Duration(frame.LatencyMilliseconds)*time.Millisecond)
		if index > 0 && frame.Height != frames[index-1].Height {
			summary.switchCount++
		}
	}
	advanceTo(to)
	if slices.Sort(latencies); len(latencies) > 0 {
		summary.medianLatency, summary.p99Latency = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	}
	return summary
}

func TestScreenSummaryDetectsFreezesAndSwitches(t *testing.T) {
	const ms = time.Millisecond
	for name, testCase := range map[string]struct {
		frames   []displayedFrame
		expected screenSummary
	}{
		"steady":   {[]displayedFrame{{100, 700, 180}, {250, 900, 72}, {400, 800, 72}}, screenSummary{800 * ms, 900 * ms, 150 * ms, 0, 1, 0}},
		"freeze":   {[]displayedFrame{{100, 700, 180}, {400, 700, 180}}, screenSummary{700 * ms, 700 * ms, 300 * ms, 1, 0, 300 * ms}},
		"stopped":  {[]displayedFrame{{100, 700, 180}}, screenSummary{700 * ms, 700 * ms, 400 * ms, 1, 0, 400 * ms}},
		"no frame": {nil, screenSummary{neverDelivered, neverDelivered, 500 * ms, 1, 0, 500 * ms}},
	} {
		if actual := summarizeFrames(testCase.frames, time.UnixMilli(0), time.UnixMilli(500), t.Logf); actual != testCase.expected {
			t.Errorf("%s: expected %v, got %v", name, testCase.expected, actual)
		}
	}
}
