package endurance

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/heapprofiler"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
	"github.com/segrelay/segrelay/internal/ui/watchpage"
)

const playerPage = `<!doctype html><video autoplay muted></video><script src="/player.js"></script>
<script>const player = new SegrelayPlayer(document.querySelector('video'), location.hash.slice(1).split(','));</script>`

// player is the segrelay player in Chromium. Its page is never reloaded.
type player struct {
	name string
	tab  context.Context
}

type playerStatus struct {
	State        string  `json:"state"`
	DelaySeconds float64 `json:"delaySeconds"`
	StallCount   int     `json:"stallCount"`
}

func (s playerStatus) isPlaying() bool { return s.State == "live" || s.State == "behind" }

// startPlayers returns a player of parts and a player of whole segments.
func (b *broadcast) startPlayers() [2]player {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, playerPage) })
	mux.HandleFunc("/player.js", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, watchpage.BuildPlayerScript()) })
	server := httptest.NewServer(mux)
	b.t.Cleanup(server.Close)
	return [2]player{b.startPlayer(server.URL, config.LatencyLow), b.startPlayer(server.URL, config.LatencyNormal)}
}

func (b *broadcast) startPlayer(pageURL string, latency config.Latency) player {
	var joinURLs []string
	for _, edge := range b.ListNodes(config.TierEdge) {
		joinURLs = append(joinURLs, fmt.Sprintf("%s?latency=%s", edge.GetJoinURL(partStream), latency))
	}
	started := player{name: fmt.Sprintf("player (%s)", latency), tab: browsertest.Start(b.t)}
	testutil.Must(b.t, chromedp.Do(started.tab, chromedp.Navigate(pageURL+"#"+strings.Join(joinURLs, ","))))
	started.waitForPlayback(b.t, startTimeout)
	return started
}

func (p player) waitForPlayback(t *testing.T, timeout time.Duration) (status playerStatus) {
	testutil.WaitUntil(t, timeout, func() error {
		status = browsertest.Evaluate[playerStatus](t, p.tab, "player.getStatus()")
		if !status.isPlaying() || status.DelaySeconds == 0 {
			return fmt.Errorf("%s: expected playback with a known latency, got %+v", p.name, status)
		}
		return nil
	})
	return status
}

// recordSample records the player's latency and live heap, and returns them as text for the log.
func (p player) recordSample(t *testing.T, recorded history) string {
	status := p.waitForPlayback(t, measurementDuration)
	_, err := chromedp.Call(p.tab, heapprofiler.CollectGarbage, cdp.Empty{})
	testutil.Must(t, err)
	usage, err := chromedp.Call(p.tab, runtime.GetHeapUsage, cdp.Empty{})
	testutil.Must(t, err)
	recorded.addSample(p.name, playerLatency, status.DelaySeconds)
	recorded.addSample(p.name, playerHeap, usage.UsedSize/mebibyte)
	return fmt.Sprintf("%s %.2f s, %d stalls", p.name, status.DelaySeconds, status.StallCount)
}
