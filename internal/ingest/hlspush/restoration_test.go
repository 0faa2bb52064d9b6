package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/segment"
)

// startProtectedEncoder starts an encoder that sends an initialization section and a key once. Both begin with label.
func (f *fixture) startProtectedEncoder(label string, first int) *encoder {
	e := f.startEncoder(label, first, "a", "b")
	e.header = "#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
	f.advance(100 * time.Millisecond)
	f.put("init.mp4", label+"init")
	f.put("key", fmt.Sprintf("%-16s", label+"key"))
	return e
}

// runWithoutPublisher runs the encoders in run against a stream that is then discarded.
func (f *fixture) runWithoutPublisher(run func()) {
	wasStandby := f.isStandby
	f.startEmptyPublisher()
	f.isStandby = true
	run()
	f.isStandby = wasStandby
}

// expectMatchingResources checks that each segment has the resources of the encoder process that sent it.
func (f *fixture) expectMatchingResources() {
	f.t.Helper()
	for _, segments := range f.published {
		for _, sealed := range segments {
			for _, resource := range sealed.Resources() {
				if sealed.Kind == segment.KindMedia && resource.Data[0] != sealed.Body[0] {
					f.t.Fatalf("segment %s has the resource %q", sealed.Body, resource.Data)
				}
			}
		}
	}
}

func TestOldSnapshotIsUpdatedFromThePublishersOwnHeads(t *testing.T) {
	f := newFixture(t)
	f.startProtectedEncoder("x", 0).run(3)
	old := f.adapter.TakeSnapshot()
	e := f.startProtectedEncoder("y", 0)
	e.run(1)
	f.put("master.m3u8", strings.ReplaceAll(e.formatMultivariant(), "1000", "2000"))
	e.run(2)
	f.restoreSnapshot(old)
	e.run(2)
	f.restartPublisher()
	e.run(2)
	f.expect("x%0 x%1 x%2 | y%0 y%1 y%2 | y%3 y%4 | y%5 y%6", "a", "b")
	f.expectMatchingResources()
	for _, sealed := range f.published["a"][4:] {
		if actual := sealed.Multivariant.Entries[0].Attributes; actual != "BANDWIDTH=2000" {
			t.Errorf("segment %s has the variant %s, expected BANDWIDTH=2000", sealed.Body, actual)
		}
	}
}

func TestKeyThatWasReplacedAfterTheSnapshotComesFromTheHeads(t *testing.T) {
	f := newFixture(t)
	e := f.startProtectedEncoder("x", 0)
	e.run(5)
	old := f.adapter.TakeSnapshot()
	const expected = "x-rotated-key-16"
	f.put("key", expected)
	e.run(2)
	f.restoreSnapshot(old)
	e.run(2)
	for _, sealed := range f.published["a"][5:] {
		if actual := string(sealed.Keys[0].Resource.Data); actual != expected {
			t.Errorf("segment %s has the key %q, expected %q", sealed.Body, actual, expected)
		}
	}
	f.expect("x%0 x%1 x%2 x%3 x%4 x%5 x%6 | x%7 x%8", "a", "b")
}

func TestResourcesOfAnEarlierEncoderProcessAreNotUsed(t *testing.T) {
	for name, test := range map[string]struct{ first, missedCount int }{
		"numbers from 0":                    {0, 1},
		"numbers beyond the previous run":   {0, 20},
		"epoch numbers":                     {1_900_000_000, 2},
		"epoch numbers and a full playlist": {1_900_000_000, 7},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.startProtectedEncoder("x", test.first).run(6)
			snapshot := f.adapter.TakeSnapshot()
			var e *encoder
			f.runWithoutPublisher(func() {
				e = f.startProtectedEncoder("y", test.first+min(test.first, 7))
				e.run(test.missedCount)
			})
			f.restoreSnapshot(snapshot)
			e.run(6)
			f.expectProblem("restart the encoder")
			f.expectProblem("multivariant playlist")
			f.restartPublisher() // The next snapshot must not make the files current.
			e.run(6)
			f.startProtectedEncoder("z", 0).run(2)
			f.expectMatchingResources()
			if actual := f.describe("a"); strings.Contains(actual, "y") || !strings.HasSuffix(actual, "| za0 za1") {
				t.Fatalf("expected no segment of process y, and all of z, got %s", actual)
			}
		})
	}
}

func TestStandbyDoesNotUseTheResourcesOfAnotherPublisher(t *testing.T) {
	f := newFixture(t)
	f.isStandby = true
	f.startProtectedEncoder("x", 0).run(3)
	old := f.adapter.TakeSnapshot()
	e := f.startProtectedEncoder("y", 0)
	e.run(3)
	other := newFixture(t)
	other.now, other.published = f.now, f.published
	other.grantEpoch("other")
	other.startProtectedEncoder("z", 0).run(3)
	f.now = other.now
	f.restoreSnapshot(old)
	e.run(8)
	f.expect("z%0 z%1 z%2", "a", "b")
	if f.timeline.NeedsEpoch(f.now) {
		t.Fatal("a publisher that cannot publish still claims the stream")
	}
}

func TestSegmentsWithoutASectionDoNotGetThatOfTheNextProcess(t *testing.T) {
	f := newFixture(t)
	var e *encoder
	f.runWithoutPublisher(func() { e = f.startProtectedEncoder("x", 0) })
	f.startEmptyPublisher() // an empty disk
	e.run(5)
	f.advance(time.Second)
	e = f.startProtectedEncoder("y", 0)
	e.run(2)
	f.expect("y%0 y%1", "a", "b")
}

func TestRestartedEncoderWithoutANewSection(t *testing.T) {
	for isUploadTruncated, expected := range map[bool]string{true: "x%0 x%1", false: "x%0 x%1 | y%0 y%1 y%2 y%3 y%4"} {
		f := newFixture(t)
		previous := f.startProtectedEncoder("x", 0)
		previous.run(2)
		e := f.startEncoder("y", 0, "a", "b")
		e.header = previous.header
		if isUploadTruncated {
			f.adapter.FailUpload(f.adapter.BeginUpload("init.mp4", f.now), f.now)
		}
		e.run(5)
		f.expect(expected, "a", "b")
		f.expectProblem("initialization section init.mp4")
	}
}

func TestKeyThatWasPushedOnceSurvivesARestartOfBoth(t *testing.T) {
	f := newFixture(t)
	f.put("key", "0123456789abcdef")
	for _, label := range []string{"x", "y"} {
		e := f.startEncoder(label, 0, "a")
		e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
		e.run(2)
		f.advance(time.Minute)
		f.restartPublisher()
	}
	f.expect("x%0 x%1 | y%0 y%1", "a")
}

func TestEncoderResumesAfterItsIdleStreamWasUnloaded(t *testing.T) {
	f := newFixture(t)
	startedAt := f.now
	e := f.startProtectedEncoder("x", 0)
	e.run(3)
	f.now = f.now.Add(time.Hour)
	f.adapter, _ = Restore("final", f.timeline, f.adapter.TakeSnapshot(), startedAt, f.now)
	f.grantEpoch("primary")
	e.run(2)
	f.expect("x%0 x%1 x%2 | x%3 x%4", "a", "b")
}

func TestEmptyDiskReportsTheMissedMultivariantPlaylist(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.run(1)
	f.put("master.m3u8", strings.Replace(e.formatMultivariant(), "1000", `1000,CODECS="avc1.64001f"`, 1))
	e.run(1)
	f.startEmptyPublisher()
	f.grantEpoch("new")
	e.run(3)
	f.expectProblem("has no multivariant playlist")
}

// TestRandomDisksNeverGiveASegmentAWrongResource restarts the publisher with any earlier snapshot, and the
// encoder at any time. With its last snapshot and the same encoder process, the publisher must continue.
func TestRandomDisksNeverGiveASegmentAWrongResource(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f, label := newFixture(t), 'A'
		f.isStandby = rapid.Bool().Draw(t, "isStandby")
		var e *encoder
		restartEncoder := func() {
			label++
			e = f.startProtectedEncoder(string(label), 0)
			e.run(3)
		}
		restartEncoder()
		snapshots, hasResources := []Snapshot{{}, f.savedSnapshot}, true
		for range rapid.IntRange(1, 6).Draw(t, "eventCount") {
			if rapid.Bool().Draw(t, "restartsEncoder") {
				restartEncoder()
				hasResources = true
			}
			e.run(rapid.IntRange(0, 8).Draw(t, "roundCount"))
			snapshots = append(snapshots, f.savedSnapshot)
			index, missesRestart := rapid.IntRange(0, len(snapshots)-1).Draw(t, "snapshotIndex"), rapid.Bool().Draw(t, "missesRestart")
			f.runWithoutPublisher(func() {
				if missesRestart {
					restartEncoder()
				}
				e.run(rapid.IntRange(0, 8).Draw(t, "missedCount"))
			})
			hasResources = hasResources && index == len(snapshots)-1 && !missesRestart
			f.restoreSnapshot(snapshots[index])
			f.isStandby = rapid.Bool().Draw(t, "isStandby")
			e.run(3)
			f.expectMatchingResources()
			if hasResources && !f.timeline.IsSupplied(f.now) {
				t.Fatalf("the publisher discarded current resources: %q", f.problems)
			}
		}
	})
}
