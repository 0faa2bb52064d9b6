package peer

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync"

	"github.com/segrelay/segrelay/internal/cache"
)

// orderHeader is "LANE NUMBER PREVIOUS". The server handles the request NUMBER after the request PREVIOUS of the same
// lane and connection, which is 0 for none. Numbers rise within a lane. An earlier release ignores the header.
const orderHeader = "Segrelay-Order"

// maxLaneCount exceeds the concurrent requests of a connection. The requests of further lanes are not ordered.
const maxLaneCount = 1 << 16

// Pipeline lets a request start before the answer to the previous one with the same key. The node handles them in
// order, and their results are applied in order. A request that gets no answer cancels those behind it. The zero value is empty.
type Pipeline[Key comparable] struct {
	mu        sync.Mutex
	lastTurns map[Key]*turn
	turnCount uint64
	// The lanes below laneCount are in lastTurns or in freeLanes. Reusing them bounds the server's state.
	laneCount int
	freeLanes []int
}

// turn is one request of a Pipeline.
type turn struct {
	lane   int
	number uint64
	cancel context.CancelFunc
	// next is guarded by Pipeline.mu. The request's goroutine owns previous and hasResponse.
	previous, next *turn
	hasResponse    bool
	// conn is set before written closes, which is when the whole request has left. finished closes after it.
	conn              *Conn
	written, finished chan struct{}
	markWritten       func()
}

type turnKey struct{}

// Enqueue returns the context for one call of Conn.Do. The caller then calls finish, which calls applyResult in its turn.
func (p *Pipeline[Key]) Enqueue(ctx context.Context, key Key) (requestContext context.Context, finish func(applyResult func())) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turnCount++
	added := &turn{number: p.turnCount, previous: p.lastTurns[key], written: make(chan struct{}), finished: make(chan struct{})}
	added.markWritten = sync.OnceFunc(func() { close(added.written) })
	ctx, added.cancel = context.WithCancel(context.WithValue(ctx, turnKey{}, added))
	if added.previous != nil {
		added.lane, added.previous.next = added.previous.lane, added
	} else if last := len(p.freeLanes) - 1; last >= 0 {
		added.lane, p.freeLanes = p.freeLanes[last], p.freeLanes[:last]
	} else {
		added.lane, p.laneCount = p.laneCount, p.laneCount+1
	}
	if p.lastTurns == nil {
		p.lastTurns = map[Key]*turn{}
	}
	p.lastTurns[key] = added
	return ctx, func(applyResult func()) {
		if added.previous != nil {
			<-added.previous.finished
		}
		p.removeTurn(key, added) // A request that applyResult enqueues does not depend on this one.
		applyResult()
		close(added.finished)
	}
}

func (p *Pipeline[Key]) removeTurn(key Key, finished *turn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if finished.next == nil {
		delete(p.lastTurns, key)
		p.freeLanes = append(p.freeLanes, finished.lane)
	} else if !finished.hasResponse {
		finished.next.cancel()
	}
	finished.previous = nil
	finished.cancel()
	finished.markWritten()
}

// sendRequest sends request once the previous one has left, so that their bodies neither share the link nor compete for flow control.
func (t *turn) sendRequest(conn *Conn, request *http.Request) (*http.Response, error) {
	var previousNumber uint64
	if t.previous != nil {
		if <-t.previous.written; t.previous.conn == conn {
			previousNumber = t.previous.number
		}
	}
	t.conn = conn
	request.Header.Set(orderHeader, fmt.Sprint(t.lane, t.number, previousNumber))
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { t.markWritten() }}
	response, err := conn.connection.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	t.hasResponse = err == nil
	return response, err
}

// requestOrder is the server's side of the pipelines on one connection.
type requestOrder struct {
	mu    sync.Mutex
	lanes map[int]*lane
}

type lane struct {
	handledNumber uint64
	advanced      cache.Notifier
}

// serveInOrder calls handler once the request that precedes r has been handled.
func (o *requestOrder) serveInOrder(w http.ResponseWriter, r *http.Request, handler http.HandlerFunc) {
	header := r.Header.Get(orderHeader)
	if header == "" {
		handler(w, r)
		return
	}
	var laneIndex int
	var number, previousNumber uint64
	if _, err := fmt.Sscan(header, &laneIndex, &number, &previousNumber); err != nil || laneIndex < 0 || previousNumber >= number {
		http.Error(w, fmt.Sprintf("%s %.64q: expected a lane, a number and a lower number", orderHeader, header), http.StatusBadRequest)
		return
	}
	if laneIndex >= maxLaneCount {
		handler(w, r)
		return
	}
	o.mu.Lock()
	if o.lanes == nil {
		o.lanes = map[int]*lane{}
	}
	if o.lanes[laneIndex] == nil {
		o.lanes[laneIndex] = new(lane)
	}
	own := o.lanes[laneIndex]
	for own.handledNumber < previousNumber {
		advanced := own.advanced.Changed()
		o.mu.Unlock()
		select {
		case <-advanced:
		case <-r.Context().Done():
			return
		}
		o.mu.Lock()
	}
	o.mu.Unlock()
	handler(w, r)
	o.mu.Lock()
	defer o.mu.Unlock()
	own.handledNumber = max(own.handledNumber, number)
	own.advanced.Notify()
}
