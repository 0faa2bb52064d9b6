package report

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestExcludeOutagesKeepsExactlyTheTimeThatIsNotExempt(t *testing.T) {
	intervals := rapid.Custom(func(t *rapid.T) Interval {
		start := rapid.Int64Range(0, 20).Draw(t, "start")
		return Interval{time.Unix(start, 0), time.Unix(start+rapid.Int64Range(0, 12).Draw(t, "length"), 0)}
	})
	rapid.Check(t, func(t *rapid.T) {
		stall, outages := intervals.Draw(t, "stall"), rapid.SliceOfN(intervals, 0, 4).Draw(t, "outages")
		parts := Session{Stalls: []Interval{stall}}.ListStallsOutside(outages...)
		for second := range int64(40) {
			instant := time.Unix(second, 1)
			containsInstant := func(i Interval) bool { return i.Start.Before(instant) && i.End.After(instant) }
			isExempt := slices.ContainsFunc(outages, func(i Interval) bool { return containsInstant(Interval{i.Start, i.End.Add(2 * time.Second)}) })
			if expected := containsInstant(stall) && !isExempt; slices.ContainsFunc(parts, containsInstant) != expected {
				t.Fatalf("second %d in %v: expected %v", second, parts, expected)
			}
		}
	})
}
