package players

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

const (
	rtmpVideoArguments = " -c:v libx264 -preset ultrafast -tune zerolatency -g 10"
	rtmpAudioArguments = " -c:a aac -b:a 32k"
	// symptomTimeout is the time after the last fault within which the freezes of these tests become measurable.
	symptomTimeout = 15 * time.Second
	// maxFrameGap exceeds the freeze of an ordinary switch between variants.
	maxFrameGap = 3 * time.Second
)

// These map a rendition's name to the input and the arguments of its encoder.
var (
	multiplexedLadder = map[string]string{
		"high": "testsrc2=s=256x144:r=10[out0];sine=r=48000[out1] -b:v 300k" + rtmpVideoArguments + rtmpAudioArguments,
		"low":  "testsrc2=s=128x72:r=10[out0];sine=r=48000[out1] -b:v 80k" + rtmpVideoArguments + rtmpAudioArguments,
	}
	separateAudioLadder = map[string]string{
		"high":         "testsrc2=s=256x144:r=10 -b:v 300k" + rtmpVideoArguments,
		"low":          "testsrc2=s=128x72:r=10 -b:v 80k" + rtmpVideoArguments,
		audioRendition: "sine=r=48000" + rtmpAudioArguments,
	}
)

// rtmpScenario is a stream with one RTMP connection for each rendition, and one viewer of whole segments.
type rtmpScenario struct {
	viewer
	rtmpURL, joinURL string
	ladder           map[string]string
	stopFunctions    map[string]func(os.Signal)
}

// startRTMPScenario returns once kind plays the stream of ladder.
func startRTMPScenario(t *testing.T, kind player, ladder map[string]string) *rtmpScenario {
	t.Helper()
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 1}, 0)
	scenario := &rtmpScenario{ladder: ladder, stopFunctions: map[string]func(os.Signal){}}
	_, scenario.rtmpURL = startRTMPPublisher(t, testCluster)
	for name := range ladder {
		scenario.startRendition(t, name)
	}
	scenario.joinURL = waitUntilListed(t, testCluster) + "?latency=normal"
	for name := range ladder {
		scenario.waitForPlaylistURL(t, name)
	}
	viewers := startViewers(t, scenario.joinURL, kind)
	waitUntilPlaying(t, viewers)
	scenario.viewer = viewers[0]
	return scenario
}

func (s *rtmpScenario) startRendition(t *testing.T, name string) {
	s.stopFunctions[name] = startEncoder(t, strings.Fields("-nostdin -loglevel warning -re -f lavfi -i "+s.ladder[name]+" -f flv "+s.rtmpURL+"/"+name))
}

// killRendition kills the encoder of name, and returns the time of the fault.
func (s *rtmpScenario) killRendition(name string) time.Time {
	faultTime := markEvent([]viewer{s.viewer}, "kill "+name)
	s.stopFunctions[name](os.Kill)
	return faultTime
}

// waitForPlaylistURL returns the playlist URL of the rendition name, once a join at the edge lists it.
func (s *rtmpScenario) waitForPlaylistURL(t *testing.T, name string) (playlistURL string) {
	t.Helper()
	client := hlsclient.Client{Timeout: 5 * time.Second}
	testutil.WaitUntil(t, startTimeout, func() error {
		response, err := client.FetchResponse(s.joinURL)
		if err != nil {
			return err
		}
		for _, tag := range slices.Concat(parseMultivariant(string(response.Body), response.URL)) {
			if playlistURL = tag["URI"]; strings.Contains(playlistURL, "/"+name+"/") {
				return nil
			}
		}
		return fmt.Errorf("the join does not list the rendition %s:\n%s", name, response.Body)
	})
	return playlistURL
}

// waitForNewSegment fails the test unless the edge lists and delivers a new segment of the rendition name. A gap does not count.
func (s *rtmpScenario) waitForNewSegment(t *testing.T, name string) {
	t.Helper()
	client, playlistURL, initialURL := hlsclient.Client{Timeout: 5 * time.Second}, s.waitForPlaylistURL(t, name), ""
	testutil.WaitUntil(t, startTimeout, func() error {
		segmentURLs, err := client.FetchURIs(playlistURL)
		if err != nil {
			return err
		}
		lastURL := segmentURLs[len(segmentURLs)-1]
		if initialURL = cmp.Or(initialURL, lastURL); initialURL == lastURL {
			return fmt.Errorf("%s still ends with %s", playlistURL, lastURL)
		}
		_, err = client.FetchResponse(lastURL)
		return err
	})
}

// getLastVideoReceipt returns the newest video segment that the viewer has received, and the name of its variant.
func (s *rtmpScenario) getLastVideoReceipt() (receipt segmentReceipt, variantName string) {
	receipts := slices.DeleteFunc(s.getReceipts(), func(receipt segmentReceipt) bool { return receipt.id.isAudio })
	receipt = receipts[len(receipts)-1]
	return receipt, path.Base(path.Dir(receipt.url))
}

// getVariantNames returns the variant that the viewer loads, "high" or "low", and the other one.
func (s *rtmpScenario) getVariantNames() (activeName, otherName string) {
	if _, name := s.getLastVideoReceipt(); name == "low" {
		return "low", "high"
	}
	return "high", "low"
}

// measureFrameGap returns the time since the last position sample that has a frame.
func (s *rtmpScenario) measureFrameGap() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := len(s.samples) - 1
	for s.samples[index].lacksFrame {
		index--
	}
	return time.Since(s.samples[index].time)
}

// detectFreeze returns an error as soon as the frame gap exceeds maxFrameGap while hasSymptom is true. If that does not happen,
// it fails the test unless the viewer plays after symptomTimeout, with no freeze of over maxFreeze since faultTime.
func (s *rtmpScenario) detectFreeze(t *testing.T, faultTime time.Time, maxFreeze time.Duration, hasSymptom func() bool) (violation error) {
	t.Helper()
	deadline := time.Now().Add(symptomTimeout)
	testutil.WaitUntil(t, symptomTimeout+startTimeout, func() error {
		if gap := s.measureFrameGap(); gap > maxFrameGap && hasSymptom() {
			violation = fmt.Errorf("%s has decoded no frame for %.1f s; its log ends:\n%s", s.player.name, gap.Seconds(), s.formatLog(5))
			return nil
		}
		now := time.Now()
		if now.Before(deadline) {
			return fmt.Errorf("the observation lasts until %v", deadline)
		}
		return s.checkPlayback(now.Add(-steadyDuration), now, maxSteadyFreeze)
	})
	if violation == nil {
		requirePlayback(t, s.viewer, faultTime, maxFreeze)
	}
	return violation
}

var blockingReloadPattern = regexp.MustCompile(` 200 http\S+_HLS_msn=(\d+)`)

// Shaka Player keeps reloading a playlist that advances, and requests none of its new segments.
func TestShakaContinuesAfterAShortAndALongerEncoderOutage(t *testing.T) {
	runInParallel(t)
	const name, secondOutageDuration = "low", 3 * time.Second
	scenario := startRTMPScenario(t, defaultShaka, map[string]string{name: multiplexedLadder[name]})
	scenario.killRendition(name)
	scenario.startRendition(t, name) // The bug needs a first outage of under 1 s, including the start of ffmpeg.
	for range 7 {
		scenario.waitForNewSegment(t, name)
	}
	faultTime := scenario.killRendition(name)
	time.Sleep(secondOutageDuration)
	scenario.startRendition(t, name)

	violation := scenario.detectFreeze(t, faultTime, secondOutageDuration+promisedDelay, func() bool {
		log := scenario.formatLog(math.MaxInt)
		logSinceSegment := log[strings.LastIndex(log, ".m4s"):]
		// During the outage, every reload has the same _HLS_msn.
		reloadMSNs := map[string]bool{}
		for _, match := range blockingReloadPattern.FindAllStringSubmatch(logSinceSegment, -1) {
			reloadMSNs[match[1]] = true
		}
		return len(reloadMSNs) > 3 && !strings.Contains(logSinceSegment, "severity 2")
	})
	scenario.waitForNewSegment(t, name)
	testutil.ExpectIntermittentFailure(t, "N372", violation, boundByNewPlayer(t, scenario.joinURL, scenario.player))
}

// Shaka Player disables the first variant for 30 s, and does not request it when the second one gets 410.
func TestShakaContinuesWhenVariantsRestartInTurn(t *testing.T) {
	runInParallel(t)
	// The hidden video of the test page drops frames, for which Shaka Player would disable a variant before any fault.
	kind := defaultShaka
	kind.script = strings.Replace(kind.script, "await player.attach", "player.configure('abr.droppedFrames', false); await player.attach", 1)
	scenario := startRTMPScenario(t, kind, multiplexedLadder)
	firstName, secondName := scenario.getVariantNames()
	scenario.killRendition(firstName)
	testutil.WaitUntil(t, startTimeout, func() error {
		if activeName, _ := scenario.getVariantNames(); activeName != secondName {
			return fmt.Errorf("the player has not switched to %s; its log ends:\n%s", secondName, scenario.formatLog(failureLogLineCount))
		}
		return nil
	})
	scenario.startRendition(t, firstName)
	for range minimumListedSegmentCount {
		scenario.waitForNewSegment(t, firstName)
	}
	waitUntilPlaying(t, []viewer{scenario.viewer})
	faultTime := scenario.killRendition(secondName)

	violation := scenario.detectFreeze(t, faultTime, promisedDelay, func() bool {
		_, logSinceFault, _ := strings.Cut(scenario.formatLog(math.MaxInt), "EVENT: kill "+secondName)
		// Error 1011, a gap, is critical only if no other variant is enabled. The 30 s can end after it.
		hadNoAlternative := strings.Contains(logSinceFault, "error 1011 severity 2") || !strings.Contains(logSinceFault, "/"+firstName+"/")
		return hadNoAlternative && strings.Contains(logSinceFault, " 410 http")
	})
	scenario.waitForNewSegment(t, firstName)
	testutil.ExpectIntermittentFailure(t, "N364", violation, boundByNewPlayer(t, scenario.joinURL, kind))
}

// video.js continues at the next MSN of the other variant, so its video buffer lacks the rest of the truncated segment.
func TestVideoJSWithSeparateAudioContinuesWhenItsVariantStops(t *testing.T) {
	runInParallel(t)
	scenario := startRTMPScenario(t, defaultVideoJS, separateAudioLadder)
	stoppedName, otherName := scenario.getVariantNames()
	scenario.waitForNewSegment(t, stoppedName)
	time.Sleep(300 * time.Millisecond) // The fault truncates the open segment near its middle.
	faultTime := scenario.killRendition(stoppedName)

	violation := scenario.detectFreeze(t, faultTime, promisedDelay, func() bool {
		activeName, _ := scenario.getVariantNames()
		return activeName == otherName && browsertest.Evaluate[int](t, scenario.tab, "document.querySelector('video').buffered.length") > 1
	})
	testutil.ExpectIntermittentFailure(t, "N365", violation, boundByFreeze(t, scenario.viewer, faultTime, 2*promisedDelay))
}
