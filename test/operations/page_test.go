package operations

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/topology"
	"github.com/segrelay/segrelay/internal/ui/treepage"
)

func openPage(t *testing.T, url string) context.Context {
	tab := browsertest.Start(t)
	testutil.Must(t, chromedp.Do(tab, chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url)))
	return tab
}

// checkScript returns an error unless the JavaScript expression is truthy.
func checkScript(t *testing.T, tab context.Context, expression string) error {
	if !browsertest.Evaluate[bool](t, tab, "Boolean("+expression+")") {
		return fmt.Errorf("expected %s on the page:\n%.2000s", expression, browsertest.Evaluate[string](t, tab, "document.body.innerText"))
	}
	return nil
}

func waitForScript(t *testing.T, tab context.Context, format string, arguments ...any) {
	t.Helper()
	testutil.WaitUntil(t, waitTimeout, func() error { return checkScript(t, tab, fmt.Sprintf(format, arguments...)) })
}

func requireScript(t *testing.T, tab context.Context, format string, arguments ...any) {
	t.Helper()
	testutil.Must(t, checkScript(t, tab, fmt.Sprintf(format, arguments...)))
}

func clickElement(t *testing.T, tab context.Context, selector string) {
	t.Helper()
	browsertest.Evaluate[chromedp.Void](t, tab, fmt.Sprintf("document.querySelector(%q).click()", selector))
}

// requireLayoutAtEveryWidth checks that nothing is cut off and that the tree starts on the first screen.
func requireLayoutAtEveryWidth(t *testing.T, tab context.Context, name string) {
	t.Helper()
	for _, size := range [][2]int64{{390, 844}, {1024, 768}, {1366, 768}, {1440, 900}} {
		testutil.Must(t, chromedp.Do(tab, chromedp.EmulateViewport(size[0], size[1])))
		testutil.WaitUntil(t, waitTimeout, func() error {
			if clipped := browsertest.ListOverflows(t, tab, "html, #overview > div, .card strong, .group small"); len(clipped) > 0 {
				return fmt.Errorf("at a width of %d px, these elements overflow: %q", size[0], clipped)
			}
			return nil
		})
		requireScript(t, tab, "tree.getBoundingClientRect().top + scrollY < innerHeight / 2")
		saveScreenshot(t, tab, fmt.Sprint(name, "-", size[0]))
	}
}

func saveScreenshot(t *testing.T, tab context.Context, name string) {
	image, err := chromedp.Run(tab, chromedp.CaptureScreenshot())
	testutil.Must(t, err)
	testutil.Must(t, os.WriteFile(filepath.Join(t.ArtifactDir(), name+".png"), image, 0o644))
}

func TestPageShowsFailoverWhileTheVideoPlays(t *testing.T) {
	const (
		video    = `document.getElementById('player').contentDocument?.querySelector('video')`
		lastLink = `document.querySelector('#links .on-path[data-child^=edge]')`
		problems = `document.getElementById('problems').innerText`
	)
	testutil.RequireProgram(t, "chromium")
	tab := openPage(t, startDemo(t, cluster.BuildBinary(t), reserveUpPorts(t)).pageURL)
	waitForPlayback := func() {
		t.Helper()
		position := browsertest.Evaluate[float64](t, tab, video+"?.currentTime ?? 0")
		waitForScript(t, tab, "%s?.currentTime > %f", video, position+4)
	}
	clickAction := func(label, name string) {
		testutil.Must(t, chromedp.Do(tab, chromedp.Click(chromedp.CSS(fmt.Sprintf(`#tree button[aria-label="%s %s"]`, label, name)))))
	}
	waitForScript(t, tab, "document.querySelectorAll('#links .on-path').length === 3 && %s.includes('No problems') && %s?.currentTime", problems, video)
	waitForPlayback()
	saveScreenshot(t, tab, "healthy")

	regional := browsertest.Evaluate[string](t, tab, lastLink+".dataset.parent")
	clickAction("Kill", regional)
	waitForScript(t, tab, "document.querySelector('.node[data-health=critical]')")
	requireScript(t, tab, "%s.includes(%q)", problems, regional)
	// The second click of a double click arrives after Restart has replaced Kill.
	requireScript(t, tab, `document.querySelector('#tree [data-action=restart]').dispatchEvent(new MouseEvent('click', {bubbles: true, detail: 2}))`)
	clickAction("Pause", "origin-1")
	waitForScript(t, tab, "%s?.matches('.fallback') && %s.includes('origin-1, %s: not reporting')", lastLink, problems, regional)
	waitForPlayback()
	requireScript(t, tab, "document.querySelector('#tree [data-action=restart]')")
	clickElement(t, tab, "#problems [data-name="+regional+"]")
	waitForScript(t, tab, `/critical since .*\d:\d\d.*address 127.0.0.1:\d+.*last parent shield-.*last seen/.test(details.innerText)`)
	waitForScript(t, tab, `/demo\s+1\s+\S+:\s1\s/.test(audience.innerText) && document.querySelector('a[href="watch/"]')`)
	saveScreenshot(t, tab, "failover")
	requireLayoutAtEveryWidth(t, tab, "failover")

	// A failed action's error appears, and expires.
	requireScript(t, tab, `(button => (button.dataset.name = 'unknown', button.click(), true))(document.querySelector('#tree [data-action=restart]'))`)
	waitForScript(t, tab, "%s.includes('Cannot restart unknown')", problems)
	waitForScript(t, tab, "!%s.includes('Cannot restart')", problems)

	clickAction("Restart", regional)
	clickAction("Resume", "origin-1")
	waitForScript(t, tab, "!document.querySelector('[data-health=critical]')")
	waitForPlayback()
}

func TestPageFitsNineHundredSeventyFourNodes(t *testing.T) {
	const markup = `<img src="x">`
	settings := &config.Cluster{Nodes: config.NewLocalNodes(config.TierSizes{Origins: 2, Shields: 12, Regionals: 60, Edges: 900}, 1)}
	rankings, reports := topology.RankParents(settings), map[string]*status.Report{}
	for index, node := range settings.Nodes {
		report := &status.Report{CertificateDays: 100, DelayMilliseconds: new(int64(20 + index%40)), EgressKbps: 170_000}
		if parents := rankings[node.Name]; len(parents) > 0 && parents[0] == "regional-7" {
			report.Parent = parents[1]
		} else if len(parents) > 0 {
			report.Parent = parents[0]
		}
		if node.Tier == config.TierEdge {
			report.Viewers, report.Headroom, report.EgressKbps = 1333, new(150), 4_900_000
			report.StreamViewers = map[string]map[string]int{streamName: {"1080p": 1000, "720p": 333}}
			settings.Nodes[index].Zone = []string{"eu", "us"}[index%2]
		}
		reports[node.Name] = report
	}
	settings.Nodes[973].PeerAddress = "192.0.2.7:8401"
	delete(reports, "regional-7")
	delete(reports, "edge-500")
	reports["edge-20"].ReloadError = markup
	reports["origin-1"].Ingest = &status.Ingest{Streams: []status.Stream{{Name: streamName, State: status.StreamLive, RenditionCount: 4, NewestMSN: 1799391234}}}
	server := httptest.NewServer(treepage.NewHandler(t.Context(), treepage.Options{
		Collect: func(context.Context) (*status.Tree, error) {
			return status.BuildTree(settings, rankings, reports), nil
		},
	}))
	defer server.Close()

	tab := openPage(t, server.URL)
	waitForScript(t, tab, "document.querySelectorAll('.node').length === 974")
	testutil.Must(t, chromedp.Do(tab, chromedp.SendKeys(chromedp.CSS("#search"), "edge-20")))
	waitForScript(t, tab, "document.querySelectorAll('.on-path').length === 4 && document.getElementById('details').innerText.includes('viewers 1,333')")
	saveScreenshot(t, tab, "large")
	problems := strings.Split(browsertest.Evaluate[string](t, tab, "document.getElementById('problems').innerText"), "\n")
	if len(problems) != 3 || problems[0] != "regional-7, edge-500: not reporting" || !strings.Contains(strings.Join(problems, ""), markup) {
		t.Errorf("expected 3 problems, the missing nodes first and the markup as text, got %q", problems)
	}
	waitForScript(t, tab, "document.documentElement.scrollHeight <= innerHeight && !document.querySelector('[data-action], img')")
	requireScript(t, tab, `/1,198,367\s+1080p:\s899,000 · 720p:\s299,367\s+eu:\s599,850 · us:\s598,517/.test(audience.innerText)`)
	requireScript(t, tab, "document.querySelector('.cell[data-name=edge-20]').parentNode.innerText === 'under %s'", rankings["edge-20"][0])
	requireLayoutAtEveryWidth(t, tab, "large")

	clickElement(t, tab, "#problems [data-condition]")
	fallbackCount := status.BuildTree(settings, rankings, reports).Tiers[3].OnFallbackCount
	requireScript(t, tab, "document.querySelectorAll('#problems li:has([aria-expanded=true]) [data-name]').length === %d", fallbackCount)
	for query, expected := range map[string]string{
		"Edge 500": "edge-500 · critical", "SHIELD": "12 nodes match", settings.Nodes[973].PeerAddress: "edge-900 · ok", "mars": "No node matches",
	} {
		requireScript(t, tab, "(search.value = %q, search.dispatchEvent(new Event('input')), details.innerText.startsWith(%q))", query, expected)
	}
}

func TestClickAndFocusSurviveAChangeOfTheProblems(t *testing.T) {
	const link = `document.querySelector('#problems [data-name=edge-3]')`
	settings := &config.Cluster{Nodes: config.NewLocalNodes(config.TierSizes{Origins: 2, Edges: 3}, 1)}
	rankings := topology.RankParents(settings)
	var revision, pollCount atomic.Int64
	handler := treepage.NewHandler(t.Context(), treepage.Options{Collect: func(context.Context) (*status.Tree, error) {
		tree := status.BuildTree(settings, rankings, nil)
		tree.Problems = nil
		for index := range revision.Load() {
			tree.Problems = append(tree.Problems, status.Problem{Severity: "critical", Message: fmt.Sprint("problem ", index)})
		}
		tree.Problems = append(tree.Problems, status.Problem{Severity: "critical", Message: "edge-3: not ready", Nodes: []string{"edge-3"}})
		return tree, nil
	}})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response := httptest.NewRecorder()
		if handler.ServeHTTP(response, request); strings.Contains(response.Body.String(), "problem 1") {
			pollCount.Add(1)
		}
		maps.Copy(writer.Header(), response.Header())
		writer.Write(response.Body.Bytes())
	}))
	defer server.Close()
	tab := openPage(t, server.URL)
	waitForScript(t, tab, "(%s?.focus(), %[1]s)", link)
	revision.Store(1)
	waitForScript(t, tab, "document.getElementById('problems').children.length === 2")
	requireScript(t, tab, "document.activeElement === %s", link)

	center := browsertest.Evaluate[[2]float64](t, tab, "(box => [box.x + box.width / 2, box.y + box.height / 2])("+link+".getBoundingClientRect())")
	testutil.Must(t, chromedp.Do(tab, chromedp.MouseEvent("mousePressed", center[0], center[1], chromedp.ButtonLeft, chromedp.ClickCount(1))))
	revision.Store(2)
	testutil.WaitUntil(t, waitTimeout, func() error {
		if pollCount.Load() < 2 { // The second poll shows that the page has handled the first.
			return errors.New("expected two polls with the added problem")
		}
		return nil
	})
	testutil.Must(t, chromedp.Do(tab, chromedp.MouseEvent("mouseReleased", center[0], center[1], chromedp.ButtonLeft, chromedp.ClickCount(1))))
	waitForScript(t, tab, "search.value === 'edge-3' && document.getElementById('problems').children.length === 3")
}
