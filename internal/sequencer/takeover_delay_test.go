package sequencer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// supplyInRealTime appends the segments firstIndex to lastIndex of each of renditions. A body is the rendition and the index.
func (f *fixture) supplyInRealTime(firstIndex, lastIndex int, duration time.Duration, renditions ...string) {
	for index := firstIndex; index <= lastIndex; index++ {
		f.now = f.now.Add(duration)
		for _, name := range renditions {
			media := Media{Run: f.run, Rendition: name, Start: time.Duration(index) * duration, Duration: duration, Body: fmt.Append(nil, name, index), IngestedAt: f.now}
			testutil.Must(f.t, f.Append(media, f.now))
		}
		f.Tick(f.now)
	}
}

// expectFirstBody seals, and checks the first draft and the report.
func (f *fixture) expectFirstBody(expected, expectedProblem string) {
	f.t.Helper()
	drafts, problems := f.Seal(f.offer, f.now), strings.Join(f.TakeProblems(), "\n")
	if len(drafts) == 0 {
		f.t.Fatalf("expected the first segment %q, got none", expected)
	}
	if actual := string(drafts[0].Body); actual != expected || !strings.Contains(problems, expectedProblem) || expectedProblem == "" && problems != "" {
		f.t.Errorf("expected the first segment %q and the problem %q, got %q and %q", expected, expectedProblem, actual, problems)
	}
}

func TestDelayedTakeoverOmitsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		duration, age, silence    time.Duration
		expected, expectedProblem string
	}{
		"the grant takes long":          {time.Second, 5 * time.Second, 5 * time.Second, "a20", ""},
		"the writer's link was slow":    {time.Second, 5 * time.Second, 0, "a20", ""},
		"the segments are long":         {40 * time.Second, 80 * time.Second, 80 * time.Second, "a23", "raises EXT-X-TARGETDURATION"},
		"the head is implausibly early": {time.Second, 20 * time.Second, 0, "a16", "the takeover omitted 11.5s"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.supplyInRealTime(0, 24, test.duration, "a")
			f.offerTakeover(test.age)
			f.offer.ClockOffsets, f.offer.SilentSince = map[string]time.Duration{"other": 0, "own": 0}, f.now.Add(-test.silence)
			f.expectFirstBody(test.expected, test.expectedProblem)
		})
	}
}

func TestTakeoverWithoutCurrentVideoRepeatsNoAudio(t *testing.T) {
	for _, hasOldVideo := range []bool{false, true} {
		f := newFixture(t)
		entries, names := []segment.MultivariantEntry{{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO", Rendition: "a"}}, []string{"a"}
		if hasOldVideo {
			entries, names = append(entries, segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1", Rendition: "video"}), append(names, "video")
		}
		f.Describe(&segment.Multivariant{Entries: entries})
		f.supplyInRealTime(0, 4, time.Second, names...)
		f.supplyInRealTime(5, 24, time.Second, "a")
		f.offerTakeover(3 * time.Second)
		f.offer.SilentSince = f.now.Add(-3 * time.Second)
		f.expectFirstBody("a22", "")
	}
}
