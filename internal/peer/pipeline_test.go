package peer

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

func TestPipelinedRequestsLeaveAtOnceAndAreHandledInOrder(t *testing.T) {
	const requestCount = 20
	f := newRotationFixture(t)
	var mu sync.Mutex
	var handled, applied, expected []int
	var group, bodies sync.WaitGroup
	f.server.Handle("PUT /ordered/{index}", NodeRoles, func(_ http.ResponseWriter, r *http.Request) {
		bodies.Wait() // Requests that waited for an answer would never all leave.
		index, _ := strconv.Atoi(r.PathValue("index"))
		mu.Lock()
		defer mu.Unlock()
		handled = append(handled, index)
	})
	ctx, cancel := context.WithTimeout(t.Context(), rotationTimeout)
	defer cancel()
	var pipeline Pipeline[string]
	bodies.Add(requestCount)
	for index := range requestCount {
		expected = append(expected, index)
		ctx, finish := pipeline.Enqueue(ctx, "720p")
		group.Go(func() {
			time.Sleep(time.Duration(requestCount-index) * time.Millisecond) // The goroutines start in reverse.
			_, err := f.conn.Do(ctx, http.MethodPut, "/ordered/"+strconv.Itoa(index), emptyBody{sync.OnceFunc(bodies.Done)})
			if err != nil {
				t.Error(err)
			}
			finish(func() { applied = append(applied, index) })
		})
	}
	group.Wait()
	mu.Lock()
	defer mu.Unlock()
	if !slices.Equal(handled, expected) || !slices.Equal(applied, expected) || len(pipeline.lastTurns) > 0 {
		t.Errorf("expected both in order and an empty pipeline, got the requests %v and the results %v", handled, applied)
	}
}

type emptyBody struct{ onRead func() }

func (b emptyBody) Read([]byte) (int, error) {
	b.onRead()
	return 0, io.EOF
}

func TestFailedRequestCancelsOnlyThoseBehindIt(t *testing.T) {
	var pipeline Pipeline[string]
	_, finishFirst := pipeline.Enqueue(t.Context(), "720p")
	second, finishSecond := pipeline.Enqueue(t.Context(), "720p")
	other, _ := pipeline.Enqueue(t.Context(), "360p")
	if finishFirst(func() {}); second.Err() == nil || other.Err() != nil {
		t.Errorf("expected only the same key's request to be cancelled, got %v and %v", second.Err(), other.Err())
	}
	var retry context.Context
	if finishSecond(func() { retry, _ = pipeline.Enqueue(t.Context(), "720p") }); retry.Err() != nil || pipeline.laneCount != 2 {
		t.Errorf("expected the retry to run in a reused lane, got %v and %d lanes", retry.Err(), pipeline.laneCount)
	}
}
