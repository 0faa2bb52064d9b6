package players

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

const (
	// maxSteadyFreeze is the longest freeze that counts as uninterrupted playback.
	// It allows for scheduling delays of the sampler and is less than one segment.
	maxSteadyFreeze = 750 * time.Millisecond
	// steadyDuration is how long a player must play to count as playing.
	steadyDuration = 4 * time.Second
	// failureLogLineCount lines of a player's log accompany a failure.
	failureLogLineCount = 40
)

// checkPlayback returns an error if the player froze for longer than maxFreeze
// between from and to, or played less than half of the remaining time.
func (r *recording) checkPlayback(from, to time.Time, maxFreeze time.Duration) error {
	maxFreeze = max(maxFreeze, r.player.baselineFreeze)
	if r.player.isUnclocked {
		// Without a buffer, the player waits up to one poll and one segment.
		maxFreeze += 2 * time.Second
	}
	actual := r.measurePlayback(from, to)
	if actual.longestFreeze > maxFreeze || actual.played < (to.Sub(from)-actual.longestFreeze)/2 {
		return fmt.Errorf("%s played %.1f s of %.1f s and froze for %.1f s, expected a freeze of at most %v; its log ends:\n%s", r.player.name,
			actual.played.Seconds(), to.Sub(from).Seconds(), actual.longestFreeze.Seconds(), maxFreeze, r.formatLog(failureLogLineCount))
	}
	return nil
}

// waitUntilPlaying fails the test unless all viewers play uninterrupted for
// steadyDuration, at the same time and within startTimeout.
func waitUntilPlaying(t *testing.T, viewers []viewer) {
	t.Helper()
	testutil.WaitUntil(t, startTimeout, func() error {
		var failures []error
		now := time.Now()
		for _, observed := range viewers {
			failures = append(failures, observed.checkPlayback(now.Add(-steadyDuration), now, maxSteadyFreeze))
		}
		return errors.Join(failures...)
	})
}

// markEvent writes event into every viewer's log and returns the time.
func markEvent(viewers []viewer, event string) time.Time {
	for _, observed := range viewers {
		observed.logf("EVENT: %s", event)
	}
	return time.Now()
}

// requirePlayback checks the playback from the time from until now.
func requirePlayback(t *testing.T, observed viewer, from time.Time, maxFreeze time.Duration) {
	t.Helper()
	now := time.Now()
	longestFreeze := observed.measurePlayback(from, now).longestFreeze
	t.Logf("%-20s longest freeze %.1f s", observed.player.name, longestFreeze.Seconds())
	testutil.FailUnlessPaused(t, from, longestFreeze-max(maxFreeze, observed.player.baselineFreeze), observed.checkPlayback(from, now, maxFreeze))
}

// boundByFreeze is the bound of a bug after which observed plays again, without a freeze of over maxFreeze since faultTime.
func boundByFreeze(t *testing.T, observed viewer, faultTime time.Time, maxFreeze time.Duration) testutil.Bound {
	return func() error {
		waitUntilPlaying(t, []viewer{observed})
		requirePlayback(t, observed, faultTime, maxFreeze)
		return nil
	}
}

// boundByNewPlayer is the bound of a bug that can stop a player permanently: kind plays once it loads joinURL again.
func boundByNewPlayer(t *testing.T, joinURL string, kind player) testutil.Bound {
	return func() error {
		waitUntilPlaying(t, startViewers(t, joinURL, kind))
		return nil
	}
}

// requireDelivery checks that a browser received each segment published from
// just before faultTime until maxDelay ago, within maxDelay.
func requireDelivery(t *testing.T, live *broadcast, observed viewer, faultTime time.Time, maxDelay time.Duration) {
	t.Helper()
	publishTimes := live.getPublishTimes(faultTime.Add(-time.Second), time.Now().Add(-maxDelay))
	if len(publishTimes) < minimumListedSegmentCount {
		t.Fatalf("only %d segments were published after the fault", len(publishTimes))
	}
	delay := observed.measureWorstDelay(publishTimes)
	t.Logf("%-20s worst delivery delay %.1f s", observed.player.name, delay.Seconds())
	err := fmt.Errorf("%s: worst delivery delay %v, expected at most %v; its log ends:\n%s",
		observed.player.name, delay, maxDelay, observed.formatLog(failureLogLineCount))
	if delay == neverDelivered {
		t.Error(err)
	} else if delay > maxDelay {
		testutil.FailUnlessPaused(t, faultTime.Add(-time.Second), delay-maxDelay, err)
	}
}
