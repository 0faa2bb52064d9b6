package players

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// Shaka Player avoids a failed host for 60 s, and the three crashes are 22 s apart.
func TestDefaultPlayersSurviveCrashesOfTheirEdgesInTurn(t *testing.T) {
	testutil.RequireLongMode(t)
	for name, firstFault := range map[string]edgeFault{"after a crash": killFault, "after a drain": drainFault} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			live := startBroadcast(t, broadcastOptions{})
			viewers := startViewers(t, live.getJoinURL(), defaultPlayers...)
			waitUntilPlaying(t, viewers)
			fault := firstFault
			for _, edge := range []*localcluster.Node{live.home, live.backup, live.home} {
				faultTime := injectFault(t, fault, edge, viewers)
				for _, observed := range viewers {
					requireDelivery(t, live, observed, faultTime, promisedDelay)
					requirePlayback(t, observed, faultTime, computeMaxFreeze(promisedDelay))
				}
				cluster.Restart(t, edge.Process)
				time.Sleep(10 * time.Second) // Players learn of the recovery with their next steering requests.
				fault = killFault
			}
		})
	}
}
