package networktest

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/testutil"
)

const (
	readBufferBytes = 64 << 10
	// blockedPollInterval is how often a blocked direction reads its Condition again.
	blockedPollInterval = 10 * time.Millisecond
	// writesPerSecond divides Condition.BytesPerSecond, and writesPerBurst the burst of Condition.Limiter, into writes.
	writesPerSecond = 50
	writesPerBurst  = 20
)

// Condition impairs one direction of a Proxy's connections. The zero value forwards at once.
type Condition struct {
	// IsBlocked withholds all bytes and the end of the connection.
	IsBlocked bool
	Delay     time.Duration
	// BytesPerSecond, unless 0, limits each connection.
	BytesPerSecond int
	// Limiter, unless nil, limits the bytes of all connections together.
	Limiter *rate.Limiter
}

// Proxy is a TCP proxy on loopback that injects faults. Unlike a network.Path, it needs no privileges.
type Proxy struct {
	Target string
	// GetRequestCondition and GetResponseCondition, unless nil, are called before each write to Target and to the client.
	GetRequestCondition, GetResponseCondition func() Condition
	// QueueLength is the number of reads that each direction buffers. A Delay needs room for the reads within it.
	QueueLength int
}

// Start returns an address that accepts connections until the test ends.
func (p Proxy) Start(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serveConnection(t.Context(), client)
		}
	}()
	return listener.Addr().String()
}

func (p Proxy) serveConnection(ctx context.Context, client net.Conn) {
	server, err := net.Dial("tcp", p.Target)
	if err != nil {
		client.Close()
		return
	}
	go p.forwardChunks(ctx, client, &impairedWriter{connection: server, getCondition: p.GetRequestCondition})
	p.forwardChunks(ctx, server, &impairedWriter{connection: client, getCondition: p.GetResponseCondition})
}

// chunk is the result of one read. Its data is empty at the end of the connection.
type chunk struct {
	data   []byte
	readAt time.Time
}

func (p Proxy) forwardChunks(ctx context.Context, source net.Conn, destination *impairedWriter) {
	defer destination.connection.Close()
	chunks := make(chan chunk, p.QueueLength)
	go func() {
		defer close(chunks)
		buffer := make([]byte, readBufferBytes)
		for {
			byteCount, err := source.Read(buffer)
			chunks <- chunk{bytes.Clone(buffer[:byteCount]), time.Now()}
			if err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		if destination.writeChunk(ctx, next) != nil {
			source.Close()
		}
	}
}

// impairedWriter applies a Condition to the writes of one connection.
type impairedWriter struct {
	connection   net.Conn
	getCondition func() Condition
	// idleAt is when a link of Condition.BytesPerSecond will have carried everything written so far.
	idleAt time.Time
}

func (w *impairedWriter) writeChunk(ctx context.Context, next chunk) error {
	for {
		condition := w.waitUntilUnblocked(ctx)
		time.Sleep(time.Until(next.readAt.Add(condition.Delay)))
		byteCount := len(next.data)
		if condition.Limiter != nil {
			byteCount = min(byteCount, condition.Limiter.Burst()/writesPerBurst)
			if err := condition.Limiter.WaitN(ctx, byteCount); err != nil {
				return err
			}
		}
		if condition.BytesPerSecond > 0 {
			byteCount = min(byteCount, condition.BytesPerSecond/writesPerSecond)
			if w.idleAt.Before(next.readAt) {
				w.idleAt = next.readAt
			}
			w.idleAt = w.idleAt.Add(time.Duration(byteCount) * time.Second / time.Duration(condition.BytesPerSecond))
			time.Sleep(time.Until(w.idleAt))
		}
		_, err := w.connection.Write(next.data[:byteCount])
		if next.data = next.data[byteCount:]; err != nil || len(next.data) == 0 {
			return err
		}
	}
}

func (w *impairedWriter) waitUntilUnblocked(ctx context.Context) Condition {
	if w.getCondition == nil {
		return Condition{}
	}
	for {
		if condition := w.getCondition(); !condition.IsBlocked || ctx.Err() != nil {
			return condition
		}
		time.Sleep(blockedPollInterval)
	}
}
