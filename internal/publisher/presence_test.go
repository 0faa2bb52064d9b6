package publisher

import (
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

// presenceCounter counts the open presences.
type presenceCounter struct {
	memoryOrigins
	openCount atomic.Int32
}

func (c *presenceCounter) BeginPresence(string) func() {
	c.openCount.Add(1)
	return func() { c.openCount.Add(-1) }
}

func TestPresenceLastsFromOneLongSegmentToTheNext(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 12 * time.Second, 100 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			origins, logger := &presenceCounter{}, slog.New(slog.DiscardHandler)
			opened, err := newPublisher(Options{DataDirectory: t.TempDir(), Logger: logger}, config.NewDefaultCluster(), origins, newProblemLog(logger), prometheus.NewRegistry())
			testutil.Must(t, err)
			defer opened.close()
			f, text := &fixture{Publisher: opened, t: t}, fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:%.0f\n", duration.Seconds())
			for index := range 3 {
				text += fmt.Sprintf("#EXTINF:%.0f,\n%d.ts\n", duration.Seconds(), index)
				f.send(http.MethodPut, fmt.Sprintf("/ingest/final/%d.ts", index), fmt.Sprint("body", index))
				f.send(http.MethodPut, "/ingest/final/a.m3u8", text)
				if time.Sleep(duration); origins.openCount.Load() != 1 {
					t.Fatalf("expected an open presence %v after segment %d", duration, index)
				}
			}
			if time.Sleep(2*duration + 2*activeTimeout); origins.openCount.Load() != 0 {
				t.Errorf("expected no presence after the encoder of %v segments has stopped", duration)
			}
		})
	}
}
