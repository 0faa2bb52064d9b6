package viewer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestLongOutageOfRealVideoIsExemptOnlyIfItsDatesJump(t *testing.T) {
	const outageSeconds, firstLateMSN = 12, 5
	for _, jumpSeconds := range []int{0, outageSeconds} {
		t.Run(fmt.Sprint(jumpSeconds), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f, startedAt := startFixture(t), time.Now()
				load := f.startLoad(f.startServer(func(writer http.ResponseWriter, request *http.Request) {
					if !strings.HasSuffix(request.URL.Path, ".m3u8") {
						fmt.Fprint(writer, request.URL.Path)
						return
					}
					fmt.Fprint(writer, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n")
					for msn := range max(firstLateMSN, int(time.Since(startedAt).Seconds())+firstLateMSN-outageSeconds) {
						dateSeconds := msn + min(msn/firstLateMSN, 1)*jumpSeconds
						fmt.Fprintf(writer, "%s#EXT-X-PROGRAM-DATE-TIME:%s\n#EXTINF:1,\n%d.ts\n", map[int]string{firstLateMSN: "#EXT-X-DISCONTINUITY\n"}[msn],
							startedAt.Add(time.Duration(dateSeconds)*time.Second).Format(time.RFC3339), msn)
					}
				}), Options{Viewers: 1})
				time.Sleep(25 * time.Second)
				if result := load.Stop(); result.Stalls == 0 || (result.Err() == nil) != (jumpSeconds > 0) {
					t.Errorf("expected a stall that is exempt: %t, got:\n%v", jumpSeconds > 0, result)
				}
			})
		})
	}
}

func TestDiscontinuityThatIsListedOnTimeExemptsNoStall(t *testing.T) {
	// With short segments, the stall ends within report.RecoveryDuration of the discontinuity.
	const discontinuityMSN, segmentDuration = 8, 500 * time.Millisecond
	runInVirtualTime(t, func(t *testing.T) {
		f, startedAt := startFixture(t), time.Now()
		load := f.startLoad(f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if !strings.HasSuffix(request.URL.Path, ".m3u8") {
				if strings.HasSuffix(request.URL.Path, fmt.Sprintf("/%d.ts", discontinuityMSN)) {
					writer.(http.Flusher).Flush()
					time.Sleep(1700 * time.Millisecond)
				}
				fmt.Fprint(writer, request.URL.Path)
				return
			}
			fmt.Fprint(writer, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n")
			for msn := range 3 + int(time.Since(startedAt)/segmentDuration) {
				fmt.Fprintf(writer, "%s#EXTINF:0.5,\n%d.ts\n", map[int]string{discontinuityMSN: "#EXT-X-DISCONTINUITY\n"}[msn], msn)
			}
		}), Options{Viewers: 1})
		time.Sleep(20 * time.Second)
		if result := load.Stop(); result.Stalls == 0 || result.Err() == nil {
			t.Errorf("expected a stall that is not exempt, got:\n%v", result)
		}
	})
}
