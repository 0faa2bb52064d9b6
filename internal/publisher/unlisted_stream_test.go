package publisher

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestStreamThatIsNoLongerAllowedCanBeEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		f.pushSegment(0)
		reloaded := config.NewDefaultCluster()
		reloaded.Ingest.AllowedStreams = []string{"studio"}
		f.cluster.Store(reloaded)
		for target, expected := range map[string]int{
			"/ingest/final/1.ts": http.StatusForbidden, "/v1/streams/final/takeover": http.StatusForbidden, "/v1/streams/final/end": http.StatusOK,
		} {
			if response := f.send(http.MethodPost, target, "x"); response.Code != expected {
				t.Errorf("%s: expected %d, got %d %q", target, expected, response.Code, response.Body)
			}
		}
		if grant, _ := f.origins.Claim("final"); grant.Heads["a"].Kind != segment.KindEnd {
			t.Errorf("expected an end record, got %s", f.origins.describe())
		}
	})
}
