package viewer

import (
	"fmt"
	"testing"
	"time"
)

func TestRunThatEndsDuringASwitchMissesNoSegment(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				load := f.startLoad(f.startServer(f.origin.ServeHTTP), Options{Viewers: 6, JoinRate: 7, PollingFraction: 1, SwitchInterval: time.Second, Seed: seed})
				time.Sleep(4*time.Second + time.Duration(seed)*61*time.Millisecond)
				requireClean(t, load.Stop())
			})
		})
	}
}
