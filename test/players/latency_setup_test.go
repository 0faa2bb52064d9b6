package players

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// These prefixes of a player's script log its errors and define selectHeight, which chooses a rendition
// at the moments at which the player's own adaptation may.
const (
	hlsJSControl = `
		let selectedHeight;
		window.selectHeight = (height) => { selectedHeight = height; };
		Hls.DefaultConfig.abrController = class extends Hls.DefaultConfig.abrController {
			get nextAutoLevel() { return selectedHeight && this.forcedAutoLevel < 0 ? this.hls.levels.findIndex(({height}) => height === selectedHeight) : super.nextAutoLevel; }
			set nextAutoLevel(level) { super.nextAutoLevel = level; }
		};
		Hls = class extends Hls {
			constructor(config) {
				super(config);
				this.on(Hls.Events.ERROR, (_, error) => console.warn(error.details, error.fatal ? 'fatal' : '', error.error?.message));
			}
		};`
	shakaControl = `
		window.selectHeight = (height) => {
			player.configure({abr: {enabled: false}});
			const selectTrack = () => {
				player.removeEventListener('segmentappended', selectTrack);
				player.selectVariantTrack(player.getVariantTracks().find((track) => track.height === height));
			};
			player.addEventListener('segmentappended', selectTrack);
		};`
)

var (
	lowLatencyShaka    = player{name: "Shaka default", library: shakaLibrary, script: shakaControl + defaultShaka.script}
	lowLatencyEmbedded = player{name: "segrelay player", library: embeddedLibrary, catchesUp: true, script: hlsJSControl + "new SegrelayPlayer(video, url);"}
	catchUpHLSJS       = player{name: "hls.js documented", library: hlsJSLibrary, catchesUp: true, script: hlsJSControl, snippetHeading: "hls.js with parts"}
	untunedHLSJS       = newHLSJSPlayer("hls.js default", "{}")
	tunedHLSJS         = newHLSJSPlayer("hls.js tuned",
		"{liveSyncDuration: 0, liveMaxLatencyDuration: 2, liveSyncOnStallIncrease: 0, maxLiveSyncPlaybackRate: 1.1, enableWorker: false}")

	// lowLatencyPlayers must meet the targets, except untunedHLSJS, which is only reported.
	lowLatencyPlayers = []player{lowLatencyShaka, tunedHLSJS, untunedHLSJS, catchUpHLSJS, lowLatencyEmbedded}

	twoPerTier = config.TierSizes{Origins: 2, Shields: 2, Regionals: 2, Edges: 2}
)

func newHLSJSPlayer(name, settings string) player {
	return player{name: name, library: hlsJSLibrary, script: hlsJSControl + "const hls = new Hls(" + settings + "); hls.attachMedia(video); hls.loadSource(url);"}
}

// configureLowLatency gives the stream parts of partDuration, or of the default duration if it is 0.
func configureLowLatency(settings *config.Cluster, partDuration time.Duration) {
	settings.Viewer.MeasureSaturation = false
	settings.Streams = []config.Stream{{Name: streamName, Prewarm: true, Latency: config.LatencyLow, PartDuration: partDuration}}
}

func startLowLatencyCluster(t *testing.T, sizes config.TierSizes, partDuration time.Duration) *localcluster.Cluster {
	return cluster.Start(t, localcluster.Options{Sizes: sizes, Configure: func(settings *config.Cluster) {
		configureLowLatency(settings, partDuration)
		assignHostNames(settings)
	}})
}

func startRTMPPublisher(t *testing.T, testCluster *localcluster.Cluster) (publisher *localcluster.Publisher, rtmpURL string) {
	address := testCluster.AllocateAddress()
	publisher = testCluster.AddPublisher("--rtmp-listen", address)
	cluster.Restart(t, publisher.Process)
	return publisher, "rtmp://" + address + "/live/" + streamName
}

// waitUntilListed returns the join URL of edge-1 once an origin lists enough segments for every player.
func waitUntilListed(t *testing.T, testCluster *localcluster.Cluster) string {
	live := &broadcast{client: hlsclient.Client{Timeout: 5 * time.Second}}
	playlistURL := live.waitForPlaylistURL(t, testCluster.GetNode("origin-1"))
	testutil.WaitUntil(t, startTimeout, func() error {
		if segmentURLs, err := live.client.FetchURIs(playlistURL); len(segmentURLs) < minimumListedSegmentCount {
			return fmt.Errorf("expected %d segments, got %d: %v", minimumListedSegmentCount, len(segmentURLs), err)
		}
		return nil
	})
	return testCluster.GetNode("edge-1").GetJoinURL(streamName)
}

// delayPeerLinks adds delay to each direction of every connection to a peer port.
func delayPeerLinks(t *testing.T, settings *config.Cluster, delay time.Duration) {
	getCondition := func() networktest.Condition { return networktest.Condition{Delay: delay} }
	for index, node := range settings.Nodes {
		settings.Nodes[index].PeerAddress = networktest.Proxy{
			Target: node.PeerListen, GetRequestCondition: getCondition, GetResponseCondition: getCondition, QueueLength: 1024,
		}.Start(t)
	}
}
