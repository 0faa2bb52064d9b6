package audience

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// simulateTwoJoins joins two edges joinInterval apart under a limit of 1. The first edge's clock is ahead by clockOffset,
// and each edge's reports reach one of the two origins 80 ms late. It returns the origins' rules, and whether one ends the older session.
func simulateTwoJoins(clockOffset, joinInterval time.Duration) (rules Rules, isOlderEnded bool) {
	edges, origins, rules := []*Tracker{newTestTracker(), newTestTracker()}, []*SubjectTable{NewSubjectTable(), NewSubjectTable()}, Rules{}
	tokens, joinTimes := []string{"older", "newer"}, []time.Time{startTime, startTime.Add(joinInterval)}
	clockOffsets := []time.Duration{clockOffset, 0}
	origins[1].IsDeferring = true
	for second := range 12 {
		elapsed := time.Duration(second) * time.Second
		for _, origin := range origins {
			origin.Limits.Merge(rules) // The rules of the previous second have reached both origins.
		}
		for edgeIndex, edge := range edges {
			issuedAt := joinTimes[edgeIndex].Add(clockOffsets[edgeIndex])
			requestSegment(edge, Identity{tokens[edgeIndex], "final", "fan", issuedAt}, issuedAt.Add(elapsed))
			edge.Tick(issuedAt.Add(elapsed))
			for originIndex, origin := range origins {
				receivedAt := joinTimes[edgeIndex].Add(elapsed + time.Duration(originIndex^edgeIndex)*80*time.Millisecond)
				maps.Copy(rules, origin.AddReports([]Report{edge.GetReport()}, func(string) int { return 1 }, receivedAt))
			}
		}
	}
	_, isOlderEnded = rules[edges[0].Find("older").Keys.id]
	return rules, isOlderEnded
}

func checkOlderSessionEnds(clockOffset, joinInterval time.Duration) error {
	if rules, isEnded := simulateTwoJoins(clockOffset, joinInterval); !isEnded || len(rules) != 1 {
		return fmt.Errorf("joinInterval %v: expected 1 rule, for the older session, got %d with isEnded %t", joinInterval, len(rules), isEnded)
	}
	return nil
}

func TestSessionLimitEndsTheOlderSessionDespiteAClockOffset(t *testing.T) {
	for _, joinInterval := range []time.Duration{500 * time.Millisecond, time.Second} {
		testutil.Must(t, checkOlderSessionEnds(0, joinInterval))
		testutil.Must(t, checkOlderSessionEnds(2*time.Second, joinInterval))
	}
}

func TestSessionLimitEndsOneOfTwoSimultaneousSessionsDespiteAClockOffset(t *testing.T) {
	testutil.Must(t, checkOlderSessionEnds(0, 10*time.Millisecond))
	for _, clockOffset := range []time.Duration{-2 * time.Second, 200 * time.Millisecond, maxClockError, 2 * time.Second} {
		for joinInterval := 10 * time.Millisecond; joinInterval < maxClockError; joinInterval += 30 * time.Millisecond {
			// A clockOffset under maxClockError is not detected, and reverses the order of joins that are closer than it.
			mayEndNewer := joinInterval < clockOffset && clockOffset < maxClockError
			if rules, isOlderEnded := simulateTwoJoins(clockOffset, joinInterval); len(rules) != 1 || !isOlderEnded && !mayEndNewer {
				t.Errorf("clockOffset %v, joinInterval %v: expected 1 rule, got %d with isOlderEnded %t", clockOffset, joinInterval, len(rules), isOlderEnded)
			}
		}
	}
}

func TestDeferringOriginAloneEndsASessionLater(t *testing.T) {
	edge, ruleTimes := newTestTracker(), map[bool]time.Duration{}
	origins := map[bool]*SubjectTable{false: NewSubjectTable(), true: NewSubjectTable()}
	origins[true].IsDeferring = true
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += time.Second {
		requestSegment(edge, Identity{"older", "final", "fan", startTime}, startTime.Add(elapsed))
		requestSegment(edge, Identity{"newer", "final", "fan", startTime}, startTime.Add(elapsed))
		edge.Tick(startTime.Add(elapsed))
		for isDeferring, origin := range origins {
			rules := origin.AddReports([]Report{edge.GetReport()}, func(string) int { return 1 }, startTime.Add(elapsed))
			if origin.Limits.Merge(rules); len(rules) > 0 {
				ruleTimes[isDeferring] = elapsed
			}
		}
	}
	if ruleTimes[false] == 0 || ruleTimes[true] != ruleTimes[false]+deferralDuration {
		t.Errorf("expected the deferring origin's rule %v after the other's, got %v", deferralDuration, ruleTimes)
	}
}
