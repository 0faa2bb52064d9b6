package lease

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var (
	startTime  = time.Unix(1_800_000_000, 0)
	renditions = []string{"audio", "video"}
)

// step is one segment of each rendition but absent, which arrives interval seconds after the previous one.
type step struct {
	interval, duration float64
	absent             string
}

func toDuration(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds*1000)) * time.Millisecond
}

func repeatStep(count int, repeated step) []step { return slices.Repeat([]step{repeated}, count) }

func listHealthySteps(count int) []step { return repeatStep(count, step{interval: 1, duration: 1}) }

// source plays steps into a Lease.
type source struct {
	Lease
	steps     []step
	number    uint64
	arrivedAt time.Time
}

// newSource returns a source that has been healthy until startTime+phase.
func newSource(phase time.Duration, steps []step) *source {
	created := &source{steps: append(listHealthySteps(20), steps...), arrivedAt: startTime.Add(phase - 20*time.Second)}
	created.advanceTo(startTime)
	return created
}

func (s *source) advanceTo(now time.Time) {
	for ; len(s.steps) > 0 && !s.arrivedAt.Add(toDuration(s.steps[0].interval)).After(now); s.steps = s.steps[1:] {
		s.arrivedAt, s.number = s.arrivedAt.Add(toDuration(s.steps[0].interval)), s.number+1
		for _, name := range renditions {
			added := Segment{Rendition: name, Number: s.number, TargetDuration: 5 * time.Second}
			if name != s.steps[0].absent {
				added.Duration = toDuration(s.steps[0].duration)
			}
			s.Renew(added, renditions, s.arrivedAt)
		}
	}
}

// findTakeover returns the seconds until standby may replace writer, or 0 if it may not while writer has steps.
func findTakeover(writer, standby *source) float64 {
	for now := startTime; len(writer.steps) > 0; now = now.Add(10 * time.Millisecond) {
		writer.advanceTo(now)
		if standby.advanceTo(now); writer.GetRemaining(standby.GetDeficit(now), now) == 0 {
			return now.Sub(startTime).Seconds()
		}
	}
	return 0
}

func TestTakeoverTime(t *testing.T) {
	healthy, crash, long := listHealthySteps(1000), []step{{interval: 60}}, []step{{interval: 5, duration: 5}}
	slow, withoutVideo := repeatStep(60, step{interval: 1.7, duration: 1}), repeatStep(60, step{1, 1, "video"})
	for name, test := range map[string]struct {
		writer, standby []step
		expected        float64
	}{
		"crash":                            {crash, healthy, 2},
		"one segment every 1.7 s":          {slow, healthy, 4.5},
		"one segment every 1.05 s":         {repeatStep(60, step{interval: 1.05, duration: 1}), healthy, 31.5},
		"slow after a burst":               {slices.Concat(repeatStep(7, step{duration: 1}), listHealthySteps(1), slow), healthy, 5.5},
		"one rendition stops":              {withoutVideo, healthy, 2.5},
		"crash 20 s after one 5 s segment": {slices.Concat(long, listHealthySteps(20), crash), slices.Concat(long, healthy), 27},
		"one lost upload every 12 s":       {slices.Repeat(append(listHealthySteps(11), step{1, 1, "video"}), 5), healthy, 0},
		"two lost uploads within 3 s":      {slices.Repeat(append(listHealthySteps(2), step{1, 1, "video"}), 5), healthy, 6.5},
		"a clock that is 0.5% slow":        {repeatStep(900, step{interval: 1.005, duration: 1}), healthy, 341.7},
		"a clock that is 0.02% slow":       {slices.Repeat(append(listHealthySteps(4), step{interval: 1.001, duration: 1}), 180), healthy, 0},
		"both are slow":                    {slow, slow, 0},
		"both lack a rendition":            {withoutVideo, withoutVideo, 0},
		"both pause for 8 s":               {append([]step{{8, 1, ""}}, healthy[:30]...), append([]step{{8, 1, ""}}, healthy...), 0},
		"crash beside a partial standby":   {crash, withoutVideo, 2},
	} {
		for _, phase := range []time.Duration{-700 * time.Millisecond, 0, 200 * time.Millisecond, 700 * time.Millisecond} {
			if actual := findTakeover(newSource(0, test.writer), newSource(phase, test.standby)); actual != test.expected {
				t.Errorf("%s, standby's phase %v: takeover after %v s, expected %v (0 is never)", name, phase, actual, test.expected)
			}
		}
	}
}

func TestRealTimeSourceKeepsItsLease(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tested Lease
		nominal, endTime := time.Duration(rapid.IntRange(200, 10_000).Draw(t, "nominal ms"))*time.Millisecond, startTime
		for number := uint64(1); number < 100; number++ {
			duration := nominal * time.Duration(rapid.IntRange(80, 120).Draw(t, "percent")) / 100
			endTime = endTime.Add(duration)
			now := endTime.Add(nominal * time.Duration(rapid.IntRange(0, 30).Draw(t, "jitter percent")) / 100)
			if number > 1 && (tested.GetRemaining(Deficit{}, now) == 0 || tested.GetCondition(now).IsBehind()) {
				t.Fatalf("the lease expired before segment %d", number)
			}
			if rapid.Bool().Draw(t, "is announced first") {
				tested.ObserveNumber("video", number, now)
			}
			tested.Renew(Segment{"video", number, duration, false, false, nominal}, nil, now)
		}
	})
}

func TestConditionNamesRenditionsUntilTheyRecover(t *testing.T) {
	for _, test := range []struct {
		defect   step
		expected Condition
	}{
		{step{1.2, 1, ""}, Condition{Slow: renditions}},
		{step{1.7, 1, ""}, Condition{Slow: renditions}},
		{step{1, 1, "video"}, Condition{Stopped: []string{"video"}}},
	} {
		tested := newSource(0, append(repeatStep(40, test.defect), listHealthySteps(historyLength)...))
		now := startTime.Add(20 * time.Second)
		for ; len(tested.steps) > 0; now = now.Add(100 * time.Millisecond) {
			if tested.advanceTo(now); len(tested.steps) > historyLength && !reflect.DeepEqual(tested.GetCondition(now), test.expected) {
				t.Fatalf("%+v at %v: expected %+v, got %+v", test.defect, now.Sub(startTime), test.expected, tested.GetCondition(now))
			}
		}
		if actual := tested.GetCondition(now); actual.IsBehind() {
			t.Errorf("%+v: still %+v after %d healthy segments", test.defect, actual, historyLength)
		}
	}
}

func TestSourceThatUploadsInBatchesReplacesNoLateOne(t *testing.T) {
	batch := append([]step{{interval: 5, duration: 1}}, repeatStep(4, step{duration: 1})...)
	tested := newSource(0, slices.Repeat(batch, 10))
	for now := startTime.Add(10 * time.Second); len(tested.steps) > 0; now = now.Add(100 * time.Millisecond) {
		if tested.advanceTo(now); !tested.GetDeficit(now).IsBehind || tested.IsSteady(now) {
			t.Fatalf("not behind at %v, so two such sources would replace each other at every batch", now.Sub(startTime))
		}
	}
}
