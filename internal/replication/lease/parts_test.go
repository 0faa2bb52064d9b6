package lease

import (
	"testing"
	"time"
)

// supplyParts returns the lease of a source that sends 200 ms parts in batches of batchLength, from start until end.
func supplyParts(start, end time.Time, batchLength int) *Lease {
	const target = 200 * time.Millisecond
	supplied := new(Lease)
	for index, now := batchLength, start; !now.After(end); index, now = index+batchLength, now.Add(time.Duration(batchLength)*target) {
		if supplied.ObservePart(target, now); index%5 == 0 {
			supplied.Renew(Segment{Rendition: "a", Number: uint64(index / 5), Duration: time.Second}, nil, now)
		}
	}
	return supplied
}

func TestLeaseOfPartsExpiresOnePartAfterTheLongestInterval(t *testing.T) {
	const ms = time.Millisecond
	stoppedAt := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		writerAge                              time.Duration
		writerBatchLength, claimantBatchLength int
		// claimantStopsAfter is relative to the writer's last part.
		claimantStopsAfter, expected time.Duration
	}{
		"both are punctual":                  {9800 * ms, 1, 1, time.Minute, 400 * ms},
		"the writer sends batches":           {10 * time.Second, 5, 1, time.Minute, 1200 * ms},
		"the claimant sends batches":         {9800 * ms, 1, 5, time.Minute, 1200 * ms},
		"the writer's interval is not known": {1800 * ms, 1, 1, time.Minute, 2 * time.Second},
		"both stop, and no part decides":     {9800 * ms, 1, 1, 0, 5 * time.Second},
	} {
		writer, actual := supplyParts(stoppedAt.Add(-test.writerAge), stoppedAt, test.writerBatchLength), time.Duration(0)
		for ; actual < 5*time.Second; actual += 10 * ms {
			now := stoppedAt.Add(actual)
			claimant := supplyParts(stoppedAt.Add(-9650*ms), stoppedAt.Add(min(actual, test.claimantStopsAfter+150*ms)), test.claimantBatchLength)
			if writer.GetRemaining(claimant.GetDeficit(now), now) == 0 {
				break
			}
		}
		if actual != test.expected {
			t.Errorf("%s: the lease expired after %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestOwnersPauseIsNotTheSourcesSilence(t *testing.T) {
	stoppedAt := time.Unix(1_800_000_000, 0)
	writer, now := supplyParts(stoppedAt.Add(-9800*time.Millisecond), stoppedAt, 1), stoppedAt.Add(800*time.Millisecond)
	wasOverdue := writer.IsPartOverdue(now)
	if writer.DiscountPause(700*time.Millisecond, now); !wasOverdue || writer.IsPartOverdue(now) {
		t.Errorf("expected a part that is overdue only before the pause is discounted, got %t and %t", wasOverdue, writer.IsPartOverdue(now))
	}
}

func TestPauseOfBothSourcesDoesNotEndTheLeaseOfParts(t *testing.T) {
	const ms, target, pauseStart = time.Millisecond, 200 * time.Millisecond, 10 * time.Second
	type source struct {
		Lease
		// Every second part is late by jitter. The source resumes resumeDelay after the pause.
		phase, jitter, resumeDelay time.Duration
		partCount                  int
	}
	startTime, failureCount := time.Unix(1_800_000_000, 0), 0
	for _, pauseDuration := range []time.Duration{350 * ms, 500 * ms, 900 * ms} {
		for phase := time.Duration(0); phase < 2*target; phase += 10 * ms {
			for claimantPhase := time.Duration(0); claimantPhase < target; claimantPhase += 10 * ms {
				writer, claimant := &source{phase: phase, jitter: 40 * ms, resumeDelay: 100 * ms}, &source{phase: claimantPhase}
				for elapsed := time.Duration(0); elapsed < pauseStart+2*time.Second; elapsed += 10 * ms {
					now := startTime.Add(elapsed)
					for _, s := range []*source{writer, claimant} {
						isPaused := elapsed >= pauseStart && elapsed < pauseStart+pauseDuration+s.resumeDelay
						for ; !isPaused && s.phase+time.Duration(s.partCount)*target+time.Duration(s.partCount%2)*s.jitter <= elapsed; s.partCount++ {
							if s.ObservePart(target, now); s.partCount%5 == 2 {
								s.Renew(Segment{Rendition: "a", Number: uint64(s.partCount / 5), Duration: time.Second}, nil, now)
							}
						}
					}
					if elapsed >= pauseStart && writer.GetRemaining(claimant.GetDeficit(now), now) == 0 {
						failureCount++
						break
					}
				}
			}
		}
	}
	if failureCount > 0 {
		t.Errorf("the lease expired in %d of 2400 combinations of pause and phases, expected none", failureCount)
	}
}

func TestClaimantsPhaseDoesNotDelayTheExpiryOfTheLeaseOfParts(t *testing.T) {
	stoppedAt := time.Unix(1_800_000_000, 0)
	writer, now := supplyParts(stoppedAt.Add(-9800*time.Millisecond), stoppedAt, 1), stoppedAt.Add(400*time.Millisecond)
	for phase := time.Duration(0); phase < 200*time.Millisecond; phase += time.Millisecond {
		claimant := supplyParts(stoppedAt.Add(phase-10*time.Second), now, 1)
		if remaining := writer.GetRemaining(claimant.GetDeficit(now), now); remaining > 0 {
			t.Errorf("phase %v: expected an expiry 400 ms after the last part, got %v more", phase, remaining)
		}
	}
}

func TestClaimThatTheNetworkHeldDoesNotEndTheLeaseOfParts(t *testing.T) {
	const ms = time.Millisecond
	stoppedAt := time.Unix(1_800_000_000, 0)
	writer, sentAt := supplyParts(stoppedAt.Add(-9800*ms), stoppedAt, 1), stoppedAt.Add(400*ms)
	deficit := supplyParts(stoppedAt.Add(-9650*ms), sentAt, 1).GetDeficit(sentAt)
	for delay, expectsExpiry := range map[time.Duration]bool{0: true, 20 * ms: true, 200 * ms: false, 900 * ms: false} {
		if remaining := writer.GetRemaining(deficit.AddDelay(delay), sentAt.Add(delay)); (remaining == 0) != expectsExpiry {
			t.Errorf("delay %v: the lease lasts %v more, expected an expiry: %t", delay, remaining, expectsExpiry)
		}
	}
}
