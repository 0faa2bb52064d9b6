package players

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

const (
	outageDuration = 30 * time.Second
	// recoveryDuration is how long playback is recorded after the encoder returns.
	recoveryDuration = 12 * time.Second
	// maxBufferDuration exceeds every player's buffer. What plays later in an outage is a replay.
	maxBufferDuration = 15 * time.Second
)

// measureReplay returns the media time that the player showed in an outage after it had played all new media. An encoder that is killed between
// two variants' uploads leaves one more segment in one of them, and a player can switch to that variant at any time of the outage.
func (r *recording) measureReplay(stopTime, restartTime time.Time) (replayed time.Duration) {
	const lastSegmentTimeout = 2 * time.Second // A stalled player has shown a segment of 1 s within this time.
	const maxReceiptDelay = time.Second        // The test can learn of a response after its playback has begun.
	from, highestMSNs := stopTime.Add(maxBufferDuration), map[bool]uint64{}
	for _, receipt := range r.getReceipts() {
		if receipt.time.Before(restartTime) && receipt.id.msn > highestMSNs[receipt.id.isAudio] {
			highestMSNs[receipt.id.isAudio] = receipt.id.msn
			if end := receipt.time.Add(lastSegmentTimeout); end.After(from) {
				replayed += r.measurePlayback(from, receipt.time.Add(-maxReceiptDelay)).played
				from = end
			}
		}
	}
	return replayed + r.measurePlayback(from, restartTime).played
}

func TestOnlyANewSegmentMayPlayLateInAnOutage(t *testing.T) {
	stopTime := time.Now()
	for name, testCase := range map[string]struct {
		lateMSN                uint64
		receiptDelay, expected time.Duration
	}{
		"new segment":      {8, 20 * time.Second, 0},
		"repeated segment": {7, 20 * time.Second, time.Second},
		"older segment":    {6, 20 * time.Second, time.Second},
		"later playback":   {8, 18 * time.Second, time.Second},
		"earlier playback": {8, 25 * time.Second, time.Second},
	} {
		observed := recording{
			receipts: []segmentReceipt{{id: segmentID{msn: 7}, time: stopTime}, {id: segmentID{msn: testCase.lateMSN}, time: stopTime.Add(testCase.receiptDelay)}},
			samples:  []positionSample{{time: stopTime.Add(20 * time.Second), seconds: 5}, {time: stopTime.Add(21 * time.Second), seconds: 6}},
		}
		if actual := observed.measureReplay(stopTime, stopTime.Add(30*time.Second)); actual != testCase.expected {
			t.Errorf("%s: expected a replay of %v, got %v", name, testCase.expected, actual)
		}
	}
}

func TestPlayersContinueAfterEncoderInterruption(t *testing.T) {
	t.Parallel()
	// docs/players.md gives the defects of the players that a case omits.
	withoutGStreamer := []player{chromiumNative, ffmpeg}
	withMPV := append(slices.Clone(singleHostPlayers), mpv)
	for name, testCase := range map[string]struct {
		format streamFormat
		signal syscall.Signal
		outage time.Duration
		// otherPlayers run in addition to hls.js, Shaka, video.js, the watch page and the ExoPlayer model.
		otherPlayers []player
		isLong       bool
	}{
		"restart":                        {streamFormat{}, syscall.SIGTERM, 0, singleHostPlayers, false},
		"restart after crash":            {streamFormat{}, syscall.SIGKILL, 0, withMPV, true},
		"restart fMP4":                   {streamFormat{isFragmentedMP4: true}, syscall.SIGTERM, 0, withoutGStreamer, true},
		"restart fMP4 with clock":        {streamFormat{isFragmentedMP4: true, hasClockTimestamps: true}, syscall.SIGTERM, 0, singleHostPlayers, true},
		"restart audio group":            {streamFormat{hasSeparateAudio: true}, syscall.SIGKILL, 0, withoutGStreamer, true},
		"restart audio group with clock": {streamFormat{hasSeparateAudio: true, hasClockTimestamps: true}, syscall.SIGKILL, 0, singleHostPlayers, true},
		"outage":                         {streamFormat{}, syscall.SIGKILL, outageDuration, singleHostPlayers, false},
		"outage of 60 s":                 {streamFormat{}, syscall.SIGKILL, 2 * outageDuration, withMPV, true},
		"outage after ENDLIST":           {streamFormat{}, syscall.SIGTERM, outageDuration, withMPV, true},
		"outage fMP4":                    {streamFormat{isFragmentedMP4: true}, syscall.SIGTERM, outageDuration, withoutGStreamer, true},
		"outage audio group":             {streamFormat{isFragmentedMP4: true, hasSeparateAudio: true}, syscall.SIGKILL, outageDuration, withoutGStreamer, true},
	} {
		t.Run(name, func(t *testing.T) {
			if testCase.isLong {
				testutil.RequireLongMode(t)
			}
			runInParallel(t)
			live := startBroadcast(t, broadcastOptions{format: testCase.format})
			viewers := startViewers(t, live.getJoinURL(), slices.Concat(documentedPlayers, defaultPlayers, testCase.otherPlayers, []player{exoPlayer})...)
			// One entry expires every 2.7 s, and three remain.
			live.waitForSegments(t, int(testCase.outage.Seconds()/2.7)+minimumListedSegmentCount)
			waitUntilPlaying(t, viewers)

			stopTime := markEvent(viewers, "stop the encoder")
			live.stopEncoder(testCase.signal)
			time.Sleep(testCase.outage)
			restartTime := markEvent(viewers, "start the encoder")
			live.startEncoder(t)
			time.Sleep(recoveryDuration)
			for _, observed := range viewers {
				requirePlayback(t, observed, stopTime, testCase.outage+promisedDelay)
				if played := observed.measureReplay(stopTime, restartTime); played > 0 {
					t.Errorf("%s replayed %v during the outage", observed.player.name, played)
				}
				if segmentURL := observed.findRepeatedReceipt(stopTime); segmentURL != "" {
					t.Errorf("%s loaded %s twice in a row", observed.player.name, segmentURL)
				}
			}
			waitUntilPlaying(t, viewers)
		})
	}
}

// TestColdEdgeListsTheSameEntriesInOutage starts to follow the stream at a second edge when entries have expired.
func TestColdEdgeListsTheSameEntriesInOutage(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{sizes: config.TierSizes{Origins: 1, Regionals: 2, Edges: 2}})
	live.backup.Kill()
	homePlaylistURL := live.waitForPlaylistURL(t, live.home)
	initialMSN := live.readListing(t, homePlaylistURL).firstMSN
	live.waitForSegments(t, 8)
	live.stopEncoder(syscall.SIGKILL)
	time.Sleep(6 * time.Second)
	cluster.Restart(t, live.backup.Process)

	homeMSN := live.readListing(t, homePlaylistURL).firstMSN
	backupMSN := live.readListing(t, live.waitForPlaylistURL(t, live.backup)).firstMSN
	if homeMSN <= initialMSN || backupMSN < homeMSN {
		t.Errorf("expected the first MSN to rise from %d and not to fall on the second edge, got %d and then %d", initialMSN, homeMSN, backupMSN)
	}
}

func TestLongSegmentKeepsTargetDurationAndPlayback(t *testing.T) {
	testutil.RequireLongMode(t)
	t.Parallel()
	for name, frameCount := range map[string]int{"1.6 s": 16, "5 s": 50} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			live := startBroadcast(t, broadcastOptions{format: streamFormat{longSegmentFrameCount: frameCount}})
			viewers := startViewers(t, live.getJoinURL(), slices.Concat(defaultPlayers, singleHostPlayers, []player{mpv, exoPlayer})...)
			waitUntilPlaying(t, viewers)
			start := time.Now()
			live.waitForSegments(t, longSegmentIndex+15)
			if actual := live.readListing(t, live.waitForPlaylistURL(t, live.home)).targetDuration; actual != time.Second {
				t.Errorf("expected a target duration of 1s, got %v", actual)
			}
			for _, observed := range viewers {
				requirePlayback(t, observed, start, time.Duration(frameCount)*100*time.Millisecond)
			}
		})
	}
}
