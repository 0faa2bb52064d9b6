package viewer

import (
	"context"
	"fmt"
	"testing"
	"time"
)

func TestInterruptedRunMissesNoSegment(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				load := f.startLoad(f.startServer(f.origin.ServeHTTP), Options{Viewers: 8, JoinRate: 7, PollingFraction: 0.5})
				time.Sleep(4*time.Second + time.Duration(index)*130*time.Millisecond)
				interrupted, interrupt := context.WithCancel(t.Context())
				interrupt()
				requireClean(t, load.StopAfterStalls(interrupted))
			})
		})
	}
}
