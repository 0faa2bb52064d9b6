package simulation

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

var (
	replaySeed = flag.Uint64("seed", 0, "replay one schedule and print its trace")
	seedCount  = flag.Uint64("seeds", 0, "number of schedules (default 300 to 2,000, or 50 times as many with SEGRELAY_LONG=1)")
)

// plantedFault is a deliberate bug in the code around the policies.
type plantedFault string

const (
	plantNothing          plantedFault = ""
	plantNoFsync          plantedFault = "an origin reports durability before its fsync"
	plantDiskNotRead      plantedFault = "an origin does not read its disk"
	plantNoRecovery       plantedFault = "an origin is ready before it asks its neighbors"
	plantNoFence          plantedFault = "an origin accepts uploads of any epoch"
	plantNoSilenceTimeout plantedFault = "an origin grants without waiting for the writer's silence"
	plantTierBelowIgnored plantedFault = "an origin ignores the tier below"
	plantMinimumsIgnored  plantedFault = "a writer ignores rising minimums"
	plantNoDiscontinuity  plantedFault = "a new writer starts no discontinuity"
	plantNoFallback       plantedFault = "a shield has no fallback"
	plantStaleHeads       plantedFault = "a grant returns old heads"
	plantReusedMSN        plantedFault = "a writer uses an MSN twice"
	plantSkippedMSN       plantedFault = "a new writer skips MSNs"
	plantRareHeartbeats   plantedFault = "an origin sends too few heartbeats"
	plantStaleIncrement   plantedFault = "a receiver expands an inventory with the wrong version"
	plantCacheReset       plantedFault = "a shield starts its playlist again after a failover"

	plantEarlyReadiness     plantedFault = "an origin is ready as soon as it serves"
	plantHeldRangeOnly      plantedFault = "an origin offers only what it has copied"
	plantLoadingPeerIgnored plantedFault = "an origin does not wait for a peer that reads its disk"

	plantSilenceOnly         plantedFault = "only silence ends a lease"
	plantFalseLateness       plantedFault = "a writer counts as late although one origin keeps up"
	plantLateClaimForced     plantedFault = "an origin replaces a late writer without consent and copies"
	plantOwnDeficitIgnored   plantedFault = "a standby that is late itself replaces a late writer"
	plantConsentAlwaysNeeded plantedFault = "an origin never replaces a late writer without its peer"
	plantReportsIgnored      plantedFault = "an origin takes its own slow link for the writer's silence"
	plantProbesIgnored       plantedFault = "a replaced writer does not notice that its link has recovered"
	plantProbesNeverFail     plantedFault = "a replaced writer takes its slow link for recovered"
	plantNoAnswerTimeout     plantedFault = "a writer counts a hung origin until its request times out"
	plantCommonMinimum       plantedFault = "a new writer continues every rendition above the highest MSN of any"
)

// TestMain trades memory for speed: a run allocates much and keeps little.
func TestMain(m *testing.M) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(512 << 20)
	m.Run()
}

func TestRandomFaultSchedules(t *testing.T) {
	if forkCount := runSchedules(t, selectScenario, 2_000); forkCount == 0 && *replaySeed == 0 {
		t.Error("expected the schedules to include forks")
	}
}

func TestSlowRecoverySchedules(t *testing.T) { runSchedules(t, selectSlowRecovery, 400) }

func TestSlowPublisherSchedules(t *testing.T) { runSchedules(t, selectSlowPublisher, 400) }

func TestFailingEncoderSchedules(t *testing.T) { runSchedules(t, selectEncoderScenario, 300) }

func TestConsecutiveWriterFaultSchedules(t *testing.T) {
	runSchedules(t, func(uint64) scenario {
		return scenario{name: "the writer recovers, and its successor loses a rendition", schedule: scheduleConsecutiveWriterFaults}
	}, 150)
}

func TestConsecutiveSlowLinkSchedules(t *testing.T) { runSchedules(t, selectConsecutiveSlowLinks, 150) }

func TestHangDuringTakeoverSchedules(t *testing.T) { runSchedules(t, selectHangDuringTakeover, 100) }

func TestRepeatedPauseSchedules(t *testing.T) { runSchedules(t, selectRepeatedPauses, 150) }

func TestDriftingRenditionSchedules(t *testing.T) { runSchedules(t, selectDrifting, 300) }

// runSchedules runs defaultCount schedules, a fifth with -short or 50 times as many in the long mode, and returns how many had a fork.
func runSchedules(t *testing.T, selectScenario func(seed uint64) scenario, defaultCount uint64) uint64 {
	if *replaySeed != 0 {
		c := newCluster(*replaySeed, plantNothing)
		c.trace = t.Logf
		if c.runScenario(selectScenario(*replaySeed)); c.violation != nil {
			t.Fatalf("%s: %s", c.violation.invariant, c.violation.detail)
		}
		return 0
	}
	lastSeed := *seedCount
	if lastSeed == 0 {
		if lastSeed = defaultCount; testutil.IsLongMode() {
			lastSeed *= 50
		} else if testing.Short() {
			lastSeed /= 5
		}
	}
	var seeds, failureCount, epochCount, forkCount, savedCount atomic.Uint64
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for seed := seeds.Add(1); seed <= lastSeed && failureCount.Load() < 20; seed = seeds.Add(1) {
				c := newCluster(seed, plantNothing)
				if c.runScenario(selectScenario(seed)); c.violation != nil {
					failureCount.Add(1)
					t.Errorf("seed %d (%s) breaks %q %s\nreplay: go test ./test/simulation -run %s -seed %d",
						seed, selectScenario(seed).name, c.violation.invariant, c.violation.detail, t.Name(), seed)
				}
				epochCount.Add(uint64(len(c.writers)))
				savedCount.Add(uint64(len(c.saved)))
				if c.hasFork {
					forkCount.Add(1)
				}
			}
		})
	}
	group.Wait()
	t.Logf("%d schedules: %d epochs, %d saved segments, %d schedules with a fork", lastSeed, epochCount.Load(), savedCount.Load(), forkCount.Load())
	if savedCount.Load() == 0 {
		t.Error("expected the schedules to include saved segments")
	}
	return forkCount.Load()
}

func TestPlantedFaultsAreDetected(t *testing.T) {
	requireDetection(t, selectSlowRecovery, map[plantedFault]invariant{
		plantEarlyReadiness:     invariantCatchUp,
		plantHeldRangeOnly:      invariantNoDenial,
		plantLoadingPeerIgnored: invariantCatchUp,
	})
	requireDetection(t, selectSlowPublisher, map[plantedFault]invariant{
		plantSilenceOnly:       invariantFreshness,
		plantFalseLateness:     invariantNoTakeover,
		plantLateClaimForced:   invariantNoFork,
		plantOwnDeficitIgnored: invariantNoFlapping,
		plantProbesNeverFail:   invariantNoFlapping,
	})
	requireDetection(t, selectConsecutiveSlowLinks, map[plantedFault]invariant{plantProbesIgnored: invariantFreshness})
	requireDetection(t, selectEncoderScenario, map[plantedFault]invariant{
		plantSilenceOnly:         invariantTakeover,
		plantOwnDeficitIgnored:   invariantNoFlapping,
		plantConsentAlwaysNeeded: invariantTakeover,
		plantReportsIgnored:      invariantNoFork,
	})
	// The origin then skips MSNs, which it need not, instead of delaying the takeover.
	requireDetection(t, withLostShield(selectHangDuringTakeover, false), map[plantedFault]invariant{plantNoAnswerTimeout: invariantNoFork})
	requireDetection(t, selectDrifting, map[plantedFault]invariant{plantCommonMinimum: invariantNoFork})
	requireDetection(t, selectScenario, map[plantedFault]invariant{
		plantNoFsync:          invariantSavedIsTrue,
		plantDiskNotRead:      invariantSavedSurvives,
		plantNoRecovery:       invariantCatchUp,
		plantNoFence:          invariantFence,
		plantNoSilenceTimeout: invariantNoTakeover,
		plantTierBelowIgnored: invariantNoTakeover,
		plantMinimumsIgnored:  invariantConvergence,
		plantNoDiscontinuity:  invariantDiscontinuity,
		plantNoFallback:       invariantFreshness,
		plantStaleHeads:       invariantSavedIsFinal,
		plantReusedMSN:        invariantWriteOnce,
		plantSkippedMSN:       invariantNoFork,
		plantRareHeartbeats:   invariantNoFailover,
		plantStaleIncrement:   invariantIncrement,
		plantCacheReset:       invariantAppendOnly,
	})
}

func requireDetection(t *testing.T, selectScenario func(seed uint64) scenario, expectations map[plantedFault]invariant) {
	const lastSeed = 500
	for planted, expected := range expectations {
		t.Run(string(planted), func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= lastSeed; seed++ {
				c := newCluster(seed, planted)
				c.onlyInvariant = expected
				if c.runScenario(selectScenario(seed)); c.violation != nil {
					t.Logf("seed %d: %s", seed, c.violation.detail)
					return
				}
			}
			t.Errorf("none of %d schedules broke %q", lastSeed, expected)
		})
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	for seed := uint64(1); seed <= 20; seed++ {
		var traces [2]strings.Builder
		for index := range traces {
			c := newCluster(seed, plantNothing)
			c.trace = func(format string, arguments ...any) { fmt.Fprintf(&traces[index], format, arguments...) }
			c.runScenario(selectScenario(seed))
		}
		if traces[0].String() != traces[1].String() {
			t.Errorf("two runs of seed %d have different traces", seed)
		}
	}
}
