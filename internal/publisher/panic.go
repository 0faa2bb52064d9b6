package publisher

import (
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"

	"github.com/segrelay/segrelay/internal/wakeup"
)

// errStreamPanicked ends the requests and connections of a stream that has panicked. The next one loads the stream
// from its snapshot, as after a restart of the publisher.
var errStreamPanicked = &refusal{http.StatusServiceUnavailable, reasonOverload, errors.New("the stream restarts after an internal error")}

// recoverPanic confines a panic to s. The caller defers it while it holds s.mu.
func (s *stream) recoverPanic() {
	cause := recover()
	if cause == nil {
		return
	}
	s.hasPanicked.Store(true)
	wakeup.Send(s.changed)
	s.logger.Error("panic", "cause", cause, "stack", string(debug.Stack()))
	s.publisher.problems.reportProblem(s.name, fmt.Sprintf("%v: %v", errStreamPanicked, cause))
	for _, receipt := range s.timeline.ListReceipts(s.uploads.ListReceipts) {
		s.publisher.problems.reportProblem(s.name, fmt.Sprintf("%s was not published: %v", receipt.Label, errStreamPanicked))
	}
}

// removeStream removes a stream from the table, unless another with its name has replaced it.
func (p *Publisher) removeStream(removed *stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.streams[removed.name] == removed {
		delete(p.streams, removed.name)
	}
}
