package harness

import (
	"io"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// maximumChunksInFlight bounds what a delayed connection buffers, as a TCP window does.
const maximumChunksInFlight = 32

// getRoundTrip returns the latency of the connections that dialer opens to target.
func (c *Cluster) getRoundTrip(dialer, target string) time.Duration {
	isFallback := slices.ContainsFunc(c.Nodes, func(node history.Node) bool { return node.Name == dialer && slices.Index(node.Parents, target) > 0 })
	if isFallback {
		return c.options.RoundTrip + c.options.FallbackRoundTrip
	}
	return c.options.RoundTrip
}

// delayReader returns the bytes and the end of source, each delay after its arrival. The caller must
// close both source and the result.
func delayReader(source io.Reader, delay time.Duration) io.ReadCloser {
	if delay == 0 {
		return io.NopCloser(source)
	}
	type chunk struct {
		content []byte
		err     error
		dueAt   time.Time
	}
	chunks := make(chan chunk, maximumChunksInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 64<<10)
		for err := error(nil); err == nil; {
			var length int
			length, err = source.Read(buffer)
			chunks <- chunk{slices.Clone(buffer[:length]), err, time.Now().Add(delay)}
		}
	}()
	reader, writer := io.Pipe()
	go func() {
		for next := range chunks {
			time.Sleep(time.Until(next.dueAt))
			writer.Write(next.content) // After reader is closed, the remaining chunks are discarded.
			if next.err != nil {
				writer.CloseWithError(next.err)
			}
		}
	}()
	return reader
}
