package publisher

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestCancelledEndDoesNotApplyAtATakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		setFenced := func(isFenced bool) {
			f.origins.mu.Lock()
			defer f.origins.mu.Unlock()
			f.origins.isFenced = isFenced
		}
		f.pushSegment(0)
		setFenced(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		response := httptest.NewRecorder()
		if f.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/streams/final/end", nil)); response.Code == http.StatusOK {
			t.Fatal("expected the standby's end to fail, got 200")
		}
		setFenced(false)
		f.pushSegment(1)
		f.pushSegment(2)
		if grant, _ := f.origins.Claim("final"); grant.Heads["a"].Kind != segment.KindMedia {
			t.Fatalf("expected media as the newest record, got %s", f.origins.describe())
		}
	})
}
