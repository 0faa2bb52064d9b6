package status

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/origin"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestFailingSourcesAreNamed(t *testing.T) {
	newSource := func(publisher string, condition lease.Condition) origin.Source {
		return origin.Source{Publisher: publisher, Host: "venue", IsReporting: true, IsSupplying: true, Condition: condition}
	}
	slow, partial := lease.Condition{Slow: []string{"360p", "720p"}}, lease.Condition{Stopped: []string{"720p"}}
	writer, standby, dead := newSource("a", lease.Condition{}), newSource("b", lease.Condition{}), origin.Source{Publisher: "b"}
	for _, test := range []struct {
		first, second []origin.Source
		deliveries    lease.Condition
		expected      string
	}{
		{first: []origin.Source{writer}},
		{first: []origin.Source{{Publisher: "a", IsReporting: true, IsSupplying: true, TrackProblems: []string{"no audio"}}}, expected: "critical publisher a: no audio"},
		{first: []origin.Source{{Publisher: "a", IsReporting: true, TrackProblems: []string{"no video"}}}, expected: "critical publisher a: no video"},
		{first: []origin.Source{writer, dead}, second: []origin.Source{writer, standby}},
		{first: []origin.Source{writer, standby}, second: []origin.Source{writer, dead}},
		{first: []origin.Source{writer, dead, newSource("c", lease.Condition{})}},
		{first: []origin.Source{writer}, second: []origin.Source{writer, dead}, expected: "critical no standby: publisher b is not reporting"},
		{first: []origin.Source{writer, {Publisher: "b", IsReporting: true}}, expected: "critical no standby: the encoder at publisher b has stopped"},
		{first: []origin.Source{newSource("a", slow)}, deliveries: slow, expected: `critical the active encoder at publisher a on "venue" is slower than real time in 360p, 720p`},
		{first: []origin.Source{writer, newSource("b", partial)}, expected: `warning the standby encoder at publisher b on "venue" has stopped in 720p`},
		{first: []origin.Source{writer}, deliveries: slow, expected: `critical the upload from publisher a on "venue" to the origins is slower than real time in 360p, 720p`},
	} {
		tree := buildEditedTree(func(_ *config.Cluster, reports map[string]*Report) {
			for name, sources := range map[string][]origin.Source{"origin-1": test.first, "origin-2": test.second} {
				reports[name].Ingest.Streams[0] = Stream{Name: "final", State: StreamLive, Publisher: "a.1", Sources: sources, Deliveries: test.deliveries}
			}
		})
		actual := ""
		for _, problem := range tree.Problems {
			actual += string(problem.Severity) + strings.TrimPrefix(problem.Message, "stream final:")
		}
		if actual != test.expected {
			t.Errorf("expected %q, got %q", test.expected, actual)
		}
	}
}

func TestRemovedRenditionDoesNotDescribeTheStream(t *testing.T) {
	var tracker IngestTracker
	now, epoch := time.Now(), segment.Epoch{Counter: 2, Publisher: "b.1"}
	video := &segment.Record{MSN: 100, Epoch: epoch, TargetDuration: 1}
	heads := map[string][]*segment.Record{"final": {
		{MSN: 500, Epoch: segment.Epoch{Counter: 1, Publisher: "a.1"}, Kind: segment.KindEnd}, video,
		{MSN: 20, Epoch: epoch, TargetDuration: 6, IngestedAt: now},
	}}
	tracker.Observe(now, heads, 0)
	video.MSN++
	for index, expected := range []StreamState{StreamLive, StreamStalled} {
		if actual := tracker.Observe(now.Add(time.Duration(index+1)*4*time.Second), heads, 0).Streams[0]; actual.State != expected || actual.Publisher != "b.1" {
			t.Errorf("expected a %s stream of publisher b.1, got %+v", expected, actual)
		}
	}
}
