package admission

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// startShapingProxy returns the URL and the limiter of a proxy whose responses share bitsPerSecond.
// Its socket buffers hide the bottleneck from the edge's own sockets.
func startShapingProxy(t *testing.T, target string, bitsPerSecond float64) (string, *rate.Limiter) {
	burstBytes := min(int(bitsPerSecond/8/50), 640<<10)
	condition := networktest.Condition{Limiter: rate.NewLimiter(rate.Limit(bitsPerSecond/8), burstBytes)}
	proxy := networktest.Proxy{Target: target, GetResponseCondition: func() networktest.Condition { return condition }}
	return "http://" + proxy.Start(t), condition.Limiter
}

// startDelayingProxy returns the URL of a proxy that adds roundTrip to every response and limits no rate.
func startDelayingProxy(t *testing.T, target string, roundTrip time.Duration) string {
	getCondition := func() networktest.Condition { return networktest.Condition{Delay: roundTrip} }
	return "http://" + networktest.Proxy{Target: target, GetResponseCondition: getCondition, QueueLength: 1024}.Start(t)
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
