package viewer

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

func TestStallAtTheEndOfASessionIsJudgedByWhatFollows(t *testing.T) {
	for name, isRelayFault := range map[string]bool{"encoder": false, "relay": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				var isFrozen atomic.Bool
				load := f.startLoad(f.startServer(func(writer http.ResponseWriter, request *http.Request) {
					for isFrozen.Load() && strings.HasSuffix(request.URL.Path, "index.m3u8") {
						time.Sleep(10 * time.Millisecond)
					}
					f.origin.ServeHTTP(writer, request)
				}), Options{Viewers: 12, PollingFraction: 0.5, SessionDuration: 6 * time.Second})
				time.Sleep(3 * time.Second)
				if isFrozen.Store(isRelayFault); !isRelayFault {
					f.encoder.Pause()
				}
				time.Sleep(6 * time.Second)
				isFrozen.Store(false)
				f.encoder.Resume()
				time.Sleep(4 * time.Second)
				if result := load.Stop(); result.Stalls == 0 || (result.Violations[report.RefusesJoinsOnly].Count > 0) != isRelayFault {
					t.Errorf("expected stalls that break P6: %t, got:\n%v", isRelayFault, result)
				}
			})
		})
	}
}
