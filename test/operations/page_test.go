package operations

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster/browsertest"
	"github.com/segrelay/segrelay/internal/localcluster/clustertest"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/topology"
	"github.com/segrelay/segrelay/internal/treepage"
)

func openPage(t *testing.T, url string) context.Context {
	tab := browsertest.Start(t)
	must(t, chromedp.Do(tab, chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url)))
	return tab
}

// waitForScript waits until the JavaScript expression is truthy.
func waitForScript(t *testing.T, tab context.Context, format string, arguments ...any) {
	t.Helper()
	expression := fmt.Sprintf(format, arguments...)
	clustertest.WaitUntil(t, waitTimeout, func() error {
		if !browsertest.Evaluate[bool](t, tab, "Boolean("+expression+")") {
			return fmt.Errorf("expected %s on the page:\n%.2000s", expression, browsertest.Evaluate[string](t, tab, "document.body.innerText"))
		}
		return nil
	})
}

func saveScreenshot(t *testing.T, tab context.Context, name string) {
	image, err := chromedp.Run(tab, chromedp.CaptureScreenshot())
	must(t, err)
	must(t, os.WriteFile(filepath.Join(t.ArtifactDir(), name+".png"), image, 0o644))
}

func TestPageShowsFailoverWhileTheVideoPlays(t *testing.T) {
	const (
		video    = `document.getElementById('player').contentDocument?.querySelector('video')`
		lastLink = `document.querySelector('#links .on-path[data-child^=edge]')`
		problems = `document.getElementById('problems').innerText`
	)
	clustertest.RequireProgram(t, "chromium")
	tab := openPage(t, startDemo(t, clustertest.BuildBinary(t), reserveUpPorts(t)).pageURL)
	waitForPlayback := func() {
		t.Helper()
		position := browsertest.Evaluate[float64](t, tab, video+"?.currentTime ?? 0")
		waitForScript(t, tab, "%s?.currentTime > %f", video, position+4)
	}
	clickAction := func(label, name string) {
		must(t, chromedp.Do(tab, chromedp.Click(chromedp.CSS(fmt.Sprintf(`#tree button[aria-label="%s %s"]`, label, name)))))
	}
	waitForScript(t, tab, "document.querySelectorAll('#links .on-path').length === 3 && %s.includes('No problems') && %s?.currentTime", problems, video)
	waitForPlayback()
	saveScreenshot(t, tab, "healthy")

	regional := browsertest.Evaluate[string](t, tab, lastLink+".dataset.parent")
	clickAction("Kill", regional)
	clickAction("Pause", "origin-1")
	waitForScript(t, tab, "%s?.matches('.fallback') && %s.includes('origin-1, %s: not reporting')", lastLink, problems, regional)
	waitForPlayback()
	saveScreenshot(t, tab, "failover")

	clickAction("Restart", regional)
	clickAction("Resume", "origin-1")
	waitForScript(t, tab, "!document.querySelector('[data-health=critical]')")
	waitForPlayback()
}

func TestPageFitsNineHundredSeventyFourNodes(t *testing.T) {
	const markup = `<img src="x">`
	cluster := &config.Cluster{Nodes: config.NewLocalNodes(config.TierSizes{Origins: 2, Shields: 12, Regionals: 60, Edges: 900}, 1)}
	rankings, reports := topology.RankParents(cluster), map[string]*status.Report{}
	for index, node := range cluster.Nodes {
		report := &status.Report{CertificateDays: 100, DelayMilliseconds: new(int64(20 + index%40)), EgressKbps: 170_000}
		if parents := rankings[node.Name]; len(parents) > 0 && parents[0] == "regional-7" {
			report.Parent = parents[1]
		} else if len(parents) > 0 {
			report.Parent = parents[0]
		}
		if node.Tier == config.TierEdge {
			report.Viewers, report.Headroom, report.EgressKbps = 1333, new(150), 4_900_000
		}
		reports[node.Name] = report
	}
	delete(reports, "regional-7")
	delete(reports, "edge-500")
	reports["edge-20"].ReloadError = markup
	reports["origin-1"].Ingest = &status.Ingest{Streams: []status.Stream{{Name: streamName, State: status.StreamLive, RenditionCount: 4, NewestMSN: 1799391234}}}
	server := httptest.NewServer(treepage.NewHandler(treepage.Options{
		Collect: func(context.Context) (*status.Tree, error) { return status.BuildTree(cluster, rankings, reports), nil },
	}))
	defer server.Close()

	tab := openPage(t, server.URL)
	waitForScript(t, tab, "document.querySelectorAll('.node').length === 974")
	must(t, chromedp.Do(tab, chromedp.SendKeys(chromedp.CSS("#search"), "edge-20")))
	waitForScript(t, tab, "document.querySelectorAll('.on-path').length === 4 && document.getElementById('details').innerText.includes('viewers 1,333')")
	saveScreenshot(t, tab, "large")
	problems := strings.Split(browsertest.Evaluate[string](t, tab, "document.getElementById('problems').innerText"), "\n")
	if len(problems) != 3 || problems[0] != "regional-7, edge-500: not reporting" || !strings.Contains(strings.Join(problems, ""), markup) {
		t.Errorf("expected 3 problems, the missing nodes first and the markup as text, got %q", problems)
	}
	waitForScript(t, tab, "document.documentElement.scrollHeight <= innerHeight && !document.querySelector('button, img')")
}
