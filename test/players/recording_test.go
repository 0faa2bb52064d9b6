package players

import (
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// positionSample is a player's playback position at one instant.
type positionSample struct {
	time    time.Time
	seconds float64
}

// segmentReceipt is a media segment that a browser received completely.
type segmentReceipt struct {
	time      time.Time
	origin    string
	rendition string
	msn       uint64
	protocol  string
}

// recording is everything observed of one player. It is safe for concurrent use.
type recording struct {
	player player

	mutex    sync.Mutex
	samples  []positionSample
	receipts []segmentReceipt
	logLines []string
}

func (r *recording) addSample(sample positionSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, sample)
}

// addResponse records a complete, successful response if it is a media segment.
func (r *recording) addResponse(responseURL, protocol string) {
	parsed, err := url.Parse(responseURL)
	if err != nil {
		return
	}
	directory, fileName := path.Split(parsed.Path)
	if msn, ok := segment.ParseFileName(fileName); ok {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.receipts = append(r.receipts, segmentReceipt{time.Now(), parsed.Scheme + "://" + parsed.Host, path.Base(directory), msn, protocol})
	}
}

func (r *recording) logf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.logLines = append(r.logLines, time.Now().Format(logTimeFormat)+" "+fmt.Sprintf(format, arguments...))
}

const logTimeFormat = "15:04:05.000"

// formatLog returns at most the last lineCount lines of the log.
func (r *recording) formatLog(lineCount int) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return strings.Join(r.logLines[max(0, len(r.logLines)-lineCount):], "\n")
}

func (r *recording) getReceipts() []segmentReceipt {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.receipts)
}

// playback summarizes the position samples of an interval.
type playback struct {
	// played is the media time that was shown. Seeks do not count.
	played time.Duration
	// longestFreeze is the longest time without playback.
	longestFreeze time.Duration
}

// maxPositionJump is how much further than the elapsed time the position may
// advance between two samples without counting as a seek. ffmpeg has no clock and
// decodes each segment as it arrives, so this exceeds one segment.
const maxPositionJump = 1500 * time.Millisecond

func (r *recording) measurePlayback(from, to time.Time) playback {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var result playback
	lastAdvance := from
	for index := 1; index < len(r.samples); index++ {
		previous, sample := r.samples[index-1], r.samples[index]
		advance := time.Duration((sample.seconds - previous.seconds) * float64(time.Second))
		if sample.time.Before(from) || sample.time.After(to) || advance <= 0 {
			continue
		}
		if r.player.isUnclocked || advance <= sample.time.Sub(previous.time)+maxPositionJump {
			result.played += advance
			// The position advanced for the last part of the time since lastAdvance.
			result.longestFreeze = max(result.longestFreeze, sample.time.Sub(lastAdvance)-advance)
			lastAdvance = sample.time
		}
	}
	result.longestFreeze = max(result.longestFreeze, to.Sub(lastAdvance))
	return result
}

// neverDelivered is the delivery delay of a segment that did not arrive.
const neverDelivered = time.Duration(1<<63 - 1)

// measureWorstDelay returns the longest time from a segment's publication to its
// first receipt, over publishTimes. A separate audio rendition must arrive too.
func (r *recording) measureWorstDelay(publishTimes map[uint64]time.Time) time.Duration {
	delaysByTrack := map[bool]map[uint64]time.Duration{false: {}}
	for _, receipt := range slices.Backward(r.getReceipts()) {
		isAudio := receipt.rendition == audioRendition
		if delaysByTrack[isAudio] == nil {
			delaysByTrack[isAudio] = map[uint64]time.Duration{}
		}
		delaysByTrack[isAudio][receipt.msn] = receipt.time.Sub(publishTimes[receipt.msn])
	}
	var worst time.Duration
	for _, delays := range delaysByTrack {
		for msn := range publishTimes {
			delay, found := delays[msn]
			if !found {
				return neverDelivered
			}
			worst = max(worst, delay)
		}
	}
	return worst
}

func TestRecordingDetectsFreezesSeeksAndMissingSegments(t *testing.T) {
	start := time.Now()
	for name, testCase := range map[string]struct {
		positions []float64 // one per second
		expected  playback
	}{
		"steady":           {[]float64{0, 1, 2, 3, 4}, playback{4 * time.Second, 0}},
		"freeze":           {[]float64{0, 1, 1, 1, 2}, playback{2 * time.Second, 2 * time.Second}},
		"stopped":          {[]float64{0, 1}, playback{time.Second, 3 * time.Second}},
		"seeks while idle": {[]float64{0, 0, 10, 10, 20}, playback{0, 4 * time.Second}},
	} {
		var observed recording
		for index, position := range testCase.positions {
			observed.addSample(positionSample{start.Add(time.Duration(index) * time.Second), position})
		}
		if actual := observed.measurePlayback(start, start.Add(4*time.Second)); actual != testCase.expected {
			t.Errorf("%s: expected %+v, got %+v", name, testCase.expected, actual)
		}
	}

	publishTimes := map[uint64]time.Time{7: start, 8: start}
	observed := recording{receipts: []segmentReceipt{{time: start.Add(time.Second), msn: 7}, {time: start.Add(9 * time.Second), msn: 7}}}
	if actual := observed.measureWorstDelay(publishTimes); actual != neverDelivered {
		t.Errorf("delay without segment 8: expected neverDelivered, got %v", actual)
	}
	observed.receipts = append(observed.receipts, segmentReceipt{time: start.Add(3 * time.Second), msn: 8})
	if actual := observed.measureWorstDelay(publishTimes); actual != 3*time.Second {
		t.Errorf("delay: expected 3s, got %v", actual)
	}
}
