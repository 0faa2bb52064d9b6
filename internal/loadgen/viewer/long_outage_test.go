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
