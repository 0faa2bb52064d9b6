package admission

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

// startProxy forwards connections to target and returns its own URL. copyResponses runs until either side fails.
func startProxy(t *testing.T, target string, copyResponses func(client, server net.Conn)) string {
	return "http://" + testutil.StartProxy(t, target, func(client, server net.Conn) {
		defer client.Close()
		go func() {
			_, _ = io.Copy(server, client) // Any error ends the connection.
			server.Close()
		}()
		copyResponses(client, server)
	})
}

// startShapingProxy returns the URL and the limiter of a proxy whose responses share bitsPerSecond.
// Its socket buffers hide the bottleneck from the edge's own sockets.
func startShapingProxy(t *testing.T, target string, bitsPerSecond float64) (string, *rate.Limiter) {
	chunkSize := min(int(bitsPerSecond/8/1000), 32<<10)
	limiter := rate.NewLimiter(rate.Limit(bitsPerSecond/8), 20*chunkSize)
	return startProxy(t, target, func(client, server net.Conn) {
		for chunk := make([]byte, chunkSize); ; {
			count, err := server.Read(chunk)
			if err != nil || limiter.WaitN(t.Context(), count) != nil {
				return
			}
			if _, err := client.Write(chunk[:count]); err != nil {
				return
			}
		}
	}), limiter
}

// startDelayingProxy returns the URL of a proxy that adds roundTrip to every response and limits no rate.
func startDelayingProxy(t *testing.T, target string, roundTrip time.Duration) string {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	return startProxy(t, target, func(client, server net.Conn) {
		chunks := make(chan chunk, 1024)
		go func() {
			defer close(chunks)
			for buffer := make([]byte, 64<<10); ; {
				count, err := server.Read(buffer)
				if err != nil {
					return
				}
				chunks <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(roundTrip)}
			}
		}()
		for delayed := range chunks {
			time.Sleep(time.Until(delayed.dueAt))
			_, _ = client.Write(delayed.data) // A client that has left also closes server.
		}
	})
}

// throttleProcess lets node run for only runTime of every period until the test ends, as a CPU quota does.
func throttleProcess(t *testing.T, node *localcluster.Node, runTime, period time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	t.Cleanup(func() { cancel(); group.Wait() })
	group.Go(func() {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for ctx.Err() == nil {
			time.Sleep(runTime)
			_ = node.Signal(syscall.SIGSTOP) // A node that has exited fails the test through its viewers.
			<-ticker.C
			_ = node.Signal(syscall.SIGCONT)
		}
	})
}
