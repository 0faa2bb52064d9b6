package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// offerTakeover grants the stream after another publisher, whose last media was ingested age ago.
func (f *fixture) offerTakeover(age time.Duration) {
	f.offer.Heads = map[string]segment.Record{"a": {
		Kind: segment.KindMedia, MSN: 9, Epoch: segment.Epoch{Counter: 1, Publisher: "other"}, IngestedAt: f.now.Add(-age), Duration: time.Second, TargetDuration: 1,
		ProgramDateTime: f.now.Add(-age - time.Second),
	}}
}

func joinBodies(parts []*Media, start time.Duration) (joined JoinedPart, err error) {
	joined.Body = fmt.Append(nil, start, ":")
	for _, part := range parts {
		joined.Body = append(joined.Body, part.Body...)
	}
	return joined, nil
}

func TestTakeoverLeavesNoHole(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		age, silence, clockOffset time.Duration
		canJoin                   bool
		expected, expectedNext    string
	}{
		"within the open segment":                {age: 0, expected: "| 10.0=4", expectedNext: "10.1=5"},
		"within the previous segment":            {age: 700 * ms, expected: "| 10.0=2 10.1=3 11.0=4", expectedNext: "11.1=5"},
		"within the jitter of a segment's start": {age: 550 * ms, expected: "| 10.0=4", expectedNext: "10.1=5"},
		"the writer's clock is ahead":            {age: -time.Hour, silence: 700 * ms, expected: "| 10.0=2 10.1=3 11.0=4", expectedNext: "11.1=5"},
		"the writer's clock is behind":           {age: time.Hour, clockOffset: -time.Hour, expected: "| 10.0=4", expectedNext: "10.1=5"},
		"joined at the present":                  {age: 0, canJoin: true, expected: "| 10.0=2.4s:4", expectedNext: "10.1=5"},
		"joined in a first part":                 {age: 1200 * ms, canJoin: true, expected: "| 10.0=1.3s:2 10.1=3 11.0=4", expectedNext: "11.1=5"},
		"joined in a last part":                  {age: 700 * ms, canJoin: true, expected: "| 10.0=1.8s:23 11.0=4", expectedNext: "11.1=5"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if f.appendParts(0, 1, 2, 3, 4); test.canJoin {
				f.run.JoinParts = joinBodies
			}
			f.offerTakeover(test.age)
			f.offer.ClockOffsets = map[string]time.Duration{"other": time.Minute + test.clockOffset, f.offer.Epoch.Publisher: time.Minute}
			f.offer.SilentSince = f.now.Add(-test.silence)
			f.expectSealed(test.expected, "")
			f.appendParts(5)
			f.expectSealed(test.expectedNext, "")
		})
	}
}

func TestTakeoverLeavesNoHoleInTheDates(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		hasDates               bool
		dateHole, expectedStep time.Duration
	}{
		"the publisher chooses the dates": {},
		"the encoders' dates continue":    {hasDates: true},
		"the encoders' dates have a hole": {hasDates: true, dateHole: 80 * ms, expectedStep: -920 * ms},
	} {
		f := newFixture(t)
		endDate := f.now.Add(920 * ms)
		for _, start := range []time.Duration{0, time.Second} {
			f.now = f.now.Add(time.Second)
			media := Media{Run: f.run, Rendition: "a", Start: start, Duration: time.Second, Body: []byte("body"), IngestedAt: f.now}
			if test.hasDates {
				media.ProgramDateTime = endDate.Add(test.dateHole + start - time.Second)
			}
			if err := f.Append(media, f.now); err != nil {
				t.Fatal(err)
			}
		}
		f.offerTakeover(1080 * ms)
		head := f.offer.Heads["a"]
		head.ProgramDateTime = endDate.Add(-head.Duration)
		f.offer.Heads["a"] = head
		if actual := f.Seal(f.offer, f.now)[0].Record.ProgramDateTime.Sub(endDate); actual != test.expectedStep {
			t.Errorf("%s: expected a first date %v after the writer's end, got %v", name, test.expectedStep, actual)
		}
	}
}

func TestTakeoverSubtractsTheDelayOfJoinedParts(t *testing.T) {
	f := newFixture(t)
	f.run.JoinParts = func(parts []*Media, start time.Duration) (JoinedPart, error) {
		joined, err := joinBodies(parts, start)
		joined.Delay = 20 * time.Millisecond
		return joined, err
	}
	f.appendParts(0, 1, 2, 3, 4)
	f.offerTakeover(0)
	drafts := f.Seal(f.offer, f.now)
	if expected := 80 * time.Millisecond; len(drafts) != 1 || drafts[0].Record.Duration != expected {
		t.Fatalf("expected one part of %v, got %+v", expected, drafts)
	}
}

func TestTakeoverStartsAudioAtThePartNearestToTheVideo(t *testing.T) {
	const partDuration = 250 * time.Millisecond
	f := newFixture(t)
	f.Describe(&segment.Multivariant{Entries: append(f.multivariant.Entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO", Rendition: "audio"})})
	appendAudio := func(indexes ...int) { // Its segments start half a second before those of the video.
		for _, index := range indexes {
			_ = f.Append(Media{ // The fixture refuses nothing.
				Run: f.run, Rendition: "audio", Start: time.Duration(index+2) * partDuration, Duration: partDuration, Part: index % 4, HasMoreParts: index%4 < 3,
				IsIndependent: true, Body: fmt.Append(nil, "audio", index), IngestedAt: f.now,
			}, f.now)
		}
	}
	f.appendParts(0, 1, 2)
	appendAudio(0, 1, 2)
	f.offerTakeover(0)
	f.expectSealed("| 10.0=2 10.0=audio2", "")
	appendAudio(3, 4, 5)
	f.expectSealed("10.1=audio3 11.0=audio4 11.1=audio5", "")
}

func TestTakeoverRepeatsNothingOfARunThatEndedEarlier(t *testing.T) {
	f := newFixture(t)
	f.run.JoinParts = joinBodies
	f.appendParts(0, 1, 2, 3)
	f.now = f.now.Add(1200 * time.Millisecond)
	f.offerTakeover(0)
	f.expectSealed("", "")
	f.run = f.StartRun(false, f.now)
	f.appendParts(0, 1)
	f.expectSealed("| 10.0=0 10.1=1", "")
}

// offerTakeoverAfterStoppedVariant is offerTakeover for a writer whose variant "a" stopped 2 s before its variant "b".
func (f *fixture) offerTakeoverAfterStoppedVariant(age time.Duration) {
	f.offerTakeover(age + 2*time.Second)
	running := f.offer.Heads["a"]
	running.IngestedAt, running.ProgramDateTime = f.now.Add(-age), f.now.Add(-age-running.Duration)
	f.offer.Heads["b"] = running
}

func TestStoppedVariantDoesNotMakeATakeoverRepeatParts(t *testing.T) {
	for canJoin, expected := range map[bool]string{true: "| 10.0=2.4s:4", false: "| 10.0=4"} {
		f := newFixture(t)
		if f.appendParts(0, 1, 2, 3, 4); canJoin {
			f.run.JoinParts = joinBodies
		}
		f.offerTakeoverAfterStoppedVariant(0)
		f.expectSealed(expected, "")
	}
}

func TestStoppedVariantDoesNotMakeATakeoverRepeatAWholeSegment(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		// writerLead is the time from the standby's newest segment to the writer's last.
		writerLead time.Duration
		expected   string
	}{
		"the writer cuts slightly earlier": {-20 * ms, ""},
		"the writer cuts slightly later":   {20 * ms, ""},
		"the writer cuts much earlier":     {-400 * ms, "2"},
		"the writer cuts much later":       {400 * ms, ""},
	} {
		f := newFixture(t)
		for index := range 3 {
			f.now = f.now.Add(time.Second)
			media := Media{Run: f.run, Rendition: "a", Start: time.Duration(index) * time.Second, Duration: time.Second, Body: fmt.Append(nil, index), IngestedAt: f.now}
			if err := f.Append(media, f.now); err != nil {
				t.Fatal(err)
			}
		}
		f.now = f.now.Add(500 * ms)
		f.offerTakeoverAfterStoppedVariant(500*ms - test.writerLead)
		var actual string
		for _, draft := range f.Seal(f.offer, f.now) {
			actual += string(draft.Body)
		}
		if actual != test.expected {
			t.Errorf("%s: expected the segments %q, got %q", name, test.expected, actual)
		}
	}
}

func TestTakeoverDoesNotWaitForThePartThatTheWriterHadReached(t *testing.T) {
	f := newFixture(t)
	f.run.JoinParts = joinBodies
	f.appendParts(0, 1, 2)
	f.now = f.now.Add(200 * time.Millisecond)
	f.offerTakeover(0)
	f.expectSealed("| 10.0=1.4s:2", "")
}
