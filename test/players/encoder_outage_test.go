package players

import (
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster/clustertest"
)

const (
	outageDuration = 30 * time.Second
	// recoveryDuration is how long playback is recorded after the encoder returns.
	recoveryDuration = 12 * time.Second
)

func TestPlayersContinueAfterEncoderInterruption(t *testing.T) {
	t.Parallel()
	// docs/players.md gives the defects of the players that a case omits.
	withoutNative, withoutGStreamer, onlyNative := []player{ffmpeg, gstreamer}, []player{chromiumNative, ffmpeg}, []player{chromiumNative}
	for name, testCase := range map[string]struct {
		format streamFormat
		signal syscall.Signal
		outage time.Duration
		// otherPlayers run in addition to hls.js, Shaka, video.js and the watch page.
		otherPlayers []player
		isLong       bool
	}{
		"restart":                        {streamFormat{}, syscall.SIGTERM, 0, withoutNative, false},
		"restart after crash":            {streamFormat{}, syscall.SIGKILL, 0, singleHostPlayers, true},
		"restart fMP4":                   {streamFormat{isFragmentedMP4: true}, syscall.SIGTERM, 0, withoutGStreamer, true},
		"restart fMP4 with clock":        {streamFormat{isFragmentedMP4: true, hasClockTimestamps: true}, syscall.SIGTERM, 0, singleHostPlayers, true},
		"restart audio group":            {streamFormat{hasSeparateAudio: true}, syscall.SIGKILL, 0, onlyNative, true},
		"restart audio group with clock": {streamFormat{hasSeparateAudio: true, hasClockTimestamps: true}, syscall.SIGKILL, 0, singleHostPlayers, true},
		"outage":                         {streamFormat{}, syscall.SIGKILL, outageDuration, singleHostPlayers, false},
		"outage after ENDLIST":           {streamFormat{}, syscall.SIGTERM, outageDuration, withoutNative, true},
		"outage fMP4":                    {streamFormat{isFragmentedMP4: true}, syscall.SIGTERM, outageDuration, withoutGStreamer, true},
	} {
		t.Run(name, func(t *testing.T) {
			if testCase.isLong {
				clustertest.RequireLongMode(t)
			}
			runInParallel(t)
			live := startBroadcast(t, broadcastOptions{format: testCase.format})
			viewers := startViewers(t, live.getJoinURL(), slices.Concat(documentedPlayers, defaultPlayers, testCase.otherPlayers)...)
			waitUntilPlaying(t, viewers)
			stopTime := interruptEncoder(t, live, viewers, testCase.signal, testCase.outage)
			for _, observed := range viewers {
				requirePlayback(t, observed, stopTime, testCase.outage+promisedDelay)
			}
			waitUntilPlaying(t, viewers)
		})
	}
}

// TestCompareAnswersToReloadTimeout prints which players return from an encoder
// outage for each answer to a blocking reload that times out, and checks that all
// return with the default answer. See journal/reload-timeout.md.
func TestCompareAnswersToReloadTimeout(t *testing.T) {
	clustertest.RequireLongMode(t)
	t.Parallel()
	for _, answer := range []struct {
		status          int
		targetDurations float64
	}{{200, 1.5}, {200, 3}, {503, 1.5}, {503, 3}} {
		t.Run(fmt.Sprintf("%d after %v s", answer.status, answer.targetDurations), func(t *testing.T) {
			runInParallel(t)
			isDefault := false
			live := startBroadcast(t, broadcastOptions{configure: func(settings *config.Cluster) {
				defaults := settings.Viewer
				settings.Viewer.FailReloadOnTimeout, settings.Viewer.ReloadTimeout = answer.status == 503, answer.targetDurations
				isDefault = reflect.DeepEqual(settings.Viewer, defaults)
			}})
			viewers := startViewers(t, live.getJoinURL(), slices.Concat(documentedPlayers, defaultPlayers)...)
			waitUntilPlaying(t, viewers)
			stopTime := interruptEncoder(t, live, viewers, syscall.SIGKILL, outageDuration)
			for _, observed := range viewers {
				now := time.Now()
				err := observed.checkPlayback(now.Add(-recoveryDuration), now, promisedDelay)
				backupReload := regexp.MustCompile("GET " + regexp.QuoteMeta(live.backup.URL) + `.*\.m3u8`)
				t.Logf("%-20s resumed %-5t freeze %4.1f s, playlist requests to the backup %d", observed.player.name, err == nil,
					observed.measurePlayback(stopTime, now).longestFreeze.Seconds(), len(backupReload.FindAllString(observed.formatLog(math.MaxInt), -1)))
				if isDefault && err != nil {
					t.Error(err)
				}
			}
		})
	}
}

// interruptEncoder stops the encoder with signal, starts a new one after outage,
// waits for recoveryDuration, and returns the time of the stop.
func interruptEncoder(t *testing.T, live *broadcast, viewers []viewer, signal syscall.Signal, outage time.Duration) time.Time {
	t.Helper()
	stopTime := markEvent(viewers, "stop the encoder")
	live.stopEncoder(signal)
	time.Sleep(outage)
	markEvent(viewers, "start the encoder")
	live.startEncoder(t)
	time.Sleep(recoveryDuration)
	return stopTime
}
