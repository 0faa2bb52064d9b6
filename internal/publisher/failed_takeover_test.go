package publisher

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestOnlyASuccessfulTakeoverRestartsAnEndedStream(t *testing.T) {
	for takeoverError, expected := range map[error]segment.Kind{nil: segment.KindMedia, errors.New("no origin has answered"): segment.KindEnd} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, Options{}, nil)
			f.origins.takeoverError = takeoverError
			f.pushSegment(0)
			if response := f.send(http.MethodPost, "/v1/streams/final/end", ""); response.Code != http.StatusOK {
				t.Fatalf("end: expected 200, got %d %q", response.Code, response.Body)
			}
			time.Sleep(time.Second)
			f.pushSegment(1)
			if response := f.send(http.MethodPost, "/v1/streams/final/takeover", ""); (response.Code == http.StatusOK) != (takeoverError == nil) {
				t.Fatalf("takeoverError %v: unexpected response %d %q", takeoverError, response.Code, response.Body)
			}
			f.pushSegment(2)
			f.pushSegment(3)
			if grant, _ := f.origins.Claim("final"); grant.Heads["a"].Kind != expected {
				t.Errorf("takeoverError %v: expected the kind %s in the newest record, got %s", takeoverError, expected, f.origins.describe())
			}
		})
	}
}
