package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/replicationtest"
)

func TestReportedEndLastsUntilTheWriterWithdrawsItOrDelivers(t *testing.T) {
	r := newTestReplica(0, nil)
	first := replicationtest.SealSegment(epochA, 100)
	ending := []string{first.Stream}
	r.uploadSegment(first)
	for _, step := range []struct {
		name     string
		apply    func()
		expected []string
	}{
		{"the standby's encoder ends", func() { r.ObserveEndingStreams(epochB.Publisher, ending, r.now) }, nil},
		{"the writer's encoder ends", func() { r.ObserveEndingStreams(epochA.Publisher, ending, r.now) }, ending},
		{"the standby reports no end", func() { r.ObserveEndingStreams(epochB.Publisher, nil, r.now) }, ending},
		{"the writer's encoder restarts", func() { r.ObserveEndingStreams(epochA.Publisher, nil, r.now) }, nil},
		{"the writer's next process reports an end", func() { r.ObserveEndingStreams("a.2", ending, r.now) }, ending},
		{"a segment arrives without a report", func() { r.uploadSegment(replicationtest.SealSegment(epochA, 101)) }, nil},
	} {
		r.advanceTime(time.Second)
		step.apply()
		if actual := r.ListEndingStreams(); !slices.Equal(actual, step.expected) {
			t.Errorf("%s: expected the ending streams %q, got %q", step.name, step.expected, actual)
		}
	}
}
