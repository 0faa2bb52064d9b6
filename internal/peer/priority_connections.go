package peer

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
)

// The tuned TCP design for long links: the watch keeps its connection, backfill has one, and the live renditions are
// spread over several, so that a loss delays only its own. Each is warmed with padding. See journal/design/tree/long-links.md.
const (
	liveConnectionCount = 4
	warmUpPath          = "/v1/warm-up"
	warmUpSize          = 3 << 20
)

type priorityKey struct{}

// WithPriorityClass selects the connection of a request. The empty class is backfill, and any other names a live rendition.
func WithPriorityClass(ctx context.Context, class string) context.Context {
	return context.WithValue(ctx, priorityKey{}, class)
}

type priorityConnections struct {
	// connections[0] carries backfill. An entry is nil until it is warm.
	connections [1 + liveConnectionCount]atomic.Pointer[Conn]
	mu          sync.Mutex
	indexes     map[string]int
}

func (c *Conn) openPriorityConnections() {
	for index := range c.priorities.connections {
		go func() {
			opened, err := dialWithTimeouts(context.Background(), c.address, c.credential.tlsConfig, processTimeout, processTimeout)
			if err != nil {
				return
			}
			opened.main.Store(c)
			if response, err := opened.Do(context.Background(), http.MethodGet, warmUpPath, nil); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
			}
			if c.priorities.connections[index].Store(opened); c.Err() != nil {
				opened.Close()
			}
		}()
	}
}

// chooseConnection returns the connection for a request with ctx.
func (c *Conn) chooseConnection(ctx context.Context) *Conn {
	class, hasClass := ctx.Value(priorityKey{}).(string)
	if !hasClass {
		return c
	}
	c.priorities.mu.Lock()
	defer c.priorities.mu.Unlock()
	if c.priorities.indexes == nil {
		c.priorities.indexes = map[string]int{"": 0}
	}
	if _, isKnown := c.priorities.indexes[class]; !isKnown {
		c.priorities.indexes[class] = 1 + len(c.priorities.indexes)%liveConnectionCount
	}
	if chosen := c.priorities.connections[c.priorities.indexes[class]].Load(); chosen != nil && chosen.Err() == nil {
		return chosen
	}
	return c
}

func serveWarmUp(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, warmUpSize)) }
