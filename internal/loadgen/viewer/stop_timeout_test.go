package viewer

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestStopWithinReportsWithoutTheViewersThatHaveNotEnded(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		var isHung atomic.Bool
		load := f.startLoad(f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if isHung.Load() && strings.HasSuffix(request.URL.Path, ".ts") {
				time.Sleep(5 * time.Second)
			}
			f.origin.ServeHTTP(writer, request)
		}), Options{})
		time.Sleep(3 * time.Second)
		isHung.Store(true)
		time.Sleep(time.Second)
		partial, isComplete := load.StopWithin(time.Second)
		if isComplete || partial.Joins != 10 || partial.Segments == 0 || partial.Completions != 0 {
			t.Errorf("expected an incomplete report of 10 joins and no completion, got %v and %+v", isComplete, partial.Counters)
		}
		time.Sleep(time.Minute) // Virtual time stands still while a second Stop waits for the first.
		if final, isComplete := load.StopWithin(time.Minute); !isComplete || final.Completions != 10 || partial.Completions != 0 {
			t.Errorf("expected 10 completions in the final report only, got %v, %d and %d", isComplete, final.Completions, partial.Completions)
		}
	})
}
