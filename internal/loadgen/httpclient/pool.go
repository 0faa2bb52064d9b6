package httpclient

import "context"

// Pool holds a connection to each of the two servers that were used last, since a redirected
// viewer alternates between two. It is not safe for concurrent use.
type Pool struct{ latest, previous *Client }

// NewPool returns a Pool whose requests fail once ctx is cancelled.
func NewPool(ctx context.Context, options Options) *Pool {
	return &Pool{New(ctx, options), New(ctx, options)}
}

// Get is Client.Get on the connection to server.
func (p *Pool) Get(server Server, target string, timeouts Timeouts, sink Sink) (Response, error) {
	if p.latest.server != server {
		p.latest, p.previous = p.previous, p.latest
	}
	return p.latest.Get(server, target, timeouts, sink)
}

// Close closes the connections. The next Get opens a new one.
func (p *Pool) Close() {
	p.latest.Close()
	p.previous.Close()
}
