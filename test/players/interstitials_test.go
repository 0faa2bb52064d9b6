package players

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

// encodeSegments writes index.m3u8 and segmentCount segments of 1 s, from 0.ts on, to a new directory.
func encodeSegments(t *testing.T, segmentCount int) (directory string) {
	directory = t.TempDir()
	command := exec.Command(testutil.RequireProgram(t, "ffmpeg"), strings.Fields(fmt.Sprintf(
		"-loglevel error -f lavfi -i testsrc2=s=128x72:r=10:d=%d%s -f hls -hls_time 1 -hls_playlist_type vod -hls_segment_filename %%d.ts index.m3u8",
		segmentCount, rtmpVideoArguments))...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg: %v: %s", err, output)
	}
	return directory
}

// The viewer joins after the segment that brought the schedule, and an ad break that ended early, have left the window.
func TestLateHLSJSViewerPlaysTheInterstitialsOfALongSchedule(t *testing.T) {
	runInParallel(t)
	const segmentCount, windowLength, joinIndex, midRollIndex, laterCount = 60, 12, 6, 20, 40
	mediaDirectory, files := encodeSegments(t, segmentCount+windowLength), http.FileServer(http.Dir(encodeSegments(t, 2)))
	adServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		files.ServeHTTP(writer, request)
	}))
	t.Cleanup(adServer.Close)

	// Indexes count from the first segment in real time. A window of earlier ones is sent at once.
	var startTime time.Time
	getDate := func(index int) time.Time { return startTime.Add(time.Duration(index) * time.Second) }
	formatRange := func(id string, index int, attributes string) string {
		return fmt.Sprintf("#EXT-X-DATERANGE:ID=%q,START-DATE=%q,%s\n", id, playlist.FormatDateTime(getDate(index)), attributes)
	}
	formatPlaylist := func(lastIndex int) []byte {
		firstIndex := max(lastIndex-4, -windowLength)
		interstitial := `CLASS="com.apple.hls.interstitial",DURATION=2,X-ASSET-URI="` + adServer.URL + `/index.m3u8"`
		text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n", firstIndex+windowLength) +
			formatRange("pre-roll", -3600, interstitial+`,CUE="PRE,ONCE"`) + formatRange("mid-roll", midRollIndex, interstitial)
		for index := range laterCount {
			text += formatRange(fmt.Sprint("later-", index), 600*(index+1), interstitial)
		}
		for index := firstIndex; index <= lastIndex; index++ {
			text += map[int]string{
				-12: formatRange("ended", -12, "PLANNED-DURATION=120,SCTE35-OUT=0x01"), -11: formatRange("ended", -12, "DURATION=1,SCTE35-IN=0x02"),
				-10: formatRange("long", -10, "SCTE35-OUT=0x03"), midRollIndex - 1: formatRange("long", -10, "DURATION=50,SCTE35-IN=0x04"),
			}[index]
			text += fmt.Sprintf("#EXT-X-PROGRAM-DATE-TIME:%s\n#EXTINF:1,\n%d.ts\n", playlist.FormatDateTime(getDate(index)), index+windowLength)
		}
		return []byte(text)
	}
	pushSegments := func(ingestURL string) {
		client := hlsclient.Client{Context: t.Context()}
		for index := -windowLength; index < segmentCount && t.Context().Err() == nil; index++ {
			time.Sleep(time.Until(getDate(index + 1)))
			name := fmt.Sprintf("%d.ts", index+windowLength)
			body, _ := os.ReadFile(filepath.Join(mediaDirectory, name)) // Any failure here fails the playback.
			_, _ = client.SendRequest(http.MethodPut, ingestURL+"/"+name, body)
			_, _ = client.SendRequest(http.MethodPut, ingestURL+"/video.m3u8", formatPlaylist(index))
		}
	}
	live := startBroadcast(t, broadcastOptions{
		configure:   func(settings *config.Cluster) { settings.Window.ListedSegments = windowLength },
		startSource: func(ingestURL string) { startTime = time.Now(); go pushSegments(ingestURL) },
	})
	time.Sleep(time.Until(getDate(joinIndex)))

	kind := defaultHLSJS
	kind.script += `
		const events = [];
		hls.on(Hls.Events.INTERSTITIAL_STARTED, (_, {event}) => events.push('start ' + event.identifier));
		hls.on(Hls.Events.INTERSTITIAL_ENDED, (_, {event}) => events.push('end ' + event.identifier));
		hls.on(Hls.Events.INTERSTITIAL_ASSET_ERROR, (_, {details}) => events.push(details));
		window.describeRanges = () => {
			const {dateRanges = {}} = hls.latestLevelDetails ?? {}, {ended, long} = dateRanges;
			const validCount = Object.values(dateRanges).filter(range => range.isValid).length;
			return [...events, validCount, ended?.id, long?.attr['SCTE35-OUT'], long?.duration].join();
		};`
	observed := startViewers(t, live.getJoinURL(), kind)[0]
	expected := fmt.Sprintf("start pre-roll,end pre-roll,start mid-roll,end mid-roll,%d,,0x03,50", laterCount+3)
	testutil.WaitUntil(t, time.Until(getDate(segmentCount)), func() error {
		if actual := browsertest.Evaluate[string](t, observed.tab, "window.describeRanges?.() ?? ''"); actual != expected {
			return fmt.Errorf("expected %q, got %q; the log ends:\n%s", expected, actual, observed.formatLog(failureLogLineCount))
		}
		return nil
	})
	if !strings.Contains(observed.formatLog(1<<20), "_HLS_skip") {
		t.Error("hls.js has requested no delta update")
	}
}
