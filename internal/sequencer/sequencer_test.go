package sequencer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// These tests use the sequencer as an adapter for a streaming protocol does. Package hlspush tests it with whole segments.

type fixture struct {
	*Sequencer
	t      *testing.T
	now    time.Time
	run    *Run
	offer  Grant
	sealed []Draft
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Unix(2e9, 0), offer: Grant{Epoch: segment.Epoch{Counter: 2, Publisher: "own"}, MinimumMSN: 10}}
	f.Sequencer = New("final", Snapshot{}, f.now)
	f.run = f.StartRun(false, f.now)
	f.Describe(&segment.Multivariant{Entries: []segment.MultivariantEntry{{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1", Rendition: "a"}}})
	return f
}

// appendParts appends the parts with the given indexes, counted from the run's start, of 1 s segments with two parts.
func (f *fixture) appendParts(indexes ...int) (err error) {
	const duration = 500 * time.Millisecond
	for _, index := range indexes {
		f.now = f.now.Add(duration)
		err = errors.Join(err, f.Append(Media{
			Run: f.run, Rendition: "a", Start: time.Duration(index) * duration, Duration: duration, Part: index % 2, HasMoreParts: index%2 == 0,
			Label: fmt.Sprint("part ", index), Body: fmt.Append(nil, index), IngestedAt: f.now,
		}, f.now))
		f.Tick(f.now)
	}
	return err
}

// expectSealed seals, and compares the new drafts as MSN.PART=body, with "|" before a discontinuity.
func (f *fixture) expectSealed(expected, expectedProblem string) {
	f.t.Helper()
	var words []string
	for _, draft := range f.Seal(f.offer, f.now) {
		if draft.Record.Discontinuity {
			words = append(words, "|")
		}
		words, f.sealed = append(words, fmt.Sprintf("%d.%d=%s", draft.Position.MSN, draft.Position.Part, draft.Body)), append(f.sealed, draft)
	}
	actual, problems := strings.Join(words, " "), strings.Join(f.TakeProblems(), "\n")
	if actual != expected || !strings.Contains(problems, expectedProblem) || expectedProblem == "" && problems != "" {
		f.t.Fatalf("expected %q and the problem %q, got %q and %q", expected, expectedProblem, actual, problems)
	}
}

func TestPartsShareTheMSNOfTheirSegment(t *testing.T) {
	f := newFixture(t)
	f.appendParts(0, 1, 2)
	f.expectSealed("10.0=0 10.1=1 11.0=2", "")
	f.run = f.StartRun(false, f.now)
	f.appendParts(0, 1)
	f.expectSealed("| 12.0=0 12.1=1", "")
}

func TestRefusedPartEndsItsSegmentAndIsReported(t *testing.T) {
	f, refusal := newFixture(t), errors.New("planted refusal")
	f.AdmitMedia = func(media *Media, _ Supply) error { return map[string]error{"part 2": refusal}[media.Label] }
	if err := f.appendParts(0, 1, 2); !errors.Is(err, refusal) {
		t.Fatalf("expected the refusal, got %v", err)
	}
	f.expectSealed("10.0=0 10.1=1", "part 2 of rendition a was not published: planted refusal")
	f.appendParts(3, 4, 5)
	f.expectSealed("| 11.0=4 11.1=5", "part 3 of rendition a was not published: an earlier part")
}

func TestTakeoverStartsAtASegmentAndInheritsTheTargetDuration(t *testing.T) {
	f := newFixture(t)
	f.appendParts(0, 1, 2)
	f.offer.Heads = map[string]segment.Record{"a": {
		Kind: segment.KindMedia, MSN: 9, Epoch: segment.Epoch{Counter: 1, Publisher: "other"}, IngestedAt: f.now, Duration: time.Second, TargetDuration: 2,
	}}
	f.appendParts(3, 4, 5)
	f.expectSealed("| 10.0=2 10.1=3 11.0=4 11.1=5", "")
	if actual := f.sealed[0].Record.TargetDuration; actual != 2 {
		t.Fatalf("expected the target duration 2, got %d", actual)
	}
}

func TestBacklogThatExpiresWithoutAnEpochIsReported(t *testing.T) {
	f := newFixture(t)
	f.appendParts(0, 1)
	f.now = f.now.Add(backlogTimeout)
	f.appendParts(2, 3)
	f.expectSealed("10.0=2 10.1=3", "2 segments were not published")
}

func TestNewRunWithLongerSegmentsRaisesTheTargetDuration(t *testing.T) {
	f := newFixture(t)
	f.appendParts(0, 1, 2, 3)
	f.expectSealed("10.0=0 10.1=1 11.0=2 11.1=3", "")
	f.Append(Media{Run: f.StartRun(false, f.now), Rendition: "a", Duration: 4 * time.Second, IngestedAt: f.now}, f.now)
	f.expectSealed("| 12.0=", "raises EXT-X-TARGETDURATION to 4")
}

func TestMediaThatTheWriterAcceptedBeforeItsDemotionIsReported(t *testing.T) {
	f := newFixture(t)
	f.appendParts(0, 1)
	f.expectSealed("10.0=0 10.1=1", "")
	f.appendParts(2)
	f.Suspend(f.now)
	f.appendParts(3, 4, 5, 6, 7, 8, 9, 10, 11)
	const expected = "[part 2 of rendition a was not published: this publisher became the standby]"
	if actual := fmt.Sprint(f.TakeProblems()); actual != expected {
		t.Fatalf("expected %s, got %s", expected, actual)
	}
}

func TestUploadThatIsListedOnlyAfterTheDemotionIsReported(t *testing.T) {
	f := newFixture(t)
	f.appendParts(0, 1)
	f.expectSealed("10.0=0 10.1=1", "")
	uploadedAt, demotedAt := f.now, f.now.Add(100*time.Millisecond)
	f.Suspend(demotedAt)
	f.Append(Media{Run: f.run, Rendition: "a", Start: time.Second, Duration: time.Second, Label: "segment 1", IngestedAt: uploadedAt}, demotedAt)
	f.Append(Media{Run: f.run, Rendition: "a", Start: 2 * time.Second, Duration: time.Second, Label: "held", IngestedAt: demotedAt, HeldDuration: time.Second}, demotedAt)
	f.Tick(demotedAt.Add(5 * time.Second))
	const suffix = " of rendition a was not published: this publisher became the standby"
	const expected = "[segment 1" + suffix + " held" + suffix + "]"
	if actual := fmt.Sprint(f.TakeProblems()); actual != expected {
		t.Fatalf("expected %s, got %s", expected, actual)
	}
}

func TestStreamKeepsItsFirstSwitchHoldBackAcrossRunsAndWriters(t *testing.T) {
	const expected = 1250 * time.Millisecond
	f := newFixture(t)
	for index, proposed := range []time.Duration{expected, 1500 * time.Millisecond, 0, time.Second} {
		if index == 3 {
			head := f.sealed[len(f.sealed)-1].Record
			f = newFixture(t)
			f.offer.Epoch.Counter, f.offer.Heads = 3, map[string]segment.Record{"a": head}
		}
		testutil.Must(t, f.Append(Media{Run: f.StartRun(false, f.now), Rendition: "a", Duration: time.Second, IngestedAt: f.now, SwitchHoldBack: proposed}, f.now))
		if f.sealed = f.Seal(f.offer, f.now); len(f.sealed) != 1 || f.sealed[0].Record.SwitchHoldBack != expected {
			t.Fatalf("run %d: expected one record with a hold-back of %s, got %+v", index, expected, f.sealed)
		}
	}
}
