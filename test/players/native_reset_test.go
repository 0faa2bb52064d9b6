package players

import (
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

const (
	// chromiumBlockSize is the part of a body that Chromium's media loader must hold before it repeats a failed request.
	chromiumBlockSize = 32 << 10
	connectionReset   = "net::ERR_CONNECTION_RESET"
	parseErrorMessage = "media error PipelineStatus::DEMUXER_ERROR_COULD_NOT_PARSE"
)

// checkEndAtSegmentReset returns an error only for N333: Chromium's native player ended with a parse error directly after the reset of
// a segment's request within its first block, and that request was in progress during a fault injected between faultStart and faultEnd.
func checkEndAtSegmentReset(observed viewer, faultStart, faultEnd time.Time) error {
	request, logEnd := observed.getLastFailedRequest(""), observed.formatLog(2)
	_, isSegment := parseSegmentID(request.url)
	wasInProgress := request.sentAt.Before(faultEnd) && request.failedAt.After(faultStart)
	// The two lines come from separate subscriptions, so their order varies.
	hasEnded := strings.Contains(logEnd, connectionReset+" "+request.url) && strings.Contains(logEnd, parseErrorMessage)
	if observed.player.name != chromiumNative.name || !isSegment || !wasInProgress || request.bodyByteCount >= chromiumBlockSize || !hasEnded {
		return nil
	}
	return fmt.Errorf("%s has ended; its log ends:\n%s", observed.player.name, logEnd)
}

func TestEndAtSegmentResetMatchesNoOtherFailure(t *testing.T) {
	const segmentURL = "http://edge/180p/7-0123456789abcdef.ts"
	faultTime := time.Now().Add(-time.Second)
	inProgress := browserRequest{url: segmentURL, sentAt: faultTime.Add(-time.Millisecond)}
	for name, testCase := range map[string]struct {
		kind               player
		request            browserRequest
		errorText, message string
	}{
		"N333":           {chromiumNative, inProgress, connectionReset, parseErrorMessage},
		"other player":   {defaultHLSJS, inProgress, connectionReset, parseErrorMessage},
		"refusal":        {chromiumNative, inProgress, "net::ERR_CONNECTION_REFUSED", parseErrorMessage},
		"no parse error": {chromiumNative, inProgress, connectionReset, "media error PIPELINE_ERROR_DECODE"},
		"playlist":       {chromiumNative, browserRequest{url: "http://edge/180p/index.m3u8"}, connectionReset, parseErrorMessage},
		"later request":  {chromiumNative, browserRequest{url: segmentURL, sentAt: faultTime.Add(time.Millisecond)}, connectionReset, parseErrorMessage},
		"second block":   {chromiumNative, browserRequest{url: segmentURL, bodyByteCount: chromiumBlockSize}, connectionReset, parseErrorMessage},
	} {
		observed := viewer{recording: &recording{player: testCase.kind}}
		observed.addFailedRequest(testCase.request, testCase.errorText)
		observed.addConsoleMessage(testCase.message)
		if violation := checkEndAtSegmentReset(observed, faultTime, faultTime); (violation != nil) != (name == "N333") {
			t.Errorf("%s: expected an error only for N333, got %v", name, violation)
		}
	}
}

// resetResponse sends the header of response and bodyByteCount bytes of its body, or nothing if that is negative.
// It then resets the connection after the time that a neighbor needs.
func resetResponse(t *testing.T, writer http.ResponseWriter, response *httptest.ResponseRecorder, bodyByteCount int) {
	if bodyByteCount >= 0 {
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		writer.Write(response.Body.Next(bodyByteCount))
		writer.(http.Flusher).Flush()
	}
	time.Sleep(600 * time.Millisecond)
	connection, _, err := writer.(http.Hijacker).Hijack()
	if err != nil {
		t.Error(err)
		return
	}
	connection.(*net.TCPConn).SetLinger(0)
	connection.Close()
}

func TestChromiumContinuesAfterAResetDuringASegment(t *testing.T) {
	runInParallel(t)
	bodyByteCounts := make(chan int)
	live := startBroadcast(t, broadcastOptions{configure: func(settings *config.Cluster) {
		insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
			if _, isSegment := parseSegmentID(request.URL.Path); isSegment && strings.Contains(request.URL.Path, "/180p/") { // Those have about 50 kB.
				select {
				case bodyByteCount := <-bodyByteCounts:
					response := httptest.NewRecorder()
					edge.ServeHTTP(response, request)
					resetResponse(t, writer, response, bodyByteCount)
					return
				case <-time.After(10 * time.Millisecond):
				}
			}
			edge.ServeHTTP(writer, request)
		})
	}})
	viewers := startViewers(t, live.getJoinURL(), chromiumNative)
	resetNextSegment := func(bodyByteCount int) time.Time {
		waitUntilPlaying(t, viewers)
		select {
		case bodyByteCounts <- bodyByteCount:
		case <-time.After(startTimeout):
			t.Fatalf("no request for a segment of 180p within %v; the log ends:\n%s", startTimeout, viewers[0].formatLog(failureLogLineCount))
		}
		faultTime := markEvent(viewers, fmt.Sprint("reset with bodyByteCount ", bodyByteCount))
		time.Sleep(steadyDuration) // exceeds the buffer
		return faultTime
	}
	resetNextSegment(-1)
	resetNextSegment(chromiumBlockSize)
	faultTime := resetNextSegment(chromiumBlockSize - 1)
	testutil.ExpectFailure(t, "N333", checkEndAtSegmentReset(viewers[0], faultTime, faultTime))
}
