package players

import (
	"fmt"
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
	// isFrame marks a sample of a player that reports each frame. A browser is sampled periodically instead,
	// and lacksFrame marks a position that it reached without decoding a frame.
	isFrame, lacksFrame bool
}

// segmentID identifies media that a player needs. Any video rendition supplies it.
type segmentID struct {
	isAudio bool
	msn     uint64
}

// parseSegmentID returns false unless segmentURL names a media segment.
func parseSegmentID(segmentURL string) (segmentID, bool) {
	directory, fileName := path.Split(segmentURL)
	msn, ok := segment.ParseFileName(fileName)
	return segmentID{path.Base(directory) == audioRendition, msn}, ok
}

// segmentReceipt is a media segment that a browser received completely.
type segmentReceipt struct {
	id       segmentID
	time     time.Time
	url      string
	protocol string
}

// isFrom reports whether the segment came from the edge at baseURL.
func (r segmentReceipt) isFrom(baseURL string) bool { return strings.HasPrefix(r.url, baseURL+"/") }

// browserRequest is a request of a browser. errorText is Chromium's network error, if it failed.
type browserRequest struct {
	url, errorText string
	// failedAt is the time at which the test learned of the failure.
	sentAt, failedAt time.Time
	bodyByteCount    int64
}

// recording is everything observed of one player. It is safe for concurrent use.
type recording struct {
	player player

	mutex          sync.Mutex
	samples        []positionSample
	receipts       []segmentReceipt
	logLines       []string
	failedRequests []browserRequest
}

func (r *recording) addSample(sample positionSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, sample)
}

// addFrame records that a player outside a browser has just shown the frame at the position seconds.
func (r *recording) addFrame(seconds float64) {
	r.addSample(positionSample{time: time.Now(), seconds: seconds, isFrame: true})
}

// addConsoleMessage records a position from samplerScript, and logs any other text.
func (r *recording) addConsoleMessage(text string) {
	var unixMilliseconds int64
	var seconds float64
	var lacksFrame bool
	if _, err := fmt.Sscanf(text, "position %d %g %t", &unixMilliseconds, &seconds, &lacksFrame); err == nil {
		r.addSample(positionSample{time: time.UnixMilli(unixMilliseconds), seconds: seconds, lacksFrame: lacksFrame})
	} else {
		r.logf("console: %s", text)
	}
}

// countRequests returns the number of a browser's requests whose URL contains text.
func (r *recording) countRequests(text string) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, line := range r.logLines {
		if strings.Contains(line, " GET ") && strings.Contains(line, text) {
			count++
		}
	}
	return count
}

// addResponse records a complete, successful response if it is a media segment.
func (r *recording) addResponse(responseURL, protocol string) {
	responseURL, _, _ = strings.Cut(responseURL, "?")
	if id, ok := parseSegmentID(responseURL); ok {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.receipts = append(r.receipts, segmentReceipt{id, time.Now(), responseURL, protocol})
	}
}

func (r *recording) addFailedRequest(request browserRequest, errorText string) {
	r.logf("%s %s after %d bytes", errorText, request.url, request.bodyByteCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request.errorText, request.failedAt = errorText, time.Now()
	r.failedRequests = append(r.failedRequests, request)
}

// getLastFailedRequest returns the latest failed request whose URL starts with urlPrefix, or the zero value.
func (r *recording) getLastFailedRequest(urlPrefix string) browserRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, request := range slices.Backward(r.failedRequests) {
		if strings.HasPrefix(request.url, urlPrefix) {
			return request
		}
	}
	return browserRequest{}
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

const (
	// maxPositionJump is how much further than the elapsed time the position may advance between two samples without counting as a seek.
	maxPositionJump = 1500 * time.Millisecond
	// maxFrameDuration is that of the lowest frame rate in the tests.
	maxFrameDuration = 100 * time.Millisecond
)

// measureShownTime returns the media time that p showed between two consecutive samples.
// It omits media that p skipped, as many players do at the end of a freeze.
func (p player) measureShownTime(previous, sample positionSample) time.Duration {
	advance := time.Duration((sample.seconds - previous.seconds) * float64(time.Second))
	elapsed := sample.time.Sub(previous.time)
	switch {
	case advance <= 0 || sample.lacksFrame:
		return 0
	case p.isUnclocked:
		return advance
	case advance > elapsed+maxPositionJump:
		return 0
	case sample.isFrame:
		return min(advance, maxFrameDuration)
	}
	return min(advance, elapsed)
}

func (r *recording) measurePlayback(from, to time.Time) playback {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var result playback
	lastAdvance := from
	for index := 1; index < len(r.samples); index++ {
		sample := r.samples[index]
		shown := r.player.measureShownTime(r.samples[index-1], sample)
		if sample.time.Before(from) || sample.time.After(to) || shown == 0 {
			continue
		}
		result.played += shown
		// The position advanced for the last part of the time since lastAdvance.
		result.longestFreeze = max(result.longestFreeze, sample.time.Sub(lastAdvance)-shown)
		lastAdvance = sample.time
	}
	result.longestFreeze = max(result.longestFreeze, to.Sub(lastAdvance))
	return result
}

// findRepeatedReceipt returns the URL of a segment that the player received twice in a row after from, or "".
func (r *recording) findRepeatedReceipt(from time.Time) string {
	lastURLs := map[bool]string{}
	for _, receipt := range r.getReceipts() {
		if receipt.time.After(from) && lastURLs[receipt.id.isAudio] == receipt.url {
			return receipt.url
		}
		lastURLs[receipt.id.isAudio] = receipt.url
	}
	return ""
}

// neverDelivered is the delivery delay of a segment that did not arrive.
const neverDelivered = time.Duration(1<<63 - 1)

// measureWorstDelay returns the longest time from a segment's publication to its
// first receipt, over publishTimes.
func (r *recording) measureWorstDelay(publishTimes map[segmentID]time.Time) time.Duration {
	receipts := r.getReceipts()
	var worst time.Duration
	for id, publishTime := range publishTimes {
		index := slices.IndexFunc(receipts, func(receipt segmentReceipt) bool { return receipt.id == id })
		if index < 0 {
			return neverDelivered
		}
		worst = max(worst, receipts[index].time.Sub(publishTime))
	}
	return worst
}

func TestMediaThatAPlayerSkipsDoesNotShortenItsFreeze(t *testing.T) {
	start := time.Now()
	// Each player shows 1 s, freezes for 3 s, and shows 1 s. getSample returns false if it reports nothing in that tenth of a second.
	for name, getSample := range map[string]func(tenth int, isFrozen bool) (positionSample, bool){
		"browser whose audio continues": func(tenth int, isFrozen bool) (positionSample, bool) {
			return positionSample{seconds: float64(tenth) / 10, lacksFrame: isFrozen}, true
		},
		"player that drops late frames": func(tenth int, isFrozen bool) (positionSample, bool) {
			return positionSample{seconds: float64(tenth) / 10, isFrame: true}, !isFrozen
		},
		"browser that seeks by 1 s at the end": func(tenth int, isFrozen bool) (positionSample, bool) {
			if isFrozen {
				tenth = 10
			} else if tenth > 40 {
				tenth -= 20
			}
			return positionSample{seconds: float64(tenth) / 10}, true
		},
	} {
		var observed recording
		for tenth := range 51 {
			if sample, isReported := getSample(tenth, tenth > 10 && tenth <= 40); isReported {
				sample.time = start.Add(time.Duration(tenth) * 100 * time.Millisecond)
				observed.addSample(sample)
			}
		}
		actual := observed.measurePlayback(start, start.Add(5*time.Second))
		if actual.played.Round(time.Millisecond) != 2*time.Second || actual.longestFreeze.Round(time.Millisecond) != 3*time.Second {
			t.Errorf("%s: expected 2s of playback and a freeze of 3s, got %+v", name, actual)
		}
	}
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
			observed.addSample(positionSample{time: start.Add(time.Duration(index) * time.Second), seconds: position})
		}
		if actual := observed.measurePlayback(start, start.Add(4*time.Second)); actual != testCase.expected {
			t.Errorf("%s: expected %+v, got %+v", name, testCase.expected, actual)
		}
	}

	publishTimes := map[segmentID]time.Time{{msn: 7}: start, {msn: 8}: start}
	observed := recording{receipts: []segmentReceipt{{time: start.Add(time.Second), id: segmentID{msn: 7}}, {time: start.Add(9 * time.Second), id: segmentID{msn: 7}}}}
	if actual := observed.measureWorstDelay(publishTimes); actual != neverDelivered {
		t.Errorf("delay without segment 8: expected neverDelivered, got %v", actual)
	}
	observed.receipts = append(observed.receipts, segmentReceipt{time: start.Add(3 * time.Second), id: segmentID{msn: 8}})
	if actual := observed.measureWorstDelay(publishTimes); actual != 3*time.Second {
		t.Errorf("delay: expected 3s, got %v", actual)
	}

	repeated := segmentReceipt{time: start.Add(time.Second), url: "8.ts"}
	if observed.receipts = []segmentReceipt{repeated, repeated}; observed.findRepeatedReceipt(start) != repeated.url {
		t.Errorf("expected %s to count as repeated", repeated.url)
	}
}
