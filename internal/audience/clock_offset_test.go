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
	for second := range 10 {
		elapsed := time.Duration(second) * time.Second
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
	if rules, _ := simulateTwoJoins(2*time.Second, 10*time.Millisecond); len(rules) == 0 {
		t.Fatal("expected at least 1 rule for 2 sessions under a limit of 1, got 0")
	}
	testutil.ExpectFailure(t, "N189", checkOlderSessionEnds(2*time.Second, 10*time.Millisecond))
}
