package players

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// sharedHostName has the home edge's address, ::1, and then the other edge's, 127.0.0.1.
const sharedHostName = "localhost"

// configureSharedURL gives both edges one port on the two addresses of sharedHostName.
func configureSharedURL(settings *config.Cluster) {
	home, other := &settings.Nodes[len(settings.Nodes)-2], &settings.Nodes[len(settings.Nodes)-1]
	port := strings.TrimPrefix(other.Listen, "127.0.0.1")
	home.Listen = "[::1]" + port
	for _, edge := range []*config.Node{home, other} {
		edge.URL, edge.SharedURL = "http://"+edge.Listen, "http://"+sharedHostName+port
	}
}

// addSharedHostName makes the processes of players resolve sharedHostName as Chromium does.
func addSharedHostName(t *testing.T, players []player) []player {
	t.Helper()
	libraries, _ := filepath.Glob("/usr/lib/*/libnss_wrapper.so") // The pattern is valid.
	if len(libraries) == 0 {
		testutil.SkipMissing(t, "libnss_wrapper.so")
	}
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	testutil.Must(t, os.WriteFile(hostsPath, fmt.Appendf(nil, "::1 %s\n127.0.0.1 %[1]s\n", sharedHostName), 0o600))
	players = slices.Clone(players)
	for index := range players {
		players[index].environment = []string{"LD_PRELOAD=" + libraries[0], "NSS_WRAPPER_HOSTS=" + hostsPath}
	}
	return players
}

func TestPlayersWithoutBackupSurviveOnSharedHostName(t *testing.T) {
	t.Parallel()
	for _, fault := range []edgeFault{pauseFault, killFault, drainFault} {
		t.Run(fault.name, func(t *testing.T) {
			if fault.name != drainFault.name {
				testutil.RequireLongMode(t)
			}
			runInParallel(t)
			players := addSharedHostName(t, []player{chromiumNative, gstreamer, exoPlayer, ffmpeg, mpv})
			live := startBroadcast(t, broadcastOptions{configure: configureSharedURL, hasWatchdog: true})
			viewers := startViewers(t, live.getJoinURL(), players...)
			waitUntilPlaying(t, viewers)
			if count := cluster.ReadMetric(t, live.backup, "segrelay_viewers"); count != 0 {
				t.Fatalf("expected every player on its home edge before the fault, but %v are on the other", count)
			}
			faultTime := injectFault(t, fault, live.home, viewers)
			for _, observed := range viewers {
				requirePlayback(t, observed, faultTime, fault.computeSingleHostFreeze())
			}
		})
	}
}

func TestPlayersOutlastDrainWithoutSharedHostName(t *testing.T) {
	testutil.RequireLongMode(t)
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{})
	viewers := startViewers(t, live.getJoinURL(), chromiumNative, gstreamer, exoPlayer, ffmpeg, mpv)
	waitUntilPlaying(t, viewers)
	faultTime := injectFault(t, drainFault, live.home, viewers)
	for _, observed := range viewers {
		end := time.Now()
		if observed.player.name != gstreamer.name && observed.player.name != exoPlayer.name {
			end = faultTime.Add(live.cluster.Config().DrainTimeout) // They need the edge for every redirect.
		}
		if err := observed.checkPlayback(faultTime, end, maxSteadyFreeze); err != nil {
			t.Error(err)
		}
	}
}
