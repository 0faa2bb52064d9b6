// Package browsertest starts headless Chromium for tests.
package browsertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// Start runs Chromium, which reaches only loopback, until the test ends, and returns its first tab.
func Start(t testing.TB, extraOptions ...chromedp.ExecAllocatorOption) context.Context {
	t.Helper()
	resolverRules := "MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE ::1, EXCLUDE localhost"
	if network.IsIsolated() {
		resolverRules += ", EXCLUDE 198.18.*" // the edges of a network.Path
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(testutil.RequireProgram(t, "chromium")),
		chromedp.WindowSize(1280, 900),
		chromedp.DisableGPU,
		chromedp.IgnoreCertErrors,
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
		chromedp.Flag("mute-audio", true),
		// Each window would otherwise start renderer processes for its address bar.
		chromedp.Flag("disable-features", "Translate,WebUIOmniboxPopup,WebUIOmniboxAimPopup,InitialWebUI,WebUIReloadButton"),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", resolverRules),
	)
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	t.Cleanup(cancelAllocator)
	browser, cancelBrowser := chromedp.NewContext(allocator)
	t.Cleanup(cancelBrowser)
	if err := chromedp.Do(browser); err != nil {
		t.Fatalf("start Chromium: %v", err)
	}
	return browser
}

// StartAsUser is Start with the user ID userID, by which network.Path.SetUserLine selects a line. It needs root.
func StartAsUser(t testing.TB, userID int) context.Context {
	t.Helper()
	// The parent of t.TempDir is accessible to root alone.
	directory, err := os.MkdirTemp("", "chromium")
	testutil.Must(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	testutil.Must(t, os.Chown(directory, userID, userID))
	return Start(t, chromedp.UserDataDir(directory), chromedp.Env("HOME="+directory), chromedp.ModifyCmdFunc(func(command *exec.Cmd) {
		command.Dir, command.SysProcAttr = directory, localcluster.NewChildAttributes()
		command.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(userID)}
	}))
}

// Evaluate returns the value of the JavaScript expression script in tab.
func Evaluate[Result any](t testing.TB, tab context.Context, script string) Result {
	t.Helper()
	result, err := chromedp.Run(tab, chromedp.Evaluate[Result](script))
	if err != nil {
		t.Fatalf("evaluate %.60q: %v", script, err)
	}
	return result
}

// ListOverflows returns the start of the markup of each element that matches selector and is narrower than its content.
func ListOverflows(t testing.TB, tab context.Context, selector string) []string {
	t.Helper()
	return Evaluate[[]string](t, tab, fmt.Sprintf(`[...document.querySelectorAll(%q)]
		.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.outerHTML.slice(0, 80))`, selector))
}
