package audience

import (
	"testing"
	"time"
)

func TestDeferringOriginAcceptsTheChoiceOfAnEarlierRelease(t *testing.T) {
	for _, tokens := range [][]string{{"first", "second"}, {"second", "first"}} {
		edge, table := newTestTracker(), NewSubjectTable()
		table.IsDeferring, table.Limits = true, &edge.Limits
		identities := []Identity{{tokens[0], "final", "fan", startTime}, {tokens[1], "final", "fan", startTime}}
		older, newer := identities[0].ComputeKeys(), identities[1].ComputeKeys()
		for second := range 12 {
			now := startTime.Add(time.Duration(second) * time.Second)
			for index, identity := range identities {
				requestSegment(edge, identity, now.Add(time.Duration(index)*100*time.Millisecond))
			}
			if edge.Tick(now.Add(time.Second / 2)); second == 4 { // That release orders the joins of one second by their IDs.
				edge.Limits.Merge(Rules{older.streamSubject: {Version: 1, EndsBefore: max(older.getOrder(), newer.getOrder())}})
			}
			edge.Limits.Merge(table.AddReports([]Report{edge.GetReport()}, func(string) int { return 1 }, now.Add(time.Second/2)))
		}
		if olderReason, newerReason := edge.FindEndReason(older), edge.FindEndReason(newer); olderReason == newerReason {
			t.Errorf("tokens %v: expected exactly 1 ended session, got the reason %q for both", tokens, olderReason)
		}
	}
}
