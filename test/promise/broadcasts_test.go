package promise

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/broadcast"
	"github.com/segrelay/segrelay/test/promise/harness"
)

// runBroadcasts runs plans in order on a new cluster of four tiers.
func runBroadcasts(t *testing.T, seed uint64, plans []broadcast.Plan) {
	cluster, _ := startCluster(t, harness.Options{ShieldCount: 2, RegionalCount: 2, EdgeCount: 2, JoinLimit: 100, EndGracePeriod: broadcast.EndGracePeriod, Seed: seed})
	schedule := broadcast.NewSchedule(cluster)
	for index, plan := range plans {
		t.Logf("broadcast %d starts after %.1f s: %+v", index+1, cluster.Recorder.Now().Seconds(), plan)
		if err := schedule.RunBroadcast(plan); err != nil {
			t.Fatal(err)
		}
	}
	if incidents := cluster.Recorder.Snapshot().Incidents; len(incidents) > 0 {
		t.Errorf("expected no incident, got %+v", incidents)
	}
}

func TestPromisesHoldOverSuccessiveBroadcasts(t *testing.T) {
	t.Parallel()
	for index, plans := range [][]broadcast.Plan{
		{
			{Ladder: []string{"360p", "720p", "audio"}, SegmentDuration: time.Second, Event: broadcast.EventNone, EndsByCommand: true},
			{Ladder: []string{"540p", "720p"}, SegmentDuration: 500 * time.Millisecond, Event: broadcast.EventSiteKilled},
		},
		{
			{Ladder: []string{"360p"}, SegmentDuration: 2002 * time.Millisecond, Event: broadcast.EventNone},
			{Ladder: []string{"360p", "1080p", "audio"}, SegmentDuration: time.Second, Event: broadcast.EventSitePaused, EndsByCommand: true},
		},
		{
			{Ladder: []string{"360p"}, SegmentDuration: time.Second, Event: broadcast.EventNone},
			{Ladder: []string{"360p"}, SegmentDuration: time.Second, Event: broadcast.EventSiteCutOff, IdleDuration: 6 * time.Second},
		},
		{
			{Ladder: []string{"360p", "audio"}, SegmentDuration: time.Second, Event: broadcast.EventSiteCutOff, EndsByCommand: true},
			{Ladder: []string{"720p", "audio"}, SegmentDuration: time.Second, Event: broadcast.EventNone},
		},
	} {
		t.Run(fmt.Sprint("Schedule", index+1), func(t *testing.T) {
			t.Parallel()
			runBroadcasts(t, 1, plans)
		})
	}
}

func TestPromisesHoldOverRandomBroadcasts(t *testing.T) {
	if !isLongMode {
		t.Skip("set SEGRELAY_LONG=1 to run")
	}
	seed := readNumber(t, "SEGRELAY_SEED", uint64(rand.Uint32()))
	fmt.Printf("SEGRELAY_SEED=%d\n", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	var plans []broadcast.Plan
	for range readNumber(t, "SEGRELAY_BROADCASTS", 8) {
		plans = append(plans, broadcast.DrawPlan(random))
	}
	runBroadcasts(t, seed, plans)
}
