package players

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
	"github.com/segrelay/segrelay/internal/ui/watchpage"
)

// player describes one HLS client and its settings.
type player struct {
	name string
	// library is the script that a browser player loads, if any.
	library string
	// script starts a browser player. Its variables are video and url.
	script string
	// snippetHeading appends the snippet under this heading of docs/players.md to script.
	snippetHeading string
	// startCommand starts a player that is not a browser.
	startCommand func(t *testing.T, joinURL string, observed *recording)
	// environment holds additional variables for the process that startCommand starts.
	environment []string
	isWatchPage bool
	// otherEdgeURLs are the edges that the watch page tries after that of the join URL.
	otherEdgeURLs []string
	// catchesUp marks a player whose settings restore its latency after a stall.
	catchesUp bool
	// isUnclocked marks a player that decodes segments as fast as they arrive.
	isUnclocked bool
	// baselineFreeze is the freeze that the player shows on a plain file server
	// without any fault. See journal/design/players/player-failover.md.
	baselineFreeze time.Duration
}

const (
	hlsJSLibrary = "../../internal/ui/watchpage/player/hls.min.js"
	// embeddedLibrary stands for the result of watchpage.BuildPlayerScript.
	embeddedLibrary = "segrelay-player.js"
	shakaLibrary    = "node_modules/shaka-player/dist/shaka-player.compiled.js"
	videoJSLibrary  = "node_modules/video.js/dist/video.min.js"
)

var (
	defaultHLSJS = player{name: "hls.js default", library: hlsJSLibrary, script: `
		const hls = new Hls();
		hls.on(Hls.Events.ERROR, (_, error) => console.warn(error.details, error.fatal ? 'fatal' : ''));
		hls.attachMedia(video);
		hls.loadSource(url);`}
	defaultShaka = player{name: "Shaka default", library: shakaLibrary, script: `
		const player = new shaka.Player();
		player.addEventListener('error', ({detail}) => console.warn('error', detail.code, 'severity', detail.severity));
		await player.attach(video);
		await player.load(url);`}
	defaultVideoJS = player{name: "video.js default", library: videoJSLibrary, script: `
		videojs(video).src({src: url, type: 'application/x-mpegURL'});`}

	embeddedPlayer    = player{name: "segrelay player", library: embeddedLibrary, snippetHeading: "The segrelay player"}
	documentedShaka   = player{name: "Shaka documented", library: shakaLibrary, snippetHeading: "Shaka Player"}
	documentedVideoJS = player{name: "video.js documented", library: videoJSLibrary, snippetHeading: "video.js"}

	watchPage      = player{name: "watch page", isWatchPage: true}
	chromiumNative = player{name: "Chromium native", script: `video.src = url;`}
	ffmpeg         = player{name: "ffmpeg", startCommand: startFFmpegPlayer, isUnclocked: true}
	ffplay         = player{name: "ffplay", startCommand: startFFplayPlayer}
	gstreamer      = player{name: "GStreamer", startCommand: startGStreamerPlayer, baselineFreeze: 1250 * time.Millisecond}
	mpv            = player{name: "mpv", startCommand: startMPVPlayer}
	exoPlayer      = player{name: "ExoPlayer model", startCommand: startExoPlayerModel, isUnclocked: true}

	defaultPlayers    = []player{defaultHLSJS, defaultShaka, defaultVideoJS}
	documentedPlayers = []player{embeddedPlayer, documentedShaka, documentedVideoJS, watchPage}
	// singleHostPlayers never fail over to a backup variant.
	singleHostPlayers = []player{chromiumNative, ffmpeg, gstreamer}
)

// viewer is a running player.
type viewer struct {
	*recording
	// tab is nil for a player that is not a browser.
	tab context.Context
}

// startViewers starts each of players on joinURL. It does not wait for playback.
func startViewers(t *testing.T, joinURL string, players ...player) []viewer {
	t.Helper()
	var browser context.Context
	var viewers []viewer
	for _, kind := range players {
		if browser == nil && kind.startCommand == nil {
			browser = browsertest.Start(t)
		}
		viewers = append(viewers, startViewer(t, browser, joinURL, kind))
	}
	return viewers
}

// startViewer starts kind on joinURL: in a new tab of browser, unless it has a startCommand.
func startViewer(t *testing.T, browser context.Context, joinURL string, kind player) viewer {
	t.Helper()
	started := viewer{recording: &recording{player: kind}}
	saveLogOnCleanup(t, started.recording)
	if kind.startCommand != nil {
		kind.startCommand(t, joinURL, started.recording)
		return started
	}
	server := httptest.NewServer(newPageHandler(t, kind, joinURL))
	t.Cleanup(server.Close)
	_, joinQuery, _ := strings.Cut(joinURL, "?")
	started.tab = openTab(t, browser, server.URL+"/?"+joinQuery, started.recording)
	return started
}

// newPageHandler serves a page that plays joinURL with kind.
func newPageHandler(t *testing.T, kind player, joinURL string) http.Handler {
	t.Helper()
	if kind.isWatchPage {
		return watchpage.NewHandler(watchpage.Options{Stream: streamName, EdgeURLs: append([]string{getOrigin(t, joinURL)}, kind.otherEdgeURLs...)})
	}
	mux := http.NewServeMux()
	// Hidden video is still decoded, and not compositing it saves half of the CPU time.
	page := `<!doctype html><link rel="icon" href="data:,"><body style="visibility: hidden"><video autoplay muted width="640" height="360"></video>`
	if kind.library == embeddedLibrary {
		mux.Handle("/"+embeddedLibrary, watchpage.NewHandler(watchpage.Options{}))
		page += `<script src="` + embeddedLibrary + `"></script>`
	} else if kind.library != "" {
		if _, err := os.Stat(kind.library); err != nil {
			testutil.SkipMissing(t, kind.library)
		}
		mux.HandleFunc("/library.js", func(writer http.ResponseWriter, request *http.Request) { http.ServeFile(writer, request, kind.library) })
		page += `<script src="library.js"></script>`
	}
	script := kind.script
	if kind.snippetHeading != "" {
		script += readSnippet(t, kind.snippetHeading)
	}
	page += fmt.Sprintf("<script type=module>const video = document.querySelector('video'), url = %q;\n%s</script>", joinURL, script)
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, page) })
	return mux
}

// getOrigin returns the scheme and host of rawURL.
func getOrigin(t *testing.T, rawURL string) string {
	t.Helper()
	parsed, err := url.Parse(rawURL)
	if err != nil {
		t.Fatal(err)
	}
	return parsed.Scheme + "://" + parsed.Host
}

// startPlayerProcess is startProcess with the environment of observed's player.
func startPlayerProcess(t *testing.T, observed *recording, handleLine func(string), name string, arguments ...string) {
	startProcess(t, handleLine, "env", slices.Concat(observed.player.environment, []string{testutil.RequireProgram(t, name)}, arguments)...)
}

// startFFmpegPlayer derives the position from the count of decoded video frames.
func startFFmpegPlayer(t *testing.T, joinURL string, observed *recording) {
	frameCount, frameRate := 0, 0.0
	arguments := strings.Fields("-hide_banner -nostdin -nostats -threads 1 -i " + joinURL + " -vsync passthrough -max_interleave_delta 1 -flush_packets 1 -f framecrc -")
	startPlayerProcess(t, observed, func(line string) {
		switch {
		case strings.HasPrefix(line, "#tb 0: 1/"):
			frameRate, _ = strconv.ParseFloat(strings.TrimPrefix(line, "#tb 0: 1/"), 64)
		case strings.HasPrefix(line, "0,"):
			frameCount++
			observed.addFrame(float64(frameCount) / frameRate)
		case !strings.HasPrefix(line, "1,") && !strings.Contains(line, "Skip ("):
			observed.logf("%s", line)
		}
	}, "ffmpeg", arguments...)
}

var ffplayFramePattern = regexp.MustCompile(`showinfo.* pts_time:([\d.]+)`)

// startFFplayPlayer takes the position from the frames that enter ffplay's display queue, which holds three.
func startFFplayPlayer(t *testing.T, joinURL string, observed *recording) {
	observed.player.environment = append(observed.player.environment, "SDL_VIDEODRIVER=dummy", "SDL_AUDIODRIVER=dummy")
	startPlayerProcess(t, observed, func(line string) {
		if match := ffplayFramePattern.FindStringSubmatch(line); match != nil {
			seconds, _ := strconv.ParseFloat(match[1], 64)
			observed.addFrame(seconds)
		} else if !strings.Contains(line, "showinfo") && !strings.Contains(line, "Skip (") {
			observed.logf("%s", line)
		}
	}, "ffplay", "-hide_banner", "-nostats", "-threads", "1", "-vf", "showinfo", joinURL)
}

// startMPVPlayer takes the position from mpv's status line.
func startMPVPlayer(t *testing.T, joinURL string, observed *recording) {
	startPlayerProcess(t, observed, func(line string) {
		var seconds float64
		if _, err := fmt.Sscanf(strings.TrimPrefix(line, "\x1b[K"), "position %g", &seconds); err == nil {
			observed.addFrame(seconds)
		} else if line != "" {
			observed.logf("%s", line)
		}
	}, "mpv", "--no-config", "--no-ytdl", "--no-input-terminal", "--vo=null", "--ao=null", "--vd-lavc-threads=1", "--term-status-msg=position ${=time-pos}", joinURL)
}

var gstreamerFramePattern = regexp.MustCompile(`last-message = chain .* pts: (\d+):(\d+):([\d.]+)`)

// startGStreamerPlayer takes the position from the frames that reach a clocked video sink.
func startGStreamerPlayer(t *testing.T, joinURL string, observed *recording) {
	startPlayerProcess(t, observed, func(line string) {
		if match := gstreamerFramePattern.FindStringSubmatch(line); match != nil {
			seconds := 0.0
			for _, field := range match[1:] {
				value, _ := strconv.ParseFloat(field, 64)
				seconds = seconds*60 + value
			}
			observed.addFrame(seconds)
		} else if !strings.HasPrefix(line, "/Gst") {
			observed.logf("%s", line)
		}
	}, "gst-launch-1.0", "-v", "playbin3", "uri="+joinURL, "video-sink=fakesink sync=true silent=false", "audio-sink=fakesink sync=true")
}
