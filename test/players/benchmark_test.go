package players

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

const (
	// firstBrowserUserID runs the first player's browser. Each player has its own user ID, and by that its own line.
	firstBrowserUserID = 61000
	// singleStreamName has only referenceLadder[singleRenditionIndex], for the comparison with MediaMTX, which has no ladders.
	singleStreamName, singleRenditionIndex = "single", 1
	// latencyWindow is the interval of each median latency, and the observed time after a join in the scenario Startup.
	latencyWindow     = 2 * time.Second
	firstFrameTimeout = 15 * time.Second
)

var benchmarkLines = emulator.Profile{
	MedianRoundTrip: 40 * time.Millisecond, MedianBitsPerSecond: 30e6, LossProbability: network.HouseholdLines.LossProbability, IsUniform: true,
}

var benchmarkPlayers = map[string]player{
	"hls.js": defaultHLSJS, "shaka": defaultShaka, "video.js": defaultVideoJS,
	// The page can read the clock only from a video that it has requested with CORS.
	"chromium": {name: chromiumNative.name, script: "video.crossOrigin = 'anonymous';" + chromiumNative.script},
	"segrelay": {name: embeddedPlayer.name, library: embeddedLibrary, script: "new SegrelayPlayer(video, url);"},
}

// benchmarkFaults strike the edge that every player has joined, or the active publisher or its encoder.
var benchmarkFaults = map[string]func(*benchmarkRun) error{
	"none":       func(*benchmarkRun) error { return nil },
	"edge-crash": func(r *benchmarkRun) error { return r.home.Signal(syscall.SIGKILL) },
	"edge-hang":  func(r *benchmarkRun) error { return r.home.Pause() },
	// Unlike Pause, a bare SIGSTOP lets the supervisor start the edge again.
	"edge-restart":    func(r *benchmarkRun) error { return syscall.Kill(r.home.GetPID(), syscall.SIGSTOP) },
	"neighbor-drop":   func(r *benchmarkRun) error { return r.rack.Machines[0].SetCut(true) },
	"neighbor-split":  func(r *benchmarkRun) error { return r.rack.SetSplit(true) },
	"edge-drain":      func(r *benchmarkRun) error { return r.home.Signal(syscall.SIGTERM) },
	"encoder-crash":   func(r *benchmarkRun) error { r.stopEncoder(syscall.SIGKILL); return nil },
	"publisher-crash": func(r *benchmarkRun) error { return r.publisher.Signal(syscall.SIGKILL) },
	"publisher-hang":  func(r *benchmarkRun) error { return r.publisher.Pause() },
	// The links to other nodes are on loopback, so the pause silences them, as the loss of the machine would.
	"edge-drop": func(r *benchmarkRun) error {
		if err := r.path.Edges[0].DropPackets(); err != nil {
			return err
		}
		return r.home.Pause()
	},
}

// benchmarkRun is the running cluster of a Trial, with one browser for each of its players.
type benchmarkRun struct {
	Trial
	t    *testing.T
	path *network.Path
	// rack is the zero value unless the edges are neighbors.
	rack         networktest.Rack
	cluster      *localcluster.Cluster
	home, backup *localcluster.Node
	publisher    *localcluster.Publisher
	stopEncoder  func(os.Signal)
	browsers     []context.Context
}

// TestBenchmarkTrial runs one Trial for `bench players`, which reports the figures.
func TestBenchmarkTrial(t *testing.T) {
	encodedTrial := os.Getenv(TrialVariable)
	if encodedTrial == "" {
		t.Skip("go run ./bench players runs this test")
	}
	networktest.Run(t, network.Options{Lines: benchmarkLines, Edges: make([]network.EdgeOptions, 2)}, func(path *network.Path) {
		run := &benchmarkRun{t: t, path: path}
		testutil.Must(t, json.Unmarshal([]byte(encodedTrial), &run.Trial))
		run.startCluster()
		measure := run.measureFault
		if run.Scenario == Startup {
			measure = run.measureStartup
		}
		result, err := json.Marshal(measure())
		testutil.Must(t, err)
		testutil.Must(t, os.WriteFile(run.ResultPath, result, 0o644))
	})
}

func (r *benchmarkRun) startCluster() {
	if strings.HasPrefix(r.Scenario, "neighbor-") {
		r.rack = networktest.StartRack(r.t, r.path)
	}
	r.cluster = networktest.CreateCluster(r.t, r.path, localcluster.Options{Sizes: twoPerTier, Configure: func(settings *config.Cluster) {
		configureLowLatency(settings, 0)
		settings.Viewer.ContentSteering = r.HasContentSteering
		if r.Stream != Parts {
			settings.Streams[0].Latency = config.LatencyNormal
		}
		single := settings.Streams[0]
		single.Name = singleStreamName
		settings.Streams = append(settings.Streams, single)
		if r.rack.Rack != nil {
			r.rack.ConfigureNodes(settings)
		} else if r.TierRoundTrip > 0 {
			delayPeerLinks(r.t, settings, r.TierRoundTrip/2)
		}
	}})
	if r.rack.Rack != nil {
		r.rack.Install(r.t, r.cluster)
	}
	cluster.StartNodes(r.t, r.cluster)
	r.home, r.backup = r.cluster.GetNode("edge-1"), r.cluster.GetNode("edge-2")
	for index := range r.Players {
		testutil.Must(r.t, r.path.SetUserLine(firstBrowserUserID+index, index))
		r.browsers = append(r.browsers, browsertest.StartAsUser(r.t, firstBrowserUserID+index))
	}
}

// startSource starts a publisher and an encoder of referenceLadder. listExtraOutputs gets the publisher's RTMP URL.
func (r *benchmarkRun) startSource(listExtraOutputs func(rtmpURL string) []string) (*localcluster.Publisher, func(os.Signal)) {
	publisher, rtmpURL := startRTMPPublisher(r.t, r.cluster)
	audioCount, outputs := 1, listRTMPOutputs(referenceLadder, rtmpURL)
	switch r.Stream {
	case PushedSegments:
		audioCount, outputs = len(referenceLadder), []string{formatHLSOutput(referenceLadder, publisher.GetIngestURL(streamName))}
	case AudioGroup:
		outputs = []string{formatAudioGroupOutput(referenceLadder, publisher.GetIngestURL(streamName))}
	}
	if listExtraOutputs != nil {
		outputs = append(outputs, listExtraOutputs(rtmpURL)...)
	}
	return publisher, startCameraWithOutputs(r.t, referenceLadder, audioCount, outputs)
}

// startPlayer opens the player at index of r.Players, and returns once it has displayed a frame or firstFrameTimeout has passed.
func (r *benchmarkRun) startPlayer(index int, server, joinURL, logName string) (started viewer, observation Observation, firstFrame displayedFrame) {
	kind := benchmarkPlayers[r.Players[index]]
	kind.name = logName
	// The pause lets the new renderer process finish its start, which is no part of a join.
	kind.script = fmt.Sprintf(clockReaderScript, clockBitCount) +
		"await new Promise((resolve) => setTimeout(resolve, 300)); console.info('join'); window.joinTime = Date.now();" + kind.script
	started = startViewer(r.t, r.browsers[index], joinURL, kind)
	observation = Observation{Server: server, Player: r.Players[index], FirstFrame: neverDelivered}
	for deadline := time.Now().Add(firstFrameTimeout); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		if frames := browsertest.Evaluate[[]displayedFrame](r.t, started.tab, "displayedFrames.slice(0, 1)"); len(frames) > 0 {
			firstFrame = frames[0]
			observation.FirstFrame = time.Duration(firstFrame.UnixMilliseconds-browsertest.Evaluate[int64](r.t, started.tab, "joinTime")) * time.Millisecond
			started.logf("first frame after %v", observation.FirstFrame)
			break
		}
	}
	return started, observation, firstFrame
}

// measureStartup lets each player join each server in turn, at a random phase of the segment cycle.
func (r *benchmarkRun) measureStartup() (observations []Observation) {
	type server struct{ name, joinURL string }
	servers := []server{{"segrelay", r.home.URL + "/join/" + streamName + ".m3u8"}}
	peerAddress := net.JoinHostPort(r.path.Edges[0].Address, "443")
	r.startSource(func(rtmpURL string) []string {
		if r.Stream == PushedSegments {
			mediaDirectory, joinURL := startNginx(r.t, r.cluster, peerAddress)
			servers = append(servers, server{"nginx", joinURL})
			return []string{formatHLSOutput(referenceLadder, mediaDirectory)}
		}
		peerRTMPURL, joinURL := startMediaMTX(r.t, r.cluster, peerAddress, r.Stream == Parts)
		servers = append(servers, server{"segrelay, 1 rendition", r.home.URL + "/join/" + singleStreamName + ".m3u8"}, server{"MediaMTX, 1 rendition", joinURL})
		singleRTMPURL := rtmpURL[:len(rtmpURL)-len(streamName)] + singleStreamName
		return []string{formatRTMPOutput(singleRenditionIndex, singleRTMPURL), formatRTMPOutput(singleRenditionIndex, peerRTMPURL)}
	})
	waitUntilListed(r.t, r.cluster)
	time.Sleep(4 * time.Second) // MediaMTX's window of seven segments fills.
	for joinIndex := range r.JoinCount {
		for index, name := range r.Players {
			for _, target := range servers {
				time.Sleep(rand.N(time.Second))
				started, observation, frame := r.startPlayer(index, target.name, target.joinURL, fmt.Sprint(name, " ", target.name, " ", joinIndex))
				observation.Frozen, observation.LatencyAfter = neverDelivered, neverDelivered
				if observation.FirstFrame != neverDelivered {
					firstFrameTime := time.UnixMilli(frame.UnixMilliseconds)
					time.Sleep(time.Until(firstFrameTime.Add(latencyWindow)))
					summary := measureScreen(r.t, started, firstFrameTime)
					observation.Frozen, observation.LatencyAfter, observation.Kbps = summary.frozenDuration, summary.medianLatency, findKbps(frame)
				}
				observations = append(observations, observation)
				testutil.Must(r.t, chromedp.Cancel(started.tab))
			}
		}
	}
	return observations
}

// measureFault injects the fault at a random phase of the segment cycle, while all players play from r.home.
func (r *benchmarkRun) measureFault() []Observation {
	r.publisher, r.stopEncoder = r.startSource(nil)
	joinURL := waitUntilListed(r.t, r.cluster)
	if regexp.MustCompile("^(encoder|publisher)-").MatchString(r.Scenario) {
		r.startSource(nil)
	}
	viewers, observations := make([]viewer, len(r.Players)), make([]Observation, len(r.Players))
	for index, name := range r.Players {
		viewers[index], observations[index], _ = r.startPlayer(index, "segrelay", joinURL, fmt.Sprint(name, " ", index))
	}
	time.Sleep(warmUpDuration + rand.N(time.Second))
	for index, observed := range viewers {
		observations[index].LatencyBefore = measureScreen(r.t, observed, time.Now().Add(-latencyWindow)).medianLatency
	}
	faultTime := markEvent(viewers, r.Scenario)
	testutil.Must(r.t, benchmarkFaults[r.Scenario](r))
	time.Sleep(r.Duration)
	backupMediaPattern := regexp.MustCompile(" GET " + regexp.QuoteMeta(r.backup.URL) + `/\S+\.(ts|m4s|mp4)\b`)
	for index, observed := range viewers {
		observation := &observations[index]
		observation.Frozen = measureScreen(r.t, observed, faultTime).frozenDuration
		observation.LatencyAfter = measureScreen(r.t, observed, time.Now().Add(-latencyWindow)).medianLatency
		if frames := listFrames(r.t, observed, time.Now().Add(-latencyWindow)); len(frames) > 0 {
			observation.Kbps = findKbps(frames[len(frames)-1])
		}
		observation.HasChangedEdge = backupMediaPattern.MatchString(observed.formatLog(1 << 30))
	}
	return observations
}

func findKbps(frame displayedFrame) int {
	return referenceLadder[slices.IndexFunc(referenceLadder, func(rendition cameraRendition) bool { return rendition.height == frame.Height })].kbps
}
