package admission

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/localcluster/clustertest"
)

// startShapingProxy forwards connections to target and returns its own URL and limiter. All responses share
// bitsPerSecond. The proxy's socket buffers hide the bottleneck from the edge's own sockets.
func startShapingProxy(t *testing.T, target string, bitsPerSecond float64) (string, *rate.Limiter) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	clustertest.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	chunkSize := min(int(bitsPerSecond/8/1000), 32<<10)
	limiter := rate.NewLimiter(rate.Limit(bitsPerSecond/8), 20*chunkSize)
	forward := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(server, client) // Any error ends the connection.
			server.Close()
		}()
		for chunk := make([]byte, chunkSize); ; {
			count, err := server.Read(chunk)
			if err != nil || limiter.WaitN(t.Context(), count) != nil {
				return
			}
			if _, err := client.Write(chunk[:count]); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forward(client)
		}
	}()
	return "http://" + listener.Addr().String(), limiter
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
