// Package logqueue keeps a slow log destination from blocking the program. Standard error is usually a file or a pipe to
// journald, whose writes block while the disk does, and callers log under locks that every stream needs.
package logqueue

import (
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedBytes bounds the lines that wait for the destination. Further ones are dropped.
	maxQueuedBytes = 8 << 20
	// writeTimeout is how long a line waits for an idle destination, so that a healthy one has it before a crash.
	writeTimeout = 5 * time.Millisecond
)

// Writer is safe for concurrent use.
type Writer struct {
	destination io.Writer
	onDropped   func(lineCount int)

	mu           sync.Mutex
	queued       []byte
	droppedCount int
	// drained closes when the running drainQueue has written everything. It is nil if none runs.
	drained chan struct{}
}

// NewWriter returns a Writer that calls onDropped, which may write, once destination has recovered from an overflow.
func NewWriter(destination io.Writer, onDropped func(lineCount int)) *Writer {
	return &Writer{destination: destination, onDropped: onDropped}
}

// Write queues line. It never fails, and blocks for at most writeTimeout, and only if nothing else is queued.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if len(w.queued) > 0 && len(w.queued)+len(line) > maxQueuedBytes {
		w.droppedCount++
	} else {
		w.queued = append(w.queued, line...)
	}
	wasIdle := w.drained == nil
	if wasIdle {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	w.mu.Unlock()
	if wasIdle {
		w.Flush(writeTimeout)
	}
	return len(line), nil
}

// Flush waits until the queue is empty, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

func (w *Writer) drainQueue() {
	for {
		w.mu.Lock()
		lines, droppedCount := w.queued, w.droppedCount
		w.queued, w.droppedCount = nil, 0
		if len(lines) == 0 {
			close(w.drained)
			w.drained = nil
			w.mu.Unlock()
			return
		}
		w.mu.Unlock()
		if droppedCount > 0 {
			w.onDropped(droppedCount)
		}
		_, _ = w.destination.Write(lines) // There is nowhere to report a failure.
	}
}
