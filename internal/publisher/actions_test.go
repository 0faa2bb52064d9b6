package publisher

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/segment"
)

func (o *memoryOrigins) WatchOrigins(stream string) spool.OriginState {
	grant, _ := o.Claim(stream)
	state := spool.OriginState{IsReachable: true, NewestMSNs: map[string]uint64{}, IsOwnEpoch: true}
	for name, head := range grant.Heads {
		state.NewestMSNs[name], state.NewestEpoch = head.MSN, head.Epoch
	}
	return state
}

func (o *memoryOrigins) IgnorePause(string) {}

func TestStreamIsEndedWithoutASpool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replaced, f := newFixture(t, Options{}, nil), newFixture(t, Options{}, nil)
		replaced.pushSegment(0)
		replaced.stop()
		f.origins.published = replaced.origins.published
		response := f.send(http.MethodPost, "/v1/streams/final/end", "")
		if grant, _ := f.origins.Claim("final"); response.Code != http.StatusOK || grant.Heads["a"].Kind != segment.KindEnd {
			t.Fatalf("expected 200 and an end record, got %d %q and %s", response.Code, response.Body, f.origins.describe())
		}
	})
}
