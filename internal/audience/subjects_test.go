package audience

import (
	"fmt"
	"testing"
	"time"
)

// playback is a time in which one session requests a segment every second. Its times are in tenths of a second.
type playback struct{ session, edge, firstStep, lastStep int }

// simulateSessionLimit returns "x" for each session that a limit of 1 has ended, and "." for each other. The clock of
// edge 0 is ahead by skew.
func simulateSessionLimit(playbacks []playback, skew time.Duration) (outcome string) {
	table, edges, identities := NewSubjectTable(), []*Tracker{newTestTracker(), newTestTracker()}, map[int]Identity{}
	for step := range 1500 {
		now := startTime.Add(time.Duration(step) * 100 * time.Millisecond)
		clocks := []time.Time{now.Add(skew), now}
		for _, played := range playbacks {
			if step >= played.firstStep && step <= played.lastStep && (step-played.firstStep)%10 == 0 {
				if _, hasJoined := identities[played.session]; !hasJoined {
					identities[played.session] = Identity{fmt.Sprint(played.session), "final", "fan", clocks[played.edge]}
				}
				requestSegment(edges[played.edge], identities[played.session], clocks[played.edge])
			}
		}
		for index := 0; index < len(edges) && step%5 == 0; index++ {
			edges[index].Tick(clocks[index])
			rules := table.AddReports([]Report{edges[index].GetReport()}, func(string) int { return 1 }, now)
			edges[0].Limits.Merge(rules)
			edges[1].Limits.Merge(rules)
		}
	}
	for session := range len(identities) {
		outcome += map[EndReason]string{"": ".", EndSessionLimit: "x"}[edges[0].FindEndReason(identities[session].ComputeKeys())]
	}
	return outcome
}

func TestLimitComparesTheTimesInWhichSessionsReallyPlayed(t *testing.T) {
	for name, test := range map[string]struct {
		playbacks []playback
		expected  string
	}{
		"a device resumes after another has stopped": {[]playback{{0, 0, 0, 50}, {1, 0, 110, 170}, {0, 0, 230, 400}}, ".."},
		"a device resumes beside a newer one":        {[]playback{{0, 0, 0, 50}, {1, 0, 1300, 1500}, {0, 0, 1400, 1500}}, "x."},
		"a reload on another edge":                   {[]playback{{0, 0, 0, 80}, {1, 1, 90, 400}}, ".."},
		"an overlap on two edges":                    {[]playback{{0, 0, 0, 400}, {1, 1, 50, 400}}, "x."},
		"a reload after an overlap":                  {[]playback{{0, 0, 0, 60}, {1, 0, 10, 60}, {2, 1, 70, 400}}, "x.."},
		"two joins in one second":                    {[]playback{{0, 0, 1, 400}, {1, 0, 7, 400}}, "x."},
		"two joins in one second, reversed":          {[]playback{{0, 0, 7, 400}, {1, 0, 1, 400}}, ".x"},
		"a move between edges":                       {[]playback{{0, 0, 0, 100}, {0, 1, 50, 400}}, "."},
	} {
		for _, skew := range []time.Duration{0, 15 * time.Second, -15 * time.Second} {
			if actual := simulateSessionLimit(test.playbacks, skew); actual != test.expected {
				t.Errorf("%s, with a skew of %s: expected the ended sessions %s, got %s", name, skew, test.expected, actual)
			}
		}
	}
}

func TestSlowReportsDoNotTurnAReloadIntoAnOverlap(t *testing.T) {
	const delaySeconds = 5
	table, slowEdge, fastEdge := NewSubjectTable(), newTestTracker(), newTestTracker()
	arrivals := map[int][]Report{}
	for second := range 30 {
		now := startTime.Add(time.Duration(second) * time.Second)
		if second <= 10 {
			requestSegment(slowEdge, Identity{"before", "final", "fan", startTime}, now)
		} else {
			requestSegment(fastEdge, Identity{"after", "final", "fan", startTime.Add(11 * time.Second)}, now)
		}
		slowEdge.Tick(now)
		fastEdge.Tick(now)
		slowEdge.GetReport().AddAge(delaySeconds * time.Second)
		arrivals[second+delaySeconds] = []Report{slowEdge.GetReport()}
		if rules := table.AddReports(append(arrivals[second], fastEdge.GetReport()), func(string) int { return 1 }, now); len(rules) > 0 {
			t.Fatalf("second %d: expected no rule, got %v", second, rules)
		}
	}
}
